package pacing

import (
	"math"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// The p99 is within slowRatio while at most 1% of the requests are slow. The limit may fall above maxSlowShare,
	// and aims at targetSlowShare. A window is slow above slowWindowShare.
	maxSlowShare, targetSlowShare, slowWindowShare = 0.0075, 0.005, 0.02
	// maxAttributedSlowShare replaces maxSlowShare for stalls that an earlier reduction has made rarer.
	maxAttributedSlowShare = 0.006
	// A pause is slow above slowPauseShare. Fewer slow requests can be the end of a stall that bulk work has caused.
	slowPauseShare = 0.15
	// Harm is continuous after this many slow windows in a row. Fewer count as one stall.
	continuousWindowCount = 3
	// Stalls are attributed to bulk work from minStallCount, if the probability that the baseline has missed all of
	// them by chance is below maxChance.
	minStallCount, maxChance = 3, 0.05
	// Evidence decays by 1/evidenceWindows in each window.
	evidenceWindows = 300
	// One reduction leaves between these shares of the rate.
	minReduction, maxReduction = 0.5, 0.92
	// Stalls lower the limit to no less than minStallBytesPerSecond, because their attribution is only probable.
	minStallBytesPerSecond = 16 << 20
	// A first move starts at startBytesPerSecond. A search takes searchShare of the estimated headroom, and raises
	// the limit to at most maxSearchGrowth times the usage. It needs searchRequestCount requests for each step.
	startBytesPerSecond, searchShare, maxSearchGrowth, searchRequestCount = 32 << 20, 0.4, 3, 20
	// A p99 is usable from tailRequestCount requests.
	tailRequestCount = 200
	// Otherwise the limit rises slowly at first, and has doubled after a recovery time without a slow window. That
	// time doubles with each reduction.
	minRecoveryTime, stallRecoveryTime, maxRecoveryTime = 3 * time.Second, 12 * time.Second, 24 * time.Second
	// With less headroom than minHeadroom, the delay of typical requests explains the slow ones.
	minHeadroom = 1.15
)

// evidence sums the windows with bulk work since the latest reduction.
type evidence struct {
	windowCount, stallCount, requestCount, slowCount float64
	// usageSum adds the bytes per second of the windows.
	usageSum float64
	// slowestWindow has the most slow requests.
	slowestWindow histogram.Histogram
}

func (e evidence) getSlowShare() float64 { return e.slowCount / max(e.requestCount, 1) }

func (e evidence) getMeanUsage() float64 { return e.usageSum / e.windowCount }

func (e *evidence) decay() {
	for _, sum := range []*float64{&e.windowCount, &e.requestCount, &e.slowCount, &e.usageSum, &e.stallCount} {
		*sum *= 1 - 1.0/evidenceWindows
	}
}

// signalGuard limits bulk work by the slow requests of one signal. It lowers the limit only if that helps them:
//
//   - Continuous harm must be absent from a pause, and present on both sides of it.
//   - Rare stalls must be absent from enough of the baseline, and must become rarer with the rate. Otherwise the
//     reduction is reverted.
//
// It reads no clock.
type signalGuard struct {
	baseline baseline
	// limit is in bytes per second.
	limit float64
	// isSearching is true from the start of bulk work until the first reduction. searchRequests follow the latest step.
	isSearching    bool
	searchRequests histogram.Histogram
	// recentRequests holds the previous searchRequests.
	recentRequests histogram.Histogram
	// fastTime has passed since the latest slow window.
	fastTime, recoveryTime time.Duration

	evidence evidence
	// slowRun holds the latest consecutive slow windows, up to continuousWindowCount of slowRunLength.
	slowRun       []histogram.Histogram
	slowRunLength int
	// trialLimit, unless it is 0, preceded the reductions for stalls, and trialEvidence caused the first of them.
	trialLimit    float64
	trialEvidence evidence
}

// restart prepares for new bulk work, and keeps the baseline.
func (g *signalGuard) restart(limit float64) {
	*g = signalGuard{baseline: g.baseline, limit: limit, isSearching: true, recoveryTime: minRecoveryTime}
}

func (g *signalGuard) hasBaseline() bool { return len(g.baseline.windows) > 0 }

func (g *signalGuard) isHarmContinuous() bool { return g.slowRunLength >= continuousWindowCount }

// isSuspicious reports whether more pauses would show sooner that slow requests, or a reduction, have another cause.
func (g *signalGuard) isSuspicious() bool {
	return g.recoveryTime > minRecoveryTime || g.hasTooManySlowRequests()
}

func (g *signalGuard) hasTooManySlowRequests() bool {
	return g.evidence.stallCount > 1 && g.evidence.getSlowShare() > maxSlowShare
}

// addWindow takes the requests of a window that ended at tick and lasted duration, with usage bytes per second of bulk work.
func (g *signalGuard) addWindow(tick int64, duration time.Duration, requests histogram.Histogram, usage float64) {
	if !g.hasBaseline() || requests.GetCount() == 0 {
		// Nothing shows harm, and the devices have their own limits.
		g.limit = max(g.limit, 2*usage)
		return
	}
	summary, requestCount := g.baseline.getSummary(), float64(requests.GetCount())
	slowCount := summary.countSlow(&requests)
	g.evidence.decay()
	g.evidence.windowCount++
	g.evidence.requestCount += requestCount
	g.evidence.slowCount += slowCount
	g.evidence.usageSum += usage
	if slowCount > slowWindowShare*requestCount {
		g.slowRun = append(g.slowRun[max(len(g.slowRun)+1-continuousWindowCount, 0):], requests)
		if g.slowRunLength++; g.slowRunLength == 1 {
			g.evidence.stallCount++
		}
		if g.fastTime = 0; slowCount >= summary.countSlow(&g.evidence.slowestWindow) {
			g.evidence.slowestWindow = requests
		}
		return
	}
	g.slowRun, g.slowRunLength = nil, 0
	g.raiseLimit(duration, &requests, usage)
	g.judgeStalls(tick)
}

func (g *signalGuard) raiseLimit(duration time.Duration, requests *histogram.Histogram, usage float64) {
	if g.searchRequests.Merge(requests); g.searchRequests.GetCount() >= searchRequestCount {
		if g.isSearching {
			headroom := g.baseline.getSummary().estimateHeadroom(&g.searchRequests)
			if g.searchRequests.GetCount() >= tailRequestCount {
				// Near a device's capacity, the tail grows faster than the rate.
				headroom = min(headroom, g.baseline.getSummary().estimateTailHeadroom(&g.searchRequests))
			}
			g.limit = max(g.limit, min(usage, g.limit)*min(1+searchShare*(headroom-1), maxSearchGrowth))
		}
		g.searchRequests, g.recentRequests = histogram.Histogram{}, g.searchRequests
	}
	previous := g.fastTime.Seconds() / g.recoveryTime.Seconds()
	g.fastTime += duration
	if g.evidence.getSlowShare() > targetSlowShare && g.fastTime < g.recoveryTime/2 ||
		g.baseline.getSummary().estimateHeadroom(&g.recentRequests) < 1 {
		g.fastTime = min(g.fastTime, g.recoveryTime/2)
		return
	}
	if usage < g.limit/2 {
		// The limit is not what sets the rate.
		g.fastTime = min(g.fastTime, g.recoveryTime)
		return
	}
	progress := g.fastTime.Seconds() / g.recoveryTime.Seconds()
	if g.limit *= math.Exp2(progress*progress - previous*previous); g.limit >= g.trialLimit {
		g.trialLimit = 0
	}
	if progress >= 1 {
		g.fastTime, g.recoveryTime = minRecoveryTime/2, minRecoveryTime
	}
}

// judgeStalls runs between two stalls.
func (g *signalGuard) judgeStalls(tick int64) {
	observed := g.evidence
	bulkShare := observed.windowCount / (observed.windowCount + float64(len(g.baseline.windows)))
	if math.Round(observed.stallCount) < minStallCount {
		return
	}
	isSignificant := observed.getSlowShare() > maxSlowShare && math.Pow(bulkShare, observed.stallCount) <= maxChance
	usageRatio := observed.getMeanUsage() / g.trialEvidence.getMeanUsage()
	isTrialReduced := g.trialLimit != 0 && usageRatio < (1+minReduction)/2
	// Whether the share is nearer to one that is proportional to the rate than to its old value.
	hasTrialHelped := observed.getSlowShare() <= math.Sqrt(usageRatio)*g.trialEvidence.getSlowShare()
	switch {
	case isTrialReduced && hasTrialHelped && observed.getSlowShare() > maxAttributedSlowShare:
		// The trial has attributed the stalls. The baseline is too short for that once they are near 1% of the requests.
	case !isSignificant:
		return
	case g.trialLimit == 0:
		g.trialLimit, g.trialEvidence = g.limit, observed
	case isTrialReduced && !hasTrialHelped:
		g.acceptOtherCause(tick, g.evidence.slowestWindow)
		return
	}
	lowestLimit := min(g.limit, minStallBytesPerSecond)
	g.reduceLimit(observed.getMeanUsage(), targetSlowShare/observed.getSlowShare())
	g.limit, g.recoveryTime = max(g.limit, lowestLimit), max(g.recoveryTime, stallRecoveryTime)
}

// acceptOtherCause takes slow requests that bulk work has not caused. They outdate most of the baseline, and the
// reductions that were judged by it.
func (g *signalGuard) acceptOtherCause(tick int64, requests histogram.Histogram) {
	g.baseline.windows = g.baseline.windows[max(len(g.baseline.windows)-minBaselineWindows, 0):]
	g.baseline.addWindow(tick, requests)
	g.limit, g.trialLimit, g.evidence = max(g.limit, g.trialLimit), 0, evidence{}
	g.isSearching, g.recoveryTime = true, minRecoveryTime
}

func (g *signalGuard) reduceLimit(usage, factor float64) {
	g.limit = max(min(g.limit, usage)*min(max(factor, minReduction), maxReduction), minBytesPerSecond)
	g.isSearching, g.evidence, g.fastTime = false, evidence{}, 0
	g.recoveryTime = min(2*g.recoveryTime, maxRecoveryTime)
}

// addPause takes the requests of a pause, once the window after it has been added. usage is in bytes per second.
func (g *signalGuard) addPause(tick int64, requests histogram.Histogram, usage float64) {
	if !g.hasBaseline() || requests.GetCount() == 0 {
		g.baseline.addWindow(tick, requests)
		return
	}
	previous := g.baseline.getSummary()
	if previous.countSlow(&requests) > slowPauseShare*float64(requests.GetCount()) {
		g.acceptOtherCause(tick, requests)
	} else {
		g.baseline.addWindow(tick, requests)
	}
	summary := g.baseline.getSummary()
	var slowRequests histogram.Histogram
	isHarmful := g.isHarmContinuous()
	for index := range g.slowRun {
		slowRequests.Merge(&g.slowRun[index])
		isHarmful = isHarmful && summary.countSlow(&g.slowRun[index]) > slowWindowShare*float64(g.slowRun[index].GetCount())
	}
	if isHarmful {
		slowShare := summary.countSlow(&slowRequests) / float64(slowRequests.GetCount())
		// The second term covers failures and tails, which the p90 of successful requests omits.
		g.reduceLimit(usage, min(summary.estimateHeadroom(&slowRequests), 1-slowShare))
		g.trialLimit, g.slowRunLength = 0, continuousWindowCount-2
		return
	}
	if g.isHarmContinuous() {
		g.slowRun, g.slowRunLength = nil, 0
	}
	if headroom := summary.estimateHeadroom(&g.recentRequests); g.hasTooManySlowRequests() && headroom < minHeadroom {
		g.reduceLimit(usage, headroom/minHeadroom)
		g.trialLimit = 0
	}
}
