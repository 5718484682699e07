package readlimit

import (
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// computeP99 counts a refused read as infinitely slow.
func computeP99(outcomes []outcome) time.Duration {
	var latencies []time.Duration
	for _, read := range outcomes {
		latency := read.delay + readDuration
		if read.isRefused {
			latency = math.MaxInt64
		}
		latencies = append(latencies, latency)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// A cutover brings a partition whose reads need 120% or 500% of the slots. The destination's other partition needs 10%.
func TestReadsOfAnOverloadedPartitionDoNotDelayTheOtherPartitions(t *testing.T) {
	const duration, capacityInterval = 2 * time.Second, readDuration / slotCount
	const otherInterval = 10 * capacityInterval
	for _, movedInterval := range []time.Duration{capacityInterval * 10 / 12, capacityInterval / 5} {
		synctest.Test(t, func(t *testing.T) {
			limiter := New(slotCount, countNoDiskReads)
			baselineP99 := computeP99(sendReads(t, limiter, int(duration/otherInterval), otherInterval))
			var movedPartition sync.WaitGroup
			movedPartition.Go(func() {
				sendPartitionReads(t, limiter, "moved", int(duration/movedInterval), movedInterval, readDuration)
			})
			outcomes := sendReads(t, limiter, int(duration/otherInterval), otherInterval)
			movedPartition.Wait()
			if computeP99(outcomes) > 2*baselineP99 || countRefusals(outcomes) > 0 {
				t.Errorf("the other partition's p99 is %v against a baseline of %v, and %d of its %d reads were refused",
					computeP99(outcomes), baselineP99, countRefusals(outcomes), len(outcomes))
			}
		})
	}
}

func TestOverloadedPartitionsGetEqualSlotTime(t *testing.T) {
	const duration, interval = 4 * time.Second, readDuration / 4
	synctest.Test(t, func(t *testing.T) {
		limiter := New(slotCount, countNoDiskReads)
		var partitions sync.WaitGroup
		for name, cost := range map[string]time.Duration{"gets": readDuration, "scans": 8 * readDuration} {
			partitions.Go(func() {
				outcomes := sendPartitionReads(t, limiter, name, int(duration/interval), interval, cost)
				slotTime := time.Duration(len(outcomes)-countRefusals(outcomes)) * cost
				if expected := duration * slotCount / 2; (slotTime - expected).Abs() > expected/10 {
					t.Errorf("partition %s held slots for %v; expected about %v", name, slotTime, expected)
				}
			})
		}
		partitions.Wait()
		if len(limiter.queues) != 0 || len(limiter.backlogs) != 0 || limiter.runningCount != 0 {
			t.Errorf("the limiter is not empty: %+v", limiter)
		}
	})
}
