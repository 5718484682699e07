package partition

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// exportReadDuration is the target for the reads of one batch. The exports of a transfer are serial.
	exportReadDuration = 25 * time.Millisecond
	// maxPrefetchedBytes bounds the values that the workers of one step hold. The others are read again, one at a time.
	maxPrefetchedBytes = 4 << 20
	// maxSerialStepKeys bounds the reads that a single worker makes before it notices that they have become uncached.
	maxSerialStepKeys = 256
)

// prefetchedRecord is the result of a worker's read.
type prefetchedRecord struct {
	value           []byte
	isRead, isFound bool
}

// visitRecords calls visit with the value of each of keys, which are sorted. It charges meter, and reads in parallel
// while the reads mostly wait for the disk. A value is valid only during its call.
func (v *View) visitRecords(keys []string, meter *pacingMeter, visit func(key string, value []byte, isFound bool) error) error {
	reader, steps := v.newSortedReader(len(keys)), readSteps{store: v.store}
	defer reader.close()
	var stepBytes int
	visitStep := func(step []string, prefetched []prefetchedRecord) (err error) {
		stepBytes = 0
		for index, key := range step {
			var record prefetchedRecord
			if prefetched != nil {
				record = prefetched[index]
			}
			if !record.isRead {
				if record.value, record.isFound, err = reader.readRecord([]byte(key)); err != nil {
					return err
				}
			}
			if err := visit(key, record.value, record.isFound); err != nil {
				return err
			}
			stepBytes += len(key) + len(record.value)
			if err := meter.addBytes(len(key) + len(record.value)); err != nil {
				return err
			}
		}
		return nil
	}
	for remaining, workerCount, stepCount := keys, 1, firstStepKeys; len(remaining) > 0; {
		step := remaining[:min(stepCount, len(remaining))]
		remaining = remaining[len(step):]
		if workerCount == 1 {
			if err := steps.runStep(len(step), 1, func(int, int) error { return visitStep(step, nil) }); err != nil {
				return err
			}
		} else {
			prefetched, err := v.prefetchValues(step, workerCount, &steps)
			if err == nil {
				err = visitStep(step, prefetched)
			}
			if err == nil {
				err = meter.chargeRemainder() // The next step must not start during a pause of the pacing.
			}
			if err != nil {
				return err
			}
		}
		if workerCount = steps.selectDiskWorkers(len(keys), exportReadDuration); workerCount <= 1 || v.snapshot == nil {
			workerCount, stepCount = 1, min(stepGrowthFactor*len(step), maxSerialStepKeys)
		} else {
			stepCount = min(steps.selectStepKeys(workerCount), max(len(step)*(maxPrefetchedBytes/2)/max(stepBytes, 1), 1))
		}
	}
	return nil
}

// prefetchValues reads keys from the view's snapshot. It uses point reads, which hold no block afterwards. A worker stops at
// its first failure, which the view's own read then classifies.
func (v *View) prefetchValues(keys []string, workerCount int, steps *readSteps) ([]prefetchedRecord, error) {
	records := make([]prefetchedRecord, len(keys))
	var totalBytes atomic.Int64
	err := steps.runStep(len(keys), workerCount, func(start, end int) error {
		var dataKey []byte
		var yielder pacing.Yielder
		for index := start; index < end; index++ {
			if index > start {
				yielder.YieldWithinShare()
			}
			dataKey = appendDataKey(dataKey[:0], []byte(keys[index]))
			record, isTooLarge := &records[index], false
			err := visitValue(v.snapshot, dataKey, func(value []byte) {
				if isTooLarge = totalBytes.Add(int64(len(value))) > maxPrefetchedBytes; !isTooLarge {
					record.value, record.isFound = bytes.Clone(value), true
				}
			})
			if record.isRead = err == nil && !isTooLarge; !record.isRead {
				break
			}
		}
		return nil
	})
	if v.store.replacementCount.Load() != v.replacementCount {
		return nil, errRangeReplaced
	}
	return records, err
}
