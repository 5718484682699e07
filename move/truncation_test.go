package move_test

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func TestRepairBlocksTruncationOnlyWhileTheLogHasItsCommands(t *testing.T) {
	const catalogIndex = 100
	log := newHistory(1, 1, 1, 1)
	follower := openWithHistory(t, log[:2], false)
	members := []*clusterpb.Member{{NodeId: 0, Voter: true}, {NodeId: 1, Voter: true}, {NodeId: 2, Voter: true}}
	checkTruncatable := func(expected bool) {
		t.Helper()
		status := follower.GetStatus(catalogIndex)
		// The first member is current, and the last is down.
		statuses := []*clusterpb.ReplicaStatus{{DurableIndex: catalogIndex}, {
			DurableIndex: status.DurableIndex, LaggingStoreIds: status.LaggingIDs, TruncatedStoreIds: status.TruncatedIDs,
		}, nil}
		getStatus := func(member *clusterpb.Member) *clusterpb.ReplicaStatus { return statuses[member.NodeId] }
		if actual := catalog.IsMajorityDurable(members, getStatus, catalogIndex); actual != expected {
			t.Errorf("with the status %+v, the log is truncatable: %t; expected %t", status, actual, expected)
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
