package pacing

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// The durations of blocks, credits and tolerated queues suit a p99 of up to referenceLatencyMs without bulk work.
	referenceLatencyMs = 5
	maxTimeScale       = 8
)

// timeScale multiplies those durations for a group whose requests are slower. A queue that is short beside their p99
// costs them little. The jitter that raises the p99 also delays blocks and timers, where it would pass for a saturated
// device. See journal/time-separate-machines.md. The zero value is 1, and it is safe for concurrent use.
type timeScale struct{ factorBits atomic.Uint64 }

// setFactor takes any value, because it comes from another member.
func (s *timeScale) setFactor(factor float64) {
	if !(factor > 1) {
		factor = 1
	}
	s.factorBits.Store(math.Float64bits(min(factor, maxTimeScale)))
}

func (s *timeScale) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * max(math.Float64frombits(s.factorBits.Load()), 1))
}

// ScaleDuration converts a duration that suits a group with a low latency into one for this group.
func (b *Budget) ScaleDuration(duration time.Duration) time.Duration {
	return b.timeScale.scaleDuration(duration)
}

// selectTimeScale returns the factor for the faster signal, or previous if neither has a baseline, as after an election.
func (g *guard) selectTimeScale(previous float64) float64 {
	lowestMs := math.Inf(1)
	for signal := range g.signals {
		if guarded := &g.signals[signal]; guarded.hasBaseline() {
			lowestMs = min(lowestMs, guarded.baseline.getSummary().p99)
		}
	}
	if math.IsInf(lowestMs, 1) {
		return previous
	}
	return lowestMs / referenceLatencyMs
}
