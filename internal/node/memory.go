package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"github.com/porchester-graph/bulkmover/internal/notify"
	"github.com/porchester-graph/bulkmover/internal/resources"
)

const (
	// A node can allocate several GiB in a second, so it checks its memory more often within 512 MiB of a pause.
	idleCheckInterval, busyCheckInterval = 100 * time.Millisecond, 10 * time.Millisecond
	// blockReadPauseTimeout keeps a hung read from delaying a collection.
	blockReadPauseTimeout = 50 * time.Millisecond
	// A node with less memory than this cannot spare what malloc keeps after large allocations.
	minMallocRetentionBytes = 3 << 30
)

// configureAllocators must run before the stores open.
func configureAllocators(budget *resources.Budget) {
	limitHeap(budget, 0)
	if budget.MemoryBytes < minMallocRetentionBytes {
		unmapLargeAllocations()
	}
}

// limitHeap makes the Go runtime collect and return memory before the node reaches its limit, unless
// $GOMEMLIMIT is set. mallocBytes is the memory that the runtime does not see.
func limitHeap(budget *resources.Budget, mallocBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.GetHeapLimit(isPebbleInHeap, mallocBytes))
	}
}

// enforceMemoryLimit watches the resident memory. It does nothing on a system without /proc.
func (n *node) enforceMemoryLimit(ctx context.Context) {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for interval, wasOver := idleCheckInterval, false; notify.Sleep(ctx, interval) == nil; {
		status, err := process.NewStatus()
		if err != nil {
			continue
		}
		residentBytes := int64(status.RssAnon)
		if interval = idleCheckInterval; residentBytes > n.resources.GetPauseThreshold()-resources.MinMemoryBytes/2 {
			interval = busyCheckInterval
		}
		metrics.Read(samples)
		limitHeap(n.resources, max(residentBytes-int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()), 0))
		isOver := residentBytes > n.resources.GetPauseThreshold()
		if startedAt := time.Now(); isOver {
			// If the previous collection did not help, clients still get half of the time.
			if n.pauseAndCollect(ctx); wasOver {
				interval = max(interval, time.Since(startedAt))
			}
		}
		wasOver = isOver
	}
}

// pauseAndCollect frees memory while the two largest sources of garbage wait. The runtime's limit is soft: it lets
// the heap pass it once collections take half of the CPU time. Raft's connections are not paused.
func (n *node) pauseAndCollect(ctx context.Context) {
	defer n.connections.PauseClients()()
	ctx, cancel := context.WithTimeout(ctx, blockReadPauseTimeout)
	defer cancel()
	defer n.engine.PauseBlockReads(ctx)()
	debug.FreeOSMemory()
}
