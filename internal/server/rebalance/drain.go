package rebalance

import (
	"cmp"
	"fmt"
	"slices"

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
		getCost := getLoad
		if moved.load == 0 {
			// The count spreads empty partitions.
			getCost = func(g *group) float64 { return float64(g.logicalBytes) + float64(len(g.partitions)) }
		}
		destination := c.selectDestination(moved, getCost)
		if destination == nil {
			return nil, fmt.Errorf("group %d cannot be drained: no other group that is healthy and not excluded has "+
				"%s of disk space for partition %q",
				id, humanize.Bytes(moved.getRequiredBytes()), moved.Name)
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
