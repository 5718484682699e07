package pacing

import (
	"math"
	"time"
)

const (
	minBytesPerSecond     = 2 << 20
	initialBytesPerSecond = 64 << 20
	// A gain is the relative change of the rate per second and unit of excess. startGain applies until
	// the target is first reached, and overloadGain once it has been exceeded for overloadDelay.
	steadyGain, startGain, overloadGain = 0.35, 1.6, 3
	overloadDelay                       = 800 * time.Millisecond
	// The rate counts as cut below cutShare of its peak since the last probe.
	cutShare = 0.6
	// Latency counts as the limit for this long after the target was exceeded.
	limitLifetime = 3 * time.Second
	// The rate stays within headroom of the recent usage, so that it always smooths bursts.
	headroom          = 1.4
	headroomDecay     = 0.3
	usageTimeConstant = 500 * time.Millisecond
)

// controller turns excess latency into a rate. It is an integral controller on the logarithm of the
// rate, so at a steady rate the typical p99 equals its target. It reads no clock: each step is one
// controlInterval.
type controller struct {
	// bytesPerSecond is the rate before ceiling applies, and peakBytesPerSecond its maximum since the last probe.
	bytesPerSecond, peakBytesPerSecond float64
	ceiling                            ceiling
	// usage is a moving average, in bytes per second.
	usage      float64
	isStarting bool
	// These are the times for which the excess has been positive and negative. One of them is 0.
	overDuration, underDuration time.Duration
}

func newController() controller {
	return controller{bytesPerSecond: initialBytesPerSecond, isStarting: true}
}

func (c *controller) getRate() float64 {
	return max(min(c.bytesPerSecond, c.ceiling.getRate()), minBytesPerSecond)
}

// adoptRate replaces the state with the rate of the group's leader.
func (c *controller) adoptRate(bytesPerSecond float64) {
	*c = controller{bytesPerSecond: bytesPerSecond, isStarting: true}
}

func (c *controller) isRateCut() bool {
	return c.isLimiting() && c.bytesPerSecond < cutShare*c.peakBytesPerSecond
}

func (c *controller) resumeAfterProbe(hasNewBaseline bool) {
	if hasNewBaseline {
		c.bytesPerSecond, c.isStarting = max(c.bytesPerSecond, min(initialBytesPerSecond, c.peakBytesPerSecond/2)), true
		c.ceiling = ceiling{}
	}
	c.peakBytesPerSecond, c.overDuration = c.bytesPerSecond, 0
}

// isLimiting reports whether latency, not the supply of work, sets the rate.
func (c *controller) isLimiting() bool {
	return !c.isStarting && c.usage > 0.8*c.getRate() && (c.underDuration < limitLifetime || c.getRate() < c.bytesPerSecond)
}

func (c *controller) step(usedBytesPerSecond, excess float64) {
	updateAverage(&c.usage, usedBytesPerSecond, usageTimeConstant)
	c.ceiling.step(c.usage, excess)
	if excess > 0 {
		c.overDuration, c.underDuration, c.isStarting = c.overDuration+controlInterval, 0, false
	} else {
		c.overDuration, c.underDuration = 0, c.underDuration+controlInterval
		c.isStarting = c.isStarting || c.usage < busyBytesPerSecond
	}
	gain := steadyGain
	if c.isStarting {
		gain = startGain
	} else if c.overDuration > overloadDelay {
		gain = overloadGain
	}
	growth := -gain * boundExcess(excess)
	if c.bytesPerSecond > headroom*max(c.usage, usedBytesPerSecond, initialBytesPerSecond) {
		growth = min(growth, -headroomDecay)
	}
	c.bytesPerSecond = max(c.bytesPerSecond*math.Exp(growth*controlInterval.Seconds()), minBytesPerSecond)
	c.peakBytesPerSecond = max(c.peakBytesPerSecond, c.bytesPerSecond)
	if c.isStarting {
		c.peakBytesPerSecond = c.bytesPerSecond
	}
}
