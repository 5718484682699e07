package pacing

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	movePriority   = clusterpb.Priority_PRIORITY_MOVE
	testBlockBytes = 100_000
	megabyte       = 1e6
)

// measureStreams returns the bytes that each stream is admitted in duration, if all are always waiting.
func measureStreams(duration time.Duration, streams ...*stream) []int {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	byteCounts := make([]int, len(streams))
	var workers sync.WaitGroup
	for index, pacer := range streams {
		workers.Go(func() {
			for pacer.Wait(ctx, testBlockBytes) == nil {
				byteCounts[index] += testBlockBytes
			}
		})
	}
	workers.Wait()
	return byteCounts
}

func checkNear(t *testing.T, name string, actual int, expected float64) {
	t.Helper()
	if float64(actual) < 0.95*expected || float64(actual) > 1.05*expected {
		t.Errorf("%s got %d bytes; expected about %.0f", name, actual, expected)
	}
}

func TestJobsShareRateWhateverTheirStreamCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBucket(10 * megabyte)
		counts := measureStreams(10*time.Second, b.newStream(1, movePriority), b.newStream(1, movePriority), b.newStream(2, movePriority))
		checkNear(t, "the older stream of job 1", counts[0], 50*megabyte)
		checkNear(t, "job 2", counts[2], 50*megabyte)
	})
}

func TestRepairGoesFirstAndStarvesNoMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBucket(10 * megabyte)
		counts := measureStreams(10*time.Second, b.newStream(1, movePriority), b.newStream(2, clusterpb.Priority_PRIORITY_REPAIR))
		checkNear(t, "the repair", counts[1], 100*megabyte)
		if counts[0] < 9*testBlockBytes {
			t.Errorf("the move got %d bytes; expected a block per second", counts[0])
		}
	})
}

func TestCancelledWaiterLeavesQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBucket(1)
		pacer := b.newStream(1, movePriority)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		first, second := pacer.Wait(ctx, 100), pacer.Wait(ctx, 100)
		if first != nil || !errors.Is(second, context.DeadlineExceeded) || len(b.waiters) > 0 || b.takeUsage() != 100 {
			t.Errorf("errors %v and %v with %d waiters; expected one admission and one timeout", first, second, len(b.waiters))
		}
	})
}
