package partition

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// Pebble ingests only tables without sequence numbers, so the upper store of a merge cannot give its own. It exports one
// snapshot as chunks instead, and then follows its change index in memory. Both are compared with its digest.

const (
	// mergeChunkBytes is the size of a compacted table.
	mergeChunkBytes = 16 << 20
	// maxMergeChangeBytes bounds the changes since the snapshot, and with them the memory and the pause of a merge.
	maxMergeChangeBytes = 32 << 20
	// mergeChangeOverheadBytes is about the memory of a change besides its key and value.
	mergeChangeOverheadBytes = 96
	mergeWriteBytes          = 256 << 10
)

// mergePreparation implements move.Preparation.
type mergePreparation struct {
	store *Store
	// base is the snapshot, or nil before the first Advance. paths holds its records below nextKey, or all if isExported.
	base       *View
	paths      []string
	nextKey    []byte
	isExported bool
	// changes holds the value, as of state, of each key that was written after base.
	changes     map[string]mergeChange
	changeBytes int
	state       *clusterpb.StoreState
	// summary is computed from the files and the changes.
	summary *clusterpb.Summary
	// err is permanent.
	err error
}

type mergeChange struct {
	value  []byte
	digest digest.Record
}

// Advance starts again if a split, a merge or a range repair has replaced records since the snapshot. A replica that is behind
// its log can apply an earlier split or merge at any time.
func (p *mergePreparation) Advance(ctx context.Context, readPacer, writePacer pacing.Pacer) error {
	for {
		err := p.advanceFromSnapshot(ctx, readPacer, writePacer)
		if p.base == nil || p.base.replacementCount == p.store.replacementCount.Load() && !errors.Is(err, errRangeReplaced) {
			return err
		}
		p.Close()
		*p = mergePreparation{store: p.store}
	}
}

func (p *mergePreparation) openView() (*View, error) {
	p.store.mergeMutex.Lock()
	defer p.store.mergeMutex.Unlock()
	return p.store.NewExportView()
}

func (p *mergePreparation) advanceFromSnapshot(ctx context.Context, readPacer, writePacer pacing.Pacer) (err error) {
	if p.base == nil {
		if p.base, err = p.openView(); err != nil {
			return err
		}
		p.state, p.summary, p.changes = p.base.state, &clusterpb.Summary{}, map[string]mergeChange{}
	}
	for !p.isExported {
		if err := p.exportNextChunk(ctx, readPacer, writePacer); err != nil {
			return err
		}
	}
	if p.err == nil {
		p.err = p.addChanges()
	}
	return p.err
}

func (p *mergePreparation) exportNextChunk(ctx context.Context, readPacer, writePacer pacing.Pacer) error {
	chunk, buffer, err := p.base.ExportChunk(ctx, &clusterpb.KeyRange{Start: p.nextKey}, mergeChunkBytes, readPacer)
	if err != nil {
		return err
	}
	if buffer != nil {
		defer buffer.Release()
		// An open removes the files with this prefix.
		path := p.store.engine.fs.PathJoin(p.store.directory, fmt.Sprintf("%smerge-%d", ingestFilePrefix, p.store.lastRangeRepairID.Add(1)))
		if err := writeBuffer(ctx, p.store.engine.fs, path, buffer, writePacer); err != nil {
			return errors.Join(err, ignoreNotExist(p.store.engine.fs.Remove(path)))
		}
		p.paths = append(p.paths, path)
	}
	p.summary.Add(chunk.Summary)
	p.nextKey, p.isExported = chunk.Range.End, len(chunk.Range.End) == 0
	return nil
}

// writeBuffer writes a durable file. It starts the writeback of each block, so that the sync does not stall the disk.
func writeBuffer(ctx context.Context, fileSystem vfs.FS, path string, buffer *move.Buffer, pacer pacing.Pacer) (err error) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	block := make([]byte, mergeWriteBytes)
	for offset := int64(0); offset < buffer.Size(); offset += mergeWriteBytes {
		byteCount := min(mergeWriteBytes, buffer.Size()-offset)
		if err := pacer.Wait(ctx, int(byteCount)); err != nil {
			return err
		}
		if _, err := io.ReadFull(io.NewSectionReader(buffer, offset, byteCount), block[:byteCount]); err != nil {
			return err
		}
		if _, err := file.Write(block[:byteCount]); err != nil {
			return err
		}
		if _, err := file.SyncTo(offset + byteCount); err != nil {
			return err
		}
	}
	return file.Sync()
}

// addChanges brings changes, summary and state up to the store's present state. The writes bound its work, so it is not paced.
func (p *mergePreparation) addChanges() error {
	if p.store.GetState().AppliedIndex != p.state.AppliedIndex {
		view, err := p.openView()
		if err != nil {
			return err
		}
		defer view.Close()
		if view.state.Repair != nil {
			return storemachine.ErrUnderRepair
		}
		if view.state.SplitIndex != p.state.SplitIndex {
			return errRangeReplaced
		}
		if view.state.ChangeIndexFloor > p.state.AppliedIndex {
			return errTooManyMergeChanges
		}
		if err := p.readChanges(view); err != nil {
			return err
		}
		p.state = view.state
	}
	if !p.state.Summary.IsProvisional() && !p.summary.HasSameRecords(p.state.Summary) {
		return fmt.Errorf("%w: the copy for a merge has digest %s, and its store %s",
			storemachine.ErrDigestMismatch, p.summary.FormatDigest(), p.state.Summary.FormatDigest())
	}
	return nil
}

var errTooManyMergeChanges = fmt.Errorf("over %d MiB of the upper range's records changed while it was copied; "+
	"merge it when it has fewer writes", maxMergeChangeBytes>>20)

func (p *mergePreparation) readChanges(view *View) error {
	meter := &pacingMeter{ctx: context.Background(), pacer: pacing.Unlimited{}}
	// A key is read once, however often it was written. The set has no more keys than changes.
	isRead := map[string]bool{}
	return view.scanChangeRecords(p.state.AppliedIndex, view.state.AppliedIndex, meter, func(record changeRecord) (_ bool, err error) {
		listErr := record.visitKeys(func(key []byte, _ int) {
			if err == nil && !isRead[string(key)] {
				isRead[string(key)], err = true, p.readChange(view, key)
			}
		})
		return true, errors.Join(err, listErr)
	})
}

func (p *mergePreparation) readChange(view *View, key []byte) error {
	previous, isListed := p.changes[string(key)]
	if !isListed {
		value, isFound, err := p.base.PeekValue(key)
		if err != nil {
			return err
		}
		if p.changeBytes += len(key) + mergeChangeOverheadBytes; isFound {
			previous.digest = digest.HashRecord(key, value)
		}
	}
	value, isFound, err := view.Get(key)
	if err != nil {
		return err
	}
	change := mergeChange{value: value}
	if isFound {
		change.digest = digest.HashRecord(key, value)
	}
	previous.digest.SubtractFrom(p.summary)
	change.digest.AddTo(p.summary)
	p.changes[string(key)] = change
	if p.changeBytes += len(value) - len(previous.value); p.changeBytes > maxMergeChangeBytes {
		return errTooManyMergeChanges
	}
	return nil
}

func (p *mergePreparation) Close() {
	for _, path := range p.paths {
		if err := ignoreNotExist(p.store.engine.fs.Remove(path)); err != nil {
			p.store.logger.Warn("removing a file of a merge failed; the next start tries again", "error", err)
		}
	}
	if p.base != nil {
		p.base.Close()
	}
	p.paths, p.changes = nil, nil
}
