package partition

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// maxPrefetchWorkers is a disk queue depth: a worker mostly waits for reads that miss the caches.
	maxPrefetchWorkers       = 16
	minKeysPerPrefetchWorker = 8
	// No client waits for a store that is still being copied, and parallel reads would take every core at once.
	minKeysPerCopyWorker = 1024
	// minScanKeys is the key count from which a scan that finds them sparse adds little to the reads.
	minScanKeys = 64
	// minAbsentRunKeys is the number of consecutive absent keys after which the next one is expected to be absent.
	minAbsentRunKeys = 4
	// A scan may skip scanBytesPerKey for each key that it resolves, which costs about as much as a
	// point read. A skipped record or tombstone counts as its size plus skippedRecordOverheadBytes.
	scanBytesPerKey            = 4 << 10
	skippedRecordOverheadBytes = 64
)

// trackedRecord is the latest content of a key that a batch reads or writes.
type trackedRecord struct {
	key []byte
	// position is the index of one of the key's uses among the batch's conditions and mutations.
	position int
	digest   recordDigest
	// value is maintained only if hasCondition or isChanged is set.
	value                   []byte
	hasCondition, isChanged bool
}

// mergeEqualKeys overwrites uses with one record per key, in key order, and maps each use to it.
func mergeEqualKeys(uses []trackedRecord) (distinct []trackedRecord, byPosition []*trackedRecord) {
	slices.SortFunc(uses, func(a, b trackedRecord) int { return bytes.Compare(a.key, b.key) })
	distinct, byPosition = uses[:0], make([]*trackedRecord, len(uses))
	for _, use := range uses {
		if len(distinct) == 0 || !bytes.Equal(distinct[len(distinct)-1].key, use.key) {
			distinct = append(distinct, use)
		}
		record := &distinct[len(distinct)-1]
		record.hasCondition = record.hasCondition || use.hasCondition
		byPosition[use.position] = record
	}
	return distinct, byPosition
}

// prefetchRecords reads sorted records in parallel, one contiguous key range per worker.
func (s *Store) prefetchRecords(records []trackedRecord, isComplete bool) error {
	if len(records) >= minScanKeys {
		var err error
		if records, err = s.scanDenseRecords(records); err != nil {
			return err
		}
	}
	keysPerWorker := max((len(records)+maxPrefetchWorkers-1)/maxPrefetchWorkers, minKeysPerPrefetchWorker)
	if !isComplete {
		keysPerWorker = max(keysPerWorker, minKeysPerCopyWorker)
	}
	if len(records) <= keysPerWorker {
		return s.readRecords(records)
	}
	var workers errgroup.Group
	for share := range slices.Chunk(records, keysPerWorker) {
		workers.Go(func() error { return s.readRecords(share) })
	}
	return workers.Wait()
}

// scanDenseRecords reads sorted records with one iterator while few records or tombstones lie between them,
// as in a load in key order, even if its batches are reordered. It returns the records that are left.
func (s *Store) scanDenseRecords(records []trackedRecord) ([]trackedRecord, error) {
	view, err := s.NewView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	hasher := hasherPool.Get().(*recordHasher)
	defer hasherPool.Put(hasher)
	budgetBytes := scanBytesPerKey
	admitKey := func(key []byte) bool {
		for bytes.Compare(records[0].key, key) < 0 {
			records, budgetBytes = records[1:], budgetBytes+scanBytesPerKey
		}
		if !bytes.Equal(records[0].key, key) {
			budgetBytes -= len(key) + skippedRecordOverheadBytes
		}
		return budgetBytes > 0
	}
	// The scan ends at the last record's key, so admitKey never removes that record.
	err = view.ScanGated(records[0].key, append(bytes.Clone(records[len(records)-1].key), 0), admitKey,
		func(key, value []byte) bool {
			if bytes.Equal(records[0].key, key) {
				records[0].setStoredValue(hasher, value)
				records, budgetBytes = records[1:], budgetBytes+scanBytesPerKey
			} else {
				budgetBytes -= len(value)
			}
			return budgetBytes > 0 && len(records) > 0
		})
	if budgetBytes > 0 {
		return nil, err // The scan reached the last key, so the records that are left are absent.
	}
	return records, err
}

func (r *trackedRecord) setStoredValue(hasher *recordHasher, value []byte) {
	r.digest = hasher.computeDigest(r.key, value)
	if r.hasCondition {
		r.value = bytes.Clone(value)
	}
}

// readRecords reads sorted records. It needs no snapshot, because its caller is the only mutator.
//
// A point read is best for a key that exists, because it stops at the first level that has it. For an absent key it
// opens a table in every level, and reads a block of the bottom one. An iterator keeps its tables open, and also uses
// the bottom level's filters, so it takes over after a run of absent keys, as in a load.
func (s *Store) readRecords(records []trackedRecord) error {
	hasher := hasherPool.Get().(*recordHasher)
	defer hasherPool.Put(hasher)
	var dataKey []byte
	var iterator *pebble.Iterator
	absentCount := 0
	for index := range records {
		record := &records[index]
		dataKey = appendDataKey(dataKey[:0], record.key)
		var err error
		if absentCount == minAbsentRunKeys && iterator == nil {
			options := newDataBounds(nil, nil)
			options.UseL6Filters = true
			if iterator, err = s.database.NewIter(options); err != nil {
				return err
			}
			defer iterator.Close() // Its error repeats that of the last seek.
		}
		if absentCount < minAbsentRunKeys {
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
		if absentCount++; record.digest.keyCount > 0 {
			absentCount = 0
		}
	}
	return nil
}
