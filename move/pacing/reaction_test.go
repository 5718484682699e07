package pacing

import (
	"testing"
	"time"
)

// The offsets cover the time between two steady comparisons.
func TestRateFallsWithinSecondsOnceBulkWorkFailsRequests(t *testing.T) {
	const reactionTime = 4 * time.Second
	for offset := time.Duration(0); offset < 4*time.Second; offset += time.Second {
		runModel(t, 1, newReferenceDisk, func(t *testing.T, m *leaderModel) {
			m.runFor(20*time.Second+offset, true)
			m.update(func() { m.failingRate = 100 * megabyte })
			m.runFor(reactionTime, true)
			if rate := m.budget.GetRate(); rate > m.failingRate {
				t.Errorf("offset %v: the rate is %.0f bytes/s after %v; requests fail above %.0f",
					offset, rate, reactionTime, m.failingRate)
			}
		})
	}
}
