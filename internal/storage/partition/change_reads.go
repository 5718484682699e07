package partition

import (
	"runtime"
	"sync/atomic"
	"time"
)

// The previous records of a change batch are read by the fewest workers that finish within a target duration. No client
// waits for those reads, and all workers at once would take every core from the other partitions.
// See journal/transfer-routing.md.
const (
	// While chunks remain, the transfer's window continues for copyReadDuration. Afterwards the cutover waits for
	// every batch.
	copyReadDuration, catchUpReadDuration = 250 * time.Millisecond, 50 * time.Millisecond
	// The first step measures the reads. Each later one has at most stepGrowthFactor times the keys so far, and
	// changeKeysPerWorker for each worker.
	firstStepKeys, stepGrowthFactor, changeKeysPerWorker = 8, 4, 512
	// A batch of up to maxUnpausedKeys has no pause, so that none lengthens a cutover.
	maxUnpausedKeys = 256
	// With one worker and reads of 1 ms, a small batch takes as long as the writes in it, and a replica that is behind
	// never gains. Such reads get up to minDiskWorkerCount workers, each for at least minDiskWorkerDuration.
	minDiskWorkerCount, minDiskWorkerDuration = 4, 8 * time.Millisecond
	// A read that takes minDiskReadDuration mostly waits for the disk, so its worker needs no core of its own.
	minDiskReadDuration = 100 * time.Microsecond
	// The reads after maxUnpausedKeys yield the processor after each keysPerChangeYield.
	keysPerChangeYield = 16
	// A worker that would finish in half of the target pauses for as long as it has read, or up to maxPauseFactor times as
	// long if it still does.
	keysPerChangePause, maxPauseFactor = 8, 3
	minChangePause, maxChangePause     = time.Millisecond, 10 * time.Millisecond
)

// getChangeCoreCount returns how many of the node's cores the reads of one batch may occupy.
func getChangeCoreCount(coreCount int) int { return max(coreCount*3/4, 1) }

// selectChangeWorkers takes the key count of a batch, and the time that a worker has needed for each key so far.
func selectChangeWorkers(keyCount int, keyDuration, target time.Duration, coreCount int) (count int, hasPauses bool) {
	serialDuration, maxCount := time.Duration(keyCount)*keyDuration, maxPrefetchWorkers
	if count = int(serialDuration/target) + 1; keyDuration < minDiskReadDuration {
		maxCount = min(maxCount, getChangeCoreCount(coreCount))
	} else {
		count = max(count, min(int(serialDuration/minDiskWorkerDuration), minDiskWorkerCount))
	}
	return min(count, maxCount), count == 1 && keyCount > maxUnpausedKeys && 2*serialDuration <= target
}

// newChangeReader returns the recordReader for one change batch.
func (s *Store) newChangeReader(isCatchUp bool) recordReader {
	target := copyReadDuration
	if isCatchUp {
		target = catchUpReadDuration
	}
	return func(records []*trackedRecord) (int, error) {
		for index := maxUnpausedKeys; index < len(records); index += keysPerChangeYield {
			records[index].yieldsBeforeRead = true
		}
		var workerDuration, unpausedDuration time.Duration
		var costBytes atomic.Int64
		steps, workerCount, hasPauses, stepCount := readSteps{store: s}, 1, false, firstStepKeys
		for readCount := 0; readCount < len(records); {
			startedAt, step := time.Now(), records[readCount:min(readCount+stepCount, len(records))]
			err := steps.runStep(len(step), min(workerCount, (len(step)+minKeysPerPrefetchWorker-1)/minKeysPerPrefetchWorker), func(start, end int) error {
				shareCostBytes, err := s.readSortedRecords(step[start:end])
				costBytes.Add(int64(shareCostBytes))
				return err
			})
			if err != nil {
				return 0, err
			}
			elapsed := time.Since(startedAt)
			readCount += len(step)
			workerDuration += elapsed * time.Duration(workerCount)
			if unpausedDuration += elapsed; hasPauses && unpausedDuration >= minChangePause {
				serialDuration := workerDuration / time.Duration(readCount) * time.Duration(len(records))
				factor := min(max(target/2/max(serialDuration, 1)-1, 1), maxPauseFactor)
				time.Sleep(min(factor*unpausedDuration, maxChangePause))
				unpausedDuration = 0
			}
			workerCount, hasPauses = selectChangeWorkers(
				len(records), workerDuration/time.Duration(readCount), target, runtime.GOMAXPROCS(0))
			if diskWorkerCount := steps.selectDiskWorkers(len(records), target); diskWorkerCount > workerCount {
				workerCount, hasPauses = diskWorkerCount, false
			}
			if stepCount = min(workerCount*changeKeysPerWorker, stepGrowthFactor*readCount); hasPauses {
				stepCount = keysPerChangePause
			}
		}
		return int(costBytes.Load()), nil
	}
}
