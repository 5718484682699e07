package partition

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// ErrSnapshotDamaged is returned for a Snapshot whose store has had a key range removed or replaced.
var ErrSnapshotDamaged = errors.New("its range was split or merged, or a damaged part of it was replaced")

// Snapshot is one version of a store, for reads over a long time. Unlike a View, it is safe for concurrent use, pins
// only the values that are overwritten or deleted, and does not delay Store.Close, which closes it.
type Snapshot struct {
	store *Store
	state *clusterpb.StoreState
	// replacementCount and initialUsage are the store's at the snapshot.
	replacementCount uint64
	initialUsage     DiskUsage
}

// openSnapshots holds the Pebble snapshot of each open Snapshot. Only a holder of mutex uses or closes one.
type openSnapshots struct {
	mutex     sync.Mutex
	snapshots map[*Snapshot]*pebble.Snapshot
}

// closeAll must precede the close of the database.
func (o *openSnapshots) closeAll() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, snapshot := range o.snapshots {
		_ = snapshot.Close() // It returns no error.
	}
	o.snapshots = nil
}

// NewSnapshot returns a snapshot of the current state.
func (s *Store) NewSnapshot() (*Snapshot, error) {
	view, err := s.newView(true)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	snapshot := &Snapshot{
		store: s, state: view.state, replacementCount: view.replacementCount, initialUsage: s.MeasureDiskUsage(),
	}
	s.snapshots.mutex.Lock()
	defer s.snapshots.mutex.Unlock()
	if s.snapshots.snapshots == nil {
		s.snapshots.snapshots = map[*Snapshot]*pebble.Snapshot{}
	}
	s.snapshots.snapshots[snapshot], view.snapshot = view.snapshot, nil
	return snapshot, nil
}

// GetStore returns the store, which may be closed.
func (s *Snapshot) GetStore() *Store { return s.store }

// GetState returns the state at the snapshot, which the caller must not modify.
func (s *Snapshot) GetState() *clusterpb.StoreState { return s.state }

// CheckIntact returns ErrSnapshotDamaged once a split, a merge or a range repair has removed records from the snapshot.
func (s *Snapshot) CheckIntact() error {
	if s.store.replacementCount.Load() != s.replacementCount {
		return ErrSnapshotDamaged
	}
	return nil
}

// NewView returns a view at the snapshot, which stays exact after Close. It fails with ErrClosed or ErrSnapshotDamaged.
func (s *Snapshot) NewView() (_ *View, err error) {
	store := s.store
	if err := store.acquire(); err != nil {
		return nil, err
	}
	view := &View{store: store, state: s.state, replacementCount: s.replacementCount}
	if view.iterator, err = s.newIterator(); err != nil {
		store.release()
		return nil, err
	}
	return view, nil
}

func (s *Snapshot) newIterator() (*pebble.Iterator, error) {
	s.store.replacementMutex.RLock()
	defer s.store.replacementMutex.RUnlock()
	if err := s.CheckIntact(); err != nil {
		return nil, err
	}
	open := &s.store.snapshots
	open.mutex.Lock()
	defer open.mutex.Unlock()
	if open.snapshots[s] == nil {
		return nil, ErrClosed
	}
	return open.snapshots[s].NewIter(nil)
}

// Close lets compactions remove the snapshot's values. It may be called more than once, and after Store.Close.
func (s *Snapshot) Close() {
	open := &s.store.snapshots
	open.mutex.Lock()
	defer open.mutex.Unlock()
	if snapshot := open.snapshots[s]; snapshot != nil {
		_ = snapshot.Close() // It returns no error.
		delete(open.snapshots, s)
	}
}

// DiskUsage is a measurement of one store, for Snapshot.EstimatePinnedBytes.
type DiskUsage struct {
	storedBytes, logicalBytes uint64
	// retainedBytes is the cumulative size of the records that flushes and compactions wrote only for a snapshot.
	retainedBytes uint64
}

// MeasureDiskUsage takes the database's mutex. It returns zero for a closed store.
func (s *Store) MeasureDiskUsage() DiskUsage {
	if s.acquire() != nil {
		return DiskUsage{}
	}
	defer s.release()
	metrics := s.database.Metrics()
	return DiskUsage{
		storedBytes: metrics.Table.Local.LiveSize, logicalBytes: s.GetState().Summary.GetLogicalBytes(),
		retainedBytes: metrics.Snapshots.PinnedSize,
	}
}

// EstimatePinnedBytes returns the disk space that the snapshot and all later ones pin, at the store's current usage.
// It is the lower of two overestimates: retainedBytes counts a value again in each compaction, and the growth of the
// store, plus what was deleted from it, includes new keys.
func (s *Snapshot) EstimatePinnedBytes(current DiskUsage) uint64 {
	getIncrease := func(before, after uint64) uint64 { return after - min(before, after) }
	initial := s.initialUsage
	return min(getIncrease(initial.retainedBytes, current.retainedBytes),
		getIncrease(initial.storedBytes, current.storedBytes)+getIncrease(current.logicalBytes, initial.logicalBytes))
}
