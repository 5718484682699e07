package benchmark

import (
	"math"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

func TestReliefNeedsFiveServedSecondsInARow(t *testing.T) {
	timeline := workload.Timeline{}
	// Second 6 has no request.
	for second, failureCount := range map[int64]uint64{0: 50, 1: 0, 2: 0, 3: 0, 4: 0, 5: 2, 7: 1, 8: 0, 9: 0, 10: 0, 11: 0} {
		timeline[second] = &workload.Histogram{}
		for range 100 {
			timeline[second].Record(time.Millisecond)
		}
		timeline[second].FailureCount = failureCount
	}
	if seconds := findRelief(timeline, 0, 12); seconds != 7 {
		t.Errorf("the relief is after %v s, expected 7", seconds)
	}
	if seconds := findRelief(timeline, 0, 11); !math.IsNaN(float64(seconds)) {
		t.Errorf("the relief is after %v s, expected none", seconds)
	}
}
