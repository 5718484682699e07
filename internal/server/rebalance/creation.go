package rebalance

import (
	"errors"
	"math"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// SelectGroup returns the group for a new partition: the healthy one with the lowest sum of its shares of the cluster's
// load, bytes and partitions. partitionCounts is by group ID, and can be more recent than groups.
func SelectGroup(groups []*bulkmoverpb.GroupStatus, partitionCounts map[uint64]int) (uint64, error) {
	c := NewCluster(All, &bulkmoverpb.ClusterStatus{Groups: groups}, nil, nil)
	reports := map[uint64]*bulkmoverpb.GroupStatus{}
	for _, reported := range groups {
		reports[reported.Id] = reported
	}
	for _, each := range c.groups {
		reported := reports[each.id]
		each.usage = amounts{loadIndex: All.GetValue(reported), sizeIndex: float64(reported.LogicalBytes), countIndex: float64(partitionCounts[each.id])}
		each.storeCount, each.requiredBytes = max(each.storeCount, uint64(partitionCounts[each.id])), reported.LogicalBytes
	}
	c.setTargets()
	selectedID, lowestCost := uint64(0), math.Inf(1)
	for _, each := range c.groups {
		if each.exclusion != "" || each.isAtStoreLimit() {
			continue
		}
		cost := 0.0
		for _, r := range c.resources {
			switch r.index {
			case countIndex:
				cost += r.getRatio(each)
			case loadIndex, sizeIndex:
				cost += each.usage[r.index] / max(each.target[r.index], r.minDeviation/r.tolerance)
			}
		}
		if c.newReceiver(each).getHeadroom(0) < minHeadroom {
			cost += float64(len(c.groups) * resourceCount) // No group with headroom costs as much.
		}
		if cost < lowestCost {
			selectedID, lowestCost = each.id, cost
		}
	}
	if selectedID == 0 {
		return 0, errors.New("no data group has a leader and all of its nodes, is below its partition limit, and is not draining")
	}
	return selectedID, nil
}
