package pacing

import (
	"log/slog"
	"math"
)

const (
	// targetRatio is the typical p99 of a window with bulk work over that of a pause. Clients see a higher
	// ratio, about 1.8, because their p99 over a whole move is set by its worst windows.
	targetRatio = 1.55
	// An error is the natural logarithm of a ratio over targetRatio. One comparison counts with at most maxError,
	// because it may be noise. A higher error that repeats counts with up to maxRepeatedError, which halves the limit.
	maxError, maxRepeatedError = 0.7, 1.75
	// A p99 of alarmRatio times that of the latest pause, in alarmTicks consecutive ticks, advances the next pause.
	alarmRatio, alarmTicks = 2 * targetRatio, 3
	// The limit changes by this share of each error. The controller searches at first, and while the mean
	// error is beyond searchError. It then has a pause in every period, and otherwise in one of steadyPeriodCount.
	searchGain, steadyGain = 0.4, 0.25
	searchError            = 0.25
	steadyPeriodCount      = 4
	// The latest comparison has this weight in the mean error.
	errorWeight = 0.4
	// The limit stays within limitHeadroom of the usage, so that no rate is far above the one last compared.
	limitHeadroom = 1.25
	// noticeTicks lets the other members learn of a pause before it begins.
	noticeTicks = 4
	// Bulk work below busyBytesPerSecond is not measured, unless the limit is what holds it there.
	busyBytesPerSecond = 3 * minBytesPerSecond
	// The limits are forgotten after this many ticks without bulk work.
	forgetTicks = 100
)

// harmLimit is an integral controller for one signal: at a steady limit, the ratio equals targetRatio on average.
type harmLimit struct {
	// bytesPerSecond is +Inf until the first comparison.
	bytesPerSecond, meanError float64
	// previousError is the error of the latest comparison, without any bound.
	previousError float64
	// isSearching is true while the limit is far from the target: too high, or too low and in effect.
	isSearching bool
}

// addComparison takes the result of computeLogLatencyRatio, and the group's usage in bytes per second at that time.
func (l *harmLimit) addComparison(harm, usage float64, windowTicks int64) {
	if math.IsNaN(harm) {
		harm = 0
	}
	measuredError := harm - math.Log(targetRatio)
	highestError := min(max(l.previousError, maxError), maxRepeatedError)
	latestError, gain := min(max(measuredError, -maxError), highestError), steadyGain
	l.previousError = measuredError
	// Longer windows make comparisons rare, so each must do more.
	if l.isSearching || windowTicks > 1 {
		gain = searchGain
	}
	l.meanError += errorWeight * (latestError - l.meanError)
	l.isSearching = l.meanError > searchError || latestError > 2*searchError ||
		l.meanError < -searchError && usage > bindingShare*l.bytesPerSecond
	ceiling := limitHeadroom * max(usage, startBytesPerSecond)
	l.bytesPerSecond = max(min(l.bytesPerSecond, ceiling)*math.Exp(-gain*latestError), minBytesPerSecond)
}

// groupController runs on a group's leader. It schedules pauses, and limits every member's bulk work by how much
// faster the requests are within them, and by the share of slow requests. It reads no clock.
type groupController struct {
	logger *slog.Logger
	limits [signalCount]harmLimit
	tails  [signalCount]tailLimit
	// peakUsage follows the usage as that of a resource does.
	peakUsage float64
	// scheduled is the pause that is measured next, and compared is the one before it.
	scheduled, compared        pause
	comparisonCount, idleTicks int
	// pausedLogLatency is the result of getLogLatency for the latest pause. It is valid once comparisonCount > 0.
	pausedLogLatency [signalCount]float64
}

// restart forgets all measurements, and continues from bytesPerSecond, which is 0 for no limit.
func (c *groupController) restart(bytesPerSecond float64) {
	c.peakUsage = 0
	for signal := range c.tails {
		c.tails[signal] = tailLimit{bytesPerSecond: math.Inf(1)}
	}
	c.restartComparisons(bytesPerSecond)
}

// restartComparisons is like restart, but keeps the tail limits, whose baselines come from the time without bulk work.
func (c *groupController) restartComparisons(bytesPerSecond float64) {
	*c = groupController{logger: c.logger, tails: c.tails, peakUsage: c.peakUsage}
	if bytesPerSecond == 0 {
		bytesPerSecond = math.Inf(1)
	}
	for signal := range c.limits {
		c.limits[signal].bytesPerSecond = bytesPerSecond
	}
}

// getLimit returns the lowest limit in bytes per second, or +Inf, and the signal that sets it.
func (c *groupController) getLimit() (bytesPerSecond float64, signal Signal) {
	bytesPerSecond = math.Inf(1)
	for other := range signalCount {
		if limit := min(c.limits[other].bytesPerSecond, c.tails[other].bytesPerSecond); limit < bytesPerSecond {
			bytesPerSecond, signal = limit, other
		}
	}
	return bytesPerSecond, signal
}

// step runs at the start of tick. usage is the highest of any member and resource, in bytes per second.
func (c *groupController) step(tick int64, usage float64, history *latencyHistory) {
	limit, _ := c.getLimit()
	if c.idleTicks++; usage > min(busyBytesPerSecond, limit/2) {
		c.idleTicks = 0
	}
	c.stepTails(tick-1-completionTicks, usage, history)
	if c.idleTicks > forgetTicks {
		c.restartComparisons(0)
		return
	}
	// The window after the pause must have ended, and its requests too.
	if c.scheduled != (pause{}) && tick >= c.scheduled.getEndTick()+2*c.scheduled.tickCount {
		c.comparePause(usage, history)
		c.scheduled, c.compared = pause{}, c.scheduled
	}
	if c.scheduled.startTick > tick+noticeTicks && c.hasLatencyJumped(tick, history) {
		c.scheduled = findNextPause(tick+noticeTicks, c.scheduled.tickCount, 1)
	}
	if c.scheduled != (pause{}) || c.idleTicks > 0 {
		return
	}
	windowTicks := history.selectWindowTicks(tick)
	switch {
	case windowTicks == 0:
		c.restartComparisons(0)
	case c.comparisonCount < steadyPeriodCount || c.limits[ReadLatency].isSearching || c.limits[WriteLatency].isSearching,
		c.tails[ReadLatency].isExceeded() || c.tails[WriteLatency].isExceeded():
		c.scheduled = findNextPause(tick+noticeTicks, windowTicks, 1)
	default:
		c.scheduled = findNextPause(tick+noticeTicks, windowTicks, steadyPeriodCount)
	}
}

// stepTails passes the requests that began in pastTick to the tail limits.
func (c *groupController) stepTails(pastTick int64, usage float64, history *latencyHistory) {
	c.peakUsage = advancePeakUsage(c.peakUsage, usage)
	wasIdle := c.idleTicks > 1+completionTicks
	hadBulkWork := !wasIdle && !c.scheduled.isSettledAt(pastTick) && !c.compared.isSettledAt(pastTick)
	for signal := range signalCount {
		c.tails[signal].addTick(pastTick, history.sumTicks(signal, pastTick, pastTick+1), hadBulkWork, c.peakUsage)
	}
}

// hasLatencyJumped reports whether the ticks before tick were all much slower than the latest pause. That alone
// lowers no limit, because only a comparison shows whether bulk work is the cause.
func (c *groupController) hasLatencyJumped(tick int64, history *latencyHistory) bool {
	for signal := range signalCount {
		lowest := math.Inf(1)
		for start := tick - alarmTicks; start < tick; start++ {
			lowest = min(lowest, history.getLogLatency(signal, start, 1))
		}
		if c.comparisonCount > 0 && lowest > c.pausedLogLatency[signal]+math.Log(alarmRatio) {
			return true
		}
	}
	return false
}

func (c *groupController) comparePause(usage float64, history *latencyHistory) {
	c.comparisonCount++
	var ratios [signalCount]float64
	for signal := range signalCount {
		harm := history.computeLogLatencyRatio(signal, c.scheduled)
		c.limits[signal].addComparison(harm, usage, c.scheduled.tickCount)
		ratios[signal] = math.Exp(harm)
		c.pausedLogLatency[signal] = history.getLogLatency(signal, c.scheduled.startTick, c.scheduled.tickCount)
	}
	limit, _ := c.getLimit()
	c.logger.Debug("pacing comparison", "read_ratio", float32(ratios[ReadLatency]), "write_ratio", float32(ratios[WriteLatency]),
		"read_tail_load", float32(c.tails[ReadLatency].meanLoad), "write_tail_load", float32(c.tails[WriteLatency].meanLoad),
		"window_ticks", c.scheduled.tickCount, "used_mb", int(usage/1e6), "limit_mb", int(limit/1e6))
}
