package partition

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

// View is a consistent snapshot of a store. One goroutine at a time may use it. It pins memtables
// and tables, and delays Store.Close, until it is closed.
type View struct {
	store *Store
	state *clusterpb.StoreState
	// iterator pins the snapshot and serves point reads; scans use clones. It is nil after Close.
	iterator *pebble.Iterator
	// snapshot serves point reads instead, if the view is for an export.
	snapshot *pebble.Snapshot
	// replacementCount and obsoleteBlocks are the store's from just before the snapshot.
	obsoleteBlocks   blockSet
	replacementCount uint64
	dataKey          []byte
	value            []byte
	// omitsDamage makes an export add each block that it fails to read to obsoleteBlocks, and end its write results there.
	omitsDamage       bool
	omittedBlockCount int
	// readsFromDisk makes scanRecords read every block in its bounds past the page cache, or return errBlocksNotRead.
	readsFromDisk bool
}

// NewView returns a view of the current state.
func (s *Store) NewView() (*View, error) { return s.newView(false) }

// NewExportView returns a view whose point reads stop at the newest level that has the key, where a
// seek reads a block of the bottom level too. Opening and closing it take the database's mutex.
// An export from it defers the store's compactions.
func (s *Store) NewExportView() (*View, error) {
	return s.newView(true)
}

// OpenView implements move.Store.
func (s *Store) OpenView() (move.View, error) {
	view, err := s.NewExportView()
	if err != nil {
		return nil, err
	}
	return view, nil
}

func (s *Store) newView(hasSnapshot bool) (*View, error) {
	if err := s.acquire(); err != nil {
		return nil, err
	}
	s.replacementMutex.RLock()
	defer s.replacementMutex.RUnlock()
	sequence := s.sequence.Load()
	view, reader := &View{store: s, state: s.GetState(), replacementCount: s.replacementCount.Load()},
		pebble.Reader(s.database)
	if blocks := s.obsoleteBlocks.Load(); blocks != nil {
		view.obsoleteBlocks = *blocks
	}
	if hasSnapshot {
		view.snapshot = s.database.NewSnapshot()
		reader = view.snapshot
	}
	var err error
	if view.iterator, err = reader.NewIter(nil); err != nil {
		view.releaseStore()
		return nil, err
	}
	if sequence%2 == 1 || s.sequence.Load() != sequence {
		// An update ran concurrently, so the snapshot may be before or after it.
		if view.state, err = readState(view.iterator); err != nil {
			view.Close()
			return nil, s.classifyError(err)
		}
	}
	if view.state.HasUnmergedRecords {
		view.Close()
		return nil, errUnmergedRecords
	}
	return view, nil
}

// Close releases the snapshot. It may be called more than once.
func (v *View) Close() {
	if v.iterator != nil {
		_ = v.iterator.Close() // Repeats the error of the last read, which that read has returned.
		v.iterator = nil
		v.releaseStore()
	}
}

func (v *View) releaseStore() {
	if v.snapshot != nil {
		_ = v.snapshot.Close() // It returns no error.
	}
	v.store.release()
}

// GetState returns the state at the snapshot, which the caller must not modify.
func (v *View) GetState() *clusterpb.StoreState { return v.state }

// Get returns a copy of the value of key.
func (v *View) Get(key []byte) (value []byte, found bool, err error) {
	value, found, err = v.seekRecord(key)
	return bytes.Clone(value), found, err
}

// PeekValue is Get without the copy. The value is valid until the next call of the view.
func (v *View) PeekValue(key []byte) (value []byte, found bool, err error) { return v.seekRecord(key) }

// seekRecord returns the value of key and sets v.dataKey. Both are valid until the next call.
func (v *View) seekRecord(key []byte) (value []byte, found bool, err error) {
	if v.iterator == nil {
		return nil, false, ErrClosed
	}
	v.dataKey = appendDataKey(v.dataKey[:0], key)
	if v.snapshot == nil {
		value, found, err = seekValue(v.iterator, v.dataKey)
	} else {
		err = visitValue(v.snapshot, v.dataKey, func(stored []byte) {
			v.value = append(v.value[:0], stored...)
			value, found = v.value, true
		})
		if errors.Is(err, ErrRangeDamaged) && v.isDeletedAboveDamage(v.dataKey) {
			err = nil
		}
		if v.store.replacementCount.Load() != v.replacementCount {
			return nil, false, errRangeReplaced
		}
	}
	return value, found, v.store.classifyError(err)
}

// Scan visits the records in [start, end) in key order until visit returns false. An empty end is
// no bound. The key and value are valid only during the call.
func (v *View) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return v.scanBounds(newDataBounds(start, end), nil, func(dataKey, value []byte) (bool, error) {
		return visit(decodeDataKey(dataKey), value), nil
	})
}

// scanBounds visits the stored keys within bounds until gate closes, or visit returns false or an error.
func (v *View) scanBounds(
	bounds *pebble.IterOptions, gate keyGate, visit func(storedKey, value []byte) (bool, error),
) error {
	if v.iterator == nil {
		return ErrClosed
	}
	if bytes.Compare(bounds.LowerBound, bounds.UpperBound) >= 0 {
		return nil
	}
	iterator, err := v.iterator.Clone(pebble.CloneOptions{IterOptions: bounds})
	if err != nil {
		return err
	}
	return v.store.classifyError(drainIterator(iterator, gate, visit))
}

// drainIterator visits the keys of iterator as scanBounds does, and closes it.
func drainIterator(
	iterator *pebble.Iterator, gate keyGate, visit func(storedKey, value []byte) (bool, error),
) (err error) {
	isValid := func(position pebble.IterValidityState) bool { return position == pebble.IterValid && gate.isOpen() }
	hasMore := isValid(iterator.SeekGEWithLimit(nil, gate))
	for ; hasMore; hasMore = hasMore && err == nil && isValid(iterator.NextWithLimit(gate)) {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			hasMore, err = visit(iterator.Key(), value)
		}
	}
	// Close returns the error that ended the iteration, if any.
	if closeErr := iterator.Close(); closeErr != nil {
		err = errors.Join(err, closeErr)
	}
	return err
}
