package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

const (
	// A node can allocate several GiB in a second, so it checks its memory more often within 512 MiB of a pause.
	idleCheckInterval, busyCheckInterval = 100 * time.Millisecond, 10 * time.Millisecond
	// minPauseGrowthBytes is the least that the node may allocate between two pauses.
	minPauseGrowthBytes = 16 << 20
	// A node with less memory than minMallocRetentionBytes makes malloc return large freed blocks to the kernel.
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

// pauseRule decides from the resident memory when the node pauses its clients to collect garbage.
type pauseRule struct {
	thresholdBytes int64
	// lowestBytes is the lowest sample since the latest pause, which approximates the memory that is not garbage.
	lowestBytes int64
}

// addSample reports whether a pause is due. If a collection has left the node above the threshold, the next one
// waits for minPauseGrowthBytes of new memory, so that clients still make progress.
func (r *pauseRule) addSample(residentBytes int64) (isPauseDue bool) {
	r.lowestBytes = min(r.lowestBytes, residentBytes)
	return residentBytes > max(r.thresholdBytes, r.lowestBytes+minPauseGrowthBytes)
}

// enforceMemoryLimit watches the resident memory. It does nothing on a system without /proc.
func (n *node) enforceMemoryLimit(ctx context.Context) {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	rule := pauseRule{thresholdBytes: n.resources.GetPauseThreshold()}
	for interval := idleCheckInterval; notify.WaitForNextPoll(ctx, nil, interval) == nil; {
		status, err := process.NewStatus()
		if err != nil {
			continue
		}
		residentBytes := int64(status.RssAnon)
		interval = idleCheckInterval
		if residentBytes > rule.thresholdBytes-resources.MinMemoryBytes/2 {
			interval = busyCheckInterval
		}
		metrics.Read(samples)
		limitHeap(n.resources, max(residentBytes-int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()), 0))
		if rule.addSample(residentBytes) {
			rule.lowestBytes = n.pauseAndCollect(process)
		}
	}
}

// pauseAndCollect frees memory while the two largest sources of garbage wait, and returns the resident bytes that
// remain, or 0 if they are unknown. The runtime's limit is soft: it lets the heap pass it once collections take half
// of the CPU time. Raft's connections are not paused.
func (n *node) pauseAndCollect(process procfs.Proc) (residentBytes int64) {
	defer n.engine.PauseBlockReads()()
	defer n.connections.PauseClients()()
	debug.FreeOSMemory()
	status, _ := process.NewStatus()
	return int64(status.RssAnon)
}
