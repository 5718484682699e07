package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A clone is a Pebble checkpoint, whose tables are hard links. Narrowing is an excise, which changes only the manifest. A
// split therefore reads and writes no table but the flush of the memtable.

// CloneSuffix ends the name of a directory that a split has left for the store with that ID.
const CloneSuffix = ".clone"

func (d Directory) getClonePath(id uint64) string { return d.getStorePath(id) + CloneSuffix }

// CloneStore implements move.SplittingStorage.
func (d Directory) CloneStore(source move.Store, id uint64) error {
	s, path := source.(*Store), d.getClonePath(id)
	if err := d.RemoveClone(context.Background(), id, pacing.Unlimited{}); err != nil {
		return err
	}
	// An interrupted clone has the name of an interrupted removal.
	temporaryPath := path + RemovedSuffix
	if err := s.writeCheckpoint(temporaryPath); err != nil {
		return err
	}
	err := d.renameDurably(temporaryPath, path)
	if err == nil && len(s.rejectedTables) == 0 && s.GetDamagedTableCount() == 0 {
		d.Engine.newClones.Store(path, true)
	}
	return err
}

func (s *Store) writeCheckpoint(path string) error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	// The store has no write-ahead log, so a checkpoint lacks its memtables. The flush must also write a table: until a
	// reopened database has changed its manifest, Pebble's checkpoint copies 0 bytes of that, without an error.
	if err := s.commitState(storemachine.CopyState(s.GetState())); err != nil {
		return s.classifyError(err)
	}
	if err := s.flushDatabase(); err != nil {
		return err
	}
	if err := s.runCheckpoint(path); errors.Is(err, fs.ErrNotExist) {
		return s.classifyError(fmt.Errorf("%w: %w", ErrDamaged, err))
	} else if err != nil {
		return s.classifyError(err)
	}
	// The clone has the same tables, so the scrub need not read them again.
	if progress := s.GetScrubProgress(); max(progress.Completed.StartIndex, progress.Running.StartIndex) > 0 {
		return durablefs.WriteJSON(s.engine.fs, s.engine.fs.PathJoin(path, scrubFileName), progress)
	}
	return nil
}

func (d Directory) renameDurably(oldPath, newPath string) error {
	if err := d.Engine.fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return durablefs.SyncDirectory(d.Engine.fs, d.Path)
}

// HasStore implements move.SplittingStorage.
func (d Directory) HasStore(id uint64) (bool, error) {
	_, err := d.Engine.fs.Stat(d.getStorePath(id))
	return err == nil, ignoreNotExist(err)
}

// HasClone implements move.SplittingStorage.
func (d Directory) HasClone(id uint64) (bool, error) {
	_, err := d.Engine.fs.Stat(d.getClonePath(id))
	return err == nil, ignoreNotExist(err)
}

// InstallClone implements move.SplittingStorage.
func (d Directory) InstallClone(id uint64) error {
	_, isNew := d.Engine.newClones.LoadAndDelete(d.getClonePath(id))
	err := d.renameDurably(d.getClonePath(id), d.getStorePath(id))
	if err == nil && isNew {
		d.Engine.newClones.Store(d.getStorePath(id), true)
	}
	return err
}

// RemoveClone implements move.SplittingStorage.
func (d Directory) RemoveClone(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	return d.Engine.Remove(ctx, d.getClonePath(id), pacer)
}

// NewPreparation implements move.PreparingStore.
func (s *Store) NewPreparation(kind clusterpb.Preparation) move.Preparation {
	switch kind {
	case clusterpb.Preparation_PREPARATION_SPLIT:
		return &splitPreparation{store: s}
	case clusterpb.Preparation_PREPARATION_MERGE:
		return &mergePreparation{store: s}
	}
	return nil
}

// Narrow implements move.SplittableStore. It ends the store's open exports and snapshots.
func (s *Store) Narrow(update func(state *clusterpb.StoreState) error) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		previous := s.GetState()
		if err := update(state); err != nil {
			return err
		}
		// Whoever releases the last reference to the excised tables evicts each one from the caches. No request waits for this view.
		view, err := s.NewView()
		if err != nil {
			return err
		}
		defer func() { go view.Close() }()
		start, end := state.Bounds.GetStartKey(), state.Bounds.GetEndKey()
		hasNewEnd := len(end) > 0 && !bytes.Equal(end, previous.Bounds.GetEndKey())
		switch {
		case bytes.Equal(start, previous.Bounds.GetStartKey()):
		case !hasNewEnd:
			return s.exciseBelow(start, state)
		default:
			// Only a repair changes both bounds. If it stops after this step, it still has the keys of the later splits.
			intermediate := storemachine.CopyState(state)
			intermediate.Bounds = &messagepb.RangeBounds{StartKey: start, EndKey: previous.Bounds.GetEndKey()}
			intermediate.SplitIndex = previous.SplitIndex
			if err := s.exciseBelow(start, intermediate); err != nil {
				return err
			}
		}
		if !hasNewEnd {
			return errors.Join(s.commitState(state), s.flushDatabase())
		}
		return s.replaceSpan(pebble.KeyRange{Start: encodeDataKey(end), End: dataUpperBound}, nil, state)
	})
}

// ApplySplitCommand applies a SplitPartition or an AdjustDigest as the store with storeID. It leaves no clone.
func (s *Store) ApplySplitCommand(storeID, index uint64, command *clusterpb.Command) error {
	if split := command.GetSplitPartition(); split != nil {
		return s.Narrow(func(state *clusterpb.StoreState) error { return storemachine.ApplySplit(state, storeID, index, split) })
	}
	return s.UpdateState(func(state *clusterpb.StoreState) error {
		return storemachine.ApplyAdjustDigest(state, storeID, index, command.GetAdjustDigest())
	})
}

// exciseBelow removes the records below start, atomically with state. If no span can end at start, it excises the few
// keys up to one at which it can, and ingests their records again.
func (s *Store) exciseBelow(start []byte, state *clusterpb.StoreState) error {
	if err := s.flushDatabase(); err != nil {
		return err
	}
	end := s.findExciseEnd(start)
	span := pebble.KeyRange{Start: dataLowerBound, End: encodeDataKey(end)}
	if bytes.Equal(start, end) {
		return s.replaceSpan(span, nil, state)
	}
	path := s.getIngestPath(1)
	recordCount, err := s.writeRecordTable(path, start, end)
	if err != nil {
		return err
	}
	if recordCount == 0 {
		return errors.Join(s.engine.fs.Remove(path), s.replaceSpan(span, nil, state))
	}
	return s.replaceSpan(span, []string{path}, state)
}

// writeRecordTable writes the records in [start, end) to a table at path.
func (s *Store) writeRecordTable(path string, start, end []byte) (recordCount int, _ error) {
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
	err = view.scanBounds(newDataBounds(start, end), nil, func(storedKey, value []byte) (bool, error) {
		recordCount++
		return true, writer.Set(storedKey, value)
	})
	return recordCount, errors.Join(err, writer.Close())
}

// digestScanPassFlag keeps the RecordCheck.PassStartIndex of a digest scan apart from that of a scrub pass.
const digestScanPassFlag = 1 << 63

// ScanDigestCorrection implements move.SplittableStore. It is a record check, so it holds no snapshot between its steps,
// and a restart resumes it.
func (s *Store) ScanDigestCorrection(
	ctx context.Context, runMutation func(mutate func() error) error, pacer pacing.Pacer,
) (*clusterpb.DigestCorrection, error) {
	return s.scanDigestCorrection(ctx, &RecordCheckOptions{RunMutation: runMutation, StepBytes: DefaultRecordCheckStepBytes}, pacer)
}

func (s *Store) scanDigestCorrection(
	ctx context.Context, options *RecordCheckOptions, pacer pacing.Pacer,
) (*clusterpb.DigestCorrection, error) {
	scan := &recordScan{flushedAt: time.Now()}
	for ctx.Err() == nil && s.GetState().PendingRescanCount == 0 {
		scanned, state, err := s.scanNextRecords(ctx, scan, s.GetState().SplitIndex|digestScanPassFlag, options, pacer)
		if err != nil {
			return nil, err
		}
		if scanned != nil {
			return storemachine.NewDigestCorrection(state, scanned), nil
		}
	}
	// A store that awaits a rescan keeps no record check.
	view, err := s.NewExportView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	scanned, err := view.ComputeSummary(ctx, pacer)
	if err != nil {
		return nil, err
	}
	return storemachine.NewDigestCorrection(view.state, scanned), nil
}
