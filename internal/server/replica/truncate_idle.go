package replica

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// The log is kept for a store that no majority holds, because it has the only second copy of that store's commands.
// That is not so for a command that a majority already held before one of them stopped. A store that has been idle
// since then must not block the truncation, and with it the writes to every other store.

// advanceHeldIndex raises heldIndex to the highest applied index that a majority has reached with each store.
func (t *truncator) advanceHeldIndex(members []*clusterpb.Member, getStatus catalog.StatusGetter) {
	// A store and its replica's own log together hold every applied command.
	getHeld := func(member *clusterpb.Member) *clusterpb.ReplicaStatus {
		status := getStatus(member)
		if status.GetDurableIndex() == 0 {
			return nil // The replica is down or fenced, or has not opened its stores.
		}
		return &clusterpb.ReplicaStatus{
			DurableIndex: status.Node.GetAppliedIndex(), LaggingStoreIds: status.LaggingStoreIds,
		}
	}
	for _, member := range members {
		index := getHeld(member).GetDurableIndex()
		if index > t.heldIndex && catalog.IsMajorityDurable(members, getHeld, index) {
			t.heldIndex = index
		}
	}
}

// exemptIdleStores returns getStatus, except that an owned store that is lagging also counts as truncated if it has no
// command between heldIndex and point. enforceLogCap can give the other stores up instead. A store that depends on
// the logs is never exempt.
func (t *truncator) exemptIdleStores(
	members []*clusterpb.Member, getStatus catalog.StatusGetter, point truncationPoint,
) catalog.StatusGetter {
	dependentIDs := catalog.ListLogDependentStores(members, getStatus, point.index)
	return func(member *clusterpb.Member) *clusterpb.ReplicaStatus {
		status := proto.CloneOf(getStatus(member))
		for _, id := range status.GetLaggingStoreIds() {
			if lastIndex, isOwned := point.ownedLastIndexes[id]; isOwned && lastIndex <= t.heldIndex && !slices.Contains(dependentIDs, id) {
				status.TruncatedStoreIds = append(status.TruncatedStoreIds, id)
			}
		}
		return status
	}
}
