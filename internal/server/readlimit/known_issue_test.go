package readlimit

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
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

// A cutover brings a partition whose reads need 120% of the slots. The destination's other partition needs 10%, and
// shares the queue with it. See journal/bug-overload-delays-other-requests.md.
func TestKnownIssueReadsOfAnOverloadedPartitionDelayTheOtherPartitions(t *testing.T) {
	const duration, capacityInterval = 2 * time.Second, readDuration / slotCount
	const otherInterval, movedInterval = 10 * capacityInterval, capacityInterval * 10 / 12
	synctest.Test(t, func(t *testing.T) {
		limiter := New(slotCount, countNoDiskReads)
		baselineP99 := computeP99(sendReads(t, limiter, int(duration/otherInterval), otherInterval))
		var movedPartition sync.WaitGroup
		movedPartition.Go(func() { sendReads(t, limiter, int(duration/movedInterval), movedInterval) })
		outcomes := sendReads(t, limiter, int(duration/otherInterval), otherInterval)
		movedPartition.Wait()
		var violation error
		if computeP99(outcomes) > 2*baselineP99 {
			violation = fmt.Errorf("the other partition's p99 is over twice its baseline of %v, and %d of its %d reads were refused",
				baselineP99, countRefusals(outcomes), len(outcomes))
		}
		knownissue.ExpectFailure(t, violation)
	})
}
