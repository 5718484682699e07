package rebalance

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxDestinationCount bounds the groups that are tried for one source, so that the cost of a plan does not grow with
// the product of the groups and the partitions.
const maxDestinationCount = 32

// PlanBalance returns the moves, at most maxMoveCount, and the splits that bring the groups within their limits, for one
// resource after another. It unloads the most loaded group first, and then fills those that are far below their target. No
// move raises a group to the usage that its source had, or takes one beyond the limits of an earlier resource. With the
// metric All, the last resort is a swap, whose two moves meet those conditions together.
func (c *Cluster) PlanBalance(maxMoveCount int) *Plan {
	c.setTargets() // ExcludeGroup can have changed them.
	var notes []string
	for index, r := range c.resources {
		pass := &balancingPass{
			Cluster: c, resource: r, earlierResources: c.resources[:index], obstacles: map[*group]string{}, checkedMoveCount: len(c.moves),
			isSwapSearched: map[*group]bool{},
		}
		if source := pass.addActions(maxMoveCount); source != nil {
			return c.buildPlan(append(notes,
				fmt.Sprintf("More moves would unload group %d further; the plan is limited to %d.", source.id, maxMoveCount)))
		}
		notes = append(notes, pass.listNotes()...)
	}
	if len(notes) > 0 {
		notes = append(notes, c.describeDegradedGroups()...)
	}
	return c.buildPlan(notes)
}

func (c *Cluster) describeDegradedGroups() (notes []string) {
	for _, each := range c.groups {
		if each.exclusion == "" && each.Degradation != "" {
			notes = append(notes, fmt.Sprintf("Group %d receives no partition, because it %s.", each.id, each.Degradation))
		}
	}
	return notes
}

// balancingPass evens out one resource.
type balancingPass struct {
	*Cluster
	resource         *resource
	earlierResources []*resource
	// obstacles says why each of its groups can be unloaded no further, as a sentence without its period.
	obstacles map[*group]string
	// checkedMoveCount is the length of moves when obstacles was last empty.
	checkedMoveCount int
	// isSwapSearched has the groups for which findSwap has searched. It does so once for each.
	isSwapSearched map[*group]bool
}

// addActions returns nil, or the source of the action for which the plan has no room.
func (p *balancingPass) addActions(maxMoveCount int) *group {
	for {
		switch next := p.findAction(); {
		case next == nil:
			// A source can succeed once another has been unloaded, so each gets another attempt.
			if p.resetObstacles() {
				continue
			}
			found := p.findSwap()
			if found == nil {
				return nil
			}
			if len(p.moves)+len(p.splits)+2 > maxMoveCount {
				return found.forward.source
			}
			p.addSwap(found)
		case len(p.moves)+len(p.splits) >= maxMoveCount:
			return next.source
		default:
			p.addAction(next)
		}
	}
}

// findAction returns an action for the highest source that has one, or nil.
func (p *balancingPass) findAction() *action {
	sources, destinations, underusedGroups := p.rankGroups()
	for _, source := range sources {
		candidates := destinations
		if !p.resource.isOverused(source) {
			// The parts of a planned split may fill those groups.
			if candidates = underusedGroups; len(candidates) == 0 || len(p.splits) > 0 {
				continue
			}
		}
		if p.obstacles[source] = p.findSourceObstacle(source); p.obstacles[source] != "" {
			continue
		}
		var found *action
		if found, p.obstacles[source] = p.newSelection(source, candidates).selectAction(); found != nil {
			return found
		}
	}
	return nil
}

func (p *balancingPass) addAction(added *action) {
	cause := added.source
	if !p.resource.isOverused(cause) {
		cause = added.destinations[0]
	}
	reason := p.resource.describeUsage(cause)
	if added.shares != nil {
		p.addSplit(added, reason)
	} else if p.addMove(added.partition, added.source, added.destinations[0]); p.metric == All {
		p.moves[len(p.moves)-1].Reason = reason
	}
}

// resetObstacles returns false, and keeps the obstacles, if the plan has not grown since the previous call.
func (p *balancingPass) resetObstacles() bool {
	if len(p.moves) == p.checkedMoveCount {
		return false
	}
	p.checkedMoveCount = len(p.moves)
	clear(p.obstacles)
	return true
}

// rankGroups returns the groups above their target, the highest first, and those that can receive a partition, the
// lowest first. underusedGroups are the destinations below their lower limit.
func (p *balancingPass) rankGroups() (sources, destinations, underusedGroups []*group) {
	r := p.resource
	for _, each := range p.groups {
		if each.target[r.index] == 0 {
			continue
		}
		if r.getRatio(each) > 1 && each.usage[r.index] >= r.minUsage && !each.awaitsSplit && p.obstacles[each] == "" {
			sources = append(sources, each)
		}
		if each.getObstacle() == "" && !each.isAtStoreLimit() {
			destinations = append(destinations, each)
		}
	}
	slices.SortFunc(sources, func(a, b *group) int {
		return cmp.Or(cmp.Compare(r.getRatio(b), r.getRatio(a)), cmp.Compare(a.id, b.id))
	})
	slices.SortFunc(destinations, func(a, b *group) int {
		return cmp.Or(cmp.Compare(r.scaleToTarget(a, r.getPeakUsage(a)), r.scaleToTarget(b, r.getPeakUsage(b))), cmp.Compare(a.id, b.id))
	})
	for _, each := range destinations {
		if p.isUnderused(each) {
			underusedGroups = append(underusedGroups, each)
		}
	}
	return sources, destinations, underusedGroups
}

func (p *balancingPass) isUnderused(g *group) bool {
	lower, _ := p.resource.getLimits(g)
	return p.resource.getPeakUsage(g) < lower && (p.resource.index != loadIndex || !g.HasHadHighLoad)
}

// findSourceObstacle returns "" if source may be unloaded.
func (p *balancingPass) findSourceObstacle(source *group) string {
	switch r := p.resource; {
	case source.Restriction != "":
		return "it " + source.Restriction
	case r.index == loadIndex && source.HasHadLowLoad && r.isOverused(source):
		return "that load has not lasted for the whole window"
	case r.index == cpuIndex && source.hasOpenMove:
		return "that includes the work of an open move"
	case source.incomingCount > 0 && (!r.isTraffic() || !r.isOverused(source)):
		return "it is still receiving partitions" // Passing others on can wait for the actual figures.
	}
	return ""
}

// listNotes says why each group is still beyond its limits.
func (p *balancingPass) listNotes() (notes []string) {
	r := p.resource
	var underusedNotes []string
	for _, each := range p.groups {
		switch usage := r.describeUsage; {
		case each.awaitsSplit || each.target[r.index] == 0:
		case r.isOverused(each) && p.metric != All:
			notes = append(notes, fmt.Sprintf("Group %d stays above the mean: %s.", each.id, p.obstacles[each]))
		case r.isOverused(each):
			notes = append(notes, fmt.Sprintf("%s, but %s.", capitalize(usage(each)), p.obstacles[each]))
		case p.metric == All && p.isUnderused(each) && each.getObstacle() == "":
			underusedNotes = append(underusedNotes,
				capitalize(usage(each))+", but no other group has a partition that could move there without a worse imbalance.")
		}
	}
	if len(notes) > 0 {
		return notes // They explain the groups below their limit too.
	}
	return underusedNotes
}

// capitalize requires that text starts with an ASCII letter.
func capitalize(text string) string { return strings.ToUpper(text[:1]) + text[1:] }
