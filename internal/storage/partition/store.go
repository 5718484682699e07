package partition

import (
	"bytes"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// Store is one replica of one partition.
type Store struct {
	engine    *Engine
	directory string
	logger    *slog.Logger
	// isReadOnly is true for a superseded store, which only exports.
	isReadOnly bool
	// isNewClone is true if this process has just cloned the directory from an intact store, so the open checks no file.
	isNewClone bool

	// state is immutable, and equals the stored state while sequence is even, apart from a volatile RecordCheck.
	state atomic.Pointer[clusterpb.StoreState]
	// sequence is incremented before and after each atomic update of the database.
	sequence       atomic.Uint64
	durableIndex   atomic.Uint64
	retainsChanges atomic.Bool
	isDamaged      atomic.Bool
	isClosed       atomic.Bool
	records        cachedRecords
	loadFilter     loadFilter
	memtables      memtableUsage
	deferral       compactionDeferral
	sweep          sweepState
	cutTables      cutTableState
	writeRate      writeRate
	damagedTables  damagedTables
	scrub          scrubState
	cachedResults  cachedResults
	snapshots      openSnapshots
	preparedLinks  preparedLinks
	diskReads      diskReads

	// linkedCheckpoint is nil except during a checkpoint that uses the prepared links.
	linkedCheckpoint atomic.Pointer[linkedCheckpoint]

	// writeCheckWorkers bounds the concurrent reads of CheckWriteInputs, each of which holds a block.
	writeCheckWorkers *semaphore.Weighted
	// rejectedTables has, by path, why the open found that a file is not the manifest's table. No read uses such a file.
	rejectedTables map[string]error
	// obsoleteBlocks is nil until CheckDamageIsObsolete has succeeded.
	obsoleteBlocks atomic.Pointer[blockSet]
	unlistedFiles  *unlistedFileGuard
	// summaryStart is the key at which the next summary begins its scan. It is nil unless the previous one failed.
	summaryStart atomic.Pointer[[]byte]
	// lastRangeRepairID separates the temporary files of concurrent range repairs.
	lastRangeRepairID atomic.Uint64

	// Pebble removes the keys of a replaced span before it makes their replacements visible, and also from open
	// snapshots. A read therefore starts under replacementMutex, and a snapshot ends when replacementCount changes.
	replacementMutex sync.RWMutex
	replacementCount atomic.Uint64
	// mergeMutex is held throughout Merge. A preparation opens its views under it, so it sees no state between the steps.
	mergeMutex sync.Mutex

	// flushErrors holds the error of a background flush until flushDatabase reads it.
	flushErrors chan error
	flushMutex  sync.Mutex
	// flushedSequence is a value of sequence whose completed updates are durable.
	flushedSequence uint64
	// pendingFlush is closed when the last requested flush has succeeded.
	pendingFlush <-chan struct{}

	mutex      sync.Mutex
	isReleased *sync.Cond
	// database is open until Close, which waits for a referenceCount of 0 and sets it to nil.
	database       *pebble.DB
	referenceCount int
}

// acquire keeps s.database open until the matching release.
func (s *Store) acquire() error {
	// Close holds the mutex while it waits for compactions; callers must not wait with it.
	if s.isClosed.Load() {
		return ErrClosed
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return ErrClosed
	}
	s.referenceCount++
	return nil
}

func (s *Store) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.referenceCount--
	if s.referenceCount == 0 && s.isClosed.Load() {
		s.isReleased.Broadcast()
	}
}

// Close waits for open views and running calls, and closes the store and its snapshots without flushing it.
func (s *Store) Close() error {
	defer s.engine.unregisterStore(s)
	defer s.loadFilter.discard()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed.Store(true)
	s.sweep.cancel()
	for s.referenceCount > 0 {
		s.isReleased.Wait()
	}
	database := s.database
	if database == nil {
		return nil
	}
	s.database = nil
	s.snapshots.closeAll()
	return s.engine.closeDatabase(database)
}

// GetState returns the current state, which the caller must not modify.
func (s *Store) GetState() *clusterpb.StoreState { return s.state.Load() }

// GetDurableIndex returns an applied index that survives a power loss. It has no meaning while the
// store is under repair.
func (s *Store) GetDurableIndex() uint64 { return s.durableIndex.Load() }

// GetStoredBytes returns the size of the store's live tables, or 0 if it is closed.
func (s *Store) GetStoredBytes() uint64 {
	if s.acquire() != nil {
		return 0
	}
	defer s.release()
	return s.database.Metrics().Table.Local.LiveSize
}

// Get returns a copy of the current value of key.
func (s *Store) Get(key []byte) (value []byte, found bool, err error) {
	err = s.VisitValue(key, func(stored []byte) { value, found = bytes.Clone(stored), true })
	return value, found, err
}

// VisitValue calls visit if key exists. The value is valid only during the call.
func (s *Store) VisitValue(key []byte, visit func(value []byte)) error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	s.replacementMutex.RLock()
	defer s.replacementMutex.RUnlock()
	return s.classifyError(s.records.visitValue(s.database, encodeDataKey(key), true, visit))
}

// visitValue calls visit if storedKey exists. The value is valid only during the call.
func visitValue(reader pebble.Reader, storedKey []byte, visit func(value []byte)) error {
	value, closer, err := reader.Get(storedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	visit(value)
	return closer.Close()
}

// publishState runs update, which must write state to the database atomically with its data. It discards the
// store's cached records and key filters, because update can change any key.
func (s *Store) publishState(state *clusterpb.StoreState, update func() error) error {
	s.records.suspend()
	defer s.records.resume()
	defer s.loadFilter.discard()
	return s.runUpdate(state, update)
}

// runUpdate is publishState for an update that maintains the cached records and the key filters.
func (s *Store) runUpdate(state *clusterpb.StoreState, update func() error) error {
	s.sequence.Add(1)
	defer s.sequence.Add(1)
	if err := update(); err != nil {
		return err
	}
	s.state.Store(state)
	return nil
}

// commitBatch commits batch together with state, which must not be modified afterwards.
func (s *Store) commitBatch(batch *pebble.Batch, state *clusterpb.StoreState) error {
	if err := s.trimChangeIndex(batch, state); err != nil {
		return err
	}
	encoded, err := encodeState(state)
	if err != nil {
		return err
	}
	if err := batch.Set(stateKey, encoded, nil); err != nil {
		return err
	}
	// The reader refers to the batch's memory, which a commit keeps or hands to the garbage collector.
	defer s.loadFilter.addKeys(batch.Reader())
	return s.runUpdate(state, func() error { return s.memtables.countLargeBatch(batch, s.records.commitBatch) })
}

func (s *Store) commitState(state *clusterpb.StoreState) error {
	batch := s.database.NewBatch()
	defer batch.Close()
	return s.commitBatch(batch, state)
}

// runMutation calls mutate with a copy of the state, while the database is held open.
func (s *Store) runMutation(mutate func(state *clusterpb.StoreState) error) error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	defer s.limitMemtables()
	return s.classifyError(mutate(storemachine.CopyState(s.GetState())))
}
