package readlimit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const slotCount, readDuration = 2, time.Millisecond

const testPartition = "hot"

func countNoDiskReads() int { return 0 }

// outcome is the time that one read waited, and whether it was refused.
type outcome struct {
	delay     time.Duration
	isRefused bool
}

// sendReads starts readCount reads, one in each interval, and waits for them. It needs the clock of synctest.
func sendReads(t *testing.T, limiter *Limiter, readCount int, interval time.Duration) []outcome {
	return sendPartitionReads(t, limiter, testPartition, readCount, interval, readDuration)
}

func sendPartitionReads(t *testing.T, limiter *Limiter, partition string, readCount int, interval, duration time.Duration) []outcome {
	outcomes := make([]outcome, readCount)
	var reads sync.WaitGroup
	var runningCount atomic.Int64
	for index := range outcomes {
		reads.Go(func() {
			startedAt := time.Now()
			slot, err := limiter.Acquire(t.Context(), partition, startedAt)
			outcomes[index] = outcome{time.Since(startedAt), err != nil}
			if err != nil {
				if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_OVERLOADED {
					t.Errorf("error is %v; expected REASON_OVERLOADED", err)
				}
				return
			}
			if count := runningCount.Add(1); count > slotCount {
				t.Errorf("%d reads run at once; expected at most %d", count, slotCount)
			}
			time.Sleep(duration)
			runningCount.Add(-1)
			slot.Release()
		})
		time.Sleep(interval)
	}
	reads.Wait()
	return outcomes
}

func countRefusals(outcomes []outcome) int {
	return len(slices.DeleteFunc(slices.Clone(outcomes), func(read outcome) bool { return !read.isRefused }))
}

func TestBurstsWaitWithoutRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(slotCount, countNoDiskReads)
		for range 3 {
			// Each burst takes 400 ms.
			if refusedCount := countRefusals(sendReads(t, limiter, 800, 0)); refusedCount > 0 {
				t.Fatalf("%d reads of a burst were refused", refusedCount)
			}
		}
	})
}

func TestOverloadIsRefusedQuicklyAtFullThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Twice the capacity for 2 s, of which the second half counts.
		limiter := New(slotCount, countNoDiskReads)
		outcomes := sendReads(t, limiter, 8000, readDuration/(2*slotCount))[4000:]
		if servedCount := len(outcomes) - countRefusals(outcomes); servedCount < 1990 {
			t.Errorf("%d reads were served in 1 s; expected the capacity of 2000", servedCount)
		}
		for _, read := range outcomes {
			if read.delay > overloadDelay+readDuration {
				t.Fatalf("a read waited for %v; expected at most %v", read.delay, overloadDelay+readDuration)
			}
		}
		if refusedCount := countRefusals(sendReads(t, limiter, 800, 0)); refusedCount > 0 {
			t.Errorf("%d reads of a burst were refused after the overload", refusedCount)
		}
	})
}

func TestReadsThatWaitForTheDiskTakeNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const diskReadCount = 5
		limiter := New(slotCount, func() int { return diskReadCount })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var slot Slot
		var err error
		for range slotCount + diskReadCount {
			if slot, err = limiter.Acquire(ctx, testPartition, time.Now()); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := limiter.Acquire(ctx, testPartition, time.Now()); status.Code(err) != codes.DeadlineExceeded {
			t.Fatalf("a read over the limit got %v; expected DeadlineExceeded", err)
		}
		// The cancelled read must not take the slot.
		slot.Release()
		if _, err := limiter.Acquire(t.Context(), testPartition, time.Now()); err != nil {
			t.Fatal(err)
		}
	})
}

func TestLongReadsThatYieldDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(slotCount, countNoDiskReads)
		var scans sync.WaitGroup
		for range slotCount {
			slot, err := limiter.Acquire(t.Context(), testPartition, time.Now())
			if err != nil {
				t.Fatal(err)
			}
			scans.Go(func() {
				defer slot.Release()
				for range 2000 {
					time.Sleep(readDuration)
					slot.Yield()
				}
			})
		}
		for _, read := range sendReads(t, limiter, 100, 10*readDuration) {
			if read.isRefused || read.delay > readDuration {
				t.Fatalf("a read beside long scans had %+v", read)
			}
		}
		scans.Wait()
	})
}

func TestEarlierArrivalRunsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(1, countNoDiskReads)
		first, err := limiter.Acquire(t.Context(), testPartition, time.Now())
		if err != nil || limiter.HasWaiters() {
			t.Fatalf("the first read got %v, or counts as waiting", err)
		}
		var ages []time.Duration
		var reads sync.WaitGroup
		for _, age := range []time.Duration{1, 3, 2} {
			reads.Go(func() {
				if slot, err := limiter.Acquire(t.Context(), testPartition, time.Now().Add(-age)); err == nil {
					ages = append(ages, age)
					slot.Release()
				}
			})
			synctest.Wait()
		}
		if !limiter.HasWaiters() {
			t.Error("the limiter reports no waiters while three reads wait")
		}
		first.Release()
		reads.Wait()
		if expected := []time.Duration{3, 2, 1}; !slices.Equal(ages, expected) {
			t.Errorf("the reads ran in the order of ages %v; expected %v", ages, expected)
		}
	})
}
