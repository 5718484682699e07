package pacing

import (
	"math"
	"time"
)

const (
	minBytesPerSecond     = 2 << 20
	initialBytesPerSecond = 64 << 20
	// A gain is the relative change of the rate per second and unit of excess. It rises to calmGain as
	// the mean excess falls to minExcess. overloadGain applies after overloadDelay above overloadExcess.
	steadyGain, calmGain, overloadGain = 0.4, 2, 3
	// At a steady rate half of the samples exceed the target, often for longer than overloadDelay.
	overloadExcess = 0.2
	// Latency is not the limit while the mean excess is below calmExcess.
	calmExcess         = -0.25
	excessTimeConstant = time.Second
	overloadDelay      = 800 * time.Millisecond
	// The rate counts as cut below cutShare of its peak since the last probe.
	cutShare              = 0.6
	sustainedTimeConstant = 4 * time.Second
	// The rate counts as used from usedShare of it.
	usedShare = 0.8
	// The rate stays within headroom of the recent usage, so that it always smooths bursts.
	headroom          = 1.25
	headroomDecay     = 0.3
	usageTimeConstant = 500 * time.Millisecond
)

// controller turns excess latency into a rate. It is an integral controller on the logarithm of the
// rate, so at a steady rate the typical p99 equals its target. It reads no clock: each step is one
// controlInterval.
type controller struct {
	// bytesPerSecond is the rate before ceiling applies.
	bytesPerSecond float64
	// sustainedBytesPerSecond is a moving average of the rate's used part, which omits the overshoot of a
	// start. peakBytesPerSecond is its highest value since the last probe, or 0 before the first.
	sustainedBytesPerSecond, peakBytesPerSecond float64
	ceiling                                     ceiling
	// usage, in bytes per second, and meanExcess are moving averages.
	usage, meanExcess float64
	// overDuration is the time for which the excess has been above overloadExcess.
	overDuration time.Duration
}

func newController(bytesPerSecond float64) controller {
	return controller{bytesPerSecond: bytesPerSecond, meanExcess: minExcess}
}

func (c *controller) getRate() float64 {
	return max(min(c.bytesPerSecond, c.ceiling.getRate()), minBytesPerSecond)
}

func (c *controller) isRateCut() bool {
	return c.isLimiting() && c.bytesPerSecond < cutShare*c.peakBytesPerSecond
}

func (c *controller) resumeAfterProbe(measured reading) {
	if measured.hasTrafficRisen {
		// The rate that suits the new traffic is approached from below, as at the start of a move.
		c.bytesPerSecond = min(c.bytesPerSecond, initialBytesPerSecond)
	}
	if measured.hasNewBaseline {
		c.bytesPerSecond, c.meanExcess = max(c.bytesPerSecond, min(initialBytesPerSecond, c.peakBytesPerSecond/2)), minExcess
		c.ceiling = ceiling{}
	}
	c.peakBytesPerSecond, c.overDuration = 0, 0
}

// isLimiting reports whether latency, not the supply of work, sets the rate.
func (c *controller) isLimiting() bool {
	return c.isRateUsed() && (c.meanExcess > calmExcess || c.getRate() < c.bytesPerSecond)
}

func (c *controller) isRateUsed() bool { return c.usage > usedShare*c.getRate() }

func (c *controller) step(usedBytesPerSecond, excess float64) {
	updateAverage(&c.usage, usedBytesPerSecond, usageTimeConstant)
	updateAverage(&c.meanExcess, boundExcess(excess), excessTimeConstant)
	c.ceiling.step(c.usage, excess, c.isRateUsed())
	if usedBytesPerSecond == 0 {
		// A stall without bulk work says nothing about a limit.
		c.ceiling, c.peakBytesPerSecond = ceiling{}, 0
	}
	if c.overDuration += controlInterval; excess <= overloadExcess {
		c.overDuration = 0
	}
	calmShare := max(c.meanExcess/minExcess, 0)
	gain := steadyGain + (calmGain-steadyGain)*calmShare*calmShare
	if c.overDuration > overloadDelay {
		gain = overloadGain
	}
	growth := -gain * boundExcess(excess)
	if c.bytesPerSecond > headroom*max(c.usage, usedBytesPerSecond, initialBytesPerSecond) {
		growth = min(growth, -headroomDecay)
	}
	c.bytesPerSecond = max(c.bytesPerSecond*math.Exp(growth*controlInterval.Seconds()), minBytesPerSecond)
	if c.peakBytesPerSecond == 0 {
		c.sustainedBytesPerSecond = min(c.bytesPerSecond, max(c.usage, initialBytesPerSecond))
	}
	updateAverage(&c.sustainedBytesPerSecond, min(c.bytesPerSecond, c.usage), sustainedTimeConstant)
	c.peakBytesPerSecond = max(c.peakBytesPerSecond, c.sustainedBytesPerSecond)
}
