package pacing

import (
	"fmt"
	"testing"
	"time"
)

var diskModels = map[string]func(bytesPerSecond float64) diskModel{"queue": newQueueDisk, "cap": newCappedDisk}

func TestLatencyLimitHoldsForSeveralSeedsAndOnAVeryFastDisk(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("-short: the test simulates ten million writes")
	}
	for name, newDisk := range diskModels {
		for capacity, seedCount := range map[float64]uint64{referenceCapacity: 5, 2000 * megabyte: 5} {
			newSizedDisk := func() diskModel { return newDisk(capacity) }
			for seed := range seedCount {
				t.Run(fmt.Sprintf("%s/%.0f/%d", name, capacity/megabyte, seed), func(t *testing.T) {
					t.Parallel()
					runModel(t, seed, newSizedDisk, func(t *testing.T, m *leaderModel) {
						baseline, _ := m.runFor(20*time.Second, false)
						if p99, rate := m.runFor(2*time.Minute, true); p99 > 2*baseline || rate < 0.7*capacity {
							t.Errorf("p99 ratio %.2f at %.0f%% of the capacity; expected at most 2 at 70%% or more",
								p99/baseline, 100*rate/capacity)
						}
					})
				})
			}
		}
	}
}

// The jump multiplies the requests by five, and leaves a third of the disk.
func TestRateYieldsToTrafficJumpAndRecovers(t *testing.T) {
	t.Parallel()
	const reactionTime, lowerCapacity = 2 * time.Second, referenceCapacity / 3
	for name, newDisk := range diskModels {
		t.Run(name, func(t *testing.T) {
			runModel(t, 1, func() diskModel { return newDisk(referenceCapacity) }, func(t *testing.T, m *leaderModel) {
				m.runFor(20*time.Second, false)
				_, before := m.runFor(20*time.Second, true)
				m.update(func() { m.requestsPerSecond, m.disk = 5*m.requestsPerSecond, newDisk(lowerCapacity) })
				m.runFor(reactionTime, true)
				if limit := m.budget.writes.bucket.getRate(); limit > 0.9*lowerCapacity {
					t.Errorf("%v after the jump, the limit is %.0f of a capacity of %.0f bytes/s",
						reactionTime, limit, lowerCapacity)
				}
				m.runFor(6*time.Second, true)
				m.update(func() { m.requestsPerSecond, m.disk = m.requestsPerSecond/5, newDisk(referenceCapacity) })
				m.runFor(15*time.Second, true)
				if _, after := m.runFor(10*time.Second, true); after < 0.8*before {
					t.Errorf("the rate was %.0f bytes/s before the jump and is %.0f after it", before, after)
				}
			})
		})
	}
}
