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
