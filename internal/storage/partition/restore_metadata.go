package partition

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// ResetMetadata replaces the tables of the change index, the state and the write results. It writes the state from
// memory, and copies the write results; if those are damaged, it changes nothing and returns ErrRangeDamaged. The
// change index restarts at the applied index, as after a repair. Only the store's mutator may call it.
func (s *Store) ResetMetadata() error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		path := s.getIngestPath(1)
		defer func() { _ = s.engine.fs.Remove(path) }() // Pebble has removed it if it was ingested.
		keyCount, err := s.copyResults(path)
		switch {
		case err != nil:
			return err
		case keyCount == 0:
			return s.replaceMetadata(nil, state)
		}
		return s.replaceMetadata([]string{path}, state)
	})
}

// DiscardMetadata is ResetMetadata for damaged write results. It removes them and begins a repair, which fetches them
// from a peer. The store keeps its records.
func (s *Store) DiscardMetadata() error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if state.Repair != nil {
			return storemachine.ErrUnderRepair
		}
		state.Summary.Results, s.cachedResults = nil, cachedResults{}
		storemachine.BeginRepair(state, state.AppliedIndex)
		return s.replaceMetadata(nil, state)
	})
}

func (s *Store) replaceMetadata(inputs []string, state *clusterpb.StoreState) error {
	state.ChangeIndexFloor, state.ChangeIndexTrimmedBytes = state.AppliedIndex, state.ChangeIndexAddedBytes
	return s.replaceSpan(pebble.KeyRange{Start: []byte{changePrefix}, End: dataLowerBound}, inputs, state)
}

// copyResults writes the stored keys of the write results to a new table at path.
func (s *Store) copyResults(path string) (keyCount int, err error) {
	view, err := s.NewView()
	if err != nil {
		return 0, err
	}
	defer view.Close()
	file, err := s.engine.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.engine.writerOptions)
	// A table that has no result must not make the scan read a damaged block of the change index.
	if table := view.state.Summary.Results; table.GetEnd() > table.GetFloor() {
		bounds := &pebble.IterOptions{LowerBound: resultLowerBound, UpperBound: resultUpperBound}
		err = view.scanBounds(bounds, nil, func(key, value []byte) (bool, error) {
			keyCount++
			return true, writer.Set(key, value)
		})
	}
	return keyCount, errors.Join(err, writer.Close())
}
