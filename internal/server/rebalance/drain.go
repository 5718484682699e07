package rebalance

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// PlanDrain returns a move for each partition of the group with id that is not already leaving it.
// Loaded partitions go to the least loaded groups, the heaviest first, and idle ones to the smallest.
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
	partitions := slices.Clone(source.partitions)
	slices.SortStableFunc(partitions, func(a, b *partition) int {
		return cmp.Or(cmp.Compare(b.load, a.load), cmp.Compare(b.LogicalBytes, a.LogicalBytes))
	})
	for _, moved := range partitions {
		if !moved.isAvailable() {
			return nil, fmt.Errorf("group %d cannot be drained: %s", id, moved.UnavailableReason)
		}
		getCost := getLoad
		if moved.load == 0 {
			// The count spreads empty partitions.
			getCost = func(g *group) float64 { return float64(g.logicalBytes) + float64(len(g.partitions)) }
		}
		destination := c.selectDestination(moved, getCost)
		if destination == nil {
			return nil, fmt.Errorf("group %d cannot be drained: no other group can take partition %q%s",
				id, moved.Name, c.describeRefusals(moved))
		}
		c.addMove(moved, source, destination)
	}
	return c.buildPlan(nil), nil
}

// CheckGroup returns an error unless id is a data group.
func (c *Cluster) CheckGroup(id uint64) error {
	_, err := c.findGroup(id)
	return err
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
