package partition

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/keyrange"
)

const (
	// maxPrefetchWorkers is a disk queue depth: a worker mostly waits for reads that miss the caches.
	maxPrefetchWorkers       = 16
	minKeysPerPrefetchWorker = 8
)

// IndexedWrite is a client write with its log index.
type IndexedWrite struct {
	Index uint64
	Write *clusterpb.Write
}

// WriteResult is the outcome of a write.
type WriteResult struct {
	// Applied is false if the write's condition was not met.
	Applied bool
	// Version is the partition's version after the write.
	Version uint64
}

// ApplyWrites applies writes, whose indexes must ascend, in one atomic step. The results do not
// depend on how a sequence of writes is divided into calls. On an error nothing is applied.
func (s *Store) ApplyWrites(writes []IndexedWrite) ([]WriteResult, error) {
	if len(writes) == 0 {
		return nil, nil
	}
	results := make([]WriteResult, len(writes))
	err := s.runMutation(func(state *clusterpb.StoreState) error {
		if err := checkNextIndex(state, writes[0].Index); err != nil {
			return err
		}
		if !keyrange.IsFull(state.Coverage) {
			return fmt.Errorf("write at index %d: %w", writes[0].Index, ErrNotCovered)
		}
		writer, err := s.newRecordWriter(state, writes)
		if err != nil {
			return err
		}
		defer writer.close()
		for position, write := range writes {
			if results[position], err = writer.applyWrite(write); err != nil {
				return err
			}
		}
		return s.commitBatch(writer.batch, state)
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// trackedRecord is the latest content of a key that a batch reads or writes.
type trackedRecord struct {
	key    []byte
	digest recordDigest
	// value is maintained only if hasCondition is set.
	value        []byte
	hasCondition bool
}

// recordWriter builds one Pebble batch and keeps the summary of state in step with it.
type recordWriter struct {
	batch   *pebble.Batch
	state   *clusterpb.StoreState
	records map[string]*trackedRecord
	hasher  *recordHasher
	scratch []byte
}

// newRecordWriter reads the current record of every key of writes.
func (s *Store) newRecordWriter(state *clusterpb.StoreState, writes []IndexedWrite) (*recordWriter, error) {
	keyCount, batchBytes := 0, 1<<10
	for _, write := range writes {
		keyCount += len(write.Write.GetMutations()) + 1
		batchBytes += 32
		for _, mutation := range write.Write.GetMutations() {
			batchBytes += 2*len(mutation.GetKey()) + len(mutation.GetValue()) + 16
		}
	}
	records := make(map[string]*trackedRecord, keyCount)
	// The capacity is never exceeded, so pointers to the elements stay valid.
	storage := make([]trackedRecord, 0, keyCount)
	pending := make([]*trackedRecord, 0, keyCount)
	trackKey := func(key []byte) *trackedRecord {
		record := records[string(key)]
		if record == nil {
			storage = append(storage, trackedRecord{key: key})
			record = &storage[len(storage)-1]
			records[string(key)], pending = record, append(pending, record)
		}
		return record
	}
	for _, write := range writes {
		if condition := write.Write.GetCondition(); condition != nil {
			trackKey(condition.Key).hasCondition = true
		}
		for _, mutation := range write.Write.GetMutations() {
			trackKey(mutation.GetKey())
		}
	}
	if err := s.prefetchRecords(pending); err != nil {
		return nil, err
	}
	return &recordWriter{
		batch: s.database.NewBatchWithSize(batchBytes), state: state, records: records, hasher: hasherPool.Get().(*recordHasher),
	}, nil
}

// prefetchRecords sorts records and reads them in parallel, one contiguous key range per worker.
func (s *Store) prefetchRecords(records []*trackedRecord) error {
	slices.SortFunc(records, func(a, b *trackedRecord) int { return bytes.Compare(a.key, b.key) })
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

func (s *Store) readRecords(records []*trackedRecord) error {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return err
	}
	defer iterator.Close()
	hasher := hasherPool.Get().(*recordHasher)
	defer hasherPool.Put(hasher)
	var dataKey []byte
	for _, record := range records {
		dataKey = appendDataKey(dataKey[:0], record.key)
		value, found, err := seekValue(iterator, dataKey)
		if err != nil {
			return err
		}
		if found {
			record.digest = hasher.computeDigest(record.key, value)
		}
		if record.hasCondition {
			record.value = bytes.Clone(value)
		}
	}
	return nil
}

func (w *recordWriter) close() {
	hasherPool.Put(w.hasher)
	_ = w.batch.Close() // Fails only if the batch is already closed.
}

func (w *recordWriter) applyWrite(write IndexedWrite) (WriteResult, error) {
	if err := checkNextIndex(w.state, write.Index); err != nil {
		return WriteResult{}, err
	}
	w.state.AppliedIndex = write.Index
	if !w.isConditionMet(write.Write.GetCondition()) {
		return WriteResult{Version: w.state.Summary.Version}, nil
	}
	w.state.Summary.Version++
	if err := w.applyMutations(write.Write.GetMutations()); err != nil {
		return WriteResult{}, err
	}
	return WriteResult{Applied: true, Version: w.state.Summary.Version}, nil
}

func (w *recordWriter) isConditionMet(condition *clusterpb.Write_Condition) bool {
	if condition == nil {
		return true
	}
	record := w.records[string(condition.Key)]
	if record.digest.keyCount == 0 {
		return condition.ExpectedAbsent
	}
	return !condition.ExpectedAbsent && bytes.Equal(record.value, condition.ExpectedValue)
}

// applyMutations writes mutations, and lists them in the change index at the applied index unless
// the store is under repair.
func (w *recordWriter) applyMutations(mutations []*bulkmoverpb.Mutation) error {
	for _, mutation := range mutations {
		record := w.records[string(mutation.GetKey())]
		record.digest.subtractFrom(w.state.Summary)
		w.scratch = appendDataKey(w.scratch[:0], record.key)
		var err error
		if mutation.GetDelete() {
			record.digest, record.value = recordDigest{}, nil
			err = w.batch.Delete(w.scratch, nil)
		} else {
			record.digest, record.value = w.hasher.computeDigest(record.key, mutation.GetValue()), mutation.GetValue()
			err = w.batch.Set(w.scratch, record.value, nil)
		}
		if err != nil {
			return err
		}
		record.digest.addTo(w.state.Summary)
	}
	if len(mutations) == 0 || w.state.Repair != nil {
		return nil
	}
	w.scratch, w.state.ChangeIndexAddedBytes = encodeChangeRecord(w.scratch, w.state.ChangeIndexAddedBytes, mutations)
	return w.batch.Set(encodeChangeKey(w.state.AppliedIndex), w.scratch, nil)
}
