package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// The previous release protects a quarantined copy only from the operations that have already started.
func TestLeaderKeepsACopyThatThePreviousReleaseHasQuarantined(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	testslot.Acquire(t)
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	c.newRecordSet("kept", sourceGroup)
	c.switchBinary(c.TerminateNode, binaryPath, listInitialMembers(sourceGroup)...)
	propose := func(command *clusterpb.Command) error {
		_, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup))).Propose(c.newContext(), command)
		return err
	}
	quarantine := &clusterpb.QuarantinePartition{Partition: "kept", OperationId: 1, ProtectedThroughId: 1}
	c.waitUntil(func() error {
		return propose(&clusterpb.Command{Kind: &clusterpb.Command_QuarantinePartition{QuarantinePartition: quarantine}})
	})
	for _, command := range []*clusterpb.Command{
		{Kind: &clusterpb.Command_CreatePartition{CreatePartition: &clusterpb.CreatePartition{Partition: "kept", Id: 2}}},
		{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{
			Partition: "kept", MoveId: 3, Epoch: 2, Source: &clusterpb.GroupAddress{Id: destinationGroup},
		}}},
	} {
		c.waitUntil(func() error {
			err := propose(command)
			if err == nil {
				t.Fatalf("group %d has applied {%v}", sourceGroup, command)
			}
			return checkCondition(strings.Contains(fmt.Sprint(err), "finalize-upgrade"), "Propose has returned %v", err)
		})
	}
}
