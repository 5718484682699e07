package pacing

import (
	"math"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// A request is stalled if it fails, or takes over stalledRatio times the baseline's p99. The p99 is within that
	// ratio while at most 1% are. The limit may fall above maxStalledShare, and aims at targetStalledShare.
	stalledRatio, maxStalledShare, targetStalledShare = 2, 0.0075, 0.005
	// A window has a stall above stalledWindowShare. A stall covers at most maxStallWindowCount: longer harm is
	// left to the delayGuard.
	stalledWindowShare, maxStallWindowCount = 0.02, 2
	// Stalls are attributed to bulk work from minStallCount, if the probability that the baseline has had so few by
	// chance is below maxStallChance.
	minStallCount, maxStallChance = 3, 0.05
	// The start of bulk work causes stalls that do not recur, as the heap grows. A first reduction therefore judges
	// the evidence as if it had startWindowCount more windows without any.
	startWindowCount = 80
	// Evidence decays by 1/evidenceWindows in each window.
	evidenceWindows = 300
	// One reduction leaves between these shares of the rate.
	minReduction, maxReduction = 0.5, 0.92
	// These replace minReduction and targetStalledShare once a reduction has made the stalls rarer. The lower
	// share makes up for the stalls before that.
	minAttributedReduction, attributedStalledShare = 0.3, 0.0038
	// The limit is at least minStallBytesPerSecond, because the attribution is only probable.
	minStallBytesPerSecond = 16 << 20
	// The limit rises slowly at first, and has doubled after a quietTime of recoveryTime.
	recoveryTime = 12 * time.Second
)

// evidence sums consecutive windows with bulk work.
type evidence struct {
	windowCount, stallCount, requestCount float64
	// stalledCount omits the share that the baseline has too, which no reduction removes.
	stalledCount float64
	// usageSum adds the bytes per second of the windows.
	usageSum float64
	// slowestWindow has the most stalled requests.
	slowestWindow histogram.Histogram
}

func (e evidence) getStalledShare() float64 { return e.stalledCount / max(e.requestCount, 1) }

func (e evidence) getMeanUsage() float64 { return e.usageSum / e.windowCount }

func (e *evidence) addWindow(window *busyWindow, excessCount float64, beginsStall bool) {
	for _, sum := range []*float64{&e.windowCount, &e.requestCount, &e.stalledCount, &e.usageSum, &e.stallCount} {
		*sum *= 1 - 1.0/evidenceWindows
	}
	if e.windowCount++; beginsStall {
		e.stallCount++
	}
	e.requestCount += float64(window.requests.GetCount())
	e.stalledCount += excessCount
	e.usageSum += window.usage
}

// stallGuard limits bulk work by rare stalls. They must be absent from enough of the baseline, and must become rarer
// with the rate. Otherwise the reduction is reverted. On a noisy host, no stall is attributed to bulk work.
type stallGuard struct {
	// limit is in bytes per second, or +Inf.
	limit float64
	// evidence covers the windows since the latest reduction.
	evidence evidence
	// stallWindowCount is the number of the latest consecutive windows with a stall.
	stallWindowCount int
	// quietTime has passed since reducedEvidence was last above targetStalledShare at a stall, or since the latest reduction.
	quietTime time.Duration
	// trialEvidence caused the first reduction of a limit that is finite.
	trialEvidence evidence
	// reducedEvidence covers the windows since that reduction, and reducedLimit is the result of the latest one.
	reducedEvidence evidence
	reducedLimit    float64
}

func newStallGuard() stallGuard { return stallGuard{limit: math.Inf(1)} }

func (g *stallGuard) isInTrial() bool { return !math.IsInf(g.limit, 1) }

func (g *stallGuard) isSuspicious() bool {
	return g.isInTrial() || g.evidence.stallCount > 1 && g.getJudgedShare() > maxStalledShare
}

func (g *stallGuard) getJudgedShare() float64 {
	if g.isInTrial() {
		return g.evidence.getStalledShare()
	}
	return g.evidence.getStalledShare() * g.evidence.windowCount / (g.evidence.windowCount + startWindowCount)
}

// addWindow reports whether a reduction has shown that the stalls have another cause.
func (g *stallGuard) addWindow(window *busyWindow, baseline baselineSummary) (hasOtherCause bool) {
	if baseline.isNoisy {
		*g = newStallGuard()
		return false
	}
	requestCount, stalledCount := float64(window.requests.GetCount()), baseline.countSlow(&window.requests, stalledRatio)
	if g.stallWindowCount++; !baseline.hasStall(&window.requests) {
		g.stallWindowCount = 0
	} else if g.stallWindowCount > maxStallWindowCount {
		return false
	}
	for _, sums := range []*evidence{&g.evidence, &g.reducedEvidence} {
		sums.addWindow(window, stalledCount-baseline.stalledShare*requestCount, g.stallWindowCount == 1)
	}
	if g.stallWindowCount == 0 {
		g.raiseLimit(window)
		return g.judgeStalls(baseline, window.meanUsage)
	}
	if g.isInTrial() && g.reducedEvidence.getStalledShare() > targetStalledShare {
		// Stalls are seconds apart at a low rate, so the recovery between them would accumulate.
		g.limit, g.quietTime = g.reducedLimit, 0
	}
	if stalledCount >= baseline.countSlow(&g.evidence.slowestWindow, stalledRatio) {
		g.evidence.slowestWindow = window.requests
	}
	return false
}

func (g *stallGuard) raiseLimit(window *busyWindow) {
	previous := g.quietTime.Seconds() / recoveryTime.Seconds()
	if g.quietTime += window.duration; !g.isInTrial() ||
		g.evidence.getStalledShare() > targetStalledShare && g.quietTime < recoveryTime/2 {
		return
	}
	progress := g.quietTime.Seconds() / recoveryTime.Seconds()
	if g.limit *= math.Exp2(progress*progress - previous*previous); g.limit >= g.trialEvidence.getMeanUsage() {
		g.limit = math.Inf(1)
	}
}

// judgeStalls runs between two stalls, at usage bytes per second.
func (g *stallGuard) judgeStalls(baseline baselineSummary, usage float64) (hasOtherCause bool) {
	observed, share := g.evidence, g.getJudgedShare()
	if math.Round(observed.stallCount) < minStallCount {
		return false
	}
	bulkShare := observed.windowCount / (observed.windowCount + baseline.windowCount)
	isSignificant := share > maxStalledShare && computeChance(observed.stallCount, baseline.stallCount, bulkShare) <= maxStallChance
	usageRatio := g.reducedEvidence.getMeanUsage() / g.trialEvidence.getMeanUsage()
	isTrialReduced := g.isInTrial() && usageRatio < (1+minReduction)/2
	// Whether the share is nearer to one that is proportional to the rate than to its old value.
	reducedShare, helpedShare := g.reducedEvidence.getStalledShare(), math.Sqrt(usageRatio)*g.trialEvidence.getStalledShare()
	hasTrialHelped := reducedShare <= helpedShare
	lowestFactor, targetShare := minReduction, targetStalledShare
	switch {
	case isTrialReduced && hasTrialHelped && share > targetStalledShare:
		// The trial has attributed the stalls. The baseline is too short for that once they are near 1% of the requests.
		lowestFactor, targetShare = minAttributedReduction, attributedStalledShare
	case isTrialReduced && !hasTrialHelped:
		// The evidence ends with a stall, which overstates their frequency. Unless the result holds without that
		// one, the next stall decides.
		return reducedShare*(1-1/g.reducedEvidence.stallCount) > helpedShare
	case !isSignificant:
		return false
	case !g.isInTrial():
		// The mean can include the search at the start of the work.
		g.trialEvidence, g.trialEvidence.usageSum = observed, max(observed.usageSum, usage*observed.windowCount)
		g.reducedEvidence = evidence{}
	}
	factor := min(max(targetShare/share, lowestFactor), maxReduction)
	g.limit = max(min(g.limit, max(usage, observed.getMeanUsage()))*factor, minStallBytesPerSecond)
	g.evidence, g.quietTime, g.reducedLimit = evidence{}, 0, g.limit
	return false
}

// computeChance returns the probability that at most baselineCount stalls come before the last of bulkCount others, if
// each falls into the time with bulk work with the probability bulkShare.
func computeChance(bulkCount, baselineCount, bulkShare float64) (chance float64) {
	term := math.Pow(bulkShare, bulkCount)
	for index := 0.0; index <= baselineCount; index++ {
		chance += term
		term *= (1 - bulkShare) * (bulkCount + index) / (index + 1)
	}
	return chance
}
