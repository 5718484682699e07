package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The writes vary around 85% of the sending rate, and the lag falls by a tenth in each minute.
func TestMoveThatGainsSlowlyDoesNotAbort(t *testing.T) {
	const sentBytesPerSecond, durationSeconds = 1_000_000, 600
	report := &clusterpb.StoreReport{State: &clusterpb.StoreState{}}
	m := newCatchingUpMover(time.Unix(1, 0), report)
	for second := range uint64(durationSeconds) {
		m.calls.Now = m.calls.Now.Add(time.Second)
		m.copy.catchUp.sentBytes += sentBytesPerSecond
		report.WrittenBytesPerSecond = 600_000 + second%2*500_000
		if m.abortIfBacklogPersists(true, durationSeconds-second); m.abortReason != "" {
			t.Fatalf("the move aborted at second %d: %s", second, m.abortReason)
		}
	}
}
