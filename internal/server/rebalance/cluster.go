// Package rebalance chooses moves: those that even out the load of the groups, and those that empty
// one group. Planning is deterministic and changes nothing in the cluster.
package rebalance

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/diskspace"
)

// Cluster is a model of the data groups as they will be once the open moves have completed. Planning
// modifies it, so it yields one plan.
type Cluster struct {
	metric Metric
	// resources lists what PlanBalance evens out, the most important first.
	resources []*resource
	// groups is in order of ID.
	groups    []*group
	openMoves []*bulkmoverpb.Move
	moves     []Move
	splits    []Split
	// space is not raised by an outgoing move, since a source frees its copy only after the cutover.
	space *diskspace.Ledger
}

// Range is a range, or a partition that is not split, and what a plan may do with it.
type Range struct {
	*bulkmoverpb.Partition
	// Load is by the cluster's metric. TransientLoad is additional load that counts only against a destination.
	Load, TransientLoad float64
	// UsedCores is the CPU use at the present leader.
	UsedCores float64
	// Restriction says why no plan may move the range, as in "is pinned"; "" if any may. Cooldown says the same, but
	// does not apply to a drain.
	Restriction, Cooldown string
	// FormerGroupIDs lists the groups into which only a drain may move the range.
	FormerGroupIDs []uint64
	// HasAborted is set if the range's latest move did not complete. The range then takes part in no swap, half of which
	// would add to the imbalance.
	HasAborted bool
	// IsSplittable permits a split. Otherwise SplitRestriction can say why, as a sentence without its period.
	IsSplittable     bool
	SplitRestriction string
}

// Condition is what a caller knows about a group beyond its status. Each text has the form "has no leader".
type Condition struct {
	// Degradation says why only a drain without another placement may use the group; "" if it is healthy.
	Degradation string
	// Restriction says why nothing may move into the group or out of it.
	Restriction string
	// HasHadLowLoad and HasHadHighLoad are set if the group's load was not clearly above, or below, the mean throughout
	// the measurement. The group is then not unloaded, or not filled, for its load.
	HasHadLowLoad, HasHadHighLoad bool
}

type group struct {
	id uint64
	Condition
	// exclusion says why the group may receive no partition, as in "has no leader"; "" if it may.
	exclusion  string
	isDraining bool
	// coreCount is that of the leader. diskBytes is the size of the smallest disk. Each is 0 if unknown.
	coreCount uint32
	diskBytes uint64
	// storeCount includes kept copies, and open and planned moves into the group. An outgoing move does not lower it,
	// since a source frees its store only after the cutover. maxStoreCount is the leader's limit, or 0 if unknown.
	storeCount, maxStoreCount uint64
	inventory                 *bulkmoverpb.GroupInventory
	partitions                []*partition
	// usage, transientLoad and requiredBytes are the sums over partitions.
	usage         amounts
	transientLoad float64
	requiredBytes uint64
	// target is the group's share of the cluster's usage; zero for a group that takes no part.
	target amounts
	// hasUnusableRoom is set if the group is below a limit, and has an obstacle.
	hasUnusableRoom bool
	// hasOpenMove is set for both groups of each open move.
	hasOpenMove bool
	// outgoingCount and incomingCount count the open and the planned moves.
	outgoingCount, incomingCount int
	// awaitsSplit is set for the source of a planned split, and for the groups that are to receive its parts. The plan
	// leaves them alone from then on, except for further parts.
	awaitsSplit bool
	// initial has the figures before the plan.
	initial GroupState
}

type partition struct {
	Range
	usage amounts
	// isMoving is set if the partition has an open or a planned move.
	isMoving bool
}

func (p *partition) isAvailable() bool { return p.UnavailableReason == "" }

func (p *partition) getRequiredBytes() uint64 {
	return bulkmoverpb.GetRequiredDiskBytes(p.StoredBytes, p.LogicalBytes, p.KeyCount)
}

func (p *partition) formatLabel() string { return FormatLabel(p.Name, p.Bounds) }

// FormatLabel returns the quoted partition of the range with name, and its bounds unless they are nil.
func FormatLabel(name string, bounds *bulkmoverpb.RangeBounds) string {
	label := fmt.Sprintf("partition %q", messagepb.GetPartitionName(name))
	if bounds != nil {
		return "range " + bounds.Format() + " of " + label
	}
	return label
}

// NewCluster returns the model of status, whose Moves are the open ones. conditions is by group ID, and can lack any.
func NewCluster(metric Metric, status *bulkmoverpb.ClusterStatus, ranges []Range, conditions map[uint64]Condition) *Cluster {
	c := &Cluster{
		metric: metric, resources: metric.listResources(), openMoves: status.Moves, moves: []Move{},
		space: diskspace.NewLedger(status.Groups),
	}
	groups, diskBytes := map[uint64]*group{}, measureDisks(status.Groups)
	for _, reported := range status.Groups {
		if reported.Id == 0 {
			continue
		}
		added := &group{
			id: reported.Id, Condition: conditions[reported.Id], isDraining: reported.Draining,
			coreCount: reported.LeaderCoreCount, diskBytes: diskBytes[reported.Id],
			storeCount: reported.Inventory.GetStoreCount(), maxStoreCount: reported.Inventory.GetMaxStoreCount(),
			inventory: reported.Inventory,
		}
		added.exclusion = cmp.Or(FindExclusion(reported), added.Restriction)
		groups[added.id], c.groups = added, append(c.groups, added)
	}
	destinations := map[string]uint64{}
	for _, move := range status.Moves {
		destinations[move.Partition] = move.DestinationGroup
		// A move that has begun to copy has reserved its space on the nodes.
		if move.Progress.GetCopiedBytes() == 0 {
			c.space.Reserve(move.DestinationGroup, move.RequiredDiskBytes)
		}
		if source := groups[move.SourceGroup]; source != nil {
			source.hasOpenMove = true
			source.outgoingCount++
		}
		if destination := groups[move.DestinationGroup]; destination != nil {
			destination.hasOpenMove = true
			destination.incomingCount++
			if destination.inventory.GetIncomingMoveIds()[move.Partition] != move.Id {
				destination.storeCount++
			}
		}
	}
	partitions := make([]partition, len(ranges))
	for index, listed := range ranges {
		destination, isMoving := destinations[listed.Name]
		partitions[index] = partition{Range: listed, isMoving: isMoving, usage: amounts{
			cpuIndex: listed.UsedCores, loadIndex: listed.Load, sizeIndex: float64(listed.LogicalBytes), countIndex: 1,
		}}
		// A group that was added after status is left out of the plan.
		if owner := groups[cmp.Or(destination, listed.Group)]; owner != nil {
			owner.addPartition(&partitions[index])
		}
	}
	c.setTargets()
	for _, each := range c.groups {
		each.initial = each.getState()
	}
	return c
}

func (g *group) isAtStoreLimit() bool { return g.maxStoreCount != 0 && g.storeCount >= g.maxStoreCount }

// FindExclusion says why a group may receive no partition, as in "has no leader"; "" if it may.
func FindExclusion(reported *bulkmoverpb.GroupStatus) string {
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
	g.usage.add(added.usage, 1)
	g.transientLoad += added.TransientLoad
	g.requiredBytes += added.getRequiredBytes()
}

func (g *group) removePartition(removed *partition) {
	remaining := slices.DeleteFunc(g.partitions, func(each *partition) bool { return each == removed })
	// Summing again leaves no rounding error in the load of an emptied group.
	g.partitions, g.usage, g.transientLoad, g.requiredBytes = remaining[:0], amounts{}, 0, 0
	for _, each := range remaining {
		g.addPartition(each)
	}
}

func (g *group) getState() GroupState {
	return GroupState{Load: g.usage[loadIndex], LogicalBytes: uint64(g.usage[sizeIndex]), PartitionCount: len(g.partitions)}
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
	destination.storeCount, destination.incomingCount, source.outgoingCount = destination.storeCount+1, destination.incomingCount+1, source.outgoingCount+1
	c.space.Reserve(destination.id, moved.getRequiredBytes())
	planned := NewMove(moved.Partition, source.id, destination.id)
	planned.Load, planned.usedCores = moved.Load, moved.UsedCores
	c.moves = append(c.moves, planned)
}

// CountMoves returns the number of moves that are planned so far.
func (c *Cluster) CountMoves() int { return len(c.moves) }

// undoMove reverts the latest addMove, which had the same arguments.
func (c *Cluster) undoMove(moved *partition, source, destination *group) {
	moved.isMoving = false
	destination.removePartition(moved)
	source.addPartition(moved)
	destination.storeCount, destination.incomingCount, source.outgoingCount = destination.storeCount-1, destination.incomingCount-1, source.outgoingCount-1
	c.space.Release(destination.id, moved.getRequiredBytes())
	c.moves = c.moves[:len(c.moves)-1]
}

func (c *Cluster) buildPlan(notes []string) *Plan {
	plan := &Plan{
		FormatVersion: planFormatVersion, ID: rand.Text(), Metric: c.metric, Moves: c.moves, Splits: c.splits,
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
		return move.DestinationGroup == destination.id && move.usedCores > 0
	})
	projectedCores := destination.usage[cpuIndex]
	if !receivesTraffic || !bulkmoverpb.ExceedsCPUCapacity(projectedCores, destination.coreCount) {
		return ""
	}
	return fmt.Sprintf("Group %d may lack the CPU capacity for the traffic that it receives: "+
		"its leader would use about %.1f of its %d cores. Add a group, or exclude this one.",
		destination.id, projectedCores, destination.coreCount)
}
