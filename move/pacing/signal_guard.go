package pacing

import (
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

// Above stalledPauseShare of slow requests, one pause shows another cause. Fewer can be the end of a stall that bulk
// work has caused.
const stalledPauseShare = 0.3

// busyWindow is a window with bulk work.
type busyWindow struct {
	tick     int64
	duration time.Duration
	requests histogram.Histogram
	// usage is that of the window, and meanUsage that of about the latest three. Both are in bytes per second.
	usage, meanUsage float64
}

// signalGuard limits bulk work by the slow requests of one signal. Bulk work harms them in two ways, which need
// different evidence: it delays the requests of most windows, and it stalls those of a few. It reads no clock.
type signalGuard struct {
	baseline baseline
	delays   delayGuard
	stalls   stallGuard
}

// restart prepares for new bulk work that starts at limit bytes per second, and keeps the baseline.
func (g *signalGuard) restart(limit float64) {
	g.delays, g.stalls = newDelayGuard(limit), newStallGuard()
}

// getLimit returns bytes per second.
func (g *signalGuard) getLimit() float64 { return min(g.delays.limit, g.stalls.limit) }

func (g *signalGuard) hasBaseline() bool { return len(g.baseline.windows) > 0 }

// needsBaseline reports whether a window has enough requests to protect, and nothing to compare them with.
func (g *signalGuard) needsBaseline(requests *histogram.Histogram) bool {
	return !g.hasBaseline() && requests.GetCount() > 1
}

// isSuspicious reports whether more pauses would show sooner that slow requests, or a reduction, have another cause.
func (g *signalGuard) isSuspicious() bool { return g.delays.isSuspicious() || g.stalls.isSuspicious() }

func (g *signalGuard) addWindow(window *busyWindow) {
	if g.needsBaseline(&window.requests) {
		// A new leader keeps its predecessor's limit until the first pause.
		return
	}
	if !g.hasBaseline() || window.requests.GetCount() == 0 {
		// Nothing shows harm, and the devices have their own limits.
		g.delays.limit = max(g.delays.limit, 2*window.usage)
		return
	}
	summary := g.baseline.getSummary()
	g.delays.addWindow(window, summary)
	if g.stalls.addWindow(window, summary) {
		g.acceptOtherCause(window.tick, g.stalls.evidence.slowestWindow)
	}
}

// addPause takes the requests of a pause, once the window after it has been added. unsettledRequests ended in the
// pause, and began before its queues were empty.
func (g *signalGuard) addPause(tick int64, requests, unsettledRequests histogram.Histogram) {
	if !g.hasBaseline() || requests.GetCount() == 0 {
		g.baseline.addWindow(tick, requests)
		return
	}
	summary := g.baseline.getSummary()
	isMostlySlow := summary.countSlow(&requests, slowRatio) > stalledPauseShare*float64(requests.GetCount())
	if !isMostlySlow && summary.hasStall(&requests) && summary.hasStall(&unsettledRequests) {
		// The stall began before the pause, so it shows neither cause.
		return
	}
	g.delays.addPause(summary.estimateDelay(measureQuantiles(&requests)))
	// A stall that is too rare to set the p99, such as a garbage collection, also occurs in some pauses.
	if isMostlySlow && (g.stalls.isSuspicious() || g.delays.isHarmContinuous()) {
		g.acceptOtherCause(tick, requests)
	} else {
		g.baseline.addWindow(tick, requests)
	}
}

// acceptOtherCause takes slow requests that bulk work has not caused. They outdate most of the baseline, and the
// reductions that were judged by it.
func (g *signalGuard) acceptOtherCause(tick int64, requests histogram.Histogram) {
	g.baseline.windows = g.baseline.windows[max(len(g.baseline.windows)-minBaselineWindows, 0):]
	g.baseline.addWindow(tick, requests)
	g.restart(max(g.delays.limit, g.delays.harmlessRate))
}
