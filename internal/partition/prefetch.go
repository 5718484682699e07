package partition

import (
	"bytes"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// maxPrefetchWorkers is a disk queue depth: a worker mostly waits for reads that miss the caches.
	maxPrefetchWorkers       = 16
	minKeysPerPrefetchWorker = 8
	// minRangeProbeKeys is the key count from which a probe of their range adds under 2% to the reads.
	minRangeProbeKeys = 64
)

// trackedRecord is the latest content of a key that a batch reads or writes.
type trackedRecord struct {
	key []byte
	// position is the index of one of the key's uses among the batch's conditions and mutations.
	position int
	digest   recordDigest
	// value is maintained only if hasCondition is set.
	value        []byte
	hasCondition bool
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
func (s *Store) prefetchRecords(records []trackedRecord) error {
	if len(records) >= minRangeProbeKeys {
		// A load in key order writes where the store has nothing, so one seek replaces every read.
		if hasRecord, err := s.hasRecordBetween(records[0].key, records[len(records)-1].key); err != nil || !hasRecord {
			return err
		}
	}
	keysPerWorker := max((len(records)+maxPrefetchWorkers-1)/maxPrefetchWorkers, minKeysPerPrefetchWorker)
	if len(records) <= keysPerWorker {
		return s.readRecords(records)
	}
	var workers errgroup.Group
	for share := range slices.Chunk(records, keysPerWorker) {
		workers.Go(func() error { return s.readRecords(share) })
	}
	return workers.Wait()
}

// hasRecordBetween includes both firstKey and lastKey.
func (s *Store) hasRecordBetween(firstKey, lastKey []byte) (bool, error) {
	iterator, err := s.database.NewIter(newDataBounds(firstKey, append(bytes.Clone(lastKey), 0)))
	if err != nil {
		return false, err
	}
	hasRecord := iterator.First()
	return hasRecord, iterator.Close()
}

// readRecords needs no snapshot, because its caller is the only mutator. It uses no iterator: a seek
// visits every level, whereas a point read stops at the first that has the key.
func (s *Store) readRecords(records []trackedRecord) error {
	hasher := hasherPool.Get().(*recordHasher)
	defer hasherPool.Put(hasher)
	var dataKey []byte
	for index := range records {
		record := &records[index]
		dataKey = appendDataKey(dataKey[:0], record.key)
		err := visitValue(s.database, dataKey, func(value []byte) {
			record.digest = hasher.computeDigest(record.key, value)
			if record.hasCondition {
				record.value = bytes.Clone(value)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
