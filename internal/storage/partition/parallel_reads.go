package partition

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// The keys of a change batch can be scattered over uncached blocks, and one reader then gets one key for each disk
// latency. Such reads run in steps, whose workers double while the disk's latency shows no queue. The exporter and the
// receiver both use that. See journal/bug-uncached-changes.md.
const (
	// maxParallelReaderCount bounds the workers of all stores, beyond minDiskWorkerCount for each batch.
	maxParallelReaderCount = 32
	// The workers double up to maxGrowthLatencyFactor times the lowest latency of the batch, and halve above maxLatencyFactor.
	maxGrowthLatencyFactor, maxLatencyFactor = 1.4, 1.8
	// A single worker that waits less than minDiskWaitShare of its time is limited by the CPU.
	minDiskWaitShare = 0.25
	// A step with several workers takes about stepReadCount disk latencies, and at least minStepDuration. They are then
	// paced and counted again.
	stepReadCount, minStepDuration = 12, 5 * time.Millisecond
	// A read within maxCachedReadDuration, and the time of its bytes at minCachedBytesPerSecond, came from the page cache.
	maxCachedReadDuration, minCachedBytesPerSecond = 50 * time.Microsecond, 2 << 30

	// A unit of Engine.blockReads stands for a block of up to 16 MiB, so a small node has only four. While parallel readers
	// run, up to maxSmallReadCount reads of at most maxSmallReadBytes wait for the disk without their unit.
	maxSmallReadCount, maxSmallReadBytes = 2 * maxParallelReaderCount, 128 << 10
)

// parallelReads counts the workers of an engine's readSteps, and the reads that have released their unit.
type parallelReads struct{ workerCount, smallReadCount atomic.Int64 }

// diskReads sums the reads of a store's blocks that the page cache did not serve, during its readSteps.
type diskReads struct {
	stepCount, readCount, nanoseconds atomic.Int64
	// workerLimit is the diskWorkerLimit after the latest step with several workers, or 0. The next batch starts from it.
	workerLimit atomic.Int64
}

// runBlockRead calls read, which reads a block of sizeBytes for Pebble, and so has a unit of Engine.blockReads. It has the
// unit again when it returns, because the block can decompress to any size.
func (s *Store) runBlockRead(sizeBytes int, read func()) {
	hasUnit := true
	if parallel := &s.engine.parallelReads; parallel.workerCount.Load() > 0 && sizeBytes <= maxSmallReadBytes {
		defer parallel.smallReadCount.Add(-1)
		if parallel.smallReadCount.Add(1) <= maxSmallReadCount {
			s.engine.blockReads.Release(1)
			hasUnit = false
			defer s.engine.blockReads.Acquire(context.Background(), 1) //nolint:errcheck // Only a context makes it fail.
		}
	}
	if hasUnit {
		s.engine.fileReadCount.Add(1)
		defer s.engine.fileReadCount.Add(-1)
	}
	if s.diskReads.stepCount.Load() == 0 {
		read()
		return
	}
	startedAt := time.Now()
	read()
	if duration := time.Since(startedAt); duration > maxCachedReadDuration+time.Duration(sizeBytes)*time.Second/minCachedBytesPerSecond {
		s.diskReads.readCount.Add(1)
		s.diskReads.nanoseconds.Add(int64(duration))
	}
}

// stepMeasurement describes one step of a batch's reads.
type stepMeasurement struct {
	keyCount, workerCount int
	// workerDuration is the sum over the workers. diskDuration is that of diskReadCount reads, the store's other ones included.
	workerDuration, diskDuration time.Duration
	diskReadCount                int
}

func (m stepMeasurement) getDiskWaitShare() float64 {
	return min(float64(m.diskDuration)/float64(max(m.workerDuration, 1)), 0.99)
}

// readSteps runs the steps of one batch, and finds how many workers the disk and the CPU can take.
type readSteps struct {
	store  *Store
	latest stepMeasurement
	// minLatency is the lowest mean duration of a step's disk reads, or 0.
	minLatency time.Duration
	// diskWorkerLimit is 0 unless the latest step has mostly waited for the disk.
	diskWorkerLimit int
}

// runStep divides the indexes below keyCount into contiguous shares, and calls read for each on up to workerCount goroutines.
func (r *readSteps) runStep(keyCount, workerCount int, read func(start, end int) error) error {
	engine, disk := r.store.engine, &r.store.diskReads
	disk.stepCount.Add(1)
	defer disk.stepCount.Add(-1)
	initialCount, initialNanoseconds := disk.readCount.Load(), disk.nanoseconds.Load()
	workerCount = min(workerCount, keyCount)
	errs := make([]error, workerCount)
	var workerNanoseconds atomic.Int64
	readShare := func(index int) {
		startedAt := time.Now()
		errs[index] = read(keyCount*index/workerCount, keyCount*(index+1)/workerCount)
		workerNanoseconds.Add(int64(time.Since(startedAt)))
	}
	if workerCount == 1 {
		readShare(0)
	} else {
		engine.parallelReads.workerCount.Add(int64(workerCount))
		var workers sync.WaitGroup
		workers.Add(workerCount)
		for index := range workerCount {
			// A new goroutine would first grow its stack for Pebble, which costs as much as several reads.
			engine.recordReaders.Start(func() { defer workers.Done(); readShare(index) })
		}
		workers.Wait()
		engine.parallelReads.workerCount.Add(-int64(workerCount))
	}
	// Each read can need a descriptor of its own.
	availableCount := min(maxParallelReaderCount, engine.descriptors.limit/2) - int(engine.parallelReads.workerCount.Load())
	r.recordStep(stepMeasurement{
		keyCount: keyCount, workerCount: workerCount, workerDuration: time.Duration(workerNanoseconds.Load()),
		diskDuration: time.Duration(disk.nanoseconds.Load() - initialNanoseconds), diskReadCount: int(disk.readCount.Load() - initialCount),
	}, int(disk.workerLimit.Load()), availableCount, runtime.GOMAXPROCS(0))
	if workerCount > 1 && r.diskWorkerLimit > 0 {
		disk.workerLimit.Store(int64(r.diskWorkerLimit))
	}
	return cmp.Or(errs...)
}

// recordStep sets diskWorkerLimit, to at most availableCount unless that is below minDiskWorkerCount. initialCount, unless it
// is 0, follows a step with one worker.
func (r *readSteps) recordStep(step stepMeasurement, initialCount, availableCount, coreCount int) {
	r.latest = step
	waitShare := step.getDiskWaitShare()
	if step.diskReadCount == 0 || step.workerCount == 1 && waitShare < minDiskWaitShare {
		r.diskWorkerLimit = 0
		return
	}
	latency, limit := step.diskDuration/time.Duration(step.diskReadCount), step.workerCount
	r.minLatency = min(cmp.Or(r.minLatency, latency), latency)
	switch factor := float64(latency) / float64(r.minLatency); {
	case step.workerCount == 1:
		limit = cmp.Or(initialCount, 2*minDiskWorkerCount)
	case factor <= maxGrowthLatencyFactor:
		limit *= 2
	case factor > maxLatencyFactor:
		limit /= 2
	}
	r.diskWorkerLimit = max(min(limit, countWorkersWithinCores(coreCount, waitShare), availableCount), minDiskWorkerCount)
}

// getKeyDuration returns the time that a worker has needed for each key of the latest step.
func (r *readSteps) getKeyDuration() time.Duration {
	return max(r.latest.workerDuration/time.Duration(max(r.latest.keyCount, 1)), 1)
}

// selectDiskWorkers returns the fewest workers that read keyCount keys within target, up to diskWorkerLimit.
func (r *readSteps) selectDiskWorkers(keyCount int, target time.Duration) int {
	return min(int(time.Duration(keyCount)*r.getKeyDuration()/target)+1, r.diskWorkerLimit)
}

// selectStepKeys returns the key count of a step with workerCount workers.
func (r *readSteps) selectStepKeys(workerCount int) int {
	duration := max(stepReadCount*r.minLatency, minStepDuration)
	return workerCount * min(max(int(duration/r.getKeyDuration()), 1), changeKeysPerWorker)
}
