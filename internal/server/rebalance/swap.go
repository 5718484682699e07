package rebalance

import "slices"

const (
	// A group swaps only if it is beyond a limit by minSwapExcess of its target. A swap moves more bytes than it evens out.
	minSwapExcess = Tolerance / 4
	// maxSwapPartitionCount bounds the partitions of both groups, and so the cost of the search. With more, single moves
	// are fine enough.
	maxSwapPartitionCount = 32
	// maxSwapPartnerCount bounds the groups that are tried for one group.
	maxSwapPartnerCount = 8
	// maxSwapBytesPerGain bounds the bytes of a swap over the excess that it removes, each relative to its target.
	maxSwapBytesPerGain = 8
)

// swap is a move from a group above its target to one below it, and a move in the other direction.
type swap struct {
	forward, backward *action
	// cost is the moved bytes over the removed excess, each relative to its target.
	cost float64
}

// findSwap returns a swap for a group that is clearly beyond its limits, or nil. It serves where every single move would
// overshoot, or would take a group beyond the limits of an earlier resource.
func (p *balancingPass) findSwap() (selected *swap) {
	r := p.resource
	if p.metric != All || r.index != loadIndex && r.index != sizeIndex {
		return nil
	}
	_, candidates, _ := p.rankGroups()
	// The figures of a group with an open or a planned move are projections, and a transient load may leave it.
	candidates = slices.DeleteFunc(candidates, func(each *group) bool {
		return each.awaitsSplit || each.incomingCount+each.outgoingCount > 0 || each.transientLoad > 0 ||
			len(each.partitions) > maxSwapPartitionCount
	})
	partnerCount := min(maxSwapPartnerCount, len(candidates))
	for _, each := range candidates {
		if p.isSwapSearched[each] || r.getExcess(each, each.usage[r.index]) < minSwapExcess {
			continue
		}
		switch p.isSwapSearched[each] = true; {
		case r.isOverused(each):
			selected = p.selectSwap([]*group{each}, candidates[:partnerCount])
		case p.isUnderused(each):
			selected = p.selectSwap(candidates[len(candidates)-partnerCount:], []*group{each})
		}
		if selected != nil {
			break
		}
	}
	return selected
}

// selectSwap returns the swap with the lowest cost between one of sources and one of destinations, or nil.
func (p *balancingPass) selectSwap(sources, destinations []*group) (selected *swap) {
	for _, source := range sources {
		if p.resource.getRatio(source) <= 1 || p.findSourceObstacle(source) != "" {
			continue
		}
		for _, destination := range destinations {
			returnable := p.listSwappablePartitions(destination, source)
			for _, moved := range p.listSwappablePartitions(source, destination) {
				for _, returned := range returnable {
					if cost, isPermitted := p.computeSwapCost(source, destination, moved, returned); isPermitted && (selected == nil || cost < selected.cost) {
						selected = &swap{
							forward:  &action{partition: moved, source: source, destinations: []*group{destination}},
							backward: &action{partition: returned, source: destination, destinations: []*group{source}}, cost: cost,
						}
					}
				}
			}
		}
	}
	return selected
}

// listSwappablePartitions returns the partitions of source for which destination has space before it has given any away.
func (p *balancingPass) listSwappablePartitions(source, destination *group) []*partition {
	receiving, s := p.newReceiver(destination), &selection{source: source}
	return slices.DeleteFunc(slices.Clone(source.partitions), func(each *partition) bool {
		return source == destination || !each.mayMove() || each.HasAborted || slices.Contains(each.FormerGroupIDs, destination.id) ||
			receiving.getHeadroom(each.getRequiredBytes()) < minHeadroom || !s.hasCoresFor(destination, each)
	})
}

// computeSwapCost permits a swap that lowers the excess of the pass's resource, and leaves each resource of both groups
// within its guarded limits, or else no further from them.
func (p *balancingPass) computeSwapCost(source, destination *group, moved, returned *partition) (cost float64, isPermitted bool) {
	gain := 0.0
	for _, r := range p.resources {
		amount := moved.usage[r.index] - returned.usage[r.index]
		for index, each := range []*group{destination, source} {
			before := each.usage[r.index]
			after := before + amount*float64(1-2*index)
			if lower, upper := r.getGuardedLimits(each); after < min(lower, before) || after > max(upper, before) {
				return 0, false
			}
			if r == p.resource {
				gain += r.getExcess(each, before) - r.getExcess(each, after)
			}
		}
	}
	cost = (moved.usage[sizeIndex] + returned.usage[sizeIndex]) / max(source.target[sizeIndex], 1) / gain
	return cost, gain >= minSwapExcess && cost <= maxSwapBytesPerGain
}

// addSwap gives both moves the reason of the group that is further beyond its limits.
func (p *balancingPass) addSwap(added *swap) {
	r, cause, other := p.resource, added.forward.source, added.backward.source
	if r.getExcess(other, other.usage[r.index]) > r.getExcess(cause, cause.usage[r.index]) {
		cause = other
	}
	reason := r.describeUsage(cause) + ", which only a swap corrects"
	for _, each := range []*action{added.forward, added.backward} {
		p.addMove(each.partition, each.source, each.destinations[0])
		p.moves[len(p.moves)-1].Reason = reason
	}
}
