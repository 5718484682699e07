package rebalance

import (
	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// maxPartCount bounds the parts that one Split cuts off.
	maxPartCount = 32
	// minPartFraction of a group's target is the smallest part that is cut off.
	minPartFraction = 0.05
	// A range below minSplitLoad requests per second is not split for its traffic, nor one below minSplitBytes for its size.
	minSplitLoad, minSplitBytes = 50, 8 << 20
)

// Split divides a range whose parts a later plan can move.
type Split struct {
	Range *bulkmoverpb.Partition
	// Shares has the fraction of the range's requests for each part, from the highest keys. The rest stays in the lowest
	// part. It is nil for a split that halves the bytes.
	Shares []float64
	// Reason is as in Move.
	Reason string
}

// prefersPart reports whether divided may be split for the resource. It then moves whole only if it fits.
func (s *selection) prefersPart(divided *partition) bool {
	r := s.resource
	return divided.IsSplittable && !divided.isMoving && divided.isAvailable() && divided.Restriction == "" && s.source.countFreeStores() > 0 &&
		(r.isTraffic() && divided.Load >= minSplitLoad || r.index == sizeIndex && divided.LogicalBytes >= minSplitBytes)
}

// selectSplit returns the worthwhile split with the lowest cost, or nil.
func (s *selection) selectSplit() (selected *action) {
	for _, divided := range s.source.partitions {
		if split := s.planSplit(divided); split != nil && s.isWorthwhile(split) && (selected == nil || split.unitCost < selected.unitCost) {
			selected = split
		}
	}
	return selected
}

// planSplit returns nil unless parts of divided would bring the source and some receivers nearer to their targets.
func (s *selection) planSplit(divided *partition) *action {
	r, source := s.resource, s.source
	// A split is not undone for a long time. Unless a hot group needs it, it waits for the results of the moves.
	isUrgent := r.isTraffic() && r.isOverused(source)
	if !s.prefersPart(divided) || !isUrgent && source.outgoingCount > 0 {
		return nil
	}
	whole, minPart := divided.usage[r.index], minPartFraction*source.target[r.index]
	split, remaining, excess := &action{partition: divided, source: source}, whole, source.usage[r.index]-source.target[r.index]
	for _, destination := range s.receivers {
		if excess < minPart/2 || len(split.shares) == min(maxPartCount, source.countFreeStores()) {
			break
		}
		room := destination.target[r.index] - r.getPeakUsage(destination.group)
		part := min(max(excess, minPart), room)
		// A part that needs nearly all of the range gains little over a move.
		if part > remaining-minPart {
			continue
		}
		share := part / whole
		if part < minPart || !isUrgent && destination.incomingCount > 0 || !s.isSourceSuitable(divided, share) ||
			!s.staysWithinLimits(destination.group, divided, share) ||
			destination.getHeadroom(uint64(share*float64(divided.getRequiredBytes()))) < s.minHeadroom {
			continue
		}
		split.shares, split.destinations = append(split.shares, share), append(split.destinations, destination.group)
		remaining, excess = remaining-part, excess-part
	}
	if len(split.shares) == 0 {
		return nil
	}
	s.setCost(split, split.shares[0])
	return split
}

func (g *group) countFreeStores() int {
	if g.maxStoreCount == 0 {
		return maxPartCount
	}
	return int(g.maxStoreCount - min(g.maxStoreCount, g.storeCount))
}

// addSplit reserves the destinations' capacity for the parts, and ends the planning for source.
func (p *balancingPass) addSplit(split *action, reason string) {
	added := Split{Range: split.Partition, Reason: reason}
	if p.resource.isTraffic() {
		added.Shares = split.shares
	}
	p.splits, split.source.awaitsSplit = append(p.splits, added), true
	for index, destination := range split.destinations {
		destination.usage.add(split.usage, split.shares[index])
		destination.awaitsSplit = true
	}
}
