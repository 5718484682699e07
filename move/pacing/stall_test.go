package pacing

import (
	"fmt"
	"testing"
	"time"
)

// checkLatencyLimit fails t if bulk work of that duration more than doubles the p99, or is below minBytesPerSecond.
func (m *leaderModel) checkLatencyLimit(t *testing.T, duration time.Duration, minBytesPerSecond float64) {
	t.Helper()
	baseline, _ := m.runFor(20*time.Second, false)
	p99, rate := m.runFor(duration, true)
	if t.Logf("p99 ratio %.2f at %.0f MB/s", p99/baseline, rate/megabyte); p99 > 2*baseline || rate < minBytesPerSecond {
		t.Errorf("expected a ratio of at most 2 at %.0f MB/s or more", minBytesPerSecond/megabyte)
	}
}

// Bulk work causes one stall of 25 ms for every 200 MB, which most windows of the controller do not contain.
func TestRateYieldsToRareStalls(t *testing.T) {
	t.Parallel()
	runModel(t, 1, newReferenceDisk, func(t *testing.T, m *leaderModel) {
		var stalledAt time.Time
		nextStallBytes := 200.0 * megabyte
		m.update(func() {
			m.otherDelay = func() time.Duration {
				if m.writtenBytes >= nextStallBytes {
					stalledAt, nextStallBytes = time.Now(), nextStallBytes+200*megabyte
				}
				if time.Since(stalledAt) < 25*time.Millisecond {
					return 15 * time.Millisecond
				}
				return 0
			}
		})
		m.checkLatencyLimit(t, time.Minute, 35*megabyte)
	})
}

func TestShortMoveKeepsTheLatencyLimit(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{time.Second, 3 * time.Second, 8 * time.Second} {
		runModel(t, 1, newReferenceDisk, func(t *testing.T, m *leaderModel) {
			m.update(func() { m.harmfulRate = 60 * megabyte })
			m.checkLatencyLimit(t, duration, 15*megabyte)
		})
	}
}

func TestSlowDiskKeepsTheLatencyLimit(t *testing.T) {
	t.Parallel()
	for name, newDisk := range diskModels {
		for _, capacity := range []float64{30 * megabyte, 60 * megabyte} {
			for seed := range uint64(5) {
				t.Run(fmt.Sprintf("%s/%.0f/%d", name, capacity/megabyte, seed), func(t *testing.T) {
					runModel(t, seed, func() diskModel { return newDisk(capacity) }, func(t *testing.T, m *leaderModel) {
						m.checkLatencyLimit(t, 90*time.Second, capacity/2)
					})
				})
			}
		}
	}
}
