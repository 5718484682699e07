package pacing

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestSuspensionHoldsBulkWorkUntilItsWorkEndsOrTimesOut(t *testing.T) {
	for _, workDuration := range []time.Duration{time.Millisecond, 80 * time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			budget, startedAt := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)}), time.Now()
			heldDurations := make(chan time.Duration, 1)
			budget.SuspendDuring(func() {
				go func() {
					if err := budget.NewWritePacer(&clusterpb.StageFileRequest{}).Wait(t.Context(), 1); err != nil {
						t.Error(err)
					}
					heldDurations <- time.Since(startedAt)
				}()
				time.Sleep(workDuration)
			})
			expected := min(workDuration, maxSuspension)
			if actual := <-heldDurations; actual < expected || actual > expected+3*heartbeatInterval {
				t.Errorf("work of %v held a write for %v; expected %v to %v", workDuration, actual, expected, expected+3*heartbeatInterval)
			}
		})
	}
}
