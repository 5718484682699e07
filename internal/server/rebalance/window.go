package rebalance

import (
	"math"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// A reported load covers a LoadInterval that has ended up to one LoadInterval ago. It is complete only if the same
// node has served the partition at the settlingSampleCount samples before it.
const settlingSampleCount = 2

// Window accumulates samples of a cluster, which are one LoadInterval apart. It has no clock and does no I/O.
type Window struct {
	metric Metric
	// status and ranges are the latest sample.
	status     *bulkmoverpb.ClusterStatus
	ranges     []*bulkmoverpb.Partition
	partitions map[string]*partitionSamples
	health     *Health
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

// NewWindow returns a Window without samples.
func NewWindow(metric Metric) *Window {
	return &Window{metric: metric, partitions: map[string]*partitionSamples{}, health: NewHealth(math.MaxInt)}
}

// AddSample takes each range, or partition that is not split. Nobody may modify the arguments afterwards.
func (w *Window) AddSample(status *bulkmoverpb.ClusterStatus, ranges []*bulkmoverpb.Partition) {
	w.status, w.ranges = status, ranges
	w.health.AddSample(status.Groups)
	leaderIDs := map[uint64]uint64{}
	for _, reported := range status.Groups {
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

// BuildCluster returns the cluster at the latest sample, with each partition's mean load. It requires a sample.
func (w *Window) BuildCluster() *Cluster {
	ranges := make([]Range, len(w.ranges))
	for index, listed := range w.ranges {
		mean := w.partitions[listed.Name].getMean()
		ranges[index] = Range{Partition: listed, Load: mean.load, UsedCores: mean.usedCores}
	}
	return NewCluster(w.metric, w.status, ranges, w.health.ListConditions())
}
