package pacing

import (
	"log/slog"
	"math"
)

const (
	// noticeTicks lets the other members learn of a pause before it begins.
	noticeTicks = 4
	// Bulk work below busyBytesPerSecond is not measured, unless the limit is what holds it there.
	busyBytesPerSecond = 3 * minBytesPerSecond
	// Pauses are frequent until this many consecutive comparisons were near or below the target.
	calmComparisonCount = 3
	calmError           = 0.25
	// The limits are forgotten after this many ticks without bulk work.
	forgetTicks = 100
)

// calmPeriodCount is the number of periods for each pause while the comparisons are calm.
const calmPeriodCount = 4

// groupController runs on a group's leader. It schedules pauses, and limits every member's bulk work by how much
// faster the requests are within them. It reads no clock.
type groupController struct {
	logger *slog.Logger
	limits [signalCount]harmLimit
	// scheduled is the pause that is measured next.
	scheduled            pause
	calmCount, idleTicks int
}

func newGroupController(logger *slog.Logger) groupController {
	controller := groupController{logger: logger}
	for signal := range controller.limits {
		controller.limits[signal].bytesPerSecond = math.Inf(1)
	}
	return controller
}

// getLimit returns the lowest limit in bytes per second, or +Inf, and the signal that sets it.
func (c *groupController) getLimit() (bytesPerSecond float64, signal Signal) {
	for other := range signalCount {
		if c.limits[other].bytesPerSecond < c.limits[signal].bytesPerSecond {
			signal = other
		}
	}
	return c.limits[signal].bytesPerSecond, signal
}

// step runs at the start of tick. usage is the highest of any member and resource, in bytes per second.
func (c *groupController) step(tick int64, usage float64, history *latencyHistory) {
	limit, _ := c.getLimit()
	if c.idleTicks++; usage > min(busyBytesPerSecond, limit/2) {
		c.idleTicks = 0
	} else if c.idleTicks > forgetTicks {
		*c = newGroupController(c.logger)
		return
	}
	// The window after the pause must have ended, and its requests too.
	if measuredTick := c.scheduled.getEndTick() + 2*c.scheduled.tickCount; c.scheduled != (pause{}) && tick >= measuredTick {
		c.comparePause(usage, history)
		c.scheduled = pause{}
	}
	if c.scheduled != (pause{}) || c.idleTicks > 0 {
		return
	}
	windowTicks := history.selectWindowTicks(tick)
	switch {
	case windowTicks == 0:
		*c = newGroupController(c.logger)
	case c.calmCount < calmComparisonCount:
		c.scheduled = findNextPause(tick+noticeTicks, windowTicks, 1)
	default:
		c.scheduled = findNextPause(tick+noticeTicks, windowTicks, calmPeriodCount)
	}
}

func (c *groupController) comparePause(usage float64, history *latencyHistory) {
	c.calmCount++
	var ratios [signalCount]float64
	for signal := range signalCount {
		harm := history.measureHarm(signal, c.scheduled)
		c.limits[signal].addComparison(harm, usage)
		if ratios[signal] = math.Exp(harm); harm > math.Log(targetRatio)+calmError {
			c.calmCount = 0
		}
	}
	limit, _ := c.getLimit()
	c.logger.Debug("pacing comparison", "read_ratio", float32(ratios[ReadLatency]), "write_ratio", float32(ratios[WriteLatency]),
		"window_ticks", c.scheduled.tickCount, "used_mb", int(usage/1e6), "limit_mb", int(limit/1e6))
}

// adoptLimit restarts the controller from another leader's limit, which is 0 if there is none.
func (c *groupController) adoptLimit(bytesPerSecond float64) {
	if *c = newGroupController(c.logger); bytesPerSecond > 0 {
		for signal := range c.limits {
			c.limits[signal].bytesPerSecond = bytesPerSecond
		}
	}
}
