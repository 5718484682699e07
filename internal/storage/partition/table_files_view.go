package partition

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// tableFilesView exports chunks from the table files of a store that Pebble cannot open.
//
// Only the manifest orders ingested tables, and says which tables or parts of them are obsolete. So the view guesses:
// the higher sequence number wins, and then the newer file. Its chunks are candidates, which their receiver verifies.
type tableFilesView struct {
	// store has no database.
	store *Store
}

func (v tableFilesView) GetState() *clusterpb.StoreState { return v.store.GetState() }
func (tableFilesView) Close()                            {}

func (tableFilesView) ExportChanges(
	context.Context, *clusterpb.ExportRequest_Changes, int, pacing.Pacer,
) (*clusterpb.ChangeBatch, *move.Buffer, error) {
	return nil, nil, ErrDamaged
}

func (tableFilesView) ComputeSummary(context.Context, pacing.Pacer) (*clusterpb.Summary, error) {
	return nil, ErrDamaged
}

func (v tableFilesView) ExportChunk(
	ctx context.Context, keyRange *clusterpb.KeyRange, maxBytes int, pacer pacing.Pacer,
) (*clusterpb.Chunk, *move.Buffer, error) {
	engine := v.store.engine
	chunk, chunkErr := storemachine.NewChunk(v.GetState(), keyRange)
	names, err := engine.fs.List(v.store.directory)
	if err := errors.Join(chunkErr, err); err != nil {
		return nil, nil, err
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(b)-len(a), cmp.Compare(b, a)) })
	merger, meter := newRecordMerger(chunk.Range, min(maxBytes, mergedChunkBytes)), &pacingMeter{ctx: ctx, pacer: pacer}
	for _, name := range names {
		if !isTableName(name) {
			continue
		}
		// Damage only ends its table.
		readBytes, err := v.mergeTable(engine.fs.PathJoin(v.store.directory, name), merger)
		if isResourceError(err) {
			return nil, nil, err
		}
		if err := errors.Join(ctx.Err(), meter.addBytes(readBytes)); err != nil {
			return nil, nil, err
		}
	}
	builder := engine.newTableBuilder()
	defer builder.discard()
	if chunk.Summary, err = merger.writeRecords(builder.writer); err != nil {
		return nil, nil, err
	}
	var buffer *move.Buffer
	if chunk.Range = merger.keyRange; chunk.Summary.KeyCount > 0 {
		chunk.File, buffer, err = builder.finish()
	}
	return chunk, buffer, err
}

func (v tableFilesView) mergeTable(path string, merger *recordMerger) (readBytes int, _ error) {
	file, err := checkedFS{FS: v.store.engine.fs, store: v.store}.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	err = v.store.engine.inspectTable(file, info.Size(), func(iterator sstable.Iterator) error {
		entry := iterator.SeekGE(encodeDataKey(merger.keyRange.Start), 0)
		for ; entry != nil && entry.K.UserKey[0] == dataPrefix; entry = iterator.Next() {
			value, _, err := entry.Value(nil)
			isSet := entry.Kind() == pebble.InternalKeyKindSet || entry.Kind() == pebble.InternalKeyKindSetWithDelete
			record := mergedRecord{value: value, isDeleted: !isSet, version: uint64(entry.SeqNum())}
			if readBytes += len(entry.K.UserKey) + len(value); err != nil || !merger.addRecord(decodeDataKey(entry.K.UserKey), record) {
				return err
			}
		}
		return iterator.Error()
	})
	return readBytes, err
}
