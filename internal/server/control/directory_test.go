package control

import (
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestPartitionRequestsAreValidated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move := c.startMove("p", 2, nil)
	writeCount := c.log.getWriteCount()
	type request = bulkmoverpb.CreatePartitionRequest
	requireRefusal(c, (*Service).CreatePartition, &request{Name: "p", Group: 2}, reasonInvalid,
		"already exists in group 1")
	requireRefusal(c, (*Service).CreatePartition, &request{Name: "q", Group: 9}, reasonNotFound, "group 9")
	requireRefusal(c, (*Service).CreatePartition, &request{Name: "q"}, reasonInvalid, "control group")
	requireRefusal(c, (*Service).CreatePartition, &request{Group: 1}, reasonInvalid, "0 bytes")
	requireRefusal(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"}, reasonInvalid,
		fmt.Sprintf("move %d", move.Id))
	unknown := &bulkmoverpb.PartitionRequest{Name: "q"}
	requireRefusal(c, (*Service).DropPartition, unknown, reasonNotFound, `"q"`)
	requireRefusal(c, (*Service).GetPartition, unknown, reasonNotFound, `"q"`)
	requireRefusal(c, (*Service).VerifyPartition, unknown, reasonNotFound, `"q"`)
	requireRefusal(c, (*Service).GetPartition, &bulkmoverpb.PartitionRequest{}, reasonInvalid, "0 bytes")
	requireEqual(t, "the write count", c.log.getWriteCount(), writeCount)
}

func TestIntentsFinishWhenGroupReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.groups[1].setLeader(0)
	for _, name := range []string{"kept", "dropped"} {
		_, err := c.getLeader().CreatePartition(newShortContext(t),
			&bulkmoverpb.CreatePartitionRequest{Name: name, Group: 1})
		requireEqual(t, "whether the outcome is unknown", err != nil && bulkmoverpb.GetRefusal(err) == nil, true)
	}
	_, err := c.getLeader().DropPartition(newShortContext(t), &bulkmoverpb.PartitionRequest{Name: "dropped"})
	requireEqual(t, "whether the outcome is unknown", err != nil && bulkmoverpb.GetRefusal(err) == nil, true)
	_, err = c.getLeader().Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "kept"})
	requireErrorText(t, err, "not confirmed")
	requireEqual(t, "the reason", getReason(err), bulkmoverpb.Refusal_REASON_UNAVAILABLE)
	c.createPartition("other", 2)

	c.log.changeLeader()
	c.groups[1].setLeader(4)
	waitUntil(t, "both intents are finished", func() bool {
		_, keptError := callLeader(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: "kept"})
		_, droppedError := callLeader(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: "dropped"})
		return keptError == nil && getReason(droppedError) == reasonNotFound
	})
	requireEqual(t, "the partitions of group 1", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[kept]")
}

func TestRejectedCreationLeavesNoEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.applyCommand(1, &clusterpb.Command{
		Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: "p", Id: 99}},
	})
	requireRefusal(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1},
		reasonInvalid, "group 1")
	c.createPartition("p", 2)
}

func TestReadsFollowRedirectWhileDirectoryLags(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("c", 1)
	c.createPartition("b", 1)
	c.createPartition("a", 2)
	c.commitMove(c.startMove("b", 2, nil))
	c.requireRoute("b", 1, 1)

	request := &bulkmoverpb.PartitionRequest{Name: "b"}
	requireEqual(t, "the shown group", mustCall(c, (*Service).GetPartition, request).Group, 2)
	requireEqual(t, "the first verified node", mustCall(c, (*Service).VerifyPartition, request).Replicas[0].NodeId, 7)
	var rows []string
	for _, partition := range mustCall(c, (*Service).ListPartitions, nil).Partitions {
		rows = append(rows, fmt.Sprintf("%s:%d:%d", partition.Name, partition.Group, partition.Epoch))
	}
	requireEqual(t, "the list", strings.Join(rows, " "), "a:2:1 b:2:2 c:1:1")
}

func TestLeaderlessGroupIsReportedWithoutItsRoute(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	c.groups[1].setLeader(0)
	_, err := c.getLeader().ListPartitions(newShortContext(t), nil)
	refusal := bulkmoverpb.GetRefusal(err)
	if refusal.GetReason() != bulkmoverpb.Refusal_REASON_UNAVAILABLE || refusal.Route != nil ||
		!strings.Contains(err.Error(), "group 1") {
		t.Fatalf("ListPartitions returned %v with %v; expected REASON_UNAVAILABLE that names group 1 and has no route",
			err, refusal)
	}
}

func TestVerifyPassesOnlyIfEveryReplicaAgrees(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	group, request, expectedDigest :=
		c.groups[1], &bulkmoverpb.PartitionRequest{Name: "p"}, newFakeSummary().FormatDigest()

	result := mustCall(c, (*Service).VerifyPartition, request)
	if !result.Consistent || result.Digest != expectedDigest || result.Version != 7 || len(result.Replicas) != 3 {
		t.Fatalf("the verification of equal replicas is %v", result)
	}

	group.runLocked(func() { group.corruptNodeID = 4 })
	result = mustCall(c, (*Service).VerifyPartition, request)
	if result.Consistent || result.Digest != expectedDigest || result.Replicas[0].Digest == expectedDigest {
		t.Fatalf("the verification with corrupt node 4 is %v", result)
	}

	group.runLocked(func() { group.corruptNodeID = 0 })
	group.servers[2].Stop()
	result = mustCall(c, (*Service).VerifyPartition, request)
	if replica := result.Replicas[2]; result.Consistent || replica.NodeId != 6 || replica.Error == "" ||
		replica.Digest != "" {
		t.Fatalf("the verification with stopped node 6 is %v", result)
	}
}

func TestVerifyDetectsReplicaThatDivergedConsistently(t *testing.T) {
	diverged := newFakeSummary()
	diverged.DigestLow++
	var scans []replicaScan
	for _, summary := range []*clusterpb.Summary{diverged, newFakeSummary(), newFakeSummary()} {
		scans = append(scans, replicaScan{node: &bulkmoverpb.NodeAddress{}, response: &clusterpb.VerifyStoreResponse{
			Maintained: summary, Scanned: summary,
		}})
	}
	result := buildVerification("p", scans)
	requireEqual(t, "consistent", result.Consistent, false)
	requireEqual(t, "the digest", result.Digest, newFakeSummary().FormatDigest())
}
