package partition

import (
	"sync/atomic"
	"time"
)

// Priorities bounds the cores that the writes to a busy range occupy with the reads of their previous records. Otherwise
// those reads fill every processor in bursts, and the network is not polled meanwhile. See journal/low-priority-writes.md.
type Priorities interface {
	// HasLowPriority must not block.
	HasLowPriority(rangeName string) bool
	// RunReads calls read once a core is free for it. The reads for committed writes go before the range's other ones.
	// read must not wait for another call of RunReads to begin.
	RunReads(rangeName string, isCommitted bool, read func())
}

func (e *Engine) hasLowPriority(rangeName string) bool {
	return e.priorities != nil && e.priorities.HasLowPriority(rangeName)
}

// newLowPriorityReader returns the recordReader for a batch of committed writes to the range rangeName. It sets queuedTime
// to the time by which the waits for cores have lengthened the reads.
func (s *Store) newLowPriorityReader(rangeName string, queuedTime *time.Duration) recordReader {
	return func(records []*trackedRecord) (int, error) {
		startedAt := time.Now()
		var shareCount, readNanoseconds atomic.Int64
		defer func() {
			*queuedTime = time.Since(startedAt) - time.Duration(readNanoseconds.Load()/max(shareCount.Load(), 1))
		}()
		return s.readSharesInParallel(records, maxPrefetchWorkers, func(share []*trackedRecord) (costBytes int, err error) {
			s.engine.priorities.RunReads(rangeName, true, func() {
				shareStartedAt := time.Now()
				costBytes, err = s.readSortedRecords(share)
				readNanoseconds.Add(int64(time.Since(shareStartedAt)))
				shareCount.Add(1)
			})
			return costBytes, err
		})
	}
}
