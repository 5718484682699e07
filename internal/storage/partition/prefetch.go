package partition

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// maxPrefetchWorkers is a disk queue depth: a worker mostly waits for reads that miss the caches.
	maxPrefetchWorkers       = 16
	minKeysPerPrefetchWorker = 8
	// minScanKeys is the key count from which a scan that finds them sparse adds little to the reads.
	minScanKeys = 64
	// A scan that resolves fewer than minDenseRunKeys is followed by sparseRunKeys point reads.
	minDenseRunKeys, sparseRunKeys = 16, 512
	// minAbsentRunKeys is the number of consecutive absent keys after which the next one is expected to be absent.
	minAbsentRunKeys = 4
	// A scan may skip scanBytesPerKey for each key that it resolves, which costs about as much as a
	// point read. A skipped record or tombstone counts as its size plus skippedRecordOverheadBytes.
	scanBytesPerKey            = 4 << 10
	skippedRecordOverheadBytes = 64
	// maxScanGapBytes bounds what a scan skips between two of its keys, as at the end of a dense run.
	maxScanGapBytes = 8 * scanBytesPerKey
)

// trackedRecord is the latest content of a key that a batch reads or writes.
type trackedRecord struct {
	key    []byte
	digest digest.Record
	// expectedValues are those of the batch's conditions on key.
	expectedValues [][]byte
	// value is known only if the batch has changed it, or if the stored one is among expectedValues. It always
	// refers to the bytes of a write, so a batch's memory does not depend on the size of the stored values.
	value                 []byte
	isExpected, isChanged bool
	// yieldsBeforeRead is set for the records of a large change batch, whose reads have a low priority.
	yieldsBeforeRead bool
}

// mergeEqualKeys returns one record per distinct key, in key order, and the record of each element of keys.
func mergeEqualKeys(keys [][]byte) (distinct []trackedRecord, byPosition []*trackedRecord) {
	distinct, byPosition = make([]trackedRecord, 0, len(keys)), make([]*trackedRecord, len(keys))
	for _, position := range sortPositionsByKey(keys) {
		if len(distinct) == 0 || !bytes.Equal(distinct[len(distinct)-1].key, keys[position]) {
			distinct = append(distinct, trackedRecord{key: keys[position]})
		}
		byPosition[position] = &distinct[len(distinct)-1]
	}
	return distinct, byPosition
}

// recordReader reads sorted records, and returns the cost as readSortedRecords does.
type recordReader func(records []*trackedRecord) (costBytes int, _ error)

// prefetchRecords reads the sorted records of a batch. isComplete tells whether the store covers every key.
func (s *Store) prefetchRecords(records []trackedRecord, read recordReader, isComplete bool) error {
	candidates := s.loadFilter.listCandidates(records)
	costBytes, err := read(candidates)
	if errors.Is(s.classifyError(err), ErrRangeDamaged) {
		return s.readRecordsBesideDamage(candidates)
	}
	if err != nil {
		return err
	}
	if len(records) >= minLoadKeys && isComplete {
		absentCount := 0
		for _, record := range candidates {
			if record.digest.IsAbsent() {
				absentCount++
			}
		}
		s.advanceLoadFilter(len(records), uint64(costBytes*absentCount/max(len(candidates), 1)))
	}
	return nil
}

// readRecordsInParallel is readSortedRecords with one contiguous key range for each worker.
func (s *Store) readRecordsInParallel(records []*trackedRecord, maxWorkerCount int) (costBytes int, _ error) {
	return s.readSharesInParallel(records, maxWorkerCount, s.readSortedRecords)
}

// readSharesInParallel calls read with one contiguous share of records for each worker.
func (s *Store) readSharesInParallel(records []*trackedRecord, maxWorkerCount int, read recordReader) (costBytes int, _ error) {
	keysPerWorker := max((len(records)+maxWorkerCount-1)/maxWorkerCount, minKeysPerPrefetchWorker)
	if len(records) <= keysPerWorker {
		return read(records)
	}
	// A new goroutine would first grow its stack for Pebble, which costs as much as several reads.
	results, workerCount := make(chan error, maxWorkerCount), 0
	var totalCostBytes atomic.Int64
	for share := range slices.Chunk(records, keysPerWorker) {
		workerCount++
		s.engine.recordReaders.Start(func() {
			costBytes, err := read(share)
			totalCostBytes.Add(int64(costBytes))
			results <- err
		})
	}
	var firstError error
	for range workerCount {
		firstError = cmp.Or(firstError, <-results)
	}
	return int(totalCostBytes.Load()), firstError
}

// readSortedRecords scans where records are dense, and uses point reads elsewhere. One batch can have several dense
// runs, because it combines the writes of concurrent clients. The result is the cost, as the bytes of an equal scan.
func (s *Store) readSortedRecords(records []*trackedRecord) (costBytes int, _ error) {
	if len(records) <= minAbsentRunKeys || !s.engine.writeIterators.TryAcquire(1) {
		return len(records) * scanBytesPerKey, s.readRecords(records, false)
	}
	defer s.engine.writeIterators.Release(1)
	for len(records) > 0 {
		if len(records) >= minScanKeys {
			remaining, skippedBytes, err := s.scanDenseRecords(records)
			if err != nil {
				return 0, err
			}
			isDense := len(records)-len(remaining) >= minDenseRunKeys
			if records, costBytes = remaining, costBytes+skippedBytes; isDense {
				continue
			}
		}
		sparseCount := min(len(records), sparseRunKeys)
		if err := s.readRecords(records[:sparseCount], true); err != nil {
			return 0, err
		}
		records, costBytes = records[sparseCount:], costBytes+sparseCount*scanBytesPerKey
	}
	return costBytes, nil
}

// scanDenseRecords reads sorted records with one iterator while few records or tombstones lie between them,
// as in a load in key order, even if its batches are reordered. It returns the records that are left, and the
// cost of those that it skipped.
func (s *Store) scanDenseRecords(records []*trackedRecord) (_ []*trackedRecord, skippedBytes int, _ error) {
	view, err := s.NewView()
	if err != nil {
		return nil, 0, err
	}
	defer view.Close()
	hasher := hasherPool.Get().(*digest.Hasher)
	defer hasherPool.Put(hasher)
	budgetBytes := scanBytesPerKey
	resolveFirstRecord := func() {
		records, budgetBytes = records[1:], min(budgetBytes+scanBytesPerKey, skippedBytes+maxScanGapBytes)
	}
	admitKey := func(key []byte) bool {
		for bytes.Compare(records[0].key, key) < 0 {
			resolveFirstRecord()
		}
		if !bytes.Equal(records[0].key, key) {
			skippedBytes += len(key) + skippedRecordOverheadBytes
		}
		return skippedBytes < budgetBytes
	}
	// The scan ends at the last record's key, so admitKey never removes that record.
	err = view.ScanGated(records[0].key, append(bytes.Clone(records[len(records)-1].key), 0), admitKey,
		func(key, value []byte) bool {
			if bytes.Equal(records[0].key, key) {
				records[0].setStoredValue(hasher, value)
				resolveFirstRecord()
			} else {
				skippedBytes += len(value)
			}
			return skippedBytes < budgetBytes && len(records) > 0
		})
	if skippedBytes < budgetBytes {
		return nil, skippedBytes, err // The scan reached the last key, so the records that are left are absent.
	}
	return records, skippedBytes, err
}

func (r *trackedRecord) setStoredValue(hasher *digest.Hasher, value []byte) {
	r.digest = hasher.HashRecord(r.key, value)
	for _, expected := range r.expectedValues {
		if bytes.Equal(expected, value) {
			r.value, r.isExpected = expected, true
			return
		}
	}
}

// readRecords reads sorted records. It needs no snapshot: only the mutator uses the result.
//
// A point read is best for a key that exists, because it stops at the first level that has it. For an absent key it
// opens a table in every level, and reads a block of the bottom one. An iterator keeps its tables open, and also uses
// the bottom level's filters, so it takes over after a run of absent keys, as in a load.
func (s *Store) readRecords(records []*trackedRecord, canUseIterator bool) error {
	hasher := hasherPool.Get().(*digest.Hasher)
	defer hasherPool.Put(hasher)
	var dataKey []byte
	var iterator *pebble.Iterator
	var yielder pacing.Yielder
	absentCount := 0
	for _, record := range records {
		if record.yieldsBeforeRead {
			yielder.YieldWithinShare()
		}
		dataKey = appendDataKey(dataKey[:0], record.key)
		var err error
		if canUseIterator && absentCount == minAbsentRunKeys && iterator == nil {
			options := newDataBounds(nil, nil)
			options.UseL6Filters = true
			if iterator, err = s.database.NewIter(options); err != nil {
				return err
			}
			defer iterator.Close() // Its error repeats that of the last seek.
		}
		if iterator == nil || absentCount < minAbsentRunKeys {
			// The write that follows adds the key to the cache.
			err = s.records.visitValue(s.database, dataKey, false,
				func(value []byte) { record.setStoredValue(hasher, value) })
		} else if value, isFound, seekError := seekValue(iterator, dataKey); isFound {
			record.setStoredValue(hasher, value)
		} else {
			err = seekError
		}
		if err != nil {
			return err
		}
		if absentCount++; !record.digest.IsAbsent() {
			absentCount = 0
		}
	}
	return nil
}
