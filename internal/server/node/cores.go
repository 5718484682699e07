package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/cputime"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	coreTuningInterval = time.Second
	minProcessorCount  = 8
)

// tuneCores keeps GOMAXPROCS near the number of cores that the node uses, unless $GOMAXPROCS is set. A garbage
// collection runs on all of them, and contention among 32 makes it longer than on 8 (journal/store-speed.md).
func tuneCores(ctx context.Context) {
	availableCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" || availableCount <= minProcessorCount {
		return
	}
	defer runtime.GOMAXPROCS(availableCount)
	var previousCPUTime time.Duration
	_ = notify.RunPeriodically(ctx, coreTuningInterval, func() error {
		cpuTime := cputime.GetProcessTime()
		usedCount := float64(cpuTime-previousCPUTime) / float64(coreTuningInterval)
		previousCPUTime = cpuTime
		runtime.GOMAXPROCS(selectProcessorCount(runtime.GOMAXPROCS(0), availableCount, usedCount))
		return nil
	})
}

// selectProcessorCount returns the next GOMAXPROCS. Its thresholds are more than a factor of two apart so that the
// value does not oscillate, because each change pauses all goroutines.
func selectProcessorCount(currentCount, availableCount int, usedCount float64) int {
	switch {
	case usedCount > 0.8*float64(currentCount):
		return min(2*currentCount, availableCount)
	case usedCount < 0.35*float64(currentCount):
		return max(currentCount/2, minProcessorCount)
	}
	return currentCount
}

// AddSpareProcessors raises GOMAXPROCS on a small machine, unless $GOMAXPROCS or a CPU quota sets it. A
// thread keeps its processor at the start of a disk read or sync, so a few of those would stop all requests.
// Call it before Run, which sizes its read slots by GOMAXPROCS.
func AddSpareProcessors() {
	if coreCount := runtime.NumCPU(); os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == coreCount &&
		coreCount < minProcessorCount {
		runtime.GOMAXPROCS(min(2*coreCount, minProcessorCount))
	}
}
