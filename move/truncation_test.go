package move_test

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// isTruncatableBeside applies the rule for truncation to follower, a member that is durable through index, and one
// that is down.
func isTruncatableBeside(follower *move.Replica, index uint64) bool {
	members := []*clusterpb.Member{{NodeId: 0, Voter: true}, {NodeId: 1, Voter: true}, {NodeId: 2, Voter: true}}
	status := follower.GetStatus(index)
	statuses := []*clusterpb.ReplicaStatus{{DurableIndex: index}, {
		DurableIndex: status.DurableIndex, LaggingStoreIds: status.LaggingIDs, TruncatedStoreIds: status.TruncatedIDs,
	}, nil}
	getStatus := func(member *clusterpb.Member) *clusterpb.ReplicaStatus { return statuses[member.NodeId] }
	return catalog.IsMajorityDurable(members, getStatus, index)
}

func TestRepairBlocksTruncationOnlyWhileTheLogHasItsCommands(t *testing.T) {
	const catalogIndex = 100
	log := newHistory(1, 1, 1, 1)
	follower := openWithHistory(t, log[:2], false)
	checkTruncatable := func(expected bool) {
		t.Helper()
		if actual := isTruncatableBeside(follower, catalogIndex); actual != expected {
			t.Errorf("the log is truncatable: %t; expected %t", actual, expected)
		}
	}
	restoreHistory(t, follower, log[:3])
	requireRepair(t, follower)
	checkTruncatable(true)
	follower.Apply(log[3])
	checkTruncatable(false)
	lastIndexes := map[uint64]uint64{testStoreID: log[3].Index}
	follower.SkipCommandsUnderRepair(lastIndexes)
	checkTruncatable(false)
	follower.SkipTruncatedCommands(lastIndexes)
	checkTruncatable(true)
}
