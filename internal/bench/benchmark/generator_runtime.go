package benchmark

import (
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// A ballast of untouched heap makes the generator's garbage collections seconds apart. If they delayed
	// 1% of the requests, they would set the baseline's p99 and hide a move's effect (journal/scale.md).
	minBallastBytes   = 512 << 20
	maxBallastFactor  = 3
	heapCheckInterval = 100 * time.Millisecond
	// With more threads, contention makes a garbage collection longer (journal/store-speed.md).
	maxGeneratorCores = 8
)

// tuneRuntime keeps the generator's garbage collections rare and short, until stop.
func (g *generator) tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxGeneratorCores {
		g.previousCoreCount = runtime.GOMAXPROCS(maxGeneratorCores)
	}
	prefaultHeap(len(g.ballast) / 4 * 3)
	runtime.GC()
	g.group.Go(g.collectGarbageEarly)
}

// prefaultHeap touches the memory that the requests allocate between two collections. On a virtual
// machine, first page faults can be slower than those allocations.
func prefaultHeap(byteCount int) {
	garbage := make([]byte, byteCount)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
}

// collectGarbageEarly starts each collection halfway to the heap's goal. With a ballast the runtime starts
// it at the goal, where every request that allocates has to wait for it (journal/request-path.md).
func (g *generator) collectGarbageEarly() error {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for notify.Sleep(g.ctx, heapCheckInterval) == nil {
		if metrics.Read(samples); samples[0].Value.Uint64() > samples[1].Value.Uint64()+uint64(len(g.ballast))/2 {
			runtime.GC()
		}
	}
	return nil
}
