package writelimit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	testMaxCount = 8192
	testTimeout  = 500 * time.Millisecond
	hotPartition = "hot"
)

// queueModel is a group that completes writes of 16 KiB in order.
type queueModel struct {
	limiter  Limiter
	releases []func() time.Duration
}

// runFor offers and completes writes at rates per 10 ms.
func (m *queueModel) runFor(
	duration time.Duration, offeredCount, capacity int,
) (longestDelay time.Duration, completedCount, refusedCount int) {
	for range duration / (10 * time.Millisecond) {
		for range offeredCount {
			if reservation := m.limiter.Reserve(context.Background(), hotPartition, 16<<10, 0); reservation == nil {
				refusedCount++
			} else {
				admittedAt := time.Now()
				m.releases = append(m.releases,
					func() time.Duration { reservation.Release(true); return time.Since(admittedAt) })
			}
		}
		time.Sleep(10 * time.Millisecond)
		for range min(capacity, len(m.releases)) {
			longestDelay, completedCount, m.releases =
				max(longestDelay, m.releases[0]()), completedCount+1, m.releases[1:]
		}
	}
	return longestDelay, completedCount, refusedCount
}

func TestOverloadedGroupRefusesWritesInsteadOfDelayingThem(t *testing.T) {
	for _, offeredCount := range []int{13, 200} {
		synctest.Test(t, func(t *testing.T) {
			const capacity = 12
			model := queueModel{limiter: Limiter{MaxCount: testMaxCount}}
			if delay, _, _ := model.runFor(10*time.Second, offeredCount, capacity); delay > 600*time.Millisecond {
				t.Errorf("with %d offered, writes took up to %s at the onset; expected at most 600 ms",
					offeredCount, delay)
			}
			delay, completedCount, _ := model.runFor(time.Minute, offeredCount, capacity)
			if delay > 600*time.Millisecond || completedCount != 6000*capacity {
				t.Errorf("with %d offered, %d writes took up to %s; expected %d within 600 ms",
					offeredCount, completedCount, delay, 6000*capacity)
			}
			model.runFor(time.Second, offeredCount, 2*offeredCount)
			if _, _, refusedCount := model.runFor(time.Second, offeredCount, 2*offeredCount); refusedCount > 0 {
				t.Errorf("%d writes were refused after the overload", refusedCount)
			}
		})
	}
}

// linkModel is a group that replicates writes in order at bytesPerSecond, and completes each after a further latency.
type linkModel struct {
	limiter        Limiter
	bytesPerSecond float64
	latency        time.Duration

	mutex  sync.Mutex
	idleAt time.Time
}

func (m *linkModel) applyWrite(partition string, sizeBytes int) (isAdmitted bool) {
	reservation := m.limiter.Reserve(context.Background(), partition, sizeBytes, testTimeout)
	if reservation == nil {
		return false
	}
	m.mutex.Lock()
	delay := max(time.Until(m.idleAt), 0) + time.Duration(float64(sizeBytes)/m.bytesPerSecond*float64(time.Second))
	m.idleAt = time.Now().Add(delay)
	m.mutex.Unlock()
	time.Sleep(delay + m.latency)
	reservation.Release(true)
	return true
}

func TestOverloadDoesNotStarveOtherFlows(t *testing.T) {
	for _, test := range []struct {
		loadBytes, writerCount int
		probePartition         string
		probeBytes             int
		maxDelay               time.Duration
	}{
		{16 << 10, 2000, hotPartition, 50, 600 * time.Millisecond},
		{16 << 10, 2000, "other", 16 << 10, 600 * time.Millisecond},
		{16 << 10, 2000, hotPartition, 8 << 20, time.Second},
		{16 << 20, 16, hotPartition, 50, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			model := linkModel{limiter: Limiter{MaxCount: testMaxCount}, bytesPerSecond: 20e6}
			var writers sync.WaitGroup
			var isStopped atomic.Bool
			for range test.writerCount {
				writers.Go(func() {
					for !isStopped.Load() {
						model.applyWrite(hotPartition, test.loadBytes)
					}
				})
			}
			for range 10 {
				time.Sleep(20 * time.Millisecond)
				startedAt := time.Now()
				if isAdmitted := model.applyWrite(test.probePartition, test.probeBytes); !isAdmitted ||
					time.Since(startedAt) > test.maxDelay {
					t.Errorf("%+v: the probe took %s, and isAdmitted is %t", test, time.Since(startedAt), isAdmitted)
				}
			}
			isStopped.Store(true)
			writers.Wait()
		})
	}
}

func TestHealthyGroupTakesBurstAtFullSpeedAfterAStall(t *testing.T) {
	const burstBytes, bytesPerSecond, latency = 128 << 20, 256 << 20, 10 * time.Millisecond
	for _, sizeBytes := range []int{16 << 10, 32 << 20} {
		synctest.Test(t, func(t *testing.T) {
			model := linkModel{
				limiter: Limiter{MaxCount: testMaxCount}, bytesPerSecond: bytesPerSecond, latency: time.Second,
			}
			model.applyWrite(hotPartition, 1)
			model.latency = latency
			startedAt := time.Now()
			var writers sync.WaitGroup
			var refusedCount atomic.Int64
			for range burstBytes / sizeBytes {
				writers.Go(func() {
					if !model.applyWrite(hotPartition, sizeBytes) {
						refusedCount.Add(1)
					}
				})
			}
			writers.Wait()
			if limit := time.Second*burstBytes/bytesPerSecond + 2*latency; refusedCount.Load() > 0 ||
				time.Since(startedAt) > limit {
				t.Errorf("writes of %d bytes took %s with %d refusals; expected at most %s and none",
					sizeBytes, time.Since(startedAt), refusedCount.Load(), limit)
			}
		})
	}
}

func reserveUntilRefused(l *Limiter, partition string, sizeBytes int) (reservations []*Reservation) {
	for {
		reservation := l.Reserve(context.Background(), partition, sizeBytes, 0)
		if reservation == nil {
			return reservations
		}
		reservations = append(reservations, reservation)
	}
}

func TestCountLimitIsSharedBetweenPartitions(t *testing.T) {
	limiter := &Limiter{MaxCount: 100}
	if first, second := reserveUntilRefused(limiter, hotPartition, 1), reserveUntilRefused(limiter,
		"other", 1); len(first) != 100 || len(second) != 50 {
		t.Errorf("%d and %d writes were admitted; expected 100 and 50", len(first), len(second))
	}
}

func TestBytesInProgressAreBoundedAtAnyThroughput(t *testing.T) {
	for _, test := range []struct{ partitionCount, sizeBytes, expectedBytes int }{
		{1, 1 << 20, 64 << 20}, {1, 32 << 20, 128 << 20}, {100, 1 << 20, 128 << 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter, admittedBytes := &Limiter{MaxCount: testMaxCount}, 0
			for range 1000 {
				limiter.Reserve(t.Context(), hotPartition, 1<<20, 0).Release(true)
			}
			for index := range test.partitionCount {
				admittedBytes += test.sizeBytes * len(reserveUntilRefused(limiter, fmt.Sprint(index), test.sizeBytes))
			}
			if admittedBytes != test.expectedBytes {
				t.Errorf("%+v: %d bytes were admitted", test, admittedBytes)
			}
		})
	}
}

func TestOnlyCompletedWritesRaiseTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for isCompleted, expected := range map[bool]int{false: 4, true: 8} {
			limiter := &Limiter{MaxCount: testMaxCount}
			for _, reservation := range reserveUntilRefused(limiter, hotPartition, 1<<20) {
				reservation.Release(isCompleted)
			}
			if actual := len(reserveUntilRefused(limiter, hotPartition, 1<<20)); actual != expected {
				t.Errorf("with isCompleted %t, %d writes were admitted; expected %d", isCompleted, actual, expected)
			}
		}
	})
}

func TestWaitIsBoundedByDeadlineAndWaitingBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{MaxCount: 1, MaxWaitingBytes: 1 << 20}
		reserveUntilRefused(limiter, hotPartition, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var writers sync.WaitGroup
		for index, expected := range []time.Duration{time.Second, time.Second, 0} {
			writers.Go(func() {
				startedAt := time.Now()
				if limiter.Reserve(ctx, hotPartition, 512<<10, time.Minute) != nil ||
					time.Since(startedAt) != expected {
					t.Errorf("write %d returned after %s; expected a refusal after %s",
						index, time.Since(startedAt), expected)
				}
			})
			synctest.Wait()
		}
		writers.Wait()
	})
}

// Durations are whole milliseconds, so many timeouts coincide with admissions.
func TestNothingRemainsAfterRandomWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{MaxCount: 16, MaxWaitingBytes: 8 << 20}
		var writers sync.WaitGroup
		for seed := range uint64(100) {
			writers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 200 {
					timeout, delay := time.Duration(random.IntN(8))*time.Millisecond,
						time.Duration(random.IntN(4))*time.Millisecond
					if reservation := limiter.Reserve(t.Context(), fmt.Sprint(random.IntN(2)), 1<<(7*random.IntN(4)),
						timeout); reservation != nil {
						time.Sleep(delay)
						reservation.Release(delay > 0)
					}
				}
			})
		}
		writers.Wait()
		synctest.Wait()
		if limiter.pending != (usage{}) || limiter.waitingBytes != 0 || len(limiter.flows) != 0 ||
			limiter.waitingFlows.Len() != 0 {
			t.Errorf("the limiter is not empty: %+v", limiter)
		}
	})
}
