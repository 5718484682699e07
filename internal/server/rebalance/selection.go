package rebalance

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// journal/rebalancing.md and journal/balancer.md have the measurements behind these values.
const (
	// A move must lower the higher usage of its two groups by this fraction of the partition's.
	// Below that it mostly relocates a hot spot.
	minGainFraction = 0.25
	// Of the moves with at least this fraction of the best gain, the one with the lowest cost is chosen.
	similarGainFraction, similarGainFractionForAll = 0.5, 0.125
	// The cost of a move is divided by this power of its amount. Below 1, that prefers one large move to several small ones.
	amountExponent = 0.7
	// With the metric All, a move for traffic must gain this fraction of its bytes, both relative to the source's targets.
	minGainPerSize = 0.1
	// A range is split, although another could move, if its parts remove minSplitAdvantage times as much imbalance.
	minSplitAdvantage = 1.5
	// A move for one resource uses only this fraction of the tolerance of an earlier one. Noise then causes no move back.
	guardedFraction = 0.7
	// A move for size or count takes its destination beyond the limit only if the source has minOverflowRatio times its target.
	minOverflowRatio = 1.5
	// excessCost weighs the usage that a move takes beyond a limit against the squared deviations that it removes.
	excessCost = 8
	// negligibleFraction of a group's target does not count as an addition to it, or as a relief.
	negligibleFraction = 0.001
	// With the metric All, a destination keeps this much available space for each stored byte, for its writes and
	// compactions. Its own disks are then at most 80% full.
	minHeadroom = 0.25
)

// action is the move of a partition to its one destination, or its split into parts for several.
type action struct {
	*partition
	source       *group
	destinations []*group
	// shares has the fraction of the partition for each destination; nil for a move.
	shares []float64
	// gain is a move's fall in the higher ratio of its two groups. setCost sets cost and unitCost.
	gain, cost, unitCost float64
}

// receiver is a destination and its available disk space.
type receiver struct {
	*group
	availableBytes uint64
}

// getHeadroom returns the available space for each stored byte, once addedBytes have been written.
func (r receiver) getHeadroom(addedBytes uint64) float64 {
	return (float64(r.availableBytes) - float64(addedBytes)) / float64(max(r.requiredBytes+addedBytes, 1))
}

func (c *Cluster) newReceiver(g *group) receiver {
	space, _ := c.space.GetSpace(g.id)
	return receiver{g, space.AvailableBytes}
}

// selection is the search for one action that unloads source.
type selection struct {
	*balancingPass
	source *group
	// receivers is in the order of the destinations.
	receivers []receiver
	// guardedResources may not be taken beyond their limits.
	guardedResources []*resource
	// minHeadroom is what a destination must keep.
	minHeadroom float64
	// isNearlyFull is set if the source lacks headroom, and the resource is its size.
	isNearlyFull bool
}

func (p *balancingPass) newSelection(source *group, destinations []*group) *selection {
	s := &selection{balancingPass: p, source: source, guardedResources: p.earlierResources}
	if p.metric == All {
		headroom := p.newReceiver(source).getHeadroom(0)
		if s.minHeadroom = min(minHeadroom, 2*headroom); headroom < minHeadroom && p.resource.index == sizeIndex {
			s.guardedResources, s.isNearlyFull = nil, true // A full disk is worse than uneven load.
		}
	}
	for _, destination := range destinations {
		if len(s.receivers) == maxDestinationCount {
			break
		}
		if added := p.newReceiver(destination); destination != source && added.getHeadroom(0) >= s.minHeadroom {
			s.receivers = append(s.receivers, added)
		}
	}
	return s
}

// selectAction returns nil, and why, if nothing is worthwhile.
func (s *selection) selectAction() (selected *action, obstacle string) {
	index := s.resource.index
	heaviest := slices.MaxFunc(s.source.partitions, func(a, b *partition) int { return cmp.Compare(a.usage[index], b.usage[index]) })
	if _, upper := s.resource.getLimits(s.source); heaviest.usage[index] > upper {
		// No group could take it whole, so its neighbors need not move.
		if split := s.planSplit(heaviest); split != nil {
			return split, ""
		}
	}
	isDominated := index != countIndex && s.source.usage[index] <= heaviest.usage[index]*(1+Tolerance)
	if !isDominated {
		selected = s.selectMove()
	}
	if split := s.selectSplit(); split != nil && (!isDominated || split.partition == heaviest) &&
		(selected == nil || split.unitCost < min(0, selected.unitCost*minSplitAdvantage)) {
		selected = split
	}
	if selected == nil {
		return nil, s.describeObstacle(heaviest, isDominated)
	}
	return selected, ""
}

func (s *selection) describeObstacle(heaviest *partition, isDominated bool) string {
	obstacle := "each of its partitions is moving, would overload its destination, or has no healthy group with space for it"
	switch restriction := cmp.Or(heaviest.Restriction, heaviest.Cooldown); {
	case len(s.receivers) == 0 && s.metric == All:
		return "no other group is healthy, and has room for a partition"
	case heaviest.isMoving && s.metric == All:
		return fmt.Sprintf("%s is still moving there", heaviest.formatLabel())
	case isDominated:
		obstacle = fmt.Sprintf("%s is %.0f%% of its projected %s, and moving it would only relocate the hot spot",
			heaviest.formatLabel(), 100*heaviest.usage[s.resource.index]/s.source.usage[s.resource.index], s.resource.noun)
		if s.resource.index == sizeIndex {
			obstacle = fmt.Sprintf("nearly all of that is %s", heaviest.formatLabel())
		}
		if heaviest.SplitRestriction == "" && !heaviest.IsSplittable {
			obstacle += "; see 'bulkmover partition split'"
		}
	case restriction != "":
		obstacle = fmt.Sprintf("%s %s, and no other can move", heaviest.formatLabel(), restriction)
	case s.metric == All:
		obstacle = "each of its partitions has moved recently, or would cause a worse imbalance elsewhere"
	}
	if heaviest.SplitRestriction != "" && s.resource.index != countIndex {
		obstacle += "; " + heaviest.SplitRestriction
	}
	return obstacle
}

func (p *partition) mayMove() bool {
	return !p.isMoving && p.isAvailable() && p.Restriction == "" && p.Cooldown == ""
}

// selectMove returns nil if no move is worthwhile.
func (s *selection) selectMove() (selected *action) {
	var candidates []*action
	bestGain, totalGain := 0.0, 0.0
	for _, moved := range s.source.partitions {
		if !moved.mayMove() || moved.usage[s.resource.index] == 0 || !s.isSourceSuitable(moved, 1) {
			continue
		}
		if found := s.findDestination(moved); found != nil {
			candidates, bestGain, totalGain = append(candidates, found), max(bestGain, found.gain), totalGain+found.gain
		}
	}
	minGain := bestGain * similarGainFraction
	if s.metric == All {
		if totalGain < negligibleFraction {
			return nil
		}
		minGain = bestGain * similarGainFractionForAll
	}
	for _, each := range candidates {
		if s.setCost(each, 1); each.gain >= minGain && s.isWorthwhile(each) &&
			(selected == nil || each.cost < selected.cost) {
			selected = each
		}
	}
	return selected
}

// isWorthwhile is false for an action that adds to the total imbalance, unless the source is clearly hot or nearly full.
func (s *selection) isWorthwhile(candidate *action) bool {
	r := s.resource
	return s.metric != All || candidate.cost < 0 || s.isNearlyFull ||
		r.isTraffic() && r.isOverused(s.source) && r.getExcess(s.source, s.source.usage[r.index]) > Tolerance/4
}

// keepsSourceWithinLimits reports whether the source can give away share of moved without falling below a guarded limit.
func (s *selection) keepsSourceWithinLimits(moved *partition, share float64) bool {
	source := s.source
	for _, r := range s.guardedResources {
		lower, _ := r.getLimits(source)
		guardedLower, _ := r.getGuardedLimits(source)
		if amount := share * moved.usage[r.index]; source.usage[r.index] >= lower && source.usage[r.index]-amount < guardedLower &&
			r.scaleToTarget(source, amount) > negligibleFraction {
			return false
		}
	}
	return true
}

// isSourceSuitable reports whether the source can give away share of moved.
func (s *selection) isSourceSuitable(moved *partition, share float64) bool {
	r, source := s.resource, s.source
	if lower, _ := r.getLimits(source); s.prefersPart(moved) && source.usage[r.index]-share*moved.usage[r.index] < lower ||
		!s.keepsSourceWithinLimits(moved, share) {
		return false
	}
	return s.metric != All || !r.isTraffic() ||
		r.scaleToTarget(source, moved.usage[r.index])*max(source.target[sizeIndex], source.usage[sizeIndex]) >= minGainPerSize*moved.usage[sizeIndex]
}

// findDestination returns the move to the first receiver that can take moved, or nil.
func (s *selection) findDestination(moved *partition) *action {
	r := s.resource
	relief, requiredBytes := r.scaleToTarget(s.source, moved.usage[r.index]), moved.getRequiredBytes()
	for _, destination := range s.receivers {
		resultingUsage := r.getPeakUsage(destination.group) + r.getPeakAmount(moved)
		gain := min(relief, r.getRatio(s.source)-r.scaleToTarget(destination.group, resultingUsage))
		if gain < relief*minGainFraction || destination.awaitsSplit ||
			destination.availableBytes < requiredBytes || destination.getHeadroom(requiredBytes) < s.minHeadroom {
			continue
		}
		if _, upper := r.getLimits(destination.group); resultingUsage > upper &&
			(s.prefersPart(moved) || !r.isTraffic() && !s.isNearlyFull && r.getRatio(s.source) < minOverflowRatio) {
			continue
		}
		if !slices.Contains(moved.FormerGroupIDs, destination.id) && s.staysWithinLimits(destination.group, moved, 1) && s.hasCoresFor(destination.group, moved) {
			return &action{partition: moved, source: s.source, destinations: []*group{destination.group}, gain: gain}
		}
	}
	return nil
}

// StaysBalanced reports whether the range with name can move between two groups without taking either beyond a limit.
func (c *Cluster) StaysBalanced(name string, sourceID, destinationID uint64) bool {
	source, sourceError := c.findGroup(sourceID)
	destination, destinationError := c.findGroup(destinationID)
	if sourceError != nil || destinationError != nil {
		return false
	}
	index := slices.IndexFunc(source.partitions, func(each *partition) bool { return each.Name == name })
	if index < 0 {
		return false
	}
	// A merge lowers the partition count again.
	guarded := slices.DeleteFunc(slices.Clone(c.resources), func(r *resource) bool { return r.index == countIndex })
	s, moved := &selection{source: source, guardedResources: guarded}, source.partitions[index]
	return c.canReceive(destination, moved) && c.newReceiver(destination).getHeadroom(moved.getRequiredBytes()) >= minHeadroom &&
		s.keepsSourceWithinLimits(moved, 1) && s.staysWithinLimits(destination, moved, 1)
}

// getGuardedLimits returns the limits within which a move for a later resource keeps g.
func (r *resource) getGuardedLimits(g *group) (lower, upper float64) {
	lower, upper = r.getLimits(g)
	margin := (1 - guardedFraction) * max(g.target[r.index]*r.tolerance, r.minDeviation)
	if r.minUtilization != 0 {
		return lower, upper - margin
	}
	return lower + margin, upper - margin
}

// staysWithinLimits reports whether destination can take share of moved without exceeding a guarded resource.
func (s *selection) staysWithinLimits(destination *group, moved *partition, share float64) bool {
	for _, r := range s.guardedResources {
		_, upper := r.getGuardedLimits(destination)
		if amount := share * r.getPeakAmount(moved); r.getPeakUsage(destination)+amount > upper && r.scaleToTarget(destination, amount) > negligibleFraction {
			return false
		}
	}
	return true
}

// hasCoresFor is false if the leader of destination would lack cores, unless that of the source lacks more.
func (s *selection) hasCoresFor(destination *group, moved *partition) bool {
	projectedCores := destination.usage[cpuIndex] + moved.UsedCores
	return moved.UsedCores == 0 || !bulkmoverpb.ExceedsCPUCapacity(projectedCores, destination.coreCount) ||
		projectedCores*float64(s.source.coreCount) < s.source.usage[cpuIndex]*float64(destination.coreCount)
}

// setCost orders the actions for one source. share is the fraction of the partition that the first destination gets. With one
// resource, the cost is the bytes. With several, unitCost is the change in the imbalance of all, divided by the amount that moves.
func (s *selection) setCost(moved *action, share float64) {
	if s.metric != All {
		moved.cost = float64(moved.LogicalBytes)
		return
	}
	change, squaredAmount := 0.0, 0.0
	for _, r := range s.resources {
		weight, amount := r.weight, share*moved.usage[r.index]
		if r == s.resource {
			weight = 1
		}
		change += weight * (r.computeImbalanceChange(s.source, -amount) + r.computeImbalanceChange(moved.destinations[0], amount))
		relativeAmount := amount / r.getScale(s.source)
		squaredAmount += weight * relativeAmount * relativeAmount
	}
	moved.cost, moved.unitCost = change/math.Pow(squaredAmount, amountExponent/2), change/math.Sqrt(squaredAmount)
}

// getScale returns the unit of a deviation from the target of g. A resource of which there is hardly any counts for little.
func (r *resource) getScale(g *group) float64 {
	return max(g.target[r.index], r.minDeviation/r.tolerance, math.SmallestNonzeroFloat32)
}

// computeImbalanceChange returns how an addition of amount changes the square of the deviation of g from its target, and
// the cost of any usage that it takes beyond a limit.
func (r *resource) computeImbalanceChange(g *group, amount float64) float64 {
	if g.target[r.index] == 0 {
		return 0
	}
	usage := g.usage[r.index]
	scale := r.getScale(g)
	before, after := (usage-g.target[r.index])/scale, (usage+amount-g.target[r.index])/scale
	lower, upper := r.getLimits(g)
	addedExcess := max(0, usage+amount-max(upper, usage), min(lower, usage)-usage-amount)
	return after*after - before*before + excessCost*addedExcess/scale
}
