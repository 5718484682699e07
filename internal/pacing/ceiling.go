package pacing

import (
	"math"
	"time"
)

const (
	// A sample with twice the target's p99 is a stall.
	stallExcess = math.Ln2
	// A ceiling starts ceilingMargin below the usage at a stall, reaches it after one period, and ends after two.
	ceilingMargin                      = 0.12
	minCeilingPeriod, maxCeilingPeriod = 4 * time.Second, 36 * time.Second
	ceilingPeriodFactor                = 3
	// Stalls within ceilingDelay of the first are the same event: the other members get a new rate late.
	ceilingDelay          = 700 * time.Millisecond
	peakUsageTimeConstant = 2 * time.Second
)

// ceiling keeps the rate just below a hard limit, such as a cloud disk's token bucket. Such a limit adds
// no latency until it is exceeded, and then causes stalls too rare to change the typical p99.
//
// Each stall starts an experiment. If the next one comes only when the ceiling is near the same usage
// again, the limit is real, and it is approached more slowly. If it comes earlier, stalls have another
// cause, and the ceiling ends.
type ceiling struct {
	// peakUsage decays toward the usage, which a stall itself lowers.
	peakUsage float64
	// stallUsage is peakUsage at the stall, age ago. period is 0 if there is no ceiling.
	stallUsage  float64
	age, period time.Duration
}

// getRate returns bytes per second, or +Inf.
func (c *ceiling) getRate() float64 {
	if c.period == 0 {
		return math.Inf(1)
	}
	return c.stallUsage * (1 + ceilingMargin*(c.age.Seconds()/c.period.Seconds()-1))
}

func (c *ceiling) step(usage, excess float64) {
	updateAverage(&c.peakUsage, usage, peakUsageTimeConstant)
	c.peakUsage, c.age = max(c.peakUsage, usage), c.age+controlInterval
	if c.age > 2*c.period {
		c.period = 0
	}
	switch {
	case excess < stallExcess || c.period > 0 && c.age < ceilingDelay:
	case c.age < c.period/2:
		c.period = 0
	default:
		c.stallUsage, c.age = c.peakUsage, 0
		c.period = min(max(ceilingPeriodFactor*c.period, minCeilingPeriod), maxCeilingPeriod)
	}
}
