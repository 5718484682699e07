package fairshare

import (
	"math"
	"slices"
	"time"
)

const (
	// The ordinary window is the work that the cores do in windowFraction of the neighbors' baseline latency, which
	// is then about the longest that a neighbor waits behind it. Over maxWindowCores, a node's serial parts set that wait.
	windowFraction, maxWindowCores = 0.6, 8
	// These are baseline latencies, in seconds: the one that is assumed until a neighbor has one, and the lowest.
	priorBaselineSeconds, minBaselineSeconds = 0.004, 0.001
	// The heavy partitions share the ordinary window times a scale, which follows the neighbors' latency.
	minScale, maxScale = 0.5, 64
	// The scale keeps targetSlowFraction of the neighbors' calls slow. priorSampleCount is added to the number of calls.
	targetSlowFraction, priorSampleCount = 0.006, 4
	// In a second, the logarithm of the scale rises by at most increaseRate, and falls by at most decreaseRate.
	increaseRate, decreaseRate = 0.4, 5.0
	maxHoldSeconds             = 6
	// A partition may always make neighborRateFactor times as many calls as its neighbors together, while that keeps their
	// sum under spareCoreFraction of the cores. One that has just moved here has no normal usage yet.
	neighborRateFactor, spareCoreFraction = 2, 0.6
	// Gets and writes cost about the same CPU time in every partition, so equalRateFactor times as many are always allowed.
	equalRateFactor = 1.5
	// A partition's writes may always double, up to harmlessWriteRatePerCore units a second. On a machine that other
	// processes saturate, their measured time fills a window at rates that delay no neighbor.
	harmlessWriteRatePerCore = 250
	// The scale returns to 1 after scaleTimeout without a limited partition.
	scaleTimeout = time.Second
	// A partition with over drainingFactor times its window in progress has calls from before it had a neighbor.
	// The neighbors' calls that have waited behind those end within drainTimeout.
	drainingFactor, drainTimeout = 3, 3 * updateInterval
	// A limited partition's window has a weight, up to maxWeight or its inverse, with which their usages converge.
	maxWeight = 2
	// A partition is dominated below dominatedUsageFraction of the highest usage, and otherwise dominant.
	dominatedUsageFraction = 0.5
)

// observation describes one partition at the end of an interval.
type observation struct {
	isInteractive, isHeavy, isLimited, isDraining bool
	usage, readUsage                              float64
	// baselineSeconds is the lowest baseline of its kinds of calls, or 0 if it has none.
	baselineSeconds float64
	unitRates       [kindCount]float64
	// samples is a decaying count of its successful calls. newSlowSamples and newSampleCounts count only this interval.
	samples, newSlowSamples [kindCount]float64
	newSampleCounts         [kindCount]int
	slowdowns               [kindCount]slowdown
}

func (o *observation) isDominated(maxUsage float64) bool {
	return o.usage < dominatedUsageFraction*maxUsage
}

// isLight compares usages too, because an overload that is not limited fills the windows of its neighbors as well.
func (o *observation) isLight(maxUsage float64) bool {
	return o.isInteractive && (!o.isHeavy || o.isDominated(maxUsage))
}

// nodeLoad tells whether the latencies of an interval can count as normal.
type nodeLoad int

const (
	loadNormal nodeLoad = iota
	// loadLent has a limited partition, and loadLimited one whose window is near its lowest.
	loadLent
	loadLimited
	// loadSaturated is a backlog that no window has bounded.
	loadSaturated
)

// windows bounds the cost of the started calls of each heavy partition, and of each other one.
type windows struct{ heavy, ordinary time.Duration }

type decision struct {
	windows windows
	load    nodeLoad
	// meanUsage is that of the limited partitions.
	meanUsage float64
	// maxUsage and totalUsage are those of all partitions.
	maxUsage, totalUsage float64
	slowdown             slowdown
	hasDominatedNeighbor bool
	limitedCount         int
	neighbors            neighborSummary
}

// neighborSummary describes the interactive partitions that are not heavy.
type neighborSummary struct {
	usage     float64
	unitRates [kindCount]float64
	// baselineSeconds is the lowest of them, or 0 if none has one.
	baselineSeconds float64
	// newSlowSeconds is the time in which the neighbors make as many calls as were slow in this interval.
	newSlowSeconds float64
}

func summarizeNeighbors(observations []observation) (summary neighborSummary) {
	var samples, newSlowSamples [kindCount]float64
	for index := range observations {
		o := &observations[index]
		if !o.isInteractive || o.isHeavy {
			continue
		}
		if o.baselineSeconds > 0 && (summary.baselineSeconds == 0 || o.baselineSeconds < summary.baselineSeconds) {
			summary.baselineSeconds = o.baselineSeconds
		}
		summary.usage += o.usage
		for kind := range kindCount {
			summary.unitRates[kind] += o.unitRates[kind]
			samples[kind] += o.samples[kind]
			newSlowSamples[kind] += o.newSlowSamples[kind]
		}
	}
	for kind := range kindCount {
		summary.newSlowSeconds = max(summary.newSlowSeconds,
			slowTimeConstant.Seconds()*newSlowSamples[kind]/(samples[kind]+priorSampleCount))
	}
	return summary
}

// findSlowdown returns the worst slowdown of a kind of call that applies to most such calls of the dominated partitions.
func findSlowdown(observations []observation, maxUsage float64) (worst slowdown) {
	for kind := range kindCount {
		var counts [slowdownGeneral + 1]float64
		for index := range observations {
			if o := &observations[index]; o.isInteractive && o.isDominated(maxUsage) && o.samples[kind] >= 1 {
				counts[o.slowdowns[kind]] += o.samples[kind]
			}
		}
		if counts[slowdownGeneral] > counts[slowdownNone]+counts[slowdownTail] {
			return slowdownGeneral
		}
		if counts[slowdownGeneral]+counts[slowdownTail] > counts[slowdownNone] {
			worst = slowdownTail
		}
	}
	return worst
}

// controller is the state that the windows of a node share.
type controller struct {
	coreCount, baselineSeconds, scale float64
	// holdSeconds must pass before the scale rises.
	holdSeconds float64
	// These have passed since a partition was limited, and since one was draining.
	unlimitedTime, drainedTime time.Duration
}

func newController(coreCount int) controller {
	return controller{coreCount: float64(min(coreCount, maxWindowCores)), baselineSeconds: priorBaselineSeconds, scale: 1, drainedTime: drainTimeout}
}

func (c *controller) computeWindows(limitedCount int) windows {
	seconds := windowFraction * c.coreCount * max(c.baselineSeconds, minBaselineSeconds)
	return windows{heavy: convertToDuration(seconds * c.scale / float64(max(limitedCount, 1))), ordinary: convertToDuration(seconds)}
}

// computeFactor returns the change of the scale in an interval of length seconds. Slow calls are paid for with
// time at a lower scale, in which they amount to targetSlowFraction: half by a cut, and half by delaying the next rise.
func (c *controller) computeFactor(neighbors neighborSummary, seconds float64) float64 {
	penaltySeconds := neighbors.newSlowSeconds / targetSlowFraction / 2
	cut := min(increaseRate*penaltySeconds, decreaseRate*seconds)
	c.holdSeconds = min(c.holdSeconds+2*penaltySeconds-cut/increaseRate, maxHoldSeconds)
	heldSeconds := min(c.holdSeconds, seconds)
	c.holdSeconds -= heldSeconds
	return math.Exp(increaseRate*(seconds-heldSeconds) - cut)
}

// decideWindows returns the windows after an interval of length elapsed. No measurement has to precede their bound.
// The scale only lends the heavy partitions what the neighbors' latency leaves, and takes at most half from them.
func (c *controller) decideWindows(observations []observation, elapsed time.Duration) (result decision) {
	limitedCount := 0
	c.drainedTime += elapsed
	for index := range observations {
		result.maxUsage, result.totalUsage = max(result.maxUsage, observations[index].usage), result.totalUsage+observations[index].usage
		if observations[index].isDraining {
			c.drainedTime = 0
		}
		if observations[index].isLimited {
			limitedCount++
			result.meanUsage += (observations[index].usage - result.meanUsage) / float64(limitedCount)
		}
	}
	neighbors := summarizeNeighbors(observations)
	if neighbors.baselineSeconds > 0 {
		c.baselineSeconds = neighbors.baselineSeconds
	}
	if c.unlimitedTime += elapsed; limitedCount > 0 {
		c.unlimitedTime = 0
	}
	if c.unlimitedTime > scaleTimeout {
		c.scale, c.holdSeconds = 1, 0
	} else if limitedCount > 0 && neighbors.baselineSeconds > 0 {
		c.scale = min(max(c.scale*c.computeFactor(neighbors, min(elapsed, 2*updateInterval).Seconds()), minScale), maxScale)
	}
	switch {
	case c.drainedTime < drainTimeout:
		result.load = loadSaturated
	case limitedCount > 0 && c.scale > 1.5*minScale:
		result.load = loadLent
	case limitedCount > 0:
		result.load = loadLimited
	}
	result.slowdown = findSlowdown(observations, result.maxUsage)
	result.hasDominatedNeighbor = slices.ContainsFunc(observations, func(o observation) bool {
		return o.isInteractive && o.isDominated(result.maxUsage)
	})
	result.windows, result.limitedCount, result.neighbors = c.computeWindows(limitedCount), limitedCount, neighbors
	return result
}

// computeWeight returns a partition's next weight, after an interval of length elapsed.
func (o *observation) computeWeight(weight, meanUsage float64, elapsed time.Duration) float64 {
	if !o.isLimited || meanUsage == 0 {
		return 1
	}
	return min(max(weight*math.Exp(elapsed.Seconds()*(1-o.usage/meanUsage)), 1.0/maxWeight), maxWeight)
}

// updateCreditRate sets the usage that the partition of o may have beyond its window.
func (s *share) updateCreditRate(o *observation, decided *decision) {
	neighbors, scanUsage := decided.neighbors, 0.0
	s.equalUsage = 0
	isIncluded := o.isInteractive && !o.isHeavy
	if isIncluded {
		neighbors.usage -= o.usage
	}
	for kind, unitRate := range neighbors.unitRates {
		if isIncluded {
			unitRate -= o.unitRates[kind]
		}
		// The cost of a kind that the partition does not use is only the prior one.
		switch usage := unitRate * s.getUnitCost(Kind(kind)).Seconds(); {
		case o.unitRates[kind] < 1:
		case Kind(kind) == KindScan:
			scanUsage = usage
		default:
			s.equalUsage += usage
		}
	}
	spareUsage := (spareCoreFraction*float64(s.scheduler.host.CoreCount) - neighbors.usage) / float64(max(decided.limitedCount, 1))
	harmlessWriteRate := min(2*o.unitRates[KindWrite], harmlessWriteRatePerCore*float64(s.scheduler.host.CoreCount))
	s.creditRate = max(harmlessWriteRate*s.getUnitCost(KindWrite).Seconds(), creditFactors[s.period.creditSlowdown]*s.normalUsage, min(neighborRateFactor*(s.equalUsage+scanUsage), spareUsage),
		equalRateFactor*s.equalUsage/float64(max(decided.limitedCount, 1)))
}
