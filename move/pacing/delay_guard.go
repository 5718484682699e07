package pacing

import (
	"math"
	"math/bits"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// The limit settles where targetSlowShare more of the requests are slow than in the baseline. A window counts as at
	// most maxWindowSlowShare, or minSlowCount requests, so that a stall weighs little.
	targetSlowShare, maxWindowSlowShare, minSlowCount = 0.003, 0.04, 2
	// A window with that share lowers the logarithm of the limit by reductionGain. From half of it, the window is slow.
	reductionGain, minSlowWindowSlowness = 0.06, 0.5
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
	// A p99 is usable from tailRequestCount requests.
	tailRequestCount = 200
)

// delayGuard limits bulk work by the delay that it adds in most windows. Near a device's capacity that delay grows
// much faster than the rate, so the limit moves in small steps, and does so at once. Only a deep reduction waits for a pause.
type delayGuard struct {
	// limit is at least floorShare of harmlessRate, which only an attribution lowers. Both are in bytes per second.
	limit, harmlessRate float64
	// slowWindows has a bit for each of the latest windows, the lowest for the latest.
	slowWindows uint8
	// chance is the probability that harm with another cause has missed every pause since the latest attribution.
	chance float64
	// searchGrowth bounds the next step of the search, and searchRequests follow the latest.
	searchGrowth   float64
	searchRequests histogram.Histogram
}

func newDelayGuard(limit float64) delayGuard {
	return delayGuard{limit: limit, chance: 1, searchGrowth: maxSearchGrowth}
}

func (g *delayGuard) countConsecutiveSlowWindows() int { return bits.TrailingZeros8(^g.slowWindows) }

func (g *delayGuard) isHarmContinuous() bool {
	return g.countConsecutiveSlowWindows() >= continuousWindowCount
}

func (g *delayGuard) getFloor() float64 { return max(floorShare*g.harmlessRate, minBytesPerSecond) }

// needsPause reports whether only a pause can permit the reduction that the latest windows call for.
func (g *delayGuard) needsPause() bool {
	return g.limit <= g.getFloor() && bits.OnesCount8(g.slowWindows) >= continuousWindowCount
}

func (g *delayGuard) isSuspicious() bool { return g.limit < suspiciousShare*g.harmlessRate }

func (g *delayGuard) addWindow(window *busyWindow, baseline baselineSummary) {
	requestCount, slowness := float64(window.requests.GetCount()), baseline.measureSlowness(&window.requests)
	step := reductionGain * (targetSlowShare*requestCount/getMaxSlowCount(requestCount) + baseline.slowness - slowness)
	if g.slowWindows <<= 1; slowness >= minSlowWindowSlowness {
		g.slowWindows |= 1
	}
	switch slowWindowCount := g.countConsecutiveSlowWindows(); {
	case slowWindowCount == 0:
		if g.slowWindows&0b10 == 0 {
			g.harmlessRate = max(g.harmlessRate, min(window.meanUsage, g.limit))
		}
		g.stepSearch(window, baseline)
	case slowWindowCount >= continuousWindowCount:
		step -= severeGain * baseline.countSlow(&window.requests, slowRatio) / requestCount
		fallthrough
	case slowWindowCount > 1:
		// A limit above the usage would not reduce it.
		g.limit, g.searchGrowth = min(g.limit, max(window.usage, window.meanUsage)), 1
	case g.searchGrowth < maxSearchGrowth:
		g.searchGrowth = 1
	}
	// A limit that is far above the usage is not what sets the rate, and has not been shown to be harmless.
	if step < 0 || g.limit < 2*window.usage {
		g.limit = max(g.limit*math.Exp(step), g.getFloor())
	}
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
		g.limit, g.chance = max(g.limit, g.harmlessRate), 1
		return
	}
	const windowCount = 8
	if g.chance *= 1 - float64(bits.OnesCount8(g.slowWindows))/windowCount; g.chance < maxDelayChance {
		g.harmlessRate, g.chance = min(g.harmlessRate, floorShare*g.limit), 1
	}
}
