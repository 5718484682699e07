// Package rebalance chooses moves: those that even out the load of the groups, and those that empty
// one group. Planning is deterministic and changes nothing in the cluster.
package rebalance

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/storage/diskspace"
)

// Cluster is a model of the data groups as they will be once the open moves have completed. Planning
// modifies it, so it yields one plan.
type Cluster struct {
	metric Metric
	// groups is in order of ID.
	groups    []*group
	openMoves []*bulkmoverpb.Move
	moves     []Move
	// space is not raised by an outgoing move, since a source frees its copy only after the cutover.
	space *diskspace.Ledger
	// usedCores has the CPU use of each partition at its present leader, by name.
	usedCores map[string]float64
}

type group struct {
	id uint64
	// exclusion says why the group may receive no partition, as in "has no leader"; "" if it may.
	exclusion string
	// degradation says, in the same form, why only a drain without another placement may use the group; "" if it is healthy.
	degradation string
	isDraining  bool
	// coreCount is that of the leader.
	coreCount uint32
	// storeCount includes kept copies, and open and planned moves into the group. An outgoing move does not lower it,
	// since a source frees its store only after the cutover. maxStoreCount is the leader's limit, or 0 if unknown.
	storeCount, maxStoreCount uint64
	partitions                []*partition
	// load and logicalBytes are the sums over partitions.
	load         float64
	logicalBytes uint64
	// initial has the figures before the plan.
	initial GroupState
}

type partition struct {
	*bulkmoverpb.Partition
	load float64
	// isMoving is set if the partition has an open or a planned move.
	isMoving bool
}

func (p *partition) isAvailable() bool { return p.UnavailableReason == "" }

func (p *partition) getRequiredBytes() uint64 {
	return bulkmoverpb.GetRequiredDiskBytes(p.StoredBytes, p.LogicalBytes, p.KeyCount)
}

func newCluster(
	metric Metric, status *bulkmoverpb.ClusterStatus, partitions []*bulkmoverpb.Partition, loads map[string]float64,
) *Cluster {
	c := &Cluster{metric: metric, openMoves: status.Moves, moves: []Move{}, space: diskspace.NewLedger(status.Groups)}
	groups := map[uint64]*group{}
	for _, reported := range status.Groups {
		if reported.Id == 0 {
			continue
		}
		added := &group{id: reported.Id, exclusion: findExclusion(reported), isDraining: reported.Draining, coreCount: reported.LeaderCoreCount}
		added.storeCount, added.maxStoreCount = countStores(reported, status.Moves), reported.Inventory.GetMaxStoreCount()
		groups[added.id], c.groups = added, append(c.groups, added)
	}
	destinations := map[string]uint64{}
	for _, move := range status.Moves {
		destinations[move.Partition] = move.DestinationGroup
		// A move that has begun to copy has reserved its space on the nodes.
		if move.Progress.GetCopiedBytes() == 0 {
			c.space.Reserve(move.DestinationGroup, move.RequiredDiskBytes)
		}
	}
	for _, listed := range partitions {
		destination, isMoving := destinations[listed.Name]
		// A group that was added after status is left out of the plan.
		if owner := groups[cmp.Or(destination, listed.Group)]; owner != nil {
			owner.addPartition(&partition{Partition: listed, load: loads[listed.Name], isMoving: isMoving})
		}
	}
	for _, each := range c.groups {
		each.initial = each.getState()
	}
	return c
}

// countStores adds to the stores of reported those that openMoves have yet to create there.
func countStores(reported *bulkmoverpb.GroupStatus, openMoves []*bulkmoverpb.Move) uint64 {
	storeCount := reported.Inventory.GetStoreCount()
	for _, move := range openMoves {
		if move.DestinationGroup == reported.Id && reported.Inventory.GetIncomingMoveIds()[move.Partition] != move.Id {
			storeCount++
		}
	}
	return storeCount
}

func (g *group) isAtStoreLimit() bool { return g.maxStoreCount != 0 && g.storeCount >= g.maxStoreCount }

func findExclusion(reported *bulkmoverpb.GroupStatus) string {
	if reported.Draining {
		return fmt.Sprintf("is draining (see 'bulkmover group undrain %d')", reported.Id)
	}
	if reported.LeaderNodeId == 0 {
		return "has no leader"
	}
	for _, node := range reported.Nodes {
		if !node.Live {
			return fmt.Sprintf("has node %d down", node.Id)
		}
	}
	return ""
}

func (c *Cluster) hasSpaceFor(moved *partition, destination *group) bool {
	space, _ := c.space.GetSpace(destination.id)
	return space.AvailableBytes >= moved.getRequiredBytes()
}

func (g *group) addPartition(added *partition) {
	g.partitions = append(g.partitions, added)
	g.load += added.load
	g.logicalBytes += added.LogicalBytes
}

func (g *group) removePartition(removed *partition) {
	remaining := slices.DeleteFunc(g.partitions, func(each *partition) bool { return each == removed })
	// Summing again leaves no rounding error in the load of an emptied group.
	g.partitions, g.load, g.logicalBytes = remaining[:0], 0, 0
	for _, each := range remaining {
		g.addPartition(each)
	}
}

func (g *group) getState() GroupState {
	return GroupState{Load: g.load, LogicalBytes: g.logicalBytes, PartitionCount: len(g.partitions)}
}

func (c *Cluster) findGroup(id uint64) (*group, error) {
	if index := slices.IndexFunc(c.groups, func(each *group) bool { return each.id == id }); index >= 0 {
		return c.groups[index], nil
	}
	return nil, fmt.Errorf("data group %d does not exist", id)
}

// ExcludeGroup keeps the plan from moving a partition into the group with id.
func (c *Cluster) ExcludeGroup(id uint64) error {
	excluded, err := c.findGroup(id)
	if err == nil {
		excluded.exclusion = "is excluded"
	}
	return err
}

// canReceive reports whether destination, which can be degraded, can take moved.
func (c *Cluster) canReceive(destination *group, moved *partition) bool {
	return destination.id != moved.Group && destination.exclusion == "" && !destination.isAtStoreLimit() && c.hasSpaceFor(moved, destination)
}

func (c *Cluster) addMove(moved *partition, source, destination *group) {
	moved.isMoving = true
	source.removePartition(moved)
	destination.addPartition(moved)
	destination.storeCount++
	c.space.Reserve(destination.id, moved.getRequiredBytes())
	planned := NewMove(moved.Partition, source.id, destination.id)
	planned.Load = moved.load
	c.moves = append(c.moves, planned)
}

// undoMove reverts the latest addMove, which had the same arguments.
func (c *Cluster) undoMove(moved *partition, source, destination *group) {
	moved.isMoving = false
	destination.removePartition(moved)
	source.addPartition(moved)
	destination.storeCount--
	c.space.Release(destination.id, moved.getRequiredBytes())
	c.moves = c.moves[:len(c.moves)-1]
}

func (c *Cluster) buildPlan(notes []string) *Plan {
	plan := &Plan{
		FormatVersion: planFormatVersion, ID: rand.Text(), Metric: c.metric, Moves: c.moves,
		Notes: append([]string{}, notes...),
	}
	for _, each := range c.groups {
		plan.Groups = append(plan.Groups, GroupProjection{ID: each.id, Before: each.initial, After: each.getState()})
		if note := c.describeCPUShortage(each); note != "" {
			plan.Notes = append(plan.Notes, note)
		}
	}
	return plan
}

// describeCPUShortage returns a note if the plan moves traffic into a group whose leader would then have too few cores.
func (c *Cluster) describeCPUShortage(destination *group) (note string) {
	receivesTraffic := slices.ContainsFunc(c.moves, func(move Move) bool {
		return move.DestinationGroup == destination.id && c.usedCores[move.Partition] > 0
	})
	projectedCores := c.sumUsedCores(destination)
	if !receivesTraffic || !bulkmoverpb.ExceedsCPUCapacity(projectedCores, destination.coreCount) {
		return ""
	}
	return fmt.Sprintf("Group %d may lack the CPU capacity for the traffic that it receives: "+
		"its leader would use about %.1f of its %d cores. Add a group, or exclude this one.",
		destination.id, projectedCores, destination.coreCount)
}

func (c *Cluster) sumUsedCores(g *group) (usedCores float64) {
	for _, each := range g.partitions {
		usedCores += c.usedCores[each.Name]
	}
	return usedCores
}
