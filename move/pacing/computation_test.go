package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestComputationHasNoRateAndStopsDuringAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(Config{})
		pacer := budget.NewComputationPacer(&clusterpb.StageFileRequest{})
		for _, expected := range []time.Duration{0, time.Second} {
			startedAt := time.Now()
			budget.pauseUntil(startedAt.Add(expected))
			for range 10 {
				if err := pacer.Wait(t.Context(), 1<<30); err != nil {
					t.Fatal(err)
				}
			}
			if elapsed := time.Since(startedAt); elapsed != expected {
				t.Errorf("the scan waited for %v; expected the pause of %v", elapsed, expected)
			}
		}
	})
}
