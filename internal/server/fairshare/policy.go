package fairshare

import (
	"math"
	"time"
)

const (
	// A backlog is the cost of a partition's calls in progress, in seconds of work. One over minBacklog for
	// minBacklogDuration can be an overload, and one over severeBacklog is.
	minBacklog, severeBacklog = 0.003, 0.020
	minBacklogDuration        = 3 * updateInterval
	// A partition may always use normalHeadroom times its normal usage, and minLimitPerCore of each core.
	normalHeadroom  = 1.25
	minLimitPerCore = 1.0 / 32
	// A limit begins once triggerSlowFraction of the neighbors' calls are slow. It then keeps that at targetSlowFraction.
	triggerSlowFraction, targetSlowFraction = 0.03, 0.008
	// priorSampleCount is added to the number of calls, and one slow call is ignored for the trigger.
	priorSampleCount, minTriggerSlowSamples = 4, 1.5
	// In a second, the logarithm of a limit rises by at most increaseRate, and falls by at most decreaseRate.
	increaseRate, decreaseRate = 0.25, 5.0
	// releaseTimeout ends a limit that has delayed no call.
	releaseTimeout = 5 * time.Second
)

// observation describes one partition at the end of an interval.
type observation struct {
	isActive, hasBaseline     bool
	limit, usage, normalUsage float64
	// sinceDelay is the time since the limit began, or last delayed or refused a call.
	sinceDelay      time.Duration
	backlog         float64
	backlogDuration time.Duration
	// These are decaying counts of its successful calls.
	samples, slowSamples [kindCount]float64
}

// nodeLoad tells whether the latencies of an interval can count as normal.
type nodeLoad int

const (
	// loadNormal includes partitions at their lowest limit: the latency that remains has another cause.
	loadNormal nodeLoad = iota
	loadLimited
	// loadSaturated is a severe backlog without a limit.
	loadSaturated
	nodeLoadCount
)

type decision struct {
	// limits has one element for each observation, which is 0 for no limit.
	limits []float64
	load   nodeLoad
}

// neighborSummary describes the active partitions that are not heavy.
type neighborSummary struct {
	count       int
	maxUsage    float64
	hasBaseline bool
	// slowFraction is that of the worst kind of call, and slowSamples the sum of all.
	slowFraction, slowSamples float64
}

// isHeavy reports whether the partition has a limit or could get one. maxUsage is the highest of those without a limit.
// A backlog alone does not tell, because an overload gives its neighbors one too.
func (o *observation) isHeavy(maxUsage float64) bool {
	return o.limit > 0 ||
		o.backlogDuration >= minBacklogDuration && o.usage > normalHeadroom*o.normalUsage && o.usage >= maxUsage/2
}

func summarizeNeighbors(observations []observation, maxUsage float64) (summary neighborSummary) {
	var samples, slowSamples [kindCount]float64
	for index := range observations {
		o := &observations[index]
		if !o.isActive || o.isHeavy(maxUsage) {
			continue
		}
		summary.count++
		summary.maxUsage, summary.hasBaseline = max(summary.maxUsage, o.usage), summary.hasBaseline || o.hasBaseline
		for kind := range kindCount {
			samples[kind] += o.samples[kind]
			slowSamples[kind] += o.slowSamples[kind]
		}
	}
	for kind := range kindCount {
		summary.slowFraction = max(summary.slowFraction, slowSamples[kind]/(samples[kind]+priorSampleCount))
		summary.slowSamples += slowSamples[kind]
	}
	return summary
}

// decideLimits returns the limits after an interval of length elapsed. These hold for each limit:
//   - It exists only while a neighbor is active, so an idle share is lent in full.
//   - It is at least minLimit, the partition's normal usage with headroom, and the usage of any neighbor.
//   - Above that, it rises while the neighbors keep their latency, and falls while they do not.
func decideLimits(observations []observation, minLimit float64, elapsed time.Duration) decision {
	maxUsage, limitSum, limitCount := 0.0, 0.0, 0.0
	for index := range observations {
		if o := &observations[index]; o.limit == 0 {
			maxUsage = max(maxUsage, o.usage)
		} else if o.sinceDelay <= usageTimeConstant {
			limitSum, limitCount = limitSum+o.limit, limitCount+1
		}
	}
	neighbors := summarizeNeighbors(observations, maxUsage)
	isHarmed := neighbors.slowFraction > triggerSlowFraction && neighbors.slowSamples >= minTriggerSlowSamples
	seconds := min(elapsed, 2*updateInterval).Seconds()
	factor := math.Exp(seconds * max(increaseRate*(1-neighbors.slowFraction/targetSlowFraction), -decreaseRate))

	result := decision{limits: make([]float64, len(observations))}
	for index := range observations {
		o, limit := &observations[index], 0.0
		switch isSevere := o.backlog >= severeBacklog; {
		case neighbors.count == 0 || !o.isHeavy(maxUsage) || o.limit > 0 && o.sinceDelay > releaseTimeout:
		case o.limit == 0 && (isHarmed || isSevere && !neighbors.hasBaseline):
			limit = o.usage / 2
		case o.limit > 0 && o.sinceDelay <= usageTimeConstant:
			// The limits that are in use converge to their mean within about a second.
			limit = factor * (o.limit + seconds*(limitSum/limitCount-o.limit))
		case o.limit > 0:
			limit = o.limit * min(factor, 1)
		}
		lowestLimit := max(minLimit, normalHeadroom*o.normalUsage, neighbors.maxUsage)
		if limit > 0 {
			result.limits[index] = max(limit, lowestLimit)
		}
		if limit > normalHeadroom*lowestLimit {
			result.load = max(result.load, loadLimited)
		} else if limit == 0 && o.backlog >= severeBacklog {
			result.load = loadSaturated
		}
	}
	return result
}
