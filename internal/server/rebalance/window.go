package rebalance

import (
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// A reported load covers a LoadInterval that has ended up to one LoadInterval ago. It is complete only if the same
	// node has served the partition at the settlingSampleCount samples before it.
	settlingSampleCount = 2
	// A group is slow if its latency exceeds both minSlowLatencyMs and slowLatencyFactor times the median group's.
	minSlowLatencyMs, slowLatencyFactor = 100, 4
)

// Window accumulates samples of a cluster, which are one LoadInterval apart. It has no clock and does no I/O.
type Window struct {
	metric Metric
	// status and ranges are the latest sample.
	status     *bulkmoverpb.ClusterStatus
	ranges     []*bulkmoverpb.Partition
	partitions map[string]*partitionSamples
	groups     map[uint64]*groupSamples
}

// usage is the load of a partition by the metric, and its CPU use.
type usage struct{ load, usedCores float64 }

// server identifies who has served a partition. The zero value is nobody.
type server struct{ groupID, nodeID, creationID uint64 }

type partitionSamples struct {
	// server is that of the latest stableCount samples.
	server      server
	stableCount int
	// sum is over completeCount samples. peak is over all of them, and stands in if none is complete.
	sum, peak     usage
	completeCount int
}

type groupSamples struct {
	hadOutage bool
	// latenciesMs and usedCores have an element for each sample with a leader.
	latenciesMs, usedCores []float64
}

// NewWindow returns a Window without samples.
func NewWindow(metric Metric) *Window {
	return &Window{metric: metric, partitions: map[string]*partitionSamples{}, groups: map[uint64]*groupSamples{}}
}

// AddSample takes each range, or partition that is not split. Nobody may modify the arguments afterwards.
func (w *Window) AddSample(status *bulkmoverpb.ClusterStatus, ranges []*bulkmoverpb.Partition) {
	w.status, w.ranges = status, ranges
	leaderIDs := map[uint64]uint64{}
	for _, reported := range status.Groups {
		if w.groups[reported.Id] == nil {
			w.groups[reported.Id] = &groupSamples{}
		}
		w.groups[reported.Id].addSample(reported)
		leaderIDs[reported.Id] = reported.LeaderNodeId
	}
	for _, listed := range ranges {
		if w.partitions[listed.Name] == nil {
			w.partitions[listed.Name] = &partitionSamples{}
		}
		var current server
		if listed.UnavailableReason == "" && leaderIDs[listed.Group] != 0 {
			current = server{listed.Group, leaderIDs[listed.Group], listed.CreationId}
		}
		w.partitions[listed.Name].addSample(current, usage{w.metric.GetValue(listed), listed.Load.GetUsedCores()})
	}
}

func (p *partitionSamples) addSample(current server, sampled usage) {
	if current != p.server {
		p.server, p.stableCount = current, 0
	}
	p.stableCount++
	p.peak = usage{max(p.peak.load, sampled.load), max(p.peak.usedCores, sampled.usedCores)}
	if current != (server{}) && p.stableCount > settlingSampleCount {
		p.sum, p.completeCount = usage{p.sum.load + sampled.load, p.sum.usedCores + sampled.usedCores}, p.completeCount+1
	}
}

func (p *partitionSamples) getMean() usage {
	if p.completeCount == 0 {
		return p.peak
	}
	return usage{p.sum.load / float64(p.completeCount), p.sum.usedCores / float64(p.completeCount)}
}

func (g *groupSamples) addSample(reported *bulkmoverpb.GroupStatus) {
	if reported.LeaderNodeId == 0 {
		g.hadOutage = true
		return
	}
	latencyMs := max(reported.Load.GetReadP99Ms(), reported.Load.GetWriteP99Ms())
	for _, node := range reported.Nodes {
		if node.Id == reported.LeaderNodeId {
			latencyMs = max(latencyMs, node.DelayMs) // A leader that completes no request has no p99.
		}
	}
	g.latenciesMs, g.usedCores = append(g.latenciesMs, latencyMs), append(g.usedCores, reported.Load.GetUsedCores())
}

// getMedian returns the lower of two middle values, and 0 for none.
func getMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

// BuildCluster returns the cluster at the latest sample, with each partition's mean load. It requires a sample.
func (w *Window) BuildCluster() *Cluster {
	loads, usedCores := map[string]float64{}, map[string]float64{}
	for _, listed := range w.ranges {
		mean := w.partitions[listed.Name].getMean()
		loads[listed.Name], usedCores[listed.Name] = mean.load, mean.usedCores
	}
	c := newCluster(w.metric, w.status, w.ranges, loads)
	c.usedCores = usedCores
	var latenciesMs []float64
	for _, each := range c.groups {
		if samples := w.groups[each.id]; len(samples.latenciesMs) > 0 {
			latenciesMs = append(latenciesMs, getMedian(samples.latenciesMs))
		}
	}
	maxLatencyMs := max(minSlowLatencyMs, slowLatencyFactor*getMedian(latenciesMs))
	for _, each := range c.groups {
		each.degradation = w.groups[each.id].findDegradation(maxLatencyMs, each.coreCount)
	}
	return c
}

// findDegradation returns group.degradation. Such a group completes fewer requests than its clients would send, so its
// measured load is too low.
func (g *groupSamples) findDegradation(maxLatencyMs float64, coreCount uint32) string {
	switch latencyMs, usedCores := getMedian(g.latenciesMs), getMedian(g.usedCores); {
	case g.hadOutage:
		return "had no leader during part of the measurement"
	case latencyMs > maxLatencyMs:
		return fmt.Sprintf("is slow, with a latency of %.0f ms", latencyMs)
	case bulkmoverpb.ExceedsCPUCapacity(usedCores, coreCount):
		return fmt.Sprintf("is saturated: its leader uses %.1f of its %d cores", usedCores, coreCount)
	}
	return ""
}
