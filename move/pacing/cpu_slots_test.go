package pacing

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// runScansOnOneSlot starts a scan for each of storeIDs, with stepCount steps of 1 ms. It returns when each has ended, and the
// longest wait of any step.
func runScansOnOneSlot(t *testing.T, stepCount int, storeIDs ...uint64) (endTimes []time.Duration, longestWait time.Duration) {
	endTimes = make([]time.Duration, len(storeIDs))
	synctest.Test(t, func(t *testing.T) {
		budget, startedAt := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)}), time.Now()
		budget.cpuSlots = newCPUSlots(1)
		var scans sync.WaitGroup
		var mutex sync.Mutex
		for index, storeID := range storeIDs {
			pacer := budget.NewReadPacer(&clusterpb.ExportRequest{StoreId: storeID})
			scans.Go(func() {
				for range stepCount {
					arrivedAt := time.Now()
					if err := pacer.Wait(t.Context(), 0); err != nil {
						t.Error(err)
					}
					mutex.Lock()
					longestWait = max(longestWait, time.Since(arrivedAt))
					mutex.Unlock()
					time.Sleep(time.Millisecond)
				}
				endTimes[index] = time.Since(startedAt)
			})
			synctest.Wait()
		}
		scans.Wait()
	})
	return endTimes, longestWait
}

func TestScansOfOneJobEndInOrderWhileAnotherJobProceeds(t *testing.T) {
	t.Parallel()
	endTimes, _ := runScansOnOneSlot(t, 100, 1, 1, 1, 2)
	// In turns, all four would end after about 400 ms.
	if endTimes[0] > 160*time.Millisecond || endTimes[1] > 330*time.Millisecond || endTimes[3] > 330*time.Millisecond {
		t.Errorf("the scans ended after %v; expected the first within 160 ms, and the second and the other job's within 330 ms", endTimes)
	}
}

func TestYoungScanIsNotStarvedByALongOne(t *testing.T) {
	t.Parallel()
	if _, longestWait := runScansOnOneSlot(t, 3000, 1, 1, 1); longestWait > starvationTimeout+2*slotLease {
		t.Errorf("a step waited for %v; expected at most about %v", longestWait, starvationTimeout)
	}
}
