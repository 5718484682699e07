package readlimit

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsOfWritesAreNeverRefusedAndCommittedOnesGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(1, countNoDiskReads)
		running := limiter.AcquireForWrite(testPartition, time.Now())
		var order []string
		var waiters sync.WaitGroup
		startWaiter := func(name string, arrivedAt time.Time) {
			waiters.Go(func() {
				slot := limiter.AcquireForWrite(testPartition, arrivedAt)
				order = append(order, name)
				slot.Release()
			})
			synctest.Wait()
		}
		startWaiter("proposed", time.Now())
		startWaiter("committed", time.Time{})
		waiters.Go(func() {
			if _, err := limiter.Acquire(t.Context(), testPartition, time.Now()); err == nil {
				t.Error("a client's read has started after an overload of over burstDuration; expected a refusal")
			}
		})
		time.Sleep(2 * burstDuration)
		running.Release()
		if waiters.Wait(); !slices.Equal(order, []string{"committed", "proposed"}) {
			t.Errorf("the reads ran in the order %v; expected those of the committed write first", order)
		}
	})
}
