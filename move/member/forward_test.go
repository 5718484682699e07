package member_test

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestFollowerForwardsACallOnlyToTheLeaderThatItsSenderCannotReach(t *testing.T) {
	group := startGroup(t, 1)
	leader, follower, caller := group.nodes[0], group.nodes[1], group.nodes[2]
	// Only the leader's report has a state.
	follower.isFailing.Store(true)
	group.createPartition(t)
	waitUntil(t, "the leader has the store", func() bool { return leader.member.GetCopy(1).HasApplied(1) })
	for unreachableID, isForwarded := range map[uint64]bool{0: false, caller.id: false, leader.id: true} {
		report, err := caller.member.CallPeer(t.Context(), transfer.Call{
			Address: group.address.ListAddresses()[1], UnreachableLeaderID: unreachableID,
			Request: &clusterpb.WatchStoreRequest{Partition: testPartition},
		})
		requireNoError(t, err)
		if hasState := report.(*clusterpb.StoreReport).State != nil; hasState != isForwarded {
			t.Errorf("with UnreachableLeaderID %d, the leader answered: %t; expected %t", unreachableID, hasState, isForwarded)
		}
	}
}
