package partition

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// The tables of one ingest must not overlap, so a merge takes two: the chunks, and then the changes with the new state.
// In between, the state has HasUnmergedRecords. The store then opens no view, and an open removes those records again.

var errUnmergedRecords = errors.New("the store is between the two steps of a merge")

// CanMerge implements move.MergingStorage.
func (Directory) CanMerge() bool { return true }

// Merge implements move.MergeableStore. It ends the store's open exports and snapshots.
func (s *Store) Merge(source move.Preparation, update func(state, sourceState *clusterpb.StoreState) error) error {
	prepared := source.(*mergePreparation)
	if !prepared.isExported || prepared.err != nil {
		return errors.Join(errors.New("the preparation of the merge is incomplete"), prepared.err)
	}
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	// The merge starts a new change index, and an ingest cannot delete the present one.
	if err := s.UpdateState(func(state *clusterpb.StoreState) error {
		state.ChangeIndexFloor, state.ChangeIndexTrimmedBytes = state.AppliedIndex, state.ChangeIndexAddedBytes
		return nil
	}); err != nil {
		return err
	}
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if err := update(state, prepared.state); err != nil {
			return err
		}
		if err := s.ingestMerge(prepared, state); err != nil {
			return errors.Join(err, s.removeUnmergedRecords())
		}
		return nil
	})
}

func (s *Store) ingestMerge(prepared *mergePreparation, state *clusterpb.StoreState) error {
	span, chunkPaths := s.getUnmergedSpan(), slices.Clip(prepared.paths)
	if len(prepared.changes) == 0 {
		return s.replaceSpan(span, chunkPaths, state)
	}
	changesPath, statePath := s.getIngestPath(1), s.getIngestPath(2)
	if err := errors.Join(s.writeMergeChanges(changesPath, prepared.changes), s.writeStateTable(statePath, state)); err != nil {
		return err
	}
	intermediate := storemachine.CopyState(s.GetState())
	intermediate.HasUnmergedRecords = true
	if err := s.replaceSpan(span, chunkPaths, intermediate); err != nil {
		return err
	}
	if err := s.publishState(state, func() error {
		return attributeIngestError(s.database.Ingest(context.Background(), []string{changesPath, statePath}))
	}); err != nil {
		return fmt.Errorf("ingest the changes of a merge into store %s: %w", s.directory, err)
	}
	s.markCurrentStateDurable()
	return nil
}

// getUnmergedSpan returns the stored keys of the records past the store's bounds, which must have an end.
func (s *Store) getUnmergedSpan() pebble.KeyRange {
	return pebble.KeyRange{Start: encodeDataKey(s.GetState().Bounds.GetEndKey()), End: dataUpperBound}
}

func (s *Store) writeMergeChanges(path string, changes map[string]mergeChange) error {
	file, err := s.engine.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.engine.writerOptions)
	var dataKey []byte
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if dataKey = appendDataKey(dataKey[:0], []byte(key)); changes[key].digest.IsAbsent() {
			err = writer.Delete(dataKey)
		} else {
			err = writer.Set(dataKey, changes[key].value)
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, writer.Close())
}

// removeUnmergedRecords undoes the first step of a merge that has not had its second.
func (s *Store) removeUnmergedRecords() error {
	if !s.GetState().HasUnmergedRecords || s.isReadOnly {
		return nil
	}
	state := storemachine.CopyState(s.GetState())
	state.HasUnmergedRecords = false
	return s.replaceSpan(s.getUnmergedSpan(), nil, state)
}
