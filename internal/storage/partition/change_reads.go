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
	// The first maxUnpausedKeys of a batch have no pause and no yield, so that none lengthens a cutover.
	maxUnpausedKeys = 256
	// With one worker and reads of 1 ms, a small batch takes as long as the writes in it, and a replica that is behind
	// never gains. Such reads get up to minDiskWorkerCount workers, each for at least minDiskWorkerDuration.
	minDiskWorkerCount, minDiskWorkerDuration = 4, 8 * time.Millisecond
	// A worker that would finish in half of the target pauses for as long as it has read, or up to maxPauseFactor times as
	// long if it still does.
	keysPerChangePause, maxPauseFactor = 8, 3
	minChangePause, maxChangePause     = time.Millisecond, 10 * time.Millisecond
)

// countWorkersWithinCores returns how many workers occupy the three quarters of the cores that one batch may have.
func countWorkersWithinCores(coreCount int, diskWaitShare float64) int {
	return int(float64(max(coreCount*3/4, 1)) / (1 - diskWaitShare))
}

// selectChangeWorkers takes the key count of a batch, the time that a worker has needed for each key so far, and the share
// of that time in which it has waited for the disk. The time alone does not tell: page faults lengthen it too.
func selectChangeWorkers(keyCount int, keyDuration, target time.Duration, coreCount int, diskWaitShare float64) (count int, hasPauses bool) {
	serialDuration := time.Duration(keyCount) * keyDuration
	count = min(int(serialDuration/target)+1, countWorkersWithinCores(coreCount, diskWaitShare), maxPrefetchWorkers)
	if diskWaitShare >= minDiskWaitShare {
		count = max(count, min(int(serialDuration/minDiskWorkerDuration), minDiskWorkerCount))
	}
	return count, count == 1 && keyCount > maxUnpausedKeys && 2*serialDuration <= target
}

// newChangeReader returns the recordReader for one change batch.
func (s *Store) newChangeReader(isCatchUp bool) recordReader {
	target := copyReadDuration
	if isCatchUp {
		target = catchUpReadDuration
	}
	return func(records []*trackedRecord) (int, error) {
		for index := maxUnpausedKeys; index < len(records); index++ {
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
				len(records), workerDuration/time.Duration(readCount), target, runtime.GOMAXPROCS(0), steps.latest.getDiskWaitShare())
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
