package rebalance

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// maxRevisionCount bounds the choices that one search for a drain's placement takes back, and maxRevisionCost their
// product with the number of groups.
const maxRevisionCount, maxRevisionCost = 10_000, 200_000

// PlanDrain returns a move for each partition of the group with id that is not already leaving it.
// Loaded partitions go to the least loaded groups, the heaviest first, and idle ones to the emptiest. If they do not fit
// that way, they are packed by size. Only if that fails too does a degraded group receive any.
func (c *Cluster) PlanDrain(id uint64) (*Plan, error) {
	source, err := c.findGroup(id)
	if err != nil {
		return nil, err
	}
	for _, move := range c.openMoves {
		if move.DestinationGroup == id {
			return nil, fmt.Errorf("move %d is bringing partition %q into group %d; cancel it or wait for it",
				move.Id, move.Partition, id)
		}
	}
	if index := slices.IndexFunc(source.partitions, func(each *partition) bool { return !each.isAvailable() }); index >= 0 {
		return nil, fmt.Errorf("group %d cannot be drained: %s", id, source.partitions[index].UnavailableReason)
	}
	if err := c.addDrainMoves(source, source.partitions, math.MaxInt); err != nil {
		return nil, err
	}
	return c.buildPlan(c.describeDegradedDestinations()), nil
}

// AddDrainMoves adds up to maxMoveCount moves out of the draining group with id to the plan that PlanBalance returns.
// It returns a note if something has to stay.
func (c *Cluster) AddDrainMoves(id uint64, maxMoveCount int) (note string) {
	source, err := c.findGroup(id)
	if err != nil || len(source.partitions) == 0 || maxMoveCount <= 0 {
		return ""
	}
	if source.Restriction != "" {
		return fmt.Sprintf("Group %d is draining, but it %s.", id, source.Restriction)
	}
	movable := slices.DeleteFunc(slices.Clone(source.partitions), func(each *partition) bool {
		if each.Restriction != "" {
			note = fmt.Sprintf("Group %d is draining, but %s %s.", id, each.formatLabel(), each.Restriction)
		}
		return each.Restriction != "" || each.isMoving || !each.isAvailable()
	})
	firstIndex := len(c.moves)
	if err := c.addDrainMoves(source, movable, maxMoveCount); err != nil {
		return capitalize(err.Error()) + "."
	}
	for index := firstIndex; index < len(c.moves); index++ {
		c.moves[index].Reason = fmt.Sprintf("group %d is draining", id)
	}
	return note
}

// addDrainMoves adds a move for each of the maxMoveCount most loaded of partitions, or else for none.
func (c *Cluster) addDrainMoves(source *group, partitions []*partition, maxMoveCount int) (err error) {
	byLoad := slices.SortedStableFunc(slices.Values(partitions), func(a, b *partition) int {
		return cmp.Or(cmp.Compare(b.Load, a.Load), cmp.Compare(b.LogicalBytes, a.LogicalBytes))
	})[:min(len(partitions), maxMoveCount)]
	bySize := slices.SortedStableFunc(slices.Values(byLoad), func(a, b *partition) int {
		return cmp.Compare(b.getRequiredBytes(), a.getRequiredBytes())
	})
	for _, allowsDegraded := range []bool{false, true} {
		spread := &placement{Cluster: c, source: source, allowsDegraded: allowsDegraded, getCost: c.newSpreadingCost()}
		packed := &placement{
			Cluster: c, source: source, allowsDegraded: allowsDegraded, getCost: c.getPackingCost,
			revisionCount: min(maxRevisionCount, maxRevisionCost/len(c.groups)),
		}
		if spread.placePartitions(byLoad) || packed.placePartitions(bySize) {
			return nil
		}
		err = spread.firstFailure
	}
	return err
}

// placement is one depth-first search for the destinations of a drain.
type placement struct {
	*Cluster
	source         *group
	allowsDegraded bool
	// getCost orders the destinations of a partition.
	getCost func(*partition, *group) float64
	// revisionCount is the number of choices that the search may still replace.
	revisionCount int
	firstFailure  error
}

// placePartitions adds a move for each of partitions. If it returns false, it has added none.
func (p *placement) placePartitions(partitions []*partition) bool {
	if len(partitions) == 0 {
		return true
	}
	moved, costs := partitions[0], map[*group]float64{}
	var destinations []*group
	for _, each := range p.groups {
		if (p.allowsDegraded || each.Degradation == "") && p.canReceive(each, moved) {
			destinations, costs[each] = append(destinations, each), p.getCost(moved, each)
		}
	}
	if len(destinations) == 0 && p.firstFailure == nil {
		p.firstFailure = fmt.Errorf("group %d cannot be drained: no other group can take partition %q%s",
			p.source.id, moved.Name, p.describeRefusals(moved))
	}
	slices.SortStableFunc(destinations, func(a, b *group) int { return cmp.Compare(costs[a], costs[b]) })
	for _, destination := range destinations {
		if p.addMove(moved, p.source, destination); p.placePartitions(partitions[1:]) {
			return true
		}
		p.undoMove(moved, p.source, destination)
		if p.revisionCount--; p.revisionCount < 0 {
			break
		}
	}
	return false
}

// getFullness returns the share of the space for partitions that g uses.
func (c *Cluster) getFullness(g *group) float64 {
	space, _ := c.space.GetSpace(g.id)
	return g.usage[sizeIndex] / max(g.usage[sizeIndex]+float64(space.AvailableBytes), 1)
}

// newSpreadingCost returns a placement.getCost that is a group's load. For an idle partition it is the sum of the group's
// shares of the cluster's fullness and of its partitions.
func (c *Cluster) newSpreadingCost() func(*partition, *group) float64 {
	totalFullness, totalCount := math.SmallestNonzeroFloat64, 0
	for _, each := range c.groups {
		totalFullness, totalCount = totalFullness+c.getFullness(each), totalCount+len(each.partitions)
	}
	return func(moved *partition, destination *group) float64 {
		if moved.Load > 0 {
			return destination.usage[loadIndex] + destination.transientLoad
		}
		return c.getFullness(destination)/totalFullness + float64(len(destination.partitions))/float64(totalCount)
	}
}

// getPackingCost is a placement.getCost that prefers the tightest fit.
func (c *Cluster) getPackingCost(_ *partition, destination *group) float64 {
	space, _ := c.space.GetSpace(destination.id)
	return float64(space.AvailableBytes)
}

func (c *Cluster) describeDegradedDestinations() (notes []string) {
	for _, each := range c.groups {
		if each.Degradation != "" && slices.ContainsFunc(c.moves, func(move Move) bool { return move.DestinationGroup == each.id }) {
			notes = append(notes, fmt.Sprintf("Group %d %s, but the partitions fit nowhere else.", each.id, each.Degradation))
		}
	}
	return notes
}

// CheckGroup returns an error unless id is a data group, and otherwise whether it is draining.
func (c *Cluster) CheckGroup(id uint64) (isDraining bool, err error) {
	found, err := c.findGroup(id)
	return err == nil && found.isDraining, err
}

// describeRefusals says why each of the first other groups cannot take moved.
func (c *Cluster) describeRefusals(moved *partition) string {
	const maxDescribedCount = 8
	var text strings.Builder
	others := slices.DeleteFunc(slices.Clone(c.groups), func(each *group) bool { return each.id == moved.Group })
	for _, other := range others[:min(len(others), maxDescribedCount)] {
		space, _ := c.space.GetSpace(other.id)
		shortage := fmt.Sprintf("needs %s of disk space and has %s",
			humanize.Bytes(moved.getRequiredBytes()), humanize.Bytes(space.AvailableBytes))
		if other.isAtStoreLimit() {
			shortage = fmt.Sprintf("would exceed its partition limit of %d", other.maxStoreCount)
		}
		fmt.Fprintf(&text, "; group %d %s", other.id, cmp.Or(other.exclusion, shortage))
	}
	if len(others) > maxDescribedCount {
		fmt.Fprintf(&text, "; see 'bulkmover status' for %d more groups", len(others)-maxDescribedCount)
	}
	return text.String()
}
