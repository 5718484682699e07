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
// index. A member whose log has none of a store's commands counts as holding it, since no truncation can lose one.
func ListUnderReplicatedStores(members []*clusterpb.Member, getStatus StatusGetter, index uint64) []uint64 {
	var ids []uint64
	for _, member := range members {
		ids = append(ids, getStatus(member).GetLaggingStoreIds()...)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		return HasMajority(members, func(member *clusterpb.Member) bool {
			status := getStatus(member)
			return status != nil && status.DurableIndex >= index &&
				(!slices.Contains(status.LaggingStoreIds, id) || slices.Contains(status.TruncatedStoreIds, id))
		})
	})
}
