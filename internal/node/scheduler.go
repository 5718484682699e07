package node

import (
	"os"
	"runtime"
)

const minProcessorCount = 8

// addSpareProcessors raises GOMAXPROCS on a small machine, unless $GOMAXPROCS or a CPU quota sets it. A
// thread keeps its processor at the start of a disk read or sync, so a few of those would stop all requests.
func addSpareProcessors() {
	if coreCount := runtime.NumCPU(); os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == coreCount && coreCount < minProcessorCount {
		runtime.GOMAXPROCS(min(2*coreCount, minProcessorCount))
	}
}
