package catalog

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// StatusGetter returns the status of a member's replica, or nil if it is not live.
type StatusGetter func(*clusterpb.Member) *clusterpb.ReplicaStatus

// IsMajorityDurable reports whether each store is flushed through index on a majority of members, so that a member
// may truncate its log there. A member that acknowledges entries while its copy is lagging holds no copy.
func IsMajorityDurable(members []*clusterpb.Member, getStatus StatusGetter, index uint64) bool {
	isDurable := func(member *clusterpb.Member) bool { return getStatus(member).GetDurableIndex() >= index }
	return HasMajority(members, isDurable) && len(ListUnderReplicatedStores(members, getStatus, index)) == 0
}

// ListUnderReplicatedStores returns the stores that lag somewhere and that no majority holds through
// index. A member whose log has none of a store's commands counts as holding it, since no truncation can lose one,
// unless the store is one of ListLogDependentStores.
func ListUnderReplicatedStores(members []*clusterpb.Member, getStatus StatusGetter, index uint64) []uint64 {
	var ids []uint64
	for _, member := range members {
		ids = append(ids, getStatus(member).GetLaggingStoreIds()...)
	}
	slices.Sort(ids)
	dependentIDs := ListLogDependentStores(members, getStatus, index)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		return !slices.Contains(dependentIDs, id) && HasMajority(members, func(member *clusterpb.Member) bool {
			status := getStatus(member)
			return status != nil && status.DurableIndex >= index &&
				(!slices.Contains(status.LaggingStoreIds, id) || slices.Contains(status.TruncatedStoreIds, id))
		})
	})
}

// ListLogDependentStores returns the stores under repair that no live member holds through index, and that have
// commands in a live member's log. No log may be truncated while there is one: with an outdated copy, those commands
// can be all that is left of the store.
func ListLogDependentStores(members []*clusterpb.Member, getStatus StatusGetter, index uint64) []uint64 {
	var ids []uint64
	var statuses []*clusterpb.ReplicaStatus
	for _, member := range members {
		if status := getStatus(member); status != nil {
			ids, statuses = append(ids, status.RepairingStoreIds...), append(statuses, status)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		holdsStore := func(status *clusterpb.ReplicaStatus) bool {
			return status.DurableIndex >= max(index, 1) && !slices.Contains(status.RepairingStoreIds, id)
		}
		hasCommands := func(status *clusterpb.ReplicaStatus) bool { return !slices.Contains(status.TruncatedStoreIds, id) }
		return slices.ContainsFunc(statuses, holdsStore) || !slices.ContainsFunc(statuses, hasCommands)
	})
}
