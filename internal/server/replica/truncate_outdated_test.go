package replica

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Only the log of node 1 has commands of the store. Node 2 has truncated them, and node 3 has the outdated copy.
func TestLogIsKeptForAStoreThatNoLiveMemberHolds(t *testing.T) {
	const storeID, index, retentionBytes = 7, 100, 1000
	ids, members := []uint64{storeID}, newVoters(3)
	point := truncationPoint{index: index, ownedLastIndexes: map[uint64]uint64{storeID: 50}}
	repairing := &clusterpb.ReplicaStatus{Members: members, DurableIndex: index, LaggingStoreIds: ids, RepairingStoreIds: ids}
	truncated := &clusterpb.ReplicaStatus{
		Members: members, DurableIndex: index, TruncatedIndex: index, LaggingStoreIds: ids, RepairingStoreIds: ids, TruncatedStoreIds: ids,
	}
	replaying, current := &clusterpb.ReplicaStatus{Members: members, DurableIndex: 1}, &clusterpb.ReplicaStatus{DurableIndex: index}
	for name, test := range map[string]struct {
		statuses []*clusterpb.ReplicaStatus
		expected bool
	}{
		"during the repair":          {[]*clusterpb.ReplicaStatus{repairing, truncated, truncated}, false},
		"during the replay":          {[]*clusterpb.ReplicaStatus{replaying, truncated, truncated}, false},
		"an idle store":              {[]*clusterpb.ReplicaStatus{repairing, repairing, nil}, false},
		"a peer has a current copy":  {[]*clusterpb.ReplicaStatus{repairing, truncated, current}, true},
		"no log has a store command": {[]*clusterpb.ReplicaStatus{truncated, truncated, truncated}, true},
	} {
		getStatus := func(member *clusterpb.Member) *clusterpb.ReplicaStatus { return test.statuses[member.NodeId-1] }
		exempting := (&truncator{heldIndex: index}).exemptIdleStores(members, getStatus, point)
		if IsTruncationSafe(test.statuses[0], exempting, index, 2*LogCapFactor*retentionBytes, retentionBytes) != test.expected {
			t.Errorf("%s: expected a truncatable log: %t", name, test.expected)
		}
	}
}
