package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// errRangeReplaced ends an export view, whose snapshot lacks the records that a range repair has removed since.
var errRangeReplaced = errors.New("a damaged key range was replaced during the export")

// RangeRepair replaces one damaged key range with chunks from other copies of the partition.
//
// The store is unchanged until Apply, so it keeps applying the log and exporting its intact records. Replicas that are
// all damaged can therefore repair from each other. One goroutine at a time may use a RangeRepair.
type RangeRepair struct {
	store    *Store
	id       uint64
	keyRange *clusterpb.KeyRange
	// parts is in key order.
	parts     []*rangeRepairPart
	fileCount int
	// replay is nil until the first ReplayWrite.
	replay *resultReplay
}

// rangeRepairPart is every record of keyRange at one index of this group's log.
type rangeRepairPart struct {
	keyRange *clusterpb.KeyRange
	// state is that of this group's store at that index.
	state *clusterpb.StoreState
	// path is the table of the records; "" if there are none.
	path string
	// record is set instead in an overlay, whose parts have one key each.
	record *bulkmoverpb.Mutation
	// changedKeys holds the keys of keyRange that the store has written since.
	changedKeys map[string]bool
}

// NewRangeRepair returns a range repair of keyRange, which must come from ListDamage. The caller must call Close.
func (s *Store) NewRangeRepair(keyRange *clusterpb.KeyRange) *RangeRepair {
	keyRange = &clusterpb.KeyRange{Start: keyRange.Start, End: s.findExciseEnd(keyRange.End)}
	return &RangeRepair{store: s, id: s.lastRangeRepairID.Add(1), keyRange: keyRange}
}

// Close removes the range repair's temporary files.
func (r *RangeRepair) Close() {
	for number := range r.fileCount {
		_ = r.store.engine.fs.Remove(r.getPath(number)) // Pebble has removed those that it ingested.
	}
}

// getPath returns a name that the next Open removes after a crash.
func (r *RangeRepair) getPath(number int) string {
	return r.store.engine.fs.PathJoin(r.store.directory, fmt.Sprintf("%srestore-%d-%d", ingestFilePrefix, r.id, number))
}

func (r *RangeRepair) createFile() (path string, file vfs.File, err error) {
	path = r.getPath(r.fileCount)
	r.fileCount++
	file, err = r.store.engine.fs.Create(path, vfs.WriteCategoryUnspecified)
	r.store.detectMissingDirectory(err)
	return path, file, err
}

// TruncateRange ends the range after the last added chunk, of which there must be one. The key at which that chunk
// ends can remain in the range, and is then still missing.
func (r *RangeRepair) TruncateRange() {
	r.keyRange.End = r.store.findExciseEnd(r.parts[len(r.parts)-1].keyRange.End)
}

// TruncateToFetchedRange is TruncateRange for a range repair that can fetch no further key. It leaves nothing missing,
// and reports whether any of the range remains.
func (r *RangeRepair) TruncateToFetchedRange() (hasRange bool, _ error) {
	for ; len(r.parts) > 0; r.parts = r.parts[:len(r.parts)-1] {
		last := r.parts[len(r.parts)-1]
		if r.TruncateRange(); bytes.Equal(r.keyRange.End, last.keyRange.End) {
			return true, nil
		}
		// The chunk can end directly after its last record instead.
		var end []byte
		if err := r.store.engine.scanTableFile(last.path, func(key, _ []byte, _ bool) { end = getNextKey(key) }); err != nil {
			return false, err
		}
		if end != nil && bytes.Equal(r.store.findExciseEnd(end), end) {
			last.keyRange, r.keyRange.End = &clusterpb.KeyRange{Start: last.keyRange.Start, End: end}, end
			return true, nil
		}
	}
	return false, nil
}

// ListMissingRanges returns the parts of the range that the store covers and no added chunk holds.
func (r *RangeRepair) ListMissingRanges() keyrange.Set {
	if r.isOverlay() {
		return nil
	}
	uncovered := keyrange.Subtract(keyrange.NewFull(), r.store.GetState().Coverage...)
	missing := keyrange.Subtract(keyrange.Set{r.keyRange}, uncovered...)
	for _, part := range r.parts {
		missing = keyrange.Subtract(missing, part.keyRange)
	}
	return missing
}

// GetEnd returns the end of the range.
func (r *RangeRepair) GetEnd() []byte { return r.keyRange.End }

// GetMinIndex returns the oldest index from which the change index can bring a chunk up to date.
func (r *RangeRepair) GetMinIndex() uint64 { return r.store.GetState().ChangeIndexFloor }

// GetMaxIndex returns the highest index of the added chunks.
func (r *RangeRepair) GetMaxIndex() uint64 { return r.getNewestState().GetAppliedIndex() }

func (r *RangeRepair) getNewestState() (newest *clusterpb.StoreState) {
	for _, part := range r.parts {
		if part.state.AppliedIndex > newest.GetAppliedIndex() {
			newest = part.state
		}
	}
	return newest
}

// findPart returns the part whose range holds key, or nil.
func (r *RangeRepair) findPart(key []byte) *rangeRepairPart {
	position := sort.Search(len(r.parts),
		func(position int) bool { return bytes.Compare(r.parts[position].keyRange.Start, key) > 0 }) - 1
	if position < 0 || !keyrange.ContainsKey(keyrange.Set{r.parts[position].keyRange}, key) {
		return nil
	}
	return r.parts[position]
}

// AddChunk adds a chunk within the missing ranges, whose records are those of this group's store in state. It copies
// the file, because a staged file with the same checksum can be a hard link to the damaged table.
func (r *RangeRepair) AddChunk(chunk *clusterpb.Chunk, state *clusterpb.StoreState, path move.PathFunc) error {
	if keyrange.IsEmpty(chunk.Range) || !keyrange.Contains(r.ListMissingRanges(), chunk.Range) {
		return fmt.Errorf("chunk [%q, %q) is outside the ranges that the restore lacks",
			chunk.Range.GetStart(), chunk.Range.GetEnd())
	}
	part := &rangeRepairPart{keyRange: chunk.Range, state: state}
	if chunk.File != nil {
		partPath, file, err := r.createFile()
		if err != nil {
			return err
		}
		part.path = partPath
		copyErr := copyVerifiedFile(file, r.store.engine.fs, path(chunk.File), chunk.File)
		if err := errors.Join(copyErr, file.Sync(), file.Close()); err != nil {
			return &move.FileError{File: chunk.File, Err: err}
		}
	}
	r.parts = append(r.parts, part)
	slices.SortFunc(r.parts, func(a, b *rangeRepairPart) int { return bytes.Compare(a.keyRange.Start, b.keyRange.Start) })
	return nil
}

// NeedsRepair reports whether Apply would now put the store under repair, because a chunk is newer than the store.
func (r *RangeRepair) NeedsRepair() bool { return r.GetMaxIndex() > r.store.GetState().AppliedIndex }

// Apply replaces the range in one atomic and durable step. It refuses while a part of the range is missing, so no
// record is removed without its replacement. Only the store's mutator may call it.
//
// A chunk that is older than the store is first updated with the store's own values of the keys written since. The
// store then has the same records as before the damage, at the same index. If NeedsRepair, the store
// matches no log index afterwards. FinishReplay ends that, or a repair that fetches the changes.
// Either way it requests a rescan, which compares the records with the digest.
func (r *RangeRepair) Apply() error {
	s := r.store
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if state.Repair != nil {
			return fmt.Errorf("restore a key range: %w", storemachine.ErrUnderRepair)
		}
		if missing := r.ListMissingRanges(); len(missing) > 0 {
			return fmt.Errorf("the restore lacks the records from key %q on", missing[0].Start)
		}
		for _, part := range r.parts {
			if !storemachine.HaveSameKeys(state, part.state, part.keyRange) {
				return fmt.Errorf("the store and the chunk from key %q are on different sides of a split", part.keyRange.Start)
			}
		}
		if err := r.collectChangedKeys(); err != nil {
			return err
		}
		var inputs []string
		for _, part := range r.parts {
			if len(part.changedKeys) > 0 && !r.isOverlay() {
				if err := r.updatePart(part); err != nil {
					return err
				}
			}
			if part.path != "" {
				inputs = append(inputs, part.path)
			}
		}
		if r.NeedsRepair() {
			state.Repair = &clusterpb.Checkpoint{
				ChangesThrough: state.AppliedIndex,
				MaxExportIndex: max(state.AppliedIndex, r.GetMaxIndex()),
			}
			state.IsSummaryUnknown = true
		}
		state.PendingRescanCount++
		if r.isOverlay() {
			return r.applyOverlay(state)
		}
		bounds := newDataBounds(r.keyRange.Start, r.keyRange.End)
		return s.replaceSpan(pebble.KeyRange{Start: bounds.LowerBound, End: bounds.UpperBound}, inputs, state)
	})
}

// collectChangedKeys sets changedKeys of every part from the change index.
func (r *RangeRepair) collectChangedKeys() error {
	view, err := r.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	minIndex := view.state.AppliedIndex
	for _, part := range r.parts {
		minIndex, part.changedKeys = min(minIndex, part.state.AppliedIndex), map[string]bool{}
	}
	if minIndex < view.state.ChangeIndexFloor {
		return fmt.Errorf("update a chunk from index %d with floor %d: %w",
			minIndex, view.state.ChangeIndexFloor, storemachine.ErrBelowFloor)
	}
	meter := &pacingMeter{ctx: context.Background(), pacer: pacing.Unlimited{}}
	return view.scanChangeRecords(minIndex, view.state.AppliedIndex, meter, func(record changeRecord) (bool, error) {
		return true, record.visitKeys(func(key []byte, _ int) {
			if part := r.findPart(key); part != nil && record.index > part.state.AppliedIndex {
				part.changedKeys[string(key)] = true
			}
		})
	})
}

// updatePart rewrites the table of part with the store's current values of the changed keys. A point read stops at
// the newest table that has the key, so it does not reach the damaged table that held the older value.
func (r *RangeRepair) updatePart(part *rangeRepairPart) error {
	view, err := r.store.NewExportView()
	if err != nil {
		return err
	}
	defer view.Close()
	return r.rewritePart(part, view)
}

// rewritePart is updatePart with the values of view.
func (r *RangeRepair) rewritePart(part *rangeRepairPart, view *View) error {
	s := r.store
	path, file, err := r.createFile()
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.engine.writerOptions)
	var writeErr, readErr error
	recordCount := 0
	writeRecord := func(key, value []byte) {
		recordCount++
		if writeErr == nil {
			writeErr = writer.Set(encodeDataKey(key), value)
		}
	}
	changedKeys := slices.Sorted(maps.Keys(part.changedKeys))
	// writeChangedKeys writes the changed keys below end, or all of them if end is nil.
	writeChangedKeys := func(end []byte) {
		for readErr == nil && len(changedKeys) > 0 && (end == nil || changedKeys[0] < string(end)) {
			key := []byte(changedKeys[0])
			changedKeys = changedKeys[1:]
			value, isFound, err := view.PeekValue(key)
			if readErr = err; isFound {
				writeRecord(key, value)
			}
		}
	}
	scanErr := s.engine.scanTableFile(part.path, func(key, value []byte, _ bool) {
		writeChangedKeys(key)
		if !part.changedKeys[string(key)] {
			writeRecord(key, value)
		}
	})
	if scanErr != nil {
		// The cause is flattened, because it concerns a temporary file and must not mark the store as damaged.
		scanErr = errors.New(scanErr.Error())
	}
	writeChangedKeys(nil)
	part.path = path
	if recordCount == 0 {
		part.path = ""
	}
	return errors.Join(readErr, scanErr, writeErr, writer.Close())
}

// scanTableFile is scanTable for the file at path. An empty path is a table without entries.
func (e *Engine) scanTableFile(path string, visit func(key, value []byte, isDeleted bool)) error {
	if path == "" {
		return nil
	}
	file, err := e.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return e.scanTable(file, info.Size(), visit)
}

// replaceSpan removes every stored key of span, and ingests the tables at inputs together with state. It does not read
// a table that overlaps span.
func (s *Store) replaceSpan(span pebble.KeyRange, inputs []string, state *clusterpb.StoreState) error {
	statePath := s.getIngestPath(0)
	if err := errors.Join(s.writeStateTable(statePath, state), s.flushDatabase()); err != nil {
		return err
	}
	s.replacementMutex.Lock()
	defer s.replacementMutex.Unlock()
	s.replacementCount.Add(1)
	err := s.publishState(state, func() error {
		return attributeIngestError(ingestAndExcise(s.database, append(inputs, statePath), span))
	})
	if err == nil {
		s.markCurrentStateDurable()
	}
	return err
}
