package rebalance

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// journal/rebalancing.md has the measurements behind these values.
const (
	// A group is balanced within this fraction of the lowest load that moves could give it.
	tolerance = 0.1
	// A move must lower the higher load of its two groups by this fraction of the partition's load.
	// Below that it mostly relocates a hot spot.
	minGainFraction = 0.25
	// Of the moves with at least this fraction of the best gain, the one with the fewest bytes is chosen.
	similarGainFraction = 0.5
)

// PlanBalance returns at most maxMoveCount moves, each of which unloads the most loaded group that can
// be unloaded. No move raises a group to the load that its source had.
func (c *Cluster) PlanBalance(maxMoveCount int) *Plan {
	for {
		var notes []string
		var selected *candidate
		for _, source := range c.listOverloadedGroups() {
			var note string
			selected, note = c.selectMove(source)
			if selected != nil {
				break
			}
			notes = append(notes, note)
		}
		if selected == nil {
			if len(notes) > 0 {
				notes = append(notes, c.describeDegradedGroups()...)
			}
			return c.buildPlan(notes)
		}
		if len(c.moves) >= maxMoveCount {
			return c.buildPlan(append(notes,
				fmt.Sprintf("More moves would unload group %d further; the plan is limited to %d.",
					selected.source.id, maxMoveCount)))
		}
		c.addMove(selected.partition, selected.source, selected.destination)
	}
}

func (c *Cluster) describeDegradedGroups() (notes []string) {
	for _, each := range c.groups {
		if each.exclusion == "" && each.degradation != "" {
			notes = append(notes, fmt.Sprintf("Group %d receives no partition, because it %s.", each.id, each.degradation))
		}
	}
	return notes
}

// listOverloadedGroups returns the groups above the mean by more than the tolerance, most loaded first. It omits a
// negligible load.
func (c *Cluster) listOverloadedGroups() []*group {
	totalLoad, groupCount := 0.0, 0
	for _, each := range c.groups {
		if each.exclusion == "" || slices.ContainsFunc(each.partitions, (*partition).isAvailable) {
			totalLoad, groupCount = totalLoad+each.load, groupCount+1
		}
	}
	overloaded := slices.DeleteFunc(slices.Clone(c.groups), func(each *group) bool {
		return each.load*float64(groupCount) <= totalLoad*(1+tolerance) || each.load < c.metric.getMinLoad()
	})
	slices.SortStableFunc(overloaded, func(a, b *group) int { return cmp.Compare(b.load, a.load) })
	return overloaded
}

type candidate struct {
	*partition
	source, destination *group
	// gain is the fall in the higher load of the two groups.
	gain float64
}

// listHealthyGroups returns the groups that are not degraded, least loaded first.
func (c *Cluster) listHealthyGroups() []*group {
	healthy := slices.DeleteFunc(slices.Clone(c.groups), func(each *group) bool { return each.degradation != "" })
	slices.SortStableFunc(healthy, func(a, b *group) int { return cmp.Compare(a.load, b.load) })
	return healthy
}

// selectDestination returns the first of destinations that can take moved, or nil. It passes over one whose leader would
// lack cores, unless source lacks more.
func (c *Cluster) selectDestination(moved *partition, source *group, destinations []*group) *group {
	for _, destination := range destinations {
		if !c.canReceive(destination, moved) {
			continue
		}
		if c.usedCores[moved.Name] == 0 {
			return destination
		}
		projectedCores := c.sumUsedCores(destination) + c.usedCores[moved.Name]
		if !bulkmoverpb.ExceedsCPUCapacity(projectedCores, destination.coreCount) ||
			projectedCores*float64(source.coreCount) < c.sumUsedCores(source)*float64(destination.coreCount) {
			return destination
		}
	}
	return nil
}

// selectMove returns the best move out of source, or else a note on why there is none.
func (c *Cluster) selectMove(source *group) (selected *candidate, note string) {
	heaviest := slices.MaxFunc(source.partitions, func(a, b *partition) int { return cmp.Compare(a.load, b.load) })
	if source.load <= heaviest.load*(1+tolerance) {
		return nil, fmt.Sprintf("Group %d stays above the mean: partition %q is %.0f%% of its projected load, and "+
			"moving it would only relocate the hot spot; see 'bulkmover partition split --by load'.",
			source.id, messagepb.GetPartitionName(heaviest.Name), 100*heaviest.load/source.load)
	}
	var candidates []*candidate
	bestGain, destinations := 0.0, c.listHealthyGroups()
	for _, moved := range source.partitions {
		if moved.isMoving || moved.load == 0 {
			continue
		}
		if destination := c.selectDestination(moved, source, destinations); destination != nil {
			if gain := min(moved.load, source.load-destination.load-moved.load); gain >= moved.load*minGainFraction {
				candidates, bestGain =
					append(candidates, &candidate{moved, source, destination, gain}), max(bestGain, gain)
			}
		}
	}
	for _, each := range candidates {
		if each.gain >= bestGain*similarGainFraction && (selected == nil || each.LogicalBytes < selected.LogicalBytes) {
			selected = each
		}
	}
	return selected, fmt.Sprintf("Group %d stays above the mean: each of its partitions is moving, would overload "+
		"its destination, or has no healthy group with space for it.", source.id)
}
