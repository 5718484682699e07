package replica

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func requireErrorText(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v; expected %q", err, expectedText)
	}
}

func TestOnlyGatedCommandsLeaveEntryFormat1(t *testing.T) {
	for expectedFormat, command := range map[byte]*clusterpb.Command{
		1: {Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{Partition: "p"}}},
		5: clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion5),
		6: {Kind: &clusterpb.Command_ReleaseMergeSource{ReleaseMergeSource: &clusterpb.ReleaseMergeSource{}}},
	} {
		data, err := encodeEntry(command)
		requireNoError(t, err)
		if _, _, err := decodeEntry(data); err != nil || data[0] != expectedFormat {
			t.Errorf("{%v} has format %d and decodes with %v; expected format %d", command, data[0], err, expectedFormat)
		}
		data[0] = 7
		_, _, err = decodeEntry(data)
		requireErrorText(t, err, "format version 7; this binary supports cluster version 6")
	}
}

func TestCommandOfLaterReleaseIsNeitherProposedNorSkipped(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	unknown := &clusterpb.Command{}
	unknown.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), nil))
	for _, command := range []*clusterpb.Command{unknown, clusterpb.NewSetClusterVersion(7)} {
		requireErrorText(t, r.checkProposalVersion(t.Context(), command), "this binary supports")
		data, err := encodeEntry(command)
		requireNoError(t, err)
		_, _, err = decodeEntry(data)
		requireErrorText(t, err, "this binary supports")
	}
}

func TestLiveMemberWithPreviousReleaseKeepsItsGroupAtItsVersion(t *testing.T) {
	members := newVoters(3)
	r, _ := newTestReplica(t, members)
	command := clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion5)
	setPeerStatus(r, 2, &clusterpb.ReplicaStatus{Node: &bulkmoverpb.NodeStatus{}})
	requireErrorText(t, r.checkProposalVersion(t.Context(), command), "node 2 supports version 4 at most")
	requireErrorText(t, bulkmoverpb.NewInvalid("%s", r.setInitialVersion(members[:2], clusterpb.ClusterVersion5)),
		"the cluster has version 5, and node 2 supports 4 at most")
	if reason := r.setInitialVersion(members[:2], 0); reason != "" || members[0].InitialClusterVersion != 0 {
		t.Errorf("a new cluster with the previous release gave %q and {%v}", reason, members[0])
	}
	// Node 3 is down.
	setPeerStatus(r, 2, &clusterpb.ReplicaStatus{Node: &bulkmoverpb.NodeStatus{MaxClusterVersion: clusterpb.ClusterVersion5}})
	requireNoError(t, r.checkProposalVersion(t.Context(), command))
}
