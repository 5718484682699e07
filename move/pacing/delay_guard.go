package pacing

import (
	"math"
	"math/bits"
	"slices"
)

// A delay is the share of the baseline's p99 that bulk work adds to a window. The clients' p99 rises by 1.3 to 1.8 times
// the typical delay, because some windows are slower, and the node does not see all of a request's time.
const (
	// The target of the typical delay moves within these bounds. A host with stalls has slow requests at any rate, so its
	// target stays at minStallingTarget or above.
	minTarget, minStallingTarget, startTarget, maxTarget = 0.3, 0.42, 0.45, 0.62
	// It settles where allowedSlowShare more of the requests than in the baseline take over targetRatio times its p99.
	allowedSlowShare, targetRatio, targetGain = 0.006, 1.55, 0.5
	// The typical delay is that of the latest delayWindowCount, which is the width of a windowFlags.
	delayWindowCount = 8
	// Each window changes the logarithm of the limit by rateGain times that of the target over the delay, within these bounds.
	rateGain, maxRise, maxFall = 0.06, 0.1, 0.2
	// A window is severe above severeDelay. So many of them in a row lower the limit, whatever the typical delay is.
	severeDelay, quietSevereCount, noisySevereCount = 1.0, 2, 4
	// Harm is continuous from continuousWindowCount severe windows in a row.
	continuousWindowCount = 3
	// After severe harm on a quiet host, the limit returns to returnShare of that rate. From there its logarithm rises by
	// returnAcceleration times the square of the windows since.
	returnShare, returnAcceleration = 0.88, 0.0005
	// The limit stays above floorShare of the latest harmless rate until pauses have attributed the harm to bulk work,
	// which they have once the probability that all of them have missed it by chance is below maxDelayChance.
	floorShare, maxDelayChance = 0.65, 0.15
	// Below suspiciousShare of that rate, pauses are more frequent.
	suspiciousShare = 0.8
	// A first move starts at startBytesPerSecond. A search takes searchShare of the estimated headroom, and raises
	// the limit to at most maxSearchGrowth times the usage.
	startBytesPerSecond, searchShare, maxSearchGrowth = 32 << 20, 0.6, 3
	// After the search, the limit rises only to maxUsageFactor times the usage. More would permit bursts that have not
	// been shown to be harmless.
	maxUsageFactor = 1.2
)

// windowFlags has a bit for each of the latest windows, the lowest for the latest.
type windowFlags uint8

func (f *windowFlags) addWindow(isSet bool) {
	if *f <<= 1; isSet {
		*f |= 1
	}
}

func (f *windowFlags) countSet() int { return bits.OnesCount8(uint8(*f)) }

// countConsecutive returns how many of the latest windows are set in a row.
func (f *windowFlags) countConsecutive() int { return bits.TrailingZeros8(^uint8(*f)) }

// delayGuard holds the delay that bulk work adds to a typical window at a target. Slow requests in other windows only
// move that target, within bounds, so noise cannot wear the limit down. Only a deep reduction waits for a pause.
type delayGuard struct {
	// These are in bytes per second. limit does not fall below floorShare of harmlessRate. harmfulRate is the usage at the
	// latest severe harm, or +Inf, and usage is that of the latest windows.
	limit, harmlessRate, harmfulRate, usage float64
	// calmWindowCount windows have followed the latest severe harm.
	calmWindowCount float64
	target          float64
	// isSearching is true until two windows in a row reach the target.
	isSearching bool
	windows     []quantiles
	// typicalDelay is that of windows, and latestDelay that of the last one.
	typicalDelay, latestDelay     float64
	delayedWindows, severeWindows windowFlags
	// suspectsNoise is true if a quiet baseline is all that makes isolated severe windows count as harm.
	suspectsNoise bool
	// chance is the probability that harm with another cause has missed every pause since the latest attribution.
	chance float64
}

func newDelayGuard(limit float64) delayGuard {
	return delayGuard{limit: limit, harmfulRate: math.Inf(1), target: startTarget, isSearching: true, chance: 1}
}

// capLimit discards what other work has shown about the rates above limit, in bytes per second.
func (g *delayGuard) capLimit(limit float64) {
	g.limit, g.harmlessRate = min(g.limit, limit), min(g.harmlessRate, limit)
}

func (g *delayGuard) isHarmContinuous() bool {
	return g.severeWindows.countConsecutive() >= continuousWindowCount
}

func (g *delayGuard) getFloor() float64 { return max(floorShare*g.harmlessRate, minBytesPerSecond) }

// needsPause reports whether only a pause can permit the reduction that the latest windows call for, or refute it.
func (g *delayGuard) needsPause() bool {
	return g.suspectsNoise || g.limit <= g.getFloor() && (g.typicalDelay > g.target || g.isHarmContinuous())
}

func (g *delayGuard) isSuspicious() bool { return g.limit < suspiciousShare*g.harmlessRate }

func (g *delayGuard) addWindow(window *busyWindow, baseline baselineSummary) {
	previousDelay := g.latestDelay
	g.measureWindow(window, baseline)
	g.updateTarget(window, baseline)
	// One stall can be in one window or in two, but seldom fills both.
	lastingDelay := min(g.latestDelay, previousDelay)
	severeCount := quietSevereCount
	if baseline.isNoisy {
		severeCount = noisySevereCount
	}
	g.isSearching = g.isSearching && lastingDelay < g.target
	// The typical delay lags, so the latest windows must agree with it.
	lowerDelay, higherDelay := min(g.typicalDelay, g.latestDelay), max(g.typicalDelay, lastingDelay)
	switch g.calmWindowCount++; {
	case g.isSearching:
		growth := min(1+searchShare*(g.target/g.latestDelay-1), maxSearchGrowth)
		g.raiseLimit(min(window.usage, g.limit)*growth, window)
	case g.severeWindows.countConsecutive() >= severeCount:
		if !baseline.isNoisy {
			g.harmfulRate = min(g.usage, g.limit)
		}
		g.calmWindowCount = 0
		g.lowerLimit(lastingDelay)
	case lowerDelay > g.target:
		g.lowerLimit(lowerDelay)
	case higherDelay < g.target:
		ceiling := returnShare * g.harmfulRate * math.Exp(returnAcceleration*g.calmWindowCount*g.calmWindowCount)
		g.raiseLimit(min(g.limit*g.getStepFactor(higherDelay), ceiling, maxUsageFactor*g.usage), window)
	}
}

func (g *delayGuard) measureWindow(window *busyWindow, baseline baselineSummary) {
	latest := measureQuantiles(&window.requests)
	if baseline.hasExcessFailures(&window.requests) {
		latest.p99 = math.Inf(1)
	}
	g.windows = append(slices.Clone(getLatest(g.windows, delayWindowCount-1)), latest)
	g.typicalDelay, g.latestDelay = baseline.estimateDelay(selectTypical(g.windows)), baseline.estimateDelay(latest)
	g.delayedWindows.addWindow(g.latestDelay > g.target)
	g.severeWindows.addWindow(g.latestDelay > severeDelay)
	g.suspectsNoise = !baseline.isNoisy && g.typicalDelay < g.target && g.severeWindows.countSet() > 1
	g.usage = max(window.usage, window.meanUsage)
}

func (g *delayGuard) updateTarget(window *busyWindow, baseline baselineSummary) {
	lowest := minTarget
	if baseline.isStalling {
		lowest = minStallingTarget
	}
	excessShare := baseline.measureSlowShare(&window.requests) - baseline.slowShare - allowedSlowShare
	g.target = min(max(g.target-targetGain*excessShare, lowest), maxTarget)
}

// getStepFactor takes a delay from 0 to +Inf.
func (g *delayGuard) getStepFactor(delay float64) float64 {
	return math.Exp(min(max(rateGain*math.Log(g.target/delay), -maxFall), maxRise))
}

func (g *delayGuard) raiseLimit(limit float64, window *busyWindow) {
	g.limit = max(g.limit, limit)
	g.harmlessRate = max(g.harmlessRate, min(window.meanUsage, g.limit))
}

func (g *delayGuard) lowerLimit(delay float64) {
	// A limit or a floor above the usage would not reduce it.
	if g.usage < limitingShare*g.limit {
		g.harmlessRate = min(g.harmlessRate, g.usage)
	}
	g.limit = max(min(g.limit, g.usage)*g.getStepFactor(delay), min(g.limit, g.getFloor()))
}

// addPause takes the delay of a pause.
func (g *delayGuard) addPause(delay float64) {
	if delay > g.target {
		g.limit, g.harmfulRate, g.chance = max(g.limit, g.harmlessRate), math.Inf(1), 1
	} else if g.chance *= 1 - float64(g.delayedWindows.countSet())/delayWindowCount; g.chance < maxDelayChance {
		g.harmlessRate, g.chance = min(g.harmlessRate, g.limit, g.usage), 1
	}
}
