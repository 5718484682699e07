package partition

import (
	"bytes"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

var hasherPool = sync.Pool{New: func() any { return new(digest.Hasher) }}

// IndexedWrite is a client write with its log index.
type IndexedWrite = move.IndexedWrite

// WriteResult is the outcome of a write.
type WriteResult = storemachine.WriteResult

// ApplyWrites applies writes, whose indexes must ascend, in one atomic step. The results do not
// depend on how a sequence of writes is divided into calls. On an error nothing is applied.
func (s *Store) ApplyWrites(writes []IndexedWrite) ([]WriteResult, error) {
	if len(writes) == 0 {
		return nil, nil
	}
	workFraction, queuedTime, read := 1.0, time.Duration(0), recordReader(s.readPreviousRecords)
	if rangeName := writes[0].Write.GetPartition(); s.engine.hasLowPriority(rangeName) {
		// The next batch grows meanwhile, so the partition loses no throughput. See journal/hot-sources.md.
		pacing.YieldToRequests()
		workFraction, read = computeMarginalFraction(writes), s.newLowPriorityReader(rangeName, &queuedTime)
	}
	defer func(startedAt time.Time) {
		s.writeRate.workTime.Add(int64(workFraction * float64(time.Since(startedAt)-queuedTime)))
	}(time.Now())
	results := make([]WriteResult, len(writes))
	err := s.runMutation(func(state *clusterpb.StoreState) error {
		writer, err := s.newRecordWriterWithReader(state, writes, read)
		if err != nil {
			return err
		}
		defer writer.close()
		writer.results.committed = s.newResultFinder(writes)
		writer.results.uncommitted = make(map[storemachine.WriteID]storemachine.Outcome, len(writes))
		for position, write := range writes {
			s.deferral.observeWrite(write.Write.GetMutations())
			if results[position], err = writer.applyWrite(write); err != nil {
				return err
			}
		}
		return writer.commit()
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// recordWriter builds one Pebble batch and keeps the summary of state in step with it.
type recordWriter struct {
	store   *Store
	batch   *pebble.Batch
	state   *clusterpb.StoreState
	results resultWriter
	// records has the record of each condition and mutation that has not been visited, in order.
	records []*trackedRecord
	// sortedRecords has each of those records once, in key order.
	sortedRecords []trackedRecord
	hasher        *digest.Hasher
	scratch       []byte
}

// newRecordWriter reads the current record of every key of writes. The caller must then apply
// exactly these writes, in order.
func (s *Store) newRecordWriter(state *clusterpb.StoreState, writes []IndexedWrite) (*recordWriter, error) {
	return s.newRecordWriterWithReader(state, writes, s.readPreviousRecords)
}

func (s *Store) readPreviousRecords(records []*trackedRecord) (costBytes int, _ error) {
	return s.readRecordsInParallel(records, maxPrefetchWorkers)
}

func (s *Store) newRecordWriterWithReader(
	state *clusterpb.StoreState, writes []IndexedWrite, read recordReader,
) (*recordWriter, error) {
	useCount, writtenBytes, batchBytes := 0, 0, 1<<10
	for _, write := range writes {
		useCount += len(write.Write.GetMutations()) + len(write.Write.GetBatchConditions()) + 1
		batchBytes += 64
		for _, mutation := range write.Write.GetMutations() {
			writtenBytes += len(mutation.GetKey()) + len(mutation.GetValue())
			batchBytes += 2*len(mutation.GetKey()) + len(mutation.GetValue()) + 16
		}
	}
	keys := make([][]byte, 0, useCount)
	var conditionPositions []int
	var expectedValues [][]byte
	for _, write := range writes {
		for _, condition := range write.Write.ListConditions() {
			keys, conditionPositions = append(keys, condition.Key), append(conditionPositions, len(keys))
			expectedValues = append(expectedValues, condition.ExpectedValue)
		}
		for _, mutation := range write.Write.GetMutations() {
			keys = append(keys, mutation.GetKey())
		}
	}
	distinct, byPosition := mergeEqualKeys(keys)
	for index, position := range conditionPositions {
		record := byPosition[position]
		record.expectedValues = append(record.expectedValues, expectedValues[index])
	}
	// Only the summary needs the previous records of a repair's changes, and they may be in another damaged table.
	if !state.IsSummaryUnknown {
		if err := s.prefetchRecords(distinct, read, keyrange.IsFull(state.Coverage)); err != nil {
			return nil, err
		}
	}
	s.writeRate.addBytes(writtenBytes)
	batch := s.database.NewBatchWithSize(batchBytes)
	return &recordWriter{
		store: s, batch: batch, state: state, results: resultWriter{batch: batch},
		records: byPosition, sortedRecords: distinct, hasher: hasherPool.Get().(*digest.Hasher),
	}, nil
}

// commitRecords commits the batch with the final content of each changed record. They are in key order, so that each
// insertion into the memtable continues from the previous one instead of searching the whole skip list.
func (w *recordWriter) commitRecords() error {
	for index := range w.sortedRecords {
		record := &w.sortedRecords[index]
		if !record.isChanged {
			continue
		}
		var err error
		if w.scratch = appendDataKey(w.scratch[:0], record.key); record.digest.IsAbsent() {
			err = w.batch.Delete(w.scratch, nil)
		} else {
			err = w.batch.Set(w.scratch, record.value, nil)
		}
		if err != nil {
			return err
		}
	}
	return w.store.commitBatch(w.batch, w.state)
}

// commit is commitRecords with the results of the writes.
func (w *recordWriter) commit() error {
	if err := w.results.writeSegment(); err != nil {
		return err
	}
	if err := w.commitRecords(); err != nil {
		return err
	}
	w.store.engine.results.addResults(&w.store.cachedResults, w.state.Summary.Results.GetEnd(), w.results.uncommitted)
	return nil
}

func (w *recordWriter) takeRecords(recordCount int) []*trackedRecord {
	records := w.records[:recordCount]
	w.records = w.records[recordCount:]
	return records
}

func (w *recordWriter) close() {
	hasherPool.Put(w.hasher)
	_ = w.batch.Close() // Fails only if the batch is already closed.
}

func (w *recordWriter) applyWrite(write IndexedWrite) (WriteResult, error) {
	isConditionMet := true
	for _, condition := range write.Write.ListConditions() {
		isConditionMet = w.isConditionMet(condition) && isConditionMet // Each call takes the condition's record.
	}
	result, changesRecords, err := storemachine.ApplyWrite(w.state, write.Index, write.Write,
		isConditionMet, &w.results)
	if err != nil || !changesRecords {
		w.takeRecords(len(write.Write.GetMutations()))
		return result, err
	}
	return result, w.applyMutations(write.Write.GetMutations())
}

func (w *recordWriter) isConditionMet(condition *clusterpb.Write_Condition) bool {
	return w.takeRecords(1)[0].meetsCondition(condition)
}

func (r *trackedRecord) meetsCondition(condition *clusterpb.Write_Condition) bool {
	if r.digest.IsAbsent() {
		return condition.ExpectedAbsent
	}
	return !condition.ExpectedAbsent && (r.isExpected || r.isChanged) && bytes.Equal(r.value, condition.ExpectedValue)
}

// applyMutations applies mutations to the tracked records, and lists them in the change index at the applied index
// unless the store is under repair.
func (w *recordWriter) applyMutations(mutations []*bulkmoverpb.Mutation) error {
	for position, record := range w.takeRecords(len(mutations)) {
		mutation := mutations[position]
		previous := record.digest
		if record.isChanged = true; mutation.GetDelete() {
			record.digest, record.value = digest.Record{}, nil
		} else {
			record.digest, record.value = w.hasher.HashRecord(record.key, mutation.GetValue()), mutation.GetValue()
		}
		previous.SubtractFrom(w.state.Summary)
		record.digest.AddTo(w.state.Summary)
		if partial := selectPartialSummary(w.state.RecordCheck, record.key); partial != nil {
			previous.SubtractFrom(partial)
			record.digest.AddTo(partial)
		}
	}
	if len(mutations) == 0 || w.state.Repair != nil {
		return nil
	}
	w.scratch, w.state.ChangeIndexAddedBytes = encodeChangeRecord(w.scratch, w.state.ChangeIndexAddedBytes, mutations)
	return w.batch.Set(encodeChangeKey(w.state.AppliedIndex), w.scratch, nil)
}
