package pacing

import (
	"math"
	"time"
)

const (
	// A sample with twice the target's p99 is a stall.
	stallExcess = math.Ln2
	// A ceiling starts ceilingMargin below the usage at a stall, and reaches it after one period. It then
	// rises ever faster, and ends when it has doubled, after ceilingReleaseDuration.
	ceilingMargin                      = 0.12
	ceilingReleaseDuration             = 6 * time.Second
	minCeilingPeriod, maxCeilingPeriod = 2 * time.Second, 32 * time.Second
	ceilingPeriodFactor                = 4
	// Stalls within stallEventDuration of the first are one event: the other members get a new rate late.
	stallEventDuration = 700 * time.Millisecond
	// Two early stalls within noiseMemory suspend the ceiling for noiseMemory.
	noiseMemory = 15 * time.Second
	// The peak usage decays quickly only while the group cannot use its rate.
	slowPeakTimeConstant, fastPeakTimeConstant = 30 * time.Second, 8 * time.Second
)

// ceiling keeps the rate just below a hard limit, such as a cloud disk's token bucket. Such a limit adds
// no latency until it is exceeded, and then causes stalls too rare to change the typical p99.
//
// Each stall starts an experiment. If the next one comes only when the ceiling is near the same usage
// again, the limit is real, and it is approached more slowly. If it comes earlier, it has another
// cause, and the margin is given back.
type ceiling struct {
	// peakUsage decays toward the usage, which a stall itself lowers.
	peakUsage float64
	// stallUsage is peakUsage at the start of the experiment, age ago. period is 0 if there is no ceiling.
	stallUsage  float64
	age, period time.Duration
	// These count down: the time for which stalls are ignored, and for which an early one is remembered.
	ignoreDuration, earlyStallDuration time.Duration
}

// getRate returns bytes per second, or +Inf.
func (c *ceiling) getRate() float64 {
	switch {
	case c.period == 0:
		return math.Inf(1)
	case c.age < c.period:
		return c.stallUsage * (1 - ceilingMargin*(1-c.age.Seconds()/c.period.Seconds()))
	}
	released := (c.age - c.period).Seconds() / ceilingReleaseDuration.Seconds()
	return c.stallUsage * (1 + released*released)
}

func (c *ceiling) step(usage, excess float64, isRateUsed bool) {
	if isRateUsed {
		updateAverage(&c.peakUsage, usage, slowPeakTimeConstant)
	} else {
		updateAverage(&c.peakUsage, usage, fastPeakTimeConstant)
	}
	c.peakUsage = max(c.peakUsage, usage)
	c.ignoreDuration, c.earlyStallDuration = c.ignoreDuration-controlInterval, c.earlyStallDuration-controlInterval
	if c.age += controlInterval; c.age > c.period+ceilingReleaseDuration {
		c.period = 0
	}
	switch {
	case excess < stallExcess || c.ignoreDuration > 0:
	case c.age >= c.period/2:
		if usage < (1-ceilingMargin)*c.stallUsage || c.age > c.period+ceilingReleaseDuration/2 {
			// The stall came at another usage than the previous one, and confirms nothing.
			c.period = 0
		}
		c.stallUsage, c.age, c.ignoreDuration = c.peakUsage, 0, stallEventDuration
		c.period = min(max(ceilingPeriodFactor*c.period, minCeilingPeriod), maxCeilingPeriod)
	case c.earlyStallDuration > 0:
		c.period, c.ignoreDuration = 0, noiseMemory
	default:
		c.age, c.period, c.ignoreDuration, c.earlyStallDuration = minCeilingPeriod, minCeilingPeriod, stallEventDuration, noiseMemory
	}
}
