package pacing

import (
	"math"
	"time"
)

const (
	minBytesPerSecond     = 2 << 20
	initialBytesPerSecond = 64 << 20
	// The gain is the relative change of the rate per second of unused or excess allowance. It rises
	// from minGain to maxGain while the pressure stays below calmPressure.
	minGain, maxGain = 0.03, 0.7
	calmPressure     = 0.5
	maxCalmSeconds   = 2
	// These bound the reaction to one interval, so that a single stall does not stop a move.
	maxCut              = 0.25
	maxIntervalPressure = 8
	// At maxDebtSeconds the controller aims at debtReduction less than the allowance.
	maxDebtSeconds = 20
	debtReduction  = 0.3
	// Stalls with another cause cut the rate too. Below recoveryShare of the rate that has been sustained
	// for sustainedTimeConstant, an interval within the allowance therefore restores it with recoveryGain.
	recoveryShare, recoveryGain = 0.92, 0.6
	sustainedTimeConstant       = 30 * time.Second
	// The rate stays within headroom of the recent usage, so that it always smooths bursts.
	headroom          = 1.3
	headroomDecay     = 0.15
	usageTimeConstant = 700 * time.Millisecond
)

// controller turns pressure into a rate. It is an integral controller on the logarithm of the rate, so
// at a steady rate the slow requests equal their allowance. It reads no clock: each step is one
// controlInterval.
type controller struct {
	bytesPerSecond float64
	// usage and sustainedUsage are moving averages, in bytes per second.
	usage, sustainedUsage float64
	// debtSeconds is the pressure beyond the allowance. calmSeconds is 0 until that is paid back, so
	// the controller approaches a limit that it has hit again only slowly.
	debtSeconds, calmSeconds float64
}

func newController() controller {
	return controller{bytesPerSecond: initialBytesPerSecond, calmSeconds: maxCalmSeconds}
}

func (c *controller) forgetPressure() { c.debtSeconds, c.calmSeconds = 0, maxCalmSeconds }

// isLimiting reports whether pressure, not the supply of work, sets the rate.
func (c *controller) isLimiting() bool {
	return c.usage > c.bytesPerSecond/headroom && c.calmSeconds < maxCalmSeconds/2
}

func (c *controller) step(usedBytesPerSecond, pressureSeconds float64) {
	seconds := controlInterval.Seconds()
	pressureSeconds = min(pressureSeconds, maxIntervalPressure)
	c.usage += (usedBytesPerSecond - c.usage) * seconds / usageTimeConstant.Seconds()
	c.sustainedUsage += (usedBytesPerSecond - c.sustainedUsage) * seconds / sustainedTimeConstant.Seconds()
	calmShare := c.calmSeconds / maxCalmSeconds
	gain := minGain + (maxGain-minGain)*calmShare*calmShare
	change := -min(gain*pressureSeconds, maxCut)
	switch {
	case c.bytesPerSecond < max(headroom*max(c.usage, usedBytesPerSecond), initialBytesPerSecond):
		if pressureSeconds < seconds && c.bytesPerSecond < recoveryShare*c.sustainedUsage {
			gain = max(gain, recoveryGain)
		}
		change += gain * seconds * (1 - debtReduction*c.debtSeconds/maxDebtSeconds)
	case c.bytesPerSecond > headroom*initialBytesPerSecond:
		change -= headroomDecay * seconds
	}
	c.bytesPerSecond = max(c.bytesPerSecond*math.Exp(change), minBytesPerSecond)

	c.debtSeconds = min(max(c.debtSeconds+pressureSeconds-seconds, 0), maxDebtSeconds)
	if c.debtSeconds < maxCalmSeconds {
		c.calmSeconds += calmPressure * seconds
	}
	c.calmSeconds = min(max(c.calmSeconds-pressureSeconds, 0), maxCalmSeconds)
}
