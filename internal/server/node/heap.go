package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

const (
	heapTuningInterval = time.Second
	// The heap may grow between collections by gcPeriod's worth of allocation, from minHeadroomBytes to
	// Budget.GarbageBytes.
	gcPeriod         = 10 * time.Second
	minHeadroomBytes = 8 << 20
)

// tuneHeap sizes the garbage collector's headroom by the allocation rate, unless $GOGC is set.
// Go's default headroom equals the live heap. A busy node with a small heap would then collect many times a second,
// and a move's buffers, or the block cache of a build without cgo, would take twice their size.
func tuneHeap(ctx context.Context, budget *resources.Budget) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var previousAllocatedBytes uint64
	_ = notify.RunPeriodically(ctx, heapTuningInterval, func() error {
		metrics.Read(samples)
		liveBytes, allocatedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		debug.SetGCPercent(selectGCPercent(liveBytes, allocatedBytes-previousAllocatedBytes,
			uint64(budget.GarbageBytes)))
		previousAllocatedBytes = allocatedBytes
		return nil
	})
}

// selectGCPercent returns the next GOGC, given the allocatedBytes of the last heapTuningInterval.
func selectGCPercent(liveBytes, allocatedBytes, maxHeadroomBytes uint64) int {
	// A quarter of the heap keeps a burst after a quiet second from causing many collections.
	headroomBytes := max(allocatedBytes*uint64(gcPeriod/heapTuningInterval), liveBytes/4, minHeadroomBytes)
	// The live heap can grow before the next call, which the upper limit allows for.
	return int(min(max(100*min(headroomBytes, maxHeadroomBytes)/max(liveBytes, 1), 1), 600))
}
