package replica

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestIdleStoreThatAMajorityHeldBlocksNoTruncation(t *testing.T) {
	const storeID, stoppedIndex, truncationIndex = 7, 50, 100
	members, truncation := newVoters(3), &truncator{}
	statuses := map[uint64]*clusterpb.ReplicaStatus{
		1: {Node: &bulkmoverpb.NodeStatus{AppliedIndex: truncationIndex}, DurableIndex: truncationIndex},
		2: {DurableIndex: truncationIndex, LaggingStoreIds: []uint64{storeID}},
		3: {Node: &bulkmoverpb.NodeStatus{AppliedIndex: stoppedIndex}, DurableIndex: 1},
	}
	getStatus := func(member *clusterpb.Member) *clusterpb.ReplicaStatus { return statuses[member.NodeId] }
	truncation.advanceHeldIndex(members, getStatus)
	delete(statuses, 3)
	truncation.advanceHeldIndex(members, getStatus)
	for lastIndex, expected := range map[uint64]bool{stoppedIndex: true, stoppedIndex + 1: false} {
		point := truncationPoint{index: truncationIndex, ownedLastIndexes: map[uint64]uint64{storeID: lastIndex}}
		if actual := canTruncate(members, truncation.exemptIdleStores(members, getStatus, point), point.index, true); actual != expected {
			t.Errorf("with the store's last command at index %d, the log is truncatable: %t", lastIndex, actual)
		}
	}
}
