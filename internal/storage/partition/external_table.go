package partition

import (
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/blocktable"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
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
func ScanExternalTable(source io.ReaderAt, size int64, visit func(key, value []byte, isDeleted bool) error) error {
	return scanExternalEntries(tableInput{source, size}, nil, &clusterpb.KeyRange{}, func(dataKey, value []byte, isDeleted bool) error {
		if err := bulkmoverpb.ValidateRecord(decodeDataKey(dataKey), value); err != nil {
			return err
		}
		return visit(decodeDataKey(dataKey), value, isDeleted)
	})
}

// ScanExternalChunk is ScanExternalTable for the file of a chunk with keyRange, which has no deletions.
func ScanExternalChunk(source io.ReaderAt, size int64, keyRange *clusterpb.KeyRange, visit func(key, value []byte) error) error {
	return scanChunkRecords(tableInput{source, size}, nil, keyRange, visit)
}

func scanChunkRecords(input tableInput, blockSizes []uint32, keyRange *clusterpb.KeyRange, visit func(key, value []byte) error) error {
	return scanExternalEntries(input, blockSizes, keyRange, func(dataKey, value []byte, isDeleted bool) error {
		key := decodeDataKey(dataKey)
		if isDeleted {
			return fmt.Errorf("table entry %.64q is not a record in [%.64q, %.64q)", key, keyRange.GetStart(), keyRange.GetEnd())
		}
		if err := bulkmoverpb.ValidateRecord(key, value); err != nil {
			return err
		}
		return visit(key, value)
	})
}

// scanExternalEntries first reads the blocks of blockSizes in order. It uses Pebble's reader only for the table's metadata,
// because that is slower for entries.
func scanExternalEntries(
	input tableInput, blockSizes []uint32, keyRange *clusterpb.KeyRange, visit func(dataKey, value []byte, isDeleted bool) error,
) (err error) {
	defer func() {
		// Pebble trusts the structure of a block that has a valid checksum.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the table is malformed: %v", cause)
		}
	}()
	bounds := newDataBounds(keyRange.GetStart(), keyRange.GetEnd())
	scanner := blocktable.NewScanner(input.source, input.size, bounds.LowerBound, bounds.UpperBound, visit)
	defer scanner.Close()
	if err := scanner.ScanLeadingBlocks(blockSizes); err != nil {
		return err
	}
	reader, err := getTableEngine().openTableReader(input)
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.Attributes&^sstable.AttributeTwoLevelIndex != sstable.AttributePointKeys {
		return fmt.Errorf("the table has the attributes %s, expected only point keys", reader.Attributes)
	}
	return scanner.ScanRemainingBlocks()
}

// ComputeChunkSummary checks the file of a chunk with keyRange as ScanExternalChunk does, and returns the summary of its
// records. It is a bulk.ChunkSummarizer.
func ComputeChunkSummary(
	ctx context.Context, content move.Content, blockSizes []uint32, keyRange *clusterpb.KeyRange, pacer pacing.Pacer,
) (*clusterpb.Summary, error) {
	var digests digest.Batch
	var unmeteredBytes int
	summary, meter := &clusterpb.Summary{}, &pacingMeter{ctx: ctx, pacer: pacer}
	err := scanChunkRecords(tableInput{meteredReader{content, meter}, content.Size()}, blockSizes, keyRange, func(key, value []byte) error {
		digests.AddRecord(key, value)
		if unmeteredBytes += len(key) + len(value); unmeteredBytes < yieldStepBytes {
			return nil
		}
		byteCount := unmeteredBytes
		unmeteredBytes = 0
		return meter.addWork(byteCount)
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
