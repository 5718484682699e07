package partition

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	scrubFileName      = "scrub.json"
	scrubFormatVersion = 1
	// scrubSaveInterval bounds the reading that a restart repeats.
	scrubSaveInterval = 5 * time.Second
)

// ScrubPass is one reading of all the tables of a store, and then of all its records. Unless something interferes, it reads
// the blocks of records only once: see ScrubProgress.DefersRecordBlocks.
type ScrubPass struct {
	// StartIndex is the store's applied index when the pass began. All data through that index was in tables.
	StartIndex uint64
	// MoveChangesThrough is the position of the store's move checkpoint when the pass began. It identifies the move.
	MoveChangesThrough uint64
}

// ScrubProgress is the content of a store's scrub file. If the file is lost, the store is read again.
type ScrubProgress struct {
	FormatVersion int
	// Completed is the latest pass that found every table intact, and CompletedAt its end. Both are zero until then.
	Completed   ScrubPass
	CompletedAt time.Time
	// Running is the pass in progress. Its StartIndex is 0 if there is none.
	Running ScrubPass
	// The running pass reads the tables in the order of their last keys, and has reached Cursor. Compactions replace
	// files but not keys, so the cursor stays valid. Tables that start above EndKey are newer than the pass.
	Cursor, EndKey []byte
	// RemainingBytes is the size of the tables from the cursor on.
	RemainingBytes uint64
	// DefersRecordBlocks means that the running pass skips the data blocks of records while it reads the tables. Its record
	// check reads them from the disk instead, and has done so for the keys below VerifiedEnd. Once that check cannot go on in
	// this way, the pass reads the tables from VerifiedEnd on in full. The previous release would ignore both fields, so
	// they need cluster version 5.
	DefersRecordBlocks bool
	VerifiedEnd        []byte
}

// scrubState is a store's scrub. One goroutine at a time may call AdvanceScrub, which alone uses the fields after
// progress.
type scrubState struct {
	openedAt time.Time
	// progress is replaced, never modified.
	progress atomic.Pointer[ScrubProgress]
	// tables holds the tables that the running pass has yet to read, in order. It is nil until they are listed.
	tables  []pebble.SSTableInfo
	window  []byte
	savedAt time.Time
	recordScan
	// relistedCursor is the cursor at which a compaction last made the pass list its tables again.
	relistedCursor []byte
}

// GetScrubProgress returns the progress of the scrub, which the caller must not modify.
func (s *Store) GetScrubProgress() *ScrubProgress { return s.scrub.progress.Load() }

// GetOpenTime returns when the store was opened.
func (s *Store) GetOpenTime() time.Time { return s.scrub.openedAt }

// isAwaitingReadBack reports whether a move has filled the store since its latest complete pass began.
func (s *Store) isAwaitingReadBack() bool {
	move := s.GetState().Move
	return move != nil && move.ChangesThrough != s.GetScrubProgress().Completed.MoveChangesThrough
}

func (s *Store) getScrubPath() string { return s.engine.fs.PathJoin(s.directory, scrubFileName) }

// loadScrubProgress treats a file that it cannot decode as absent.
func (s *Store) loadScrubProgress() {
	s.scrub.openedAt = time.Now()
	s.scrub.progress.Store(&ScrubProgress{FormatVersion: scrubFormatVersion})
	file, err := s.engine.fs.Open(s.getScrubPath())
	if err != nil {
		return
	}
	defer file.Close()
	var stored ScrubProgress
	if json.NewDecoder(file).Decode(&stored) == nil && stored.FormatVersion == scrubFormatVersion {
		s.scrub.progress.Store(&stored)
	}
}

// discardNewerScrubProgress forgets the passes over data that the store has lost, as after damage to its manifest.
// A pass begins with a flush, so an intact store is never behind one.
func (s *Store) discardNewerScrubProgress() error {
	progress := s.GetScrubProgress()
	if max(progress.Completed.StartIndex, progress.Running.StartIndex) <= s.GetState().AppliedIndex {
		return nil
	}
	return s.saveScrubProgress(&ScrubProgress{FormatVersion: scrubFormatVersion})
}

// AdvanceScrub reads the next table of the running pass from the disk. After the last, it performs the next step of the
// record check, which completes the pass. It first begins a pass unless one is running that began at or after minIndex,
// which the store must have applied. A damaged table gives ErrRangeDamaged, and the pass continues with the tables that
// replace it.
func (s *Store) AdvanceScrub(ctx context.Context, minIndex uint64, options *RecordCheckOptions, pacer pacing.Pacer) error {
	progress := *s.GetScrubProgress()
	if progress.Running.StartIndex < max(minIndex, 1) {
		if err := s.beginScrubPass(&progress); err != nil {
			return err
		}
		progress.DefersRecordBlocks, progress.VerifiedEnd = !options.IsVolatile, nil
	}
	if s.scrub.tables == nil {
		if err := s.listUnreadTables(&progress); err != nil {
			return err
		}
	}
	s.scrub.progress.Store(new(progress))
	var isComplete bool
	var err error
	if len(s.scrub.tables) > 0 {
		err = s.readFirstUnreadTable(ctx, &progress, pacer)
	} else {
		s.scrub.window = nil
		isComplete, err = s.checkNextRecords(ctx, &progress, options, pacer)
	}
	if errors.Is(err, errBlocksNotRead) {
		progress.DefersRecordBlocks, progress.Cursor, s.scrub.tables, err = false, encodeDataKey(progress.VerifiedEnd), nil, nil
	}
	if err != nil {
		return err
	}
	if isComplete {
		s.scrub.tables, s.scrub.plannedSteps = nil, nil
		return s.saveScrubProgress(
			&ScrubProgress{FormatVersion: scrubFormatVersion, Completed: progress.Running, CompletedAt: time.Now()},
		)
	}
	if time.Since(s.scrub.savedAt) >= scrubSaveInterval {
		return s.saveScrubProgress(&progress)
	}
	s.scrub.progress.Store(&progress)
	return nil
}

func (s *Store) beginScrubPass(progress *ScrubProgress) error {
	state := s.GetState()
	if err := s.Flush(); err != nil {
		return err
	}
	tables, err := s.listTables()
	if err != nil {
		return err
	}
	s.scrub.flushedAt = time.Now()
	progress.Running = ScrubPass{StartIndex: state.AppliedIndex, MoveChangesThrough: state.Move.GetChangesThrough()}
	progress.Cursor, progress.EndKey, s.scrub.tables, s.scrub.relistedCursor = nil, nil, nil, nil
	for _, table := range tables {
		if bytes.Compare(table.Largest.UserKey, progress.EndKey) > 0 {
			progress.EndKey = table.Largest.UserKey
		}
	}
	return nil
}

func (s *Store) listUnreadTables(progress *ScrubProgress) error {
	tables, err := s.listTables()
	if err != nil {
		return err
	}
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int {
		return cmp.Or(bytes.Compare(a.Largest.UserKey, b.Largest.UserKey), cmp.Compare(a.FileNum, b.FileNum))
	})
	s.scrub.tables, progress.RemainingBytes = []pebble.SSTableInfo{}, 0
	// A range repair can split a file into several tables. Reading the first of them reads the whole file.
	isListed := map[uint64]bool{}
	for _, table := range tables {
		if bytes.Compare(table.Largest.UserKey, progress.Cursor) >= 0 &&
			bytes.Compare(table.Smallest.UserKey, progress.EndKey) <= 0 &&
			!isListed[uint64(table.BackingSSTNum)] {
			isListed[uint64(table.BackingSSTNum)] = true
			s.scrub.tables = append(s.scrub.tables, table)
			progress.RemainingBytes += table.Size
		}
	}
	return nil
}

func (s *Store) getTablePath(table pebble.SSTableInfo) string {
	return s.getTableFilePath(table.BackingSSTNum)
}

func (s *Store) getTableFilePath(fileNumber fmt.Stringer) string {
	return s.engine.fs.PathJoin(s.directory, fileNumber.String()+tableSuffix)
}

// readFirstUnreadTable advances progress past an intact table. After one that fails, it reads on while the next
// fails too, so that one RangeRepair replaces them all.
func (s *Store) readFirstUnreadTable(ctx context.Context, progress *ScrubProgress, pacer pacing.Pacer) error {
	if s.scrub.window == nil {
		s.scrub.window = make([]byte, scrubReadBytes)
	}
	// failures holds the error of each table file that failed.
	failures, failedBytes := map[uint64]error{}, uint64(0)
	for _, table := range s.scrub.tables {
		skipsDataBlocks := progress.DefersRecordBlocks && bytes.Compare(table.Smallest.UserKey, dataLowerBound) >= 0
		err := s.engine.checkTableBlocks(ctx, s.getTablePath(table), skipsDataBlocks, s.scrub.window, pacer)
		if errors.Is(err, errCheckInterrupted) {
			return err
		}
		if err == nil {
			break
		}
		failures[uint64(table.BackingSSTNum)] = err
		failedBytes += table.Size
		if failedBytes >= maxDamagedRunBytes {
			break
		}
	}
	if len(failures) > 0 {
		return s.recordScrubFailures(progress, failures)
	}
	first := s.scrub.tables[0]
	s.scrub.tables = s.scrub.tables[1:]
	progress.Cursor, progress.RemainingBytes = first.Largest.UserKey, progress.RemainingBytes-first.Size
	return nil
}

// recordScrubFailures marks the failed files as damaged, except those that a compaction has deleted. Either way
// other tables replace them, so the pass lists its tables again.
func (s *Store) recordScrubFailures(progress *ScrubProgress, failures map[uint64]error) error {
	s.scrub.tables = nil
	tables, err := s.markLiveFailures(failures)
	switch {
	case err != nil:
		s.scrub.relistedCursor = nil
	case bytes.Equal(progress.Cursor, s.scrub.relistedCursor):
		// Each list starts with the tables that end at the cursor. The pass has read such a table twice, and would
		// repeat that for as long as compactions replace the next one meanwhile.
		progress.Cursor = getNextKey(progress.Cursor)
	default:
		s.scrub.relistedCursor = progress.Cursor
	}
	for _, table := range tables {
		// A table that replaces this one can end below the cursor.
		if bytes.Compare(table.Smallest.UserKey, progress.Cursor) < 0 {
			progress.Cursor = table.Smallest.UserKey
		}
	}
	s.scrub.progress.Store(new(*progress))
	return err
}

// markLiveFailures marks as damaged, and returns, the live tables whose file numbers have an error in failures.
func (s *Store) markLiveFailures(failures map[uint64]error) (damaged []pebble.SSTableInfo, _ error) {
	tables, err := s.listTables()
	for _, table := range tables {
		if cause := failures[uint64(table.BackingSSTNum)]; cause != nil {
			path := s.getTablePath(table)
			damaged, err = append(damaged, table), fmt.Errorf("%w: %s: %w", s.markFileDamaged(path, cause), path, cause)
		}
	}
	return damaged, err
}

// saveScrubProgress publishes progress once it is durable.
func (s *Store) saveScrubProgress(progress *ScrubProgress) error {
	// The reference keeps the directory from being removed or reused.
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	if err := durablefs.WriteJSON(s.engine.fs, s.getScrubPath(), progress); err != nil {
		s.detectMissingDirectory(err)
		s.scrub.tables = nil
		return err
	}
	s.scrub.savedAt = time.Now()
	s.scrub.progress.Store(progress)
	return nil
}
