package readlimit

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// runBehindOneRead queues the reads of a proposed and of a committed write behind a read, which lasts until wait returns.
// It returns them in the order of their start, and how many slots were taken at that of the proposed one.
func runBehindOneRead(t *testing.T, wait func(*Limiter)) (order []string, runningCount int) {
	limiter := New(1, countNoDiskReads)
	limiter.writeLease = time.Hour // No delay of the test ends it.
	running, err := limiter.Acquire(t.Context(), testPartition, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	var writes sync.WaitGroup
	for index, name := range []string{"proposed", "committed"} {
		writes.Go(func() {
			limiter.RunForWrite(testPartition, name == "committed", func() {
				limiter.mutex.Lock()
				defer limiter.mutex.Unlock()
				if order = append(order, name); name == "proposed" {
					runningCount = limiter.runningCount
				}
			})
		})
		for queuedCount := 0; queuedCount <= index; time.Sleep(time.Millisecond) {
			limiter.mutex.Lock()
			queuedCount = len(running.queue.waiters)
			running.queue.backlogSince = time.Now().Add(time.Hour) // No delay of the test is an overload.
			limiter.mutex.Unlock()
		}
	}
	wait(limiter)
	running.Release()
	writes.Wait()
	return order, runningCount
}

func TestReadsOfACommittedWriteGoFirst(t *testing.T) {
	order, runningCount := runBehindOneRead(t, func(*Limiter) {})
	if !slices.Equal(order, []string{"committed", "proposed"}) || runningCount != 1 {
		t.Errorf("the order is %v, with %d slots taken; expected the committed write first, and 1", order, runningCount)
	}
}

func TestReadsOfAProposedWriteLeaveAnOverloadedQueue(t *testing.T) {
	runBehindOneRead(t, func(limiter *Limiter) {
		time.Sleep(2 * overloadDelay)
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		q := limiter.queues[testPartition]
		q.backlogSince = time.Now().Add(-2 * burstDuration)
		slices.Reverse(q.waiters) // The proposed write is next.
		if limiter.dispatchLocked(); len(q.waiters) != 1 || !q.waiters[0].hasBegun {
			t.Errorf("%d reads are waiting; expected only that of the committed write", len(q.waiters))
		}
	})
}

func TestWritesThatWaitForTheDiskDoNotKeepTheSlotsFromANeighbor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(3, countNoDiskReads)
		var writes sync.WaitGroup
		for index := range 16 {
			writes.Go(func() {
				limiter.RunForWrite(testPartition, index%2 == 0, func() { time.Sleep(100 * time.Millisecond) })
			})
		}
		synctest.Wait()
		startedAt := time.Now()
		var slots []Slot
		for range 3 {
			slot, err := limiter.Acquire(t.Context(), "neighbor", time.Now())
			if err != nil {
				t.Fatal(err)
			}
			slots = append(slots, slot)
		}
		if waited := time.Since(startedAt); waited > 3*defaultWriteLease {
			t.Errorf("three reads of a neighbor waited for %v; expected at most %v", waited, 3*defaultWriteLease)
		}
		for _, slot := range slots {
			slot.Release()
		}
		writes.Wait()
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		if limiter.runningCount != 0 {
			t.Errorf("%d slots are taken after the last read; expected 0", limiter.runningCount)
		}
	})
}
