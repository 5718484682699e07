package pacing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// checkLatencyLimit returns an error if bulk work of that duration more than doubles the p99.
func (m *leaderModel) checkLatencyLimit(duration time.Duration) error {
	baseline, _ := m.runFor(20*time.Second, false)
	if p99, rate := m.runFor(duration, true); p99 > 2*baseline {
		return fmt.Errorf("the p99 ratio is %.2f at %.0f MB/s; the limit is 2", p99/baseline, rate/megabyte)
	}
	return nil
}

func TestKnownIssueRareStallsExceedLatencyLimit(t *testing.T) {
	runModel(t, 1, newReferenceDisk, func(t *testing.T, m *leaderModel) {
		// Bulk work causes one short stall for every 200 MB, which most windows of the controller do not contain.
		m.update(func() {
			m.otherDelay = func() time.Duration {
				if math.Mod(m.writtenBytes, 200*megabyte) > 194*megabyte {
					return 15 * time.Millisecond
				}
				return 0
			}
		})
		knownissue.ExpectFailure(t, m.checkLatencyLimit(time.Minute))
	})
}

func TestKnownIssueShortMoveExceedsLatencyLimit(t *testing.T) {
	runModel(t, 1, newReferenceDisk, func(t *testing.T, m *leaderModel) {
		m.update(func() { m.harmfulRate = 60 * megabyte })
		knownissue.ExpectFailure(t, m.checkLatencyLimit(8*time.Second))
	})
}

func TestKnownIssueSlowDiskExceedsLatencyLimit(t *testing.T) {
	for name, newDisk := range diskModels {
		t.Run(name, func(t *testing.T) {
			runModel(t, 1, func() diskModel { return newDisk(30 * megabyte) }, func(t *testing.T, m *leaderModel) {
				knownissue.ExpectFailure(t, m.checkLatencyLimit(90*time.Second))
			})
		})
	}
}
