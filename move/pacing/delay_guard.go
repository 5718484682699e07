package pacing

import (
	"math"
	"math/bits"
	"slices"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// The limit settles where targetSlowShare more of the requests are slow than in the baseline. A window counts as at
	// most maxWindowSlowShare, or minSlowCount requests, so that a stall weighs little.
	targetSlowShare, maxWindowSlowShare, minSlowCount = 0.003, 0.04, 2
	// A window with that share lowers the logarithm of the limit by reductionGain. From half of it, the window is slow.
	reductionGain, minSlowWindowSlowness = 0.06, 0.5
	// Those steps tolerate a slow window in about seven, however slow it is, so the slow requests are also summed in full.
	// Their share beyond the baseline's and allowedSlowShare is a debt, and the limit does not rise until that is repaid.
	// The bounds of the sum are in windows: 1 is all requests of one.
	allowedSlowShare, maxSlowCredit, maxSlowDebt = 0.008, 0.2, 0.4
	// debtRatio replaces slowRatio there. On a busy node, a request also waits for a core before its latency is measured.
	debtRatio = 1.55
	// They count only while the median has risen by queuedShiftShare of the p99. A new debt lowers the logarithm of the limit
	// by debtGain times its size.
	queuedShiftShare, debtGain = 0.22, 0.5
	// While harm is continuous, each window also lowers it by severeGain times its share of slow requests.
	continuousWindowCount, severeGain = 3, 0.2
	// The limit stays above floorShare of the latest harmless rate until pauses have attributed the harm to bulk work,
	// which they have once the probability that all of them have missed it by chance is below maxDelayChance.
	floorShare, maxDelayChance = 0.7, 0.15
	// Below suspiciousShare of that rate, pauses are more frequent.
	suspiciousShare = 0.8
	// A first move starts at startBytesPerSecond. A search takes searchShare of the estimated headroom, and raises
	// the limit to at most maxSearchGrowth times the usage. It needs searchRequestCount requests for each step.
	startBytesPerSecond, searchShare, maxSearchGrowth, searchRequestCount = 32 << 20, 0.4, 3, 20
	// After harm, the growth that a search may take rises from 1 by searchAcceleration for each window that is not slow.
	searchAcceleration = 0.002
	// A limit above maxUsageFactor times the usage permits bursts that have not been shown to be harmless.
	maxUsageFactor = 1.2
	// A p99 is usable from tailRequestCount requests.
	tailRequestCount = 200
	// A queue raises the p99 about 2.5 times as much as the median, and a host's stalls do not raise the median. If the
	// baseline has a recent slow window, slow windows are therefore noise while the median has risen by less than
	// harmlessShiftShare of the p99, and at most maxNoisyWindowCount of the latest eight are slow. The limit then rises by
	// up to noisyGain in each window.
	harmlessShiftShare, noisyGain, maxNoisyWindowCount = 0.17, 0.08, 5
)

// delayGuard limits bulk work by the delay that it adds in most windows. Near a device's capacity that delay grows
// much faster than the rate, so the limit moves in small steps, and does so at once. Only a deep reduction waits for a pause.
type delayGuard struct {
	// limit is at least floorShare of harmlessRate, which only an attribution lowers. Both are in bytes per second.
	limit, harmlessRate float64
	// slowWindows has a bit for each of the latest windows, the lowest for the latest.
	slowWindows uint8
	// slowDebt is from -maxSlowCredit to maxSlowDebt.
	slowDebt float64
	// medians has the median latencies of the latest windows, in milliseconds.
	medians [5]float64
	// suspectsNoise is true if only a slow pause is missing for slow windows to count as noise.
	suspectsNoise bool
	// chance is the probability that harm with another cause has missed every pause since the latest attribution.
	chance float64
	// searchGrowth bounds the next step of the search, and searchRequests follow the latest.
	searchGrowth   float64
	searchRequests histogram.Histogram
}

func newDelayGuard(limit float64) delayGuard {
	return delayGuard{limit: limit, chance: 1, searchGrowth: maxSearchGrowth}
}

// capLimit discards what other work has shown about the rates above limit, in bytes per second.
func (g *delayGuard) capLimit(limit float64) {
	g.limit, g.harmlessRate = min(g.limit, limit), min(g.harmlessRate, limit)
}

func (g *delayGuard) countConsecutiveSlowWindows() int { return bits.TrailingZeros8(^g.slowWindows) }

func (g *delayGuard) isHarmContinuous() bool {
	return g.countConsecutiveSlowWindows() >= continuousWindowCount
}

func (g *delayGuard) getFloor() float64 { return max(floorShare*g.harmlessRate, minBytesPerSecond) }

// needsPause reports whether only a pause can permit the reduction that the latest windows call for, or refute it.
func (g *delayGuard) needsPause() bool {
	return g.suspectsNoise || g.limit <= g.getFloor() && bits.OnesCount8(g.slowWindows) >= continuousWindowCount
}

func (g *delayGuard) isSuspicious() bool { return g.limit < suspiciousShare*g.harmlessRate }

func (g *delayGuard) addWindow(window *busyWindow, baseline baselineSummary) {
	requestCount, slowness := float64(window.requests.GetCount()), baseline.measureSlowness(&window.requests)
	step := reductionGain * (targetSlowShare*requestCount/getMaxSlowCount(requestCount) + baseline.slowness - slowness)
	if g.slowWindows <<= 1; slowness >= minSlowWindowSlowness {
		g.slowWindows |= 1
	}
	shiftMargin := g.measureShiftMargin(window, baseline)
	looksLikeNoise := shiftMargin > 0 && bits.OnesCount8(g.slowWindows) <= maxNoisyWindowCount && window.requests.FailureCount == 0
	isNoise := looksLikeNoise && baseline.slowWindowCount > 0
	g.suspectsNoise = looksLikeNoise && !isNoise && bits.OnesCount8(g.slowWindows) > 1
	if isNoise {
		step = max(step, 0)
		if g.limit*limitingShare < window.meanUsage {
			step = max(step, noisyGain*shiftMargin)
		}
	}
	slowShare, hasQueue := baseline.countSlow(&window.requests, slowRatio)/requestCount, shiftMargin < 1-queuedShiftShare/harmlessShiftShare
	if hasQueue {
		step -= debtGain * g.updateSlowDebt(baseline.countSlow(&window.requests, debtRatio)/requestCount, baseline)
	} else {
		g.updateSlowDebt(0, baseline)
	}
	isInDebt := g.slowDebt > 0 && !isNoise
	if isInDebt {
		step = min(step, 0)
	}
	switch slowWindowCount := g.countConsecutiveSlowWindows(); {
	case slowWindowCount == 0:
		if g.slowWindows&0b10 == 0 {
			g.harmlessRate = max(g.harmlessRate, min(window.meanUsage, g.limit))
		}
		if !isInDebt {
			g.stepSearch(window, baseline)
		}
	case isNoise, looksLikeNoise && slowWindowCount < continuousWindowCount && g.searchGrowth == maxSearchGrowth:
	case slowWindowCount >= continuousWindowCount:
		step -= severeGain * slowShare
		fallthrough
	case slowWindowCount > 1, isInDebt:
		// A limit above the usage would not reduce it.
		g.limit, g.searchGrowth = min(g.limit, max(window.usage, window.meanUsage)), 1
	default:
		g.limit, g.searchGrowth = min(g.limit, maxUsageFactor*max(window.usage, window.meanUsage)), 1
	}
	if step < 0 || g.limit < maxUsageFactor*window.usage {
		g.limit = max(g.limit*math.Exp(step), g.getFloor())
	}
}

// updateSlowDebt takes the share of slow requests in a window. It returns the part of that which is a new debt.
func (g *delayGuard) updateSlowDebt(slowShare float64, baseline baselineSummary) (addedDebt float64) {
	previous := g.slowDebt
	g.slowDebt = min(max(previous+slowShare-max(allowedSlowShare, failureTolerance*baseline.debtShare), -maxSlowCredit), maxSlowDebt)
	return max(g.slowDebt-max(previous, 0), 0)
}

// measureShiftMargin returns the share of the harmless rise of the median that the latest windows leave, at most 1.
func (g *delayGuard) measureShiftMargin(window *busyWindow, baseline baselineSummary) float64 {
	copy(g.medians[1:], g.medians[:])
	g.medians[0] = getSuccessQuantile(&window.requests, 0.5)
	sorted := g.medians
	slices.Sort(sorted[:])
	return 1 - max(sorted[len(sorted)/2]-baseline.p50, 0)/(harmlessShiftShare*baseline.p99)
}

func (g *delayGuard) stepSearch(window *busyWindow, baseline baselineSummary) {
	if g.searchRequests.Merge(&window.requests); g.searchRequests.GetCount() < searchRequestCount {
		return
	}
	headroom := baseline.estimateHeadroom(&g.searchRequests)
	if g.searchRequests.GetCount() >= tailRequestCount {
		// Near a device's capacity, the tail grows faster than the rate.
		headroom = min(headroom, baseline.estimateTailHeadroom(&g.searchRequests))
	}
	g.limit = max(g.limit, min(window.usage, g.limit)*min(1+searchShare*(headroom-1), g.searchGrowth))
	g.searchGrowth, g.searchRequests = min(g.searchGrowth+searchAcceleration, maxSearchGrowth), histogram.Histogram{}
}

// addPause takes the slowness of a pause.
func (g *delayGuard) addPause(slowness float64) {
	if slowness >= minSlowWindowSlowness {
		g.limit, g.chance, g.slowDebt = max(g.limit, g.harmlessRate), 1, -maxSlowCredit
		return
	}
	const windowCount = 8
	if g.chance *= 1 - float64(bits.OnesCount8(g.slowWindows))/windowCount; g.chance < maxDelayChance {
		g.harmlessRate, g.chance = min(g.harmlessRate, floorShare*g.limit), 1
	}
}
