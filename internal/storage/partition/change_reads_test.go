package partition

import (
	"testing"
	"time"
)

func TestChangeBatchesUseTheFewestWorkersThatKeepUp(t *testing.T) {
	var workers changeReadWorkers
	now := time.Unix(1, 0)
	// One batch arrives in each second. serialDuration is what its reads would take one worker.
	for _, phase := range []struct {
		serialDuration time.Duration
		expectedCount  int
	}{
		{100 * time.Millisecond, 1}, {time.Second, 4}, {12 * time.Second, maxPrefetchWorkers}, {100 * time.Millisecond, 1},
	} {
		for range 20 {
			duration := phase.serialDuration / time.Duration(workers.getCount())
			workers.recordReads(now, now.Add(duration))
			now = now.Add(max(duration, time.Second))
		}
		if count := workers.getCount(); count != phase.expectedCount {
			t.Errorf("%v of reads per second use %d workers; expected %d", phase.serialDuration, count, phase.expectedCount)
		}
	}
}
