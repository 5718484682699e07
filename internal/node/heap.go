package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/porchester-graph/bulkmover/internal/notify"
)

const (
	heapTuningInterval = time.Second
	// The heap may grow between collections by gcPeriod's worth of allocation, within these limits.
	gcPeriod         = 10 * time.Second
	minHeadroomBytes = 8 << 20
	maxHeadroomBytes = 192 << 20
)

// tuneHeap sizes the garbage collector's headroom by the allocation rate, unless $GOGC is set. The
// default, a multiple of the live heap, fits neither state of a node: caches are outside the heap, so
// a busy node would collect many times a second, and a move's buffers would count twice.
func tuneHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var previousAllocatedBytes uint64
	_ = notify.RunPeriodically(ctx, heapTuningInterval, func() error {
		metrics.Read(samples)
		liveBytes, allocatedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		headroomBytes := min(max((allocatedBytes-previousAllocatedBytes)*uint64(gcPeriod/heapTuningInterval), minHeadroomBytes), maxHeadroomBytes)
		previousAllocatedBytes = allocatedBytes
		// The live heap can grow before the next call, which the upper limit allows for.
		debug.SetGCPercent(int(min(max(100*headroomBytes/max(liveBytes, 1), 25), 600)))
		return nil
	})
}
