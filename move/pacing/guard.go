package pacing

import (
	"math"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// The guard decides once per window. That is at least latenciesPerWindow times the median latency, so that queues
	// drain within a pause, and has minWindowRequests. It is 1 to maxWindowTicks long.
	latenciesPerWindow, minWindowRequests, maxWindowTicks = 4, 8, 16
	// One window in so many is a pause: routinely, and while too many requests are slow.
	routinePeriodWindows, suspiciousPeriodWindows = 100, 20
	// Continuous harm starts a pause at once. Those take one window in suspiciousPeriodWindows, after maxPauseCredit.
	maxPauseCredit = 5
	// noticeTicks lets the other members learn of a pause before it begins.
	noticeTicks = 3
	// Bulk work below busyBytesPerSecond is not measured, unless the limit is what holds it there.
	busyBytesPerSecond = 3 * minBytesPerSecond
	// A gap in bulk work shorter than idleTickCount, such as an operator's short pause, changes nothing in the guard.
	idleTickCount = 50
	// usageWeight is that of the latest window in the mean usage.
	usageWeight = 0.3
	// New bulk work starts at sustainedHeadroom times the highest rate that the previous work sustained.
	sustainedHeadroom, sustainedWeight = 1.15, 0.1
	// Bulk work is local while the links carry less than minLinkShare of both its usage and their limit.
	minLinkShare = 0.5
)

// groupUsage has the highest bytes per second of any member: usage on any device, and linkUsage on its link.
type groupUsage struct{ usage, linkUsage float64 }

// guardInput describes the tick that has just ended.
type guardInput struct {
	// tick is the one that begins.
	tick int64
	groupUsage
	// requests have ended in the tick. Those that began within the scheduled pause are in pausedRequests instead.
	requests, pausedRequests [signalCount]histogram.Histogram
}

// guard runs on a group's leader. It schedules the pauses, and sets one limit on every member's bulk work. Its
// decisions are a function of its inputs alone: it reads no clock, and draws no random number.
type guard struct {
	signals [signalCount]signalGuard
	// windowTicks is 0 while there is too little traffic to protect. It is selected from traffic, which holds the
	// latest trafficTickCount.
	windowTicks, trafficTickCount int64
	traffic                       [signalCount]histogram.Histogram
	// window and paused collect the requests of the current window and of the scheduled pause. unsettled has the
	// other requests that have ended in that pause.
	window, paused, unsettled [signalCount]histogram.Histogram
	// windowUsage is the highest usage of the current window.
	windowUsage float64

	scheduled   pause
	pauseCredit float64
	// idleTicks have passed since the latest bulk work.
	idleTicks int64
	// meanUsage and longUsage are moving averages over about 3 and 10 windows. sustained is the highest longUsage
	// of the latest work. All are in bytes per second.
	meanUsage, longUsage, sustained float64
	// isLocal is true while the bulk work hardly uses the links, as a read-back does. Its rate says nothing about a
	// transfer's, so it changes neither longUsage nor sustained, and does not raise linkLimit.
	isLocal bool
	// linkLimit applies to the members' links, in bytes per second. It is at most the signals' limit.
	linkLimit float64
}

// newGuard returns a guard whose next bulk work starts at limit bytes per second, or more.
func newGuard(limit float64) *guard {
	g := &guard{idleTicks: idleTickCount, pauseCredit: maxPauseCredit, sustained: limit / sustainedHeadroom}
	g.restartSignals(max(limit, startBytesPerSecond))
	return g
}

func (g *guard) restartSignals(limit float64) {
	for signal := range g.signals {
		g.signals[signal].restart(limit)
	}
	g.linkLimit = limit
}

func (g *guard) isWorkLocal(used groupUsage) bool {
	return used.linkUsage < minLinkShare*min(used.usage, g.linkLimit)
}

// followLeader replaces step while another member leads. If this one leads next, it continues from the leader's
// limit on the links, which is in bytes per second, and 0 for none.
func (g *guard) followLeader(limit float64, used groupUsage) {
	previous := *g
	if limit == 0 {
		*g = *newGuard(previous.getStartLimit())
	} else {
		*g = *newGuard(limit)
		g.windowTicks, g.sustained = 1, previous.sustained
	}
	if g.idleTicks = previous.idleTicks + 1; used.usage > busyBytesPerSecond {
		if g.idleTicks = 0; !g.isWorkLocal(used) {
			g.longUsage = previous.longUsage + sustainedWeight*(used.usage-previous.longUsage)
			g.sustained = max(g.sustained, g.longUsage)
		}
	}
}

// getLimit returns the lowest limit in bytes per second, or +Inf, and the signal that sets it.
func (g *guard) getLimit() (bytesPerSecond float64, signal Signal) {
	if g.windowTicks == 0 {
		return math.Inf(1), signal
	}
	if g.signals[WriteLatency].getLimit() < g.signals[ReadLatency].getLimit() {
		signal = WriteLatency
	}
	return g.signals[signal].getLimit(), signal
}

// getStartLimit returns the bytes per second at which the next bulk work would start.
func (g *guard) getStartLimit() float64 {
	return max(min(g.linkLimit, sustainedHeadroom*g.sustained), startBytesPerSecond)
}

func (g *guard) step(input *guardInput) {
	for signal := range signalCount {
		g.window[signal].Merge(&input.requests[signal])
		g.paused[signal].Merge(&input.pausedRequests[signal])
		g.traffic[signal].Merge(&input.requests[signal])
	}
	limit, _ := g.getLimit()
	if g.idleTicks++; input.usage > min(busyBytesPerSecond, limit/2) {
		wasLocal := g.isLocal
		if g.isLocal = g.isWorkLocal(input.groupUsage); wasLocal && !g.isLocal {
			for signal := range g.signals {
				g.signals[signal].delays.capLimit(g.linkLimit)
			}
			g.windowUsage, g.meanUsage = 0, min(g.meanUsage, g.linkLimit)
		}
		g.idleTicks, g.windowUsage = 0, max(g.windowUsage, input.usage)
	}
	if g.idleTicks == idleTickCount {
		g.restartSignals(g.getStartLimit())
		g.meanUsage, g.longUsage = 0, 0
	}
	if g.trafficTickCount++; g.trafficTickCount >= maxWindowTicks && g.scheduled == (pause{}) {
		g.selectWindowTicks()
	}
	if input.tick%max(g.windowTicks, 1) == 0 {
		g.endWindow(input.tick)
		g.window, g.windowUsage = [signalCount]histogram.Histogram{}, 0
	}
	if limit = min(g.signals[ReadLatency].getLimit(), g.signals[WriteLatency].getLimit()); !g.isLocal || limit < g.linkLimit {
		g.linkLimit = limit
	}
}

func (g *guard) endWindow(tick int64) {
	if g.windowTicks == 0 {
		return
	}
	// The requests that end in the pause or in the window after it have had less than the full rate beside them.
	isNearPause := g.scheduled != (pause{}) && tick > g.scheduled.startTick && tick <= g.scheduled.getEndTick()+g.windowTicks
	switch {
	case g.idleTicks >= idleTickCount+g.windowTicks:
		for signal := range g.signals {
			g.signals[signal].baseline.addWindow(tick, g.window[signal])
		}
	case g.windowUsage > 0 && !isNearPause:
		g.addBusyWindow(tick)
	case tick == g.scheduled.getEndTick():
		g.unsettled = g.window
	}
	if g.scheduled != (pause{}) && tick >= g.scheduled.getEndTick()+2*g.windowTicks {
		for signal := 0; signal < len(g.signals) && g.windowUsage > 0; signal++ {
			g.signals[signal].addPause(tick, g.paused[signal], g.unsettled[signal])
		}
		g.scheduled, g.paused, g.unsettled = pause{}, [signalCount]histogram.Histogram{}, [signalCount]histogram.Histogram{}
	}
	if g.scheduled == (pause{}) && g.windowUsage > 0 {
		g.schedulePause(tick)
	}
}

func (g *guard) addBusyWindow(tick int64) {
	if g.meanUsage == 0 {
		g.meanUsage = g.windowUsage
	}
	g.meanUsage += usageWeight * (g.windowUsage - g.meanUsage)
	if !g.isLocal {
		if g.longUsage == 0 {
			g.sustained = 0
		}
		g.longUsage += sustainedWeight * (g.windowUsage - g.longUsage)
		g.sustained = max(g.sustained, g.longUsage)
	}
	g.pauseCredit = min(g.pauseCredit+1.0/suspiciousPeriodWindows, maxPauseCredit)
	for signal := range g.signals {
		g.signals[signal].addWindow(&busyWindow{
			tick: tick, duration: time.Duration(g.windowTicks) * tickDuration, requests: g.window[signal],
			usage: g.windowUsage, meanUsage: g.meanUsage,
		})
	}
}

// schedulePause decides whether the first window that the members can learn of in time is a pause.
func (g *guard) schedulePause(tick int64) {
	index := (tick + noticeTicks + g.windowTicks - 1) / g.windowTicks
	isUrgent, isDue := false, isPauseWindow(index, routinePeriodWindows)
	for signal := range g.signals {
		guarded := &g.signals[signal]
		isUrgent = isUrgent || guarded.delays.needsPause() || guarded.needsBaseline(&g.window[signal])
		isDue = isDue || guarded.isSuspicious() && isPauseWindow(index, suspiciousPeriodWindows)
	}
	if isUrgent && !isDue && g.pauseCredit >= 1 {
		isDue = true
		g.pauseCredit--
	}
	if isDue {
		g.scheduled = pause{index * g.windowTicks, g.windowTicks}
	}
}

func (g *guard) selectWindowTicks() {
	g.windowTicks = 0
	for signal := range g.traffic {
		requests := &g.traffic[signal]
		ticksForRequests := minWindowRequests * float64(g.trafficTickCount) / float64(requests.GetCount())
		if ticksForRequests > maxWindowTicks {
			continue
		}
		// A refusal leaves no queue to drain.
		ticksForLatency := latenciesPerWindow * getSuccessQuantile(requests, 0.5) / float64(tickDuration.Milliseconds())
		g.windowTicks = max(g.windowTicks, 1)
		for g.windowTicks < maxWindowTicks && float64(g.windowTicks) < max(ticksForRequests, ticksForLatency) {
			g.windowTicks *= 2
		}
	}
	g.traffic, g.trafficTickCount = [signalCount]histogram.Histogram{}, 0
}
