package rebalance

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The indexes of amounts.
const (
	cpuIndex = iota
	loadIndex
	sizeIndex
	countIndex
	resourceCount
)

// Tolerance is the fraction of its target by which a balanced group's load or size can differ from that.
const Tolerance = 0.1

// amounts has a value for each resource.
type amounts [resourceCount]float64

func (a *amounts) add(other amounts, factor float64) {
	for index := range a {
		a[index] += other[index] * factor
	}
}

// resource is one quantity that a plan evens out. A group is within its limits if its usage is near its target, which
// is the cluster's usage divided in proportion to the groups' capacities.
type resource struct {
	index int
	// noun completes "the group's ...".
	noun        string
	formatValue func(float64) string
	// getCapacity returns 0 if the capacity is unknown.
	getCapacity func(*group) float64
	// The limits are the greater of tolerance times the target and minDeviation away from the target.
	tolerance, minDeviation float64
	// A group below minUsage is not unloaded.
	minUsage float64
	// minUtilization, if it is not 0, is the fraction of its capacity that any group may use. There is then no lower limit.
	minUtilization float64
	// weight is the resource's part in the cost of a move.
	weight float64
}

// listResources returns what a plan by m evens out, the most important first. journal/balancer.md has the reasons.
func (m Metric) listResources() []*resource {
	load := &resource{
		index: loadIndex, noun: "load", formatValue: m.FormatValue, tolerance: Tolerance, minUsage: m.getMinLoad(), weight: 1,
		getCapacity: func(*group) float64 { return 1 },
	}
	if m != All {
		return []*resource{load}
	}
	load.minDeviation = load.minUsage
	load.getCapacity = func(g *group) float64 { return float64(g.coreCount) }
	// CPU time includes idle and bulk work, and does not add up across groups. It is precise only where it is scarce.
	cpu := &resource{
		index: cpuIndex, noun: "CPU use", tolerance: 2 * Tolerance, minUtilization: 0.6, getCapacity: load.getCapacity,
		formatValue: func(cores float64) string { return fmt.Sprintf("%.2f cores", cores) },
	}
	size := &resource{
		index: sizeIndex, noun: "size", tolerance: Tolerance, minDeviation: 4 << 20, weight: 1,
		getCapacity: func(g *group) float64 { return float64(g.diskBytes) },
		formatValue: func(byteCount float64) string { return humanize.Bytes(uint64(byteCount)) },
	}
	count := &resource{
		index: countIndex, noun: "partition count", tolerance: 0.5, minDeviation: 8, weight: 0.05,
		getCapacity: func(g *group) float64 { return float64(g.maxStoreCount) },
		formatValue: func(count float64) string { return fmt.Sprintf("%.0f", count) },
	}
	return []*resource{cpu, load, size, count}
}

// getLimits returns the lowest and the highest usage with which g is balanced.
func (r *resource) getLimits(g *group) (lower, upper float64) {
	target := g.target[r.index]
	deviation := max(target*r.tolerance, r.minDeviation)
	if r.minUtilization == 0 {
		return target - deviation, target + deviation
	}
	if r.getCapacity(g) == 0 {
		return 0, math.Inf(1)
	}
	return 0, max(target+deviation, r.minUtilization*r.getCapacity(g))
}

func (r *resource) isOverused(g *group) bool {
	_, upper := r.getLimits(g)
	return g.usage[r.index] > upper && g.usage[r.index] >= r.minUsage
}

// getExcess returns the distance of usage from the limits of g, as a fraction of its target.
func (r *resource) getExcess(g *group, usage float64) float64 {
	lower, upper := r.getLimits(g)
	return r.scaleToTarget(g, max(0, usage-upper, lower-usage))
}

// scaleToTarget returns value as a fraction of the target of g; 0 if it has none.
func (r *resource) scaleToTarget(g *group, value float64) float64 {
	if g.target[r.index] == 0 {
		return 0
	}
	return value / g.target[r.index]
}

func (r *resource) getRatio(g *group) float64 { return r.scaleToTarget(g, g.usage[r.index]) }

// getPeakUsage returns the usage with which g counts as a destination.
func (r *resource) getPeakUsage(g *group) float64 {
	if r.index == loadIndex {
		return g.usage[loadIndex] + g.transientLoad
	}
	return g.usage[r.index]
}

// getPeakAmount returns what moved adds to the getPeakUsage of its destination.
func (r *resource) getPeakAmount(moved *partition) float64 {
	if r.index == loadIndex {
		return moved.Load + moved.TransientLoad
	}
	return moved.usage[r.index]
}

// describeUsage returns a clause such as "the load of group 1 is 900 requests/s, 300% of its target".
func (r *resource) describeUsage(g *group) string {
	return fmt.Sprintf("the %s of group %d is %s, %.0f%% of its target", r.noun, g.id, r.formatValue(g.usage[r.index]), 100*r.getRatio(g))
}

// setTargets omits a group whose usage is unknown, and one that is excluded and empty. The metric All also divides the
// usage of a draining group among the others.
func (c *Cluster) setTargets() {
	measured := slices.DeleteFunc(slices.Clone(c.groups), func(each *group) bool {
		return each.exclusion != "" && !slices.ContainsFunc(each.partitions, (*partition).isAvailable)
	})
	remaining := slices.DeleteFunc(slices.Clone(measured), func(each *group) bool { return each.isDraining && c.metric == All })
	for _, r := range c.resources {
		getCapacity := r.getCapacity
		if slices.ContainsFunc(remaining, func(each *group) bool { return r.getCapacity(each) == 0 }) {
			getCapacity = func(*group) float64 { return 1 }
		}
		totalUsage, totalCapacity := 0.0, 0.0
		for _, each := range measured {
			totalUsage += r.getPeakUsage(each)
		}
		for _, each := range remaining {
			totalCapacity += getCapacity(each)
		}
		for _, each := range c.groups {
			each.target[r.index] = 0
		}
		for _, each := range remaining {
			each.target[r.index] = totalUsage * getCapacity(each) / totalCapacity
		}
		if c.metric == All {
			r.redistributeTargets(remaining)
		}
	}
}

// redistributeTargets gives the other groups the room of each that can receive nothing now. Otherwise a hot group would
// find no room for its hot ranges, and would shed its cold ones instead.
func (r *resource) redistributeTargets(groups []*group) {
	unusableRoom, otherTargets := 0.0, 0.0
	for _, each := range groups {
		if each.getObstacle() == "" {
			otherTargets += each.target[r.index]
		} else {
			unusableRoom += max(0, each.target[r.index]-r.getPeakUsage(each))
		}
	}
	for _, each := range groups {
		if lower, _ := r.getLimits(each); each.getObstacle() != "" {
			each.hasUnusableRoom = each.hasUnusableRoom || r.getPeakUsage(each) < lower
		} else if otherTargets > 0 {
			each.target[r.index] *= 1 + unusableRoom/otherTargets
		}
	}
}

// getObstacle says why g receives nothing from a balancing plan; "" if it may.
func (g *group) getObstacle() string { return cmp.Or(g.exclusion, g.Degradation) }

// measureDisks returns the smallest disk of each group, by ID. The data nodes on one file system share it equally.
func measureDisks(groups []*bulkmoverpb.GroupStatus) map[uint64]uint64 {
	nodeCounts, diskBytes := map[string]uint64{}, map[uint64]uint64{}
	for _, reported := range groups {
		for _, node := range reported.Nodes {
			if reported.Id != 0 && node.FileSystemId != "" {
				nodeCounts[node.FileSystemId]++
			}
		}
	}
	for _, reported := range groups {
		for _, node := range reported.Nodes {
			byteCount := node.TotalDiskBytes / max(nodeCounts[node.FileSystemId], 1)
			if smallest := diskBytes[reported.Id]; byteCount != 0 && (smallest == 0 || byteCount < smallest) {
				diskBytes[reported.Id] = byteCount
			}
		}
	}
	return diskBytes
}

// GroupUsage is a group's usage, with the open moves counted as completed. Each ratio is to the group's target, and 0
// if it has none.
type GroupUsage struct {
	ID uint64
	GroupState
	UsedCores            float64
	LoadRatio, SizeRatio float64
	// PeakLoadRatio includes the transient load. It is 0 if the group is within its limit even so.
	PeakLoadRatio float64
	// Obstacle is set if the group is below a limit, and can receive nothing. It has the form "has no leader".
	Obstacle string
	// IsHot is set if the load that has lasted, or the CPU use, is clearly above the group's limit.
	IsHot bool
}

// ListUsage returns the usage of each group with the moves that are planned so far, in order of ID.
func (c *Cluster) ListUsage() []GroupUsage {
	usages := make([]GroupUsage, len(c.groups))
	for index, each := range c.groups {
		usage := GroupUsage{ID: each.id, GroupState: each.getState(), UsedCores: each.usage[cpuIndex]}
		for _, r := range c.resources {
			switch r.index {
			case loadIndex:
				usage.LoadRatio = r.getRatio(each)
				if _, upper := r.getLimits(each); r.getPeakUsage(each) > upper {
					usage.PeakLoadRatio = r.scaleToTarget(each, r.getPeakUsage(each))
				}
			case sizeIndex:
				usage.SizeRatio = r.getRatio(each)
			}
			if r.isTraffic() && r.getRatio(each) > 1 && r.getExcess(each, each.usage[r.index]) > Tolerance/2 {
				usage.IsHot = true
			}
		}
		if each.hasUnusableRoom {
			usage.Obstacle = each.getObstacle()
		}
		usages[index] = usage
	}
	return usages
}

func (r *resource) isTraffic() bool { return r.index == cpuIndex || r.index == loadIndex }
