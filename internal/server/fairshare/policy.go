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
	// Beside an interactive neighbor, a backlog over maxBurstBacklog is paced at once, because harm shows only after a
	// delay. The rate is burstLimitPerCore of each core, or burstHeadroom times the partition's usage, so it doubles in 70 ms.
	maxBurstBacklog, burstLimitPerCore, burstHeadroom = 0.010, 1.0 / 8, 2
	// A limit begins once triggerSlowFraction of the neighbors' calls are slow. It then keeps that at targetSlowFraction.
	triggerSlowFraction, targetSlowFraction = 0.03, 0.008
	// priorSampleCount is added to the number of calls, and one slow call is ignored for the trigger.
	priorSampleCount, minTriggerSlowSamples = 4, 1.5
	// In a second, the logarithm of a limit rises by at most increaseRate, and falls by at most decreaseRate.
	increaseRate, decreaseRate = 0.15, 5.0
	maxHoldSeconds             = 6
	// A limit starts at initialLimitFraction of what the partition used in its overload, or initialLimitPerCore of each core.
	initialLimitFraction, initialLimitPerCore = 0.4, 1.0 / 16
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
	// isDraining is true from the start of a limit until the calls from before it have ended.
	isDraining bool
	// samples and slowSamples are decaying counts of its successful calls. newSlowSamples counts only this interval.
	samples, slowSamples, newSlowSamples [kindCount]float64
}

func (o *observation) isLimitInUse() bool { return o.limit > 0 && o.sinceDelay <= usageTimeConstant }

// nodeLoad tells whether the latencies of an interval can count as normal.
type nodeLoad int

const (
	// loadNormal includes neighbors that are slow although every limit is at its lowest: that has another cause.
	loadNormal nodeLoad = iota
	loadLimited
	// loadSaturated is a severe backlog that no limit has ended yet.
	loadSaturated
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
	// newSlowSeconds is the time in which the neighbors make as many calls as were slow in this interval.
	newSlowSeconds float64
}

// isHeavy reports whether the partition has a limit or could get one. maxUsage is the highest of all partitions.
// A backlog alone does not tell, because an overload gives its neighbors one too.
func (o *observation) isHeavy(maxUsage float64) bool {
	return o.limit > 0 ||
		o.backlogDuration >= minBacklogDuration && o.usage > normalHeadroom*o.normalUsage && o.usage >= maxUsage/2
}

func summarizeNeighbors(observations []observation, maxUsage float64) (summary neighborSummary) {
	var samples, slowSamples, newSlowSamples [kindCount]float64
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
			newSlowSamples[kind] += o.newSlowSamples[kind]
		}
	}
	for kind := range kindCount {
		summary.slowFraction = max(summary.slowFraction, slowSamples[kind]/(samples[kind]+priorSampleCount))
		summary.newSlowSeconds = max(summary.newSlowSeconds,
			slowTimeConstant.Seconds()*newSlowSamples[kind]/(samples[kind]+priorSampleCount))
		summary.slowSamples += slowSamples[kind]
	}
	return summary
}

// controller is the state that the limits of a node share.
type controller struct {
	coreCount float64
	// holdSeconds must pass before a limit rises.
	holdSeconds float64
}

// computeBurstLimit returns the rate of the calls over maxBurstBacklog, for a partition without a limit.
func (c *controller) computeBurstLimit(o observation) float64 {
	return max(burstLimitPerCore*c.coreCount, burstHeadroom*max(o.usage, o.normalUsage))
}

// computeFactor returns the change of the limits in an interval of length seconds. Slow calls are paid for with
// time at a lower limit, in which they amount to targetSlowFraction: half by a cut, and half by delaying the next rise.
func (c *controller) computeFactor(neighbors neighborSummary, seconds float64) float64 {
	penaltySeconds := neighbors.newSlowSeconds / targetSlowFraction / 2
	cut := min(increaseRate*penaltySeconds, decreaseRate*seconds)
	c.holdSeconds = min(c.holdSeconds+2*penaltySeconds-cut/increaseRate, maxHoldSeconds)
	heldSeconds := min(c.holdSeconds, seconds)
	c.holdSeconds -= heldSeconds
	return math.Exp(increaseRate*(seconds-heldSeconds) - cut)
}

// decideLimits returns the limits after an interval of length elapsed. These hold for each limit:
//   - It exists only while a neighbor is active, so an idle share is lent in full.
//   - It is at least minLimitPerCore of the cores, the partition's normal usage with headroom, and the usage of any neighbor.
//   - Above that, it rises while the neighbors keep their latency, and falls while they do not.
func (c *controller) decideLimits(observations []observation, elapsed time.Duration) decision {
	var maxUsage, limitSum, limitCount float64
	var isDraining, hasUnlimited bool
	for index := range observations {
		o := &observations[index]
		maxUsage, isDraining = max(maxUsage, o.usage), isDraining || o.isDraining
		hasUnlimited = hasUnlimited || o.isActive && o.limit == 0
		if o.isLimitInUse() {
			limitSum, limitCount = limitSum+o.limit, limitCount+1
		}
	}
	neighbors := summarizeNeighbors(observations, maxUsage)
	isHarmed := neighbors.slowFraction > triggerSlowFraction && neighbors.slowSamples >= minTriggerSlowSamples
	seconds, factor := min(elapsed, 2*updateInterval).Seconds(), 1.0
	if limitCount == 0 {
		c.holdSeconds = 0
	} else if neighbors.hasBaseline && !isDraining {
		factor = c.computeFactor(neighbors, seconds)
	}

	result := decision{limits: make([]float64, len(observations))}
	for index := range observations {
		o, limit := &observations[index], 0.0
		switch {
		case o.limit == 0 && (neighbors.count == 0 || !o.isHeavy(maxUsage)):
		case o.limit > 0 && (!hasUnlimited || o.sinceDelay > releaseTimeout):
		case o.isDraining || o.limit == 0 && (isHarmed || o.backlog >= severeBacklog && !neighbors.hasBaseline):
			limit = max(o.limit, initialLimitFraction*o.usage, initialLimitPerCore*c.coreCount)
		case o.isLimitInUse():
			// The limits that are in use converge to their mean within about a second.
			limit = factor * (o.limit + seconds*(limitSum/limitCount-o.limit))
		default:
			limit = o.limit
		}
		lowestLimit := max(minLimitPerCore*c.coreCount, normalHeadroom*o.normalUsage, neighbors.maxUsage)
		if limit > 0 {
			result.limits[index] = max(limit, lowestLimit)
		}
		if o.isDraining || o.limit == 0 && o.backlog >= severeBacklog {
			result.load = loadSaturated
		} else if limit > normalHeadroom*lowestLimit || limit > 0 && neighbors.slowFraction <= targetSlowFraction {
			result.load = max(result.load, loadLimited)
		}
	}
	return result
}
