package rebalance

import (
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// A group is slow if its latency exceeds both minSlowLatencyMs and slowLatencyFactor times the median group's.
const minSlowLatencyMs, slowLatencyFactor = 100, 4

// Health finds the degraded groups from their latest samples. Such a group completes fewer requests than its clients
// would send, so its measured load is too low.
type Health struct {
	maxSampleCount int
	groups         map[uint64][]healthSample
}

type healthSample struct {
	hasLeader            bool
	latencyMs, usedCores float64
	coreCount            uint32
}

// NewHealth returns a Health that keeps maxSampleCount samples of each group.
func NewHealth(maxSampleCount int) *Health { return &Health{maxSampleCount: maxSampleCount} }

// AddSample forgets the groups that are not in groups.
func (h *Health) AddSample(groups []*bulkmoverpb.GroupStatus) {
	updated := make(map[uint64][]healthSample, len(groups))
	for _, reported := range groups {
		if reported.Id == 0 {
			continue
		}
		sample := healthSample{
			hasLeader: reported.LeaderNodeId != 0, latencyMs: max(reported.Load.GetReadP99Ms(), reported.Load.GetWriteP99Ms()),
			usedCores: reported.Load.GetUsedCores(), coreCount: reported.LeaderCoreCount,
		}
		for _, node := range reported.Nodes {
			if node.Id == reported.LeaderNodeId {
				sample.latencyMs = max(sample.latencyMs, node.DelayMs) // A leader that completes no request has no p99.
			}
		}
		earlier := h.groups[reported.Id]
		updated[reported.Id] = append(earlier[max(0, len(earlier)-(h.maxSampleCount-1)):], sample)
	}
	h.groups = updated
}

// getMedian returns the lower of two middle values, and 0 for none. It sorts values.
func getMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// summarizeSamples returns the medians of the samples with a leader. Its hasLeader is whether all have one.
func summarizeSamples(samples []healthSample) (summary healthSample, isKnown bool) {
	latenciesMs, usedCores := make([]float64, 0, len(samples)), make([]float64, 0, len(samples))
	for _, sample := range samples {
		if sample.hasLeader {
			latenciesMs, usedCores, summary.coreCount = append(latenciesMs, sample.latencyMs), append(usedCores, sample.usedCores), sample.coreCount
		}
	}
	summary.hasLeader, summary.latencyMs, summary.usedCores = len(usedCores) == len(samples), getMedian(latenciesMs), getMedian(usedCores)
	return summary, len(usedCores) > 0
}

// ListConditions returns a new map with the Degradation of each degraded group, by ID.
func (h *Health) ListConditions() map[uint64]Condition {
	summaries, conditions := make(map[uint64]healthSample, len(h.groups)), map[uint64]Condition{}
	var latenciesMs []float64
	for id, samples := range h.groups {
		summary, isKnown := summarizeSamples(samples)
		if summaries[id] = summary; isKnown {
			latenciesMs = append(latenciesMs, summary.latencyMs)
		}
	}
	maxLatencyMs := max(minSlowLatencyMs, slowLatencyFactor*getMedian(latenciesMs))
	for id, summary := range summaries {
		switch {
		case !summary.hasLeader:
			conditions[id] = Condition{Degradation: "had no leader during part of the measurement"}
		case summary.latencyMs > maxLatencyMs:
			conditions[id] = Condition{Degradation: fmt.Sprintf("is slow, with a latency of %.0f ms", summary.latencyMs)}
		case bulkmoverpb.ExceedsCPUCapacity(summary.usedCores, summary.coreCount):
			conditions[id] = Condition{
				Degradation: fmt.Sprintf("is saturated: its leader uses %.1f of its %d cores", summary.usedCores, summary.coreCount),
			}
		}
	}
	return conditions
}
