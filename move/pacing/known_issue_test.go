package pacing

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// The disk gives no sign of harm until it has taken 2 GB, and then delays every sync for a second. See
// journal/bugs/moves.md#move-exceeds-latency-limit.
func TestKnownIssueSuddenDiskStallExceedsLatencyLimit(t *testing.T) {
	runModel(t, 1, newReferenceDisk, func(t *testing.T, m *leaderModel) {
		var stalledAt time.Time
		m.update(func() {
			m.otherDelay = func() time.Duration {
				if stalledAt.IsZero() && m.writtenBytes > 2000*megabyte {
					stalledAt = time.Now()
				}
				if time.Since(stalledAt) < time.Second {
					return 25 * time.Millisecond
				}
				return 0
			}
		})
		var violation error
		baseline, _ := m.runFor(20*time.Second, false)
		if p99, _ := m.runFor(25*time.Second, true); p99 > 2*baseline {
			violation = fmt.Errorf("the p99 ratio is %.2f; the limit is 2", p99/baseline)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// The guard has one limit for all bulk work, so a read-back, which uses no link, raises that of the next move. See
// journal/time-separate-machines.md#a-limit-of-their-own-for-the-followers-sends.
func TestKnownIssueMoveStartsAtTheRateOfThePreviousReadBack(t *testing.T) {
	t.Parallel()
	const linkCapacity = 80 * megabyte
	m := newGuardModel(1)
	m.runTicks(120, false, 0)
	m.getDelayMs = func(rate float64, _ int) float64 { return 50 * max(0, rate/linkCapacity-1) }
	moveRate := m.runTicks(300, true, 0)
	m.getDelayMs = nil
	m.runTicks(600, true, 0) // The read-back.
	m.runTicks(600, false, 0)
	var violation error
	if startRate := m.runTicks(1, true, 0); startRate > 2*moveRate {
		violation = fmt.Errorf("the next move starts at %.0f MB/s; the previous one sustained %.0f", startRate/megabyte, moveRate/megabyte)
	}
	knownissue.ExpectFailure(t, violation)
}
