package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
)

// A committed write must apply before any later one, and it needs the previous record of each of its keys. If no replica
// could read one, the whole partition would stop. Two rules prevent that, whether or not the damage is known:
//   - A write is proposed only after CheckWriteInputs has read all that it needs.
//   - A write needs nothing else: after a failed read, readRecordsBesideDamage reads each key by itself.

// CheckWriteInputs reads the stored records and write results that ApplyWrites would need for write. It can run
// concurrently with the mutator, which then finds them cached. Damage gives an error that matches ErrRangeDamaged.
func (s *Store) CheckWriteInputs(ctx context.Context, write *clusterpb.Write) (err error) {
	if !s.engine.hasLowPriority(write.Partition) {
		return s.readWriteInputs(ctx, write)
	}
	s.engine.priorities.RunReads(write.Partition, false, func() { err = s.readWriteInputs(ctx, write) })
	return err
}

func (s *Store) readWriteInputs(ctx context.Context, write *clusterpb.Write) error {
	keys := write.ListKeys()
	workerCount := min(1+len(keys)/minKeysPerPrefetchWorker, maxPrefetchWorkers)
	if err := s.writeCheckWorkers.Acquire(ctx, int64(workerCount)); err != nil {
		return err
	}
	defer s.writeCheckWorkers.Release(int64(workerCount))
	// The time in the run queue is no work. It would make a write cost more of its fair share the busier the node is.
	startedAt, queuedTime := time.Now(), time.Duration(0)
	defer func() { s.writeRate.addWorkSince(startedAt.Add(queuedTime)) }()
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	if err := s.checkStoredResults(write.Id); err != nil {
		return fmt.Errorf("read the write results after position %d: %w", write.Id.Position, err)
	}
	// The record cache and the key filters can hide damage that the other replicas would meet.
	if s.GetDamagedTableCount() == 0 {
		if err := s.classifyError(s.readKeys(keys, workerCount, &queuedTime)); !errors.Is(err, ErrRangeDamaged) {
			return err
		}
	}
	view, err := s.NewExportView()
	if err != nil {
		return err
	}
	defer view.Close()
	for _, key := range keys {
		if _, _, err := view.PeekValue(key); err != nil {
			return fmt.Errorf("read the record of key %.64q: %w", key, err)
		}
	}
	return nil
}

// readKeys reads the records of keys, and discards them. With one worker, it sets queuedTime to its waits for the scheduler.
func (s *Store) readKeys(keys [][]byte, workerCount int, queuedTime *time.Duration) error {
	if workerCount > 1 {
		// The filter excludes nearly every key of a load, so those are not sorted.
		records, _ := mergeEqualKeys(s.loadFilter.listCandidateKeys(keys))
		candidates := make([]*trackedRecord, len(records))
		for index := range records {
			candidates[index] = &records[index]
		}
		_, err := s.readRecordsInParallel(candidates, workerCount)
		return err
	}
	firstUncached := slices.IndexFunc(keys, func(key []byte) bool { return !s.records.hasEntry(encodeDataKey(key)) })
	if firstUncached < 0 {
		return nil
	}
	// A write keeps its goroutine until it has applied, so a busy node starts many. Growing the stack of each for Pebble
	// would cost as much as the read.
	result, submittedAt := make(chan error, 1), time.Now()
	var readTime time.Duration
	s.engine.recordReaders.Start(func() {
		startedAt := time.Now()
		err := s.visitKeys(keys[firstUncached:])
		readTime = time.Since(startedAt)
		result <- err
	})
	err := <-result
	*queuedTime = time.Since(submittedAt) - readTime
	return err
}

func (s *Store) visitKeys(keys [][]byte) error {
	for _, key := range keys {
		if err := s.VisitValue(key, func([]byte) {}); err != nil {
			return err
		}
	}
	return nil
}

// checkStoredResults reads the write results that a lookup of id, which may be nil, would not find in the cache.
func (s *Store) checkStoredResults(id *bulkmoverpb.WriteID) error {
	table := s.GetState().Summary.Results
	if id == nil || id.Position < table.GetFloor() || id.Position >= table.GetEnd() {
		return nil
	}
	cachedFrom := s.engine.results.getCachedFrom(&s.cachedResults, table.GetEnd())
	if id.Position >= cachedFrom {
		return nil
	}
	view, err := s.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	bounds := &pebble.IterOptions{LowerBound: encodeSegmentKey(cachedFrom), UpperBound: encodeSegmentKey(id.Position)}
	return view.scanBounds(bounds, nil, func(_, _ []byte) (bool, error) { return true, nil })
}

// readRecordsBesideDamage is readRecords that fails only if a damaged block can hold the newest version of one of records.
func (s *Store) readRecordsBesideDamage(records []*trackedRecord) error {
	view, err := s.NewExportView()
	if err != nil {
		return err
	}
	defer view.Close()
	// Unlike a point read, this iterator uses the filters of the bottom level.
	options := newDataBounds(nil, nil)
	options.UseL6Filters = true
	iterator, err := view.snapshot.NewIter(options)
	if err != nil {
		return err
	}
	defer iterator.Close() // Its error repeats that of the last seek.
	var hasher digest.Hasher
	for _, record := range records {
		value, isFound, err := view.PeekValue(record.key)
		if errors.Is(err, ErrRangeDamaged) {
			value, isFound, err = seekValue(iterator, view.dataKey)
		}
		if err != nil {
			return err
		}
		if isFound {
			record.setStoredValue(&hasher, value)
		}
	}
	return nil
}
