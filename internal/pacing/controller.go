package pacing

import (
	"math"
	"time"
)

const (
	minBytesPerSecond     = 2 << 20
	initialBytesPerSecond = 48 << 20
	// gain is the relative change of the rate per second of unused or excess allowance. As long as
	// the rate is steady, the slow requests equal the allowance.
	gain = 0.03
	// maxCut bounds the reaction to one interval, so that a single stall does not stop a move.
	maxCut = 0.25
	// The growth per second rises from gain to maxGrowth as pressure stays below its allowance.
	maxGrowth          = 1.2
	growthDoublingTime = 1500 * time.Millisecond
	// The rate stays within headroom of the recent usage, so that it always smooths bursts.
	headroom          = 1.4
	usageTimeConstant = 700 * time.Millisecond
	// Pressure is averaged over pressureTimeConstant; above overloadPressure it ends fast growth.
	pressureTimeConstant = time.Second
	overloadPressure     = 1.5
)

// controller turns pressure into a rate. It reads no clock: each step is one controlInterval.
type controller struct {
	bytesPerSecond float64
	growth         float64
	// usage, in bytes per second, and pressure, in allowances, are moving averages.
	usage, pressure float64
}

func newController() controller {
	return controller{bytesPerSecond: initialBytesPerSecond, growth: maxGrowth}
}

func (c *controller) step(usedBytesPerSecond, pressureSeconds float64) {
	seconds := controlInterval.Seconds()
	c.usage += (usedBytesPerSecond - c.usage) * seconds / usageTimeConstant.Seconds()
	c.pressure += (pressureSeconds/seconds - c.pressure) * seconds / pressureTimeConstant.Seconds()
	if c.pressure > overloadPressure {
		c.growth = gain
	} else if c.pressure < 1 {
		c.growth = min(c.growth*math.Exp2(seconds/growthDoublingTime.Seconds()), maxGrowth)
	}
	change := -min(gain*pressureSeconds, maxCut)
	if c.bytesPerSecond < headroom*max(c.usage, usedBytesPerSecond) {
		change += c.growth * seconds
	} else if c.bytesPerSecond > initialBytesPerSecond {
		change -= gain * seconds * 4
	}
	c.bytesPerSecond = max(c.bytesPerSecond*math.Exp(change), minBytesPerSecond)
}
