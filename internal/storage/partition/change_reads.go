package partition

import "time"

const (
	// The speed doubles after a changeReadPeriod of which the reads took over maxChangeReadShare, and
	// halves after one of which they took under minChangeReadShare.
	changeReadPeriod                       = 2 * time.Second
	minChangeReadShare, maxChangeReadShare = 0.15, 0.4
	// It can change within a batch, after changeKeysPerWorker for each worker.
	changeKeysPerWorker = 512
	// The lowest speed can pause after every keysPerChangePause, except within the last unpausedChangeKeys of a
	// batch, so that it does not lengthen a cutover.
	keysPerChangePause, unpausedChangeKeys = 8, 256
	minChangePause, maxChangePause         = time.Millisecond, 10 * time.Millisecond
)

// changeReadWorkers selects how many workers read the previous records of a store's change batches: the fewest that
// keep up. No client waits for those reads, and all workers at once would take every core from the other partitions.
// Only the store's mutator uses it.
type changeReadWorkers struct {
	// doublingCount is 0 for one worker that pauses for half of the time, 1 for one worker, 2 for two, and so on.
	doublingCount int
	// readDuration is the time spent reading since periodStartedAt.
	periodStartedAt time.Time
	readDuration    time.Duration
}

func (w *changeReadWorkers) getCount() int { return 1 << max(w.doublingCount-1, 0) }

func (w *changeReadWorkers) recordReads(startedAt, endedAt time.Time) {
	if w.periodStartedAt.IsZero() {
		w.periodStartedAt = startedAt
	}
	w.readDuration += endedAt.Sub(startedAt)
	elapsed := endedAt.Sub(w.periodStartedAt)
	if elapsed < changeReadPeriod {
		return
	}
	switch share := float64(w.readDuration) / float64(elapsed); {
	case share > maxChangeReadShare && w.getCount() < maxPrefetchWorkers:
		w.doublingCount++
	case share < minChangeReadShare && w.doublingCount > 0:
		w.doublingCount--
	}
	w.periodStartedAt, w.readDuration = endedAt, 0
}

// readChangedRecords is readRecordsInParallel for a change batch.
func (s *Store) readChangedRecords(records []*trackedRecord) (costBytes int, _ error) {
	var unpausedDuration time.Duration
	for len(records) > 0 {
		startedAt, workerCount := time.Now(), s.changeReadWorkers.getCount()
		stepCount := min(len(records), workerCount*changeKeysPerWorker)
		hasPause := s.changeReadWorkers.doublingCount == 0 && len(records) > unpausedChangeKeys
		if hasPause {
			stepCount = keysPerChangePause
		}
		stepCostBytes, err := s.readRecordsInParallel(records[:stepCount], workerCount)
		if err != nil {
			return 0, err
		}
		if unpausedDuration += time.Since(startedAt); hasPause && unpausedDuration >= minChangePause {
			time.Sleep(min(unpausedDuration, maxChangePause))
			unpausedDuration = 0
		}
		s.changeReadWorkers.recordReads(startedAt, time.Now())
		records, costBytes = records[stepCount:], costBytes+stepCostBytes
	}
	return costBytes, nil
}
