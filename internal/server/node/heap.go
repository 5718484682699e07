package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// The heap may grow between collections by gcPeriod's worth of allocation, from minHeadroomBytes to a limit.
	gcPeriod         = 15 * time.Second
	minHeadroomBytes = 8 << 20
	// The node starts a collection once earlyCollectionShare of the headroom is used, if that is at least
	// minEarlyHeadroomBytes. The runtime would start it at the heap's goal, where every goroutine that allocates has to mark.
	earlyCollectionShare, minEarlyHeadroomBytes = 0.85, 64 << 20
	minHeapCheckInterval, maxHeapCheckInterval  = 10 * time.Millisecond, time.Second
	// maxGCPercent bounds the headroom if the live heap grows before the next check.
	maxGCPercent = 2000
)

// heapSample is in bytes. allocated counts from the start of the process.
type heapSample struct{ live, used, goal, allocated float64 }

// heapPlan is what one check of the heap decides.
type heapPlan struct {
	isCollectionDue bool
	gcPercent       int
	interval        time.Duration
}

// tuneHeap sizes the garbage collector's headroom by the allocation rate, unless $GOGC is set.
// Go's default headroom equals the live heap. A busy node with a small heap would then collect many times a second,
// and a move's buffers, or the block cache of a build without cgo, would take twice their size. A leader's collections
// delay its clients, so it gets a higher limit. See journal/time-one-machine.md.
func tuneHeap(ctx context.Context, budget *resources.Budget, bulkBudget *pacing.Budget, isLeader func() bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	previous, sampledAt, gcPercent := readHeap(), time.Now(), 0
	var bytesPerSecond float64
	for interval := maxHeapCheckInterval; notify.WaitForNextPoll(ctx, nil, interval) == nil; {
		heap, elapsed := readHeap(), time.Since(sampledAt).Seconds()
		bytesPerSecond += min(elapsed, 1) * ((heap.allocated-previous.allocated)/elapsed - bytesPerSecond)
		previous, sampledAt = heap, time.Now()
		maxHeadroomBytes := float64(budget.GarbageBytes)
		if isLeader() {
			maxHeadroomBytes = float64(budget.LeaderGarbageBytes)
		}
		plan := planHeap(heap, bytesPerSecond, maxHeadroomBytes)
		if plan.isCollectionDue {
			if isLeader() {
				// The marking and the sweep each take about two cores.
				bulkBudget.SuspendDuring(runtime.GC)
			} else {
				runtime.GC()
			}
			plan = planHeap(readHeap(), bytesPerSecond, maxHeadroomBytes)
		}
		// Each change pauses all goroutines.
		if interval = plan.interval; 10*max(plan.gcPercent-gcPercent, gcPercent-plan.gcPercent) > gcPercent {
			gcPercent = plan.gcPercent
			debug.SetGCPercent(gcPercent)
		}
	}
}

func readHeap() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) float64 { return float64(samples[index].Value.Uint64()) }
	return heapSample{live: getValue(0), used: getValue(1), goal: getValue(2), allocated: getValue(3)}
}

// planHeap takes the recent allocation in bytesPerSecond.
func planHeap(heap heapSample, bytesPerSecond, maxHeadroomBytes float64) heapPlan {
	// A quarter of the heap keeps a burst after a quiet second from causing many collections.
	headroomBytes := min(max(bytesPerSecond*gcPeriod.Seconds(), heap.live/4, minHeadroomBytes), maxHeadroomBytes)
	plan := heapPlan{gcPercent: int(min(max(100*headroomBytes/max(heap.live, 1), 1), maxGCPercent)), interval: maxHeapCheckInterval}
	// The present goal can be lower, also because of the memory limit.
	if headroomBytes = min(headroomBytes, heap.goal-heap.live); headroomBytes >= minEarlyHeadroomBytes {
		remainingBytes := heap.live + earlyCollectionShare*headroomBytes - heap.used
		seconds := min(remainingBytes/max(bytesPerSecond, 1)/4, maxHeapCheckInterval.Seconds())
		plan.isCollectionDue = remainingBytes <= 0
		plan.interval = max(time.Duration(seconds*float64(time.Second)), minHeapCheckInterval)
	}
	return plan
}
