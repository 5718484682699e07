package partition

import (
	"runtime"
	"time"
)

// The previous records of a change batch are read by the fewest workers that finish within a target duration. No client
// waits for those reads, and all workers at once would take every core from the other partitions.
// See journal/transfer-routing.md.
const (
	// While chunks remain, the transfer's window continues for copyReadDuration. Afterwards the cutover waits for
	// every batch.
	copyReadDuration, catchUpReadDuration = 250 * time.Millisecond, 50 * time.Millisecond
	// The first step measures the reads. It is all of a small batch, so no pause lengthens a cutover.
	firstStepKeys = 256
	// The worker count can change after changeKeysPerWorker for each worker.
	changeKeysPerWorker = 512
	// A read that takes minDiskReadDuration mostly waits for the disk, so its worker needs no core of its own.
	minDiskReadDuration = 100 * time.Microsecond
	// A worker that would finish in half of the target pauses for as long as it has read.
	keysPerChangePause             = 8
	minChangePause, maxChangePause = time.Millisecond, 10 * time.Millisecond
)

// selectChangeWorkers takes the key count of a batch, and the time that a worker has needed for each key so far.
func selectChangeWorkers(keyCount int, keyDuration, target time.Duration, coreCount int) (count int, hasPauses bool) {
	serialDuration, maxCount := time.Duration(keyCount)*keyDuration, maxPrefetchWorkers
	if keyDuration < minDiskReadDuration {
		maxCount = min(maxCount, max(coreCount*3/4, 1))
	}
	return min(int(serialDuration/target)+1, maxCount), 2*serialDuration <= target
}

// newChangeReader returns the recordReader for one change batch.
func (s *Store) newChangeReader(isCatchUp bool) recordReader {
	target := copyReadDuration
	if isCatchUp {
		target = catchUpReadDuration
	}
	return func(records []*trackedRecord) (costBytes int, _ error) {
		var workerDuration, unpausedDuration time.Duration
		workerCount, hasPauses, stepCount := 1, false, firstStepKeys
		for readCount := 0; readCount < len(records); {
			startedAt, step := time.Now(), records[readCount:min(readCount+stepCount, len(records))]
			stepCostBytes, err := s.readRecordsInParallel(step, workerCount)
			if err != nil {
				return 0, err
			}
			elapsed := time.Since(startedAt)
			readCount, costBytes = readCount+len(step), costBytes+stepCostBytes
			workerDuration += elapsed * time.Duration(workerCount)
			if unpausedDuration += elapsed; hasPauses && unpausedDuration >= minChangePause {
				time.Sleep(min(unpausedDuration, maxChangePause))
				unpausedDuration = 0
			}
			workerCount, hasPauses = selectChangeWorkers(
				len(records), workerDuration/time.Duration(readCount), target, runtime.GOMAXPROCS(0))
			if stepCount = workerCount * changeKeysPerWorker; hasPauses {
				stepCount = keysPerChangePause
			}
		}
		return costBytes, nil
	}
}
