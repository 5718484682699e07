package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// This file reads transfer files without a store, as backups and bulk loads do.

// getTableEngine returns an engine that has only the options of tables. It cannot open a store.
var getTableEngine = sync.OnceValue(func() *Engine {
	engine := &Engine{fs: vfs.Default}
	engine.initializeOptions()
	return engine
})

// ScanExternalTable visits the records and deletions of a transfer file from outside the cluster, in key order. It
// fails for a table that no exporter could have built. The key and value are valid only during the call.
func ScanExternalTable(source io.ReaderAt, size int64, visit func(key, value []byte, isDeleted bool) error) (err error) {
	defer func() {
		// Pebble trusts the structure of a block that has a valid checksum.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the table is malformed: %v", cause)
		}
	}()
	reader, err := getTableEngine().openTableReader(tableInput{source, size})
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.Attributes&^sstable.AttributeTwoLevelIndex != sstable.AttributePointKeys {
		return fmt.Errorf("the table has the attributes %s, expected only point keys", reader.Attributes)
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	return errors.Join(visitExternalEntries(iterator, visit), iterator.Close())
}

func visitExternalEntries(iterator sstable.Iterator, visit func(key, value []byte, isDeleted bool) error) error {
	var previousKey []byte
	for entry := iterator.First(); entry != nil; entry = iterator.Next() {
		value, _, err := entry.Value(nil)
		if err != nil {
			return err
		}
		key, isDeleted := entry.K.UserKey, entry.Kind() == pebble.InternalKeyKindDelete
		switch {
		case len(key) == 0 || key[0] != dataPrefix || entry.SeqNum() != 0 || !isDeleted && entry.Kind() != pebble.InternalKeyKindSet:
			return fmt.Errorf("table entry %.64q of kind %s is not a record or a deletion", key, entry.Kind())
		case bytes.Compare(key, previousKey) <= 0:
			return fmt.Errorf("table entry %.64q follows %.64q", key, previousKey)
		}
		previousKey = append(previousKey[:0], key...)
		if err := bulkmoverpb.ValidateRecord(decodeDataKey(key), value); err != nil {
			return err
		}
		if err := visit(decodeDataKey(key), value, isDeleted); err != nil {
			return err
		}
	}
	return iterator.Error()
}

// ScanExternalChunk is ScanExternalTable for the file of a chunk with keyRange, which has no deletions.
func ScanExternalChunk(source io.ReaderAt, size int64, keyRange *clusterpb.KeyRange, visit func(key, value []byte) error) error {
	bounds := keyrange.Set{keyRange}
	return ScanExternalTable(source, size, func(key, value []byte, isDeleted bool) error {
		if isDeleted || !keyrange.ContainsKey(bounds, key) {
			return fmt.Errorf("table entry %.64q is not a record in [%.64q, %.64q)", key, keyRange.Start, keyRange.End)
		}
		return visit(key, value)
	})
}

// ComputeChunkSummary checks the file of a chunk with keyRange as ScanExternalChunk does, and returns the summary of its
// records.
func ComputeChunkSummary(
	ctx context.Context, content *move.Buffer, keyRange *clusterpb.KeyRange, pacer pacing.Pacer,
) (*clusterpb.Summary, error) {
	var digests digest.Batch
	summary, meter := &clusterpb.Summary{}, &pacingMeter{ctx: ctx, pacer: pacer}
	err := ScanExternalChunk(meteredReader{content, meter}, content.Size(), keyRange, func(key, value []byte) error {
		digests.AddRecord(key, value)
		return meter.addWork(len(key) + len(value))
	})
	digests.AddTo(summary)
	return summary, err
}

// meteredReader charges the bytes of a file as an export does.
type meteredReader struct {
	source io.ReaderAt
	meter  *pacingMeter
}

func (r meteredReader) ReadAt(output []byte, offset int64) (int, error) {
	if err := r.meter.addRead(len(output)); err != nil {
		return 0, err
	}
	return r.source.ReadAt(output, offset)
}
