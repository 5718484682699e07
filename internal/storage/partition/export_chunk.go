package partition

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// maxCompressionFactor bounds a chunk's keys and values relative to the limit on its file, and so the time for
// which its export holds a snapshot.
const maxCompressionFactor = 8

// maxOmittedBlockCount bounds the attempts of an export that omits damage.
const maxOmittedBlockCount = 4096

// maxSkippedBlockCount bounds the damaged blocks that one export passes. Without that, each would cost its caller a request.
const maxSkippedBlockCount = 256

// ExportChunk builds the chunk that starts at keyRange.Start. It ends before keyRange.End if the
// file would exceed about maxBytes, with at least one record, or else before a damaged block. The buffer
// is nil if the chunk has no record; otherwise the caller must release it.
func (v *View) ExportChunk(
	ctx context.Context, keyRange *clusterpb.KeyRange, maxBytes int, pacer pacing.Pacer,
) (*clusterpb.Chunk, *move.Buffer, error) {
	chunk, err := storemachine.NewChunk(v.state, keyRange)
	if err != nil {
		return nil, nil, err
	}
	v.store.deferral.renewAt(time.Now())
	builder := v.store.engine.newTableBuilder()
	defer builder.discard()
	recordCount, err := v.copyRecords(builder, chunk.Range, maxBytes, &pacingMeter{ctx: ctx, pacer: pacer})
	if err != nil {
		return nil, nil, err
	}
	if recordCount == 0 {
		return chunk, nil, nil
	}
	var buffer *move.Buffer
	if chunk.File, buffer, err = builder.finish(); err != nil {
		return nil, nil, err
	}
	var hasher digest.Hasher
	err = v.store.engine.scanTable(buffer, buffer.Size(), func(key, value []byte, _ bool) {
		hasher.HashRecord(key, value).AddTo(chunk.Summary)
	})
	if err != nil {
		buffer.Release()
		return nil, nil, fmt.Errorf("read back chunk [%q, %q): %w", chunk.Range.Start, chunk.Range.End, err)
	}
	return chunk, buffer, nil
}

// copyRecords writes the records of keyRange to builder. If it stops early, it lowers keyRange.End. It stops at
// maxBytes, and before a damaged block, so that another replica can export from there on.
func (v *View) copyRecords(
	builder *tableBuilder, keyRange *clusterpb.KeyRange, maxBytes int, meter *pacingMeter,
) (recordCount int, err error) {
	// sizeBound is an upper bound on the table's size, refreshed only when it reaches maxBytes.
	sizeBound, logicalBytes := 0, 0
	copyRecord := func(dataKey, value []byte) (bool, error) {
		recordBytes := len(dataKey) + len(value)
		if sizeBound += recordBytes + storemachine.RecordOverheadBytes; sizeBound > maxBytes {
			sizeBound = int(builder.writer.Raw().EstimatedSize()) + recordBytes + storemachine.RecordOverheadBytes
		}
		if logicalBytes += recordBytes; recordCount > 0 &&
			(sizeBound > maxBytes || logicalBytes/maxCompressionFactor > maxBytes) {
			keyRange.End = bytes.Clone(decodeDataKey(dataKey))
			return false, nil
		}
		if err := meter.addBytes(len(value)); err != nil {
			return false, err
		}
		recordCount++
		return true, builder.writer.Set(dataKey, value)
	}
	for start := keyRange.Start; ; {
		bounds, tolerance := newDataBounds(start, keyRange.End), &damageTolerance{omittedBlocks: v.obsoleteBlocks}
		if err := v.scanUncached(bounds, tolerance, meter, copyRecord); err != nil {
			return 0, err
		}
		end, hasAdvanced := newDataBounds(nil, keyRange.End).UpperBound, tolerance.isBelowLimit(bounds.LowerBound)
		switch {
		case tolerance.isBelowLimit(end) || bytes.Equal(tolerance.limit, end):
			return recordCount, meter.chargeRemainder()
		case hasAdvanced && (!v.omitsDamage || v.omittedBlockCount >= maxSkippedBlockCount):
			keyRange.End = bytes.Clone(decodeDataKey(tolerance.limit))
			return recordCount, meter.chargeRemainder()
		case hasAdvanced || v.omitsDamage && len(tolerance.failedBlocks) > 0 && v.omittedBlockCount < maxOmittedBlockCount:
			v.obsoleteBlocks = newBlockSet(v.obsoleteBlocks, tolerance.failedBlocks)
			start, v.omittedBlockCount = decodeDataKey(tolerance.limit), v.omittedBlockCount+len(tolerance.failedBlocks)
		default:
			return 0, v.describeUnreadableKeys(&clusterpb.KeyRange{Start: start, End: keyRange.End}, tolerance.failedBlocks, meter)
		}
	}
}

// SplitRange divides the start of keyRange into 1 to maxCount contiguous ranges of about targetBytes
// of tables each. It reads only table metadata, so it ignores records in memtables.
func (s *Store) SplitRange(
	keyRange *clusterpb.KeyRange, targetBytes uint64, maxCount int,
) ([]*clusterpb.KeyRange, error) {
	if err := s.acquire(); err != nil {
		return nil, err
	}
	defer s.release()
	bounds := newDataBounds(keyRange.GetStart(), keyRange.GetEnd())
	levels, err := s.database.SSTables(pebble.WithKeyRangeFilter(bounds.LowerBound, bounds.UpperBound))
	if err != nil {
		return nil, s.classifyError(err)
	}
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int {
		return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey)
	})
	var ranges []*clusterpb.KeyRange
	start, rangeBytes := keyRange.GetStart(), uint64(0)
	for _, table := range tables {
		firstKey := table.Smallest.UserKey
		if !isWithinBounds(firstKey, bounds) {
			// The table starts before the range. Counting all of it would repeat for every call.
			continue
		}
		if rangeBytes > 0 && rangeBytes+table.Size/2 > targetBytes &&
			bytes.Compare(decodeDataKey(firstKey), start) > 0 {
			end := bytes.Clone(decodeDataKey(firstKey))
			if ranges = append(ranges, &clusterpb.KeyRange{Start: start, End: end}); len(ranges) >= maxCount {
				return ranges, nil
			}
			start, rangeBytes = end, 0
		}
		rangeBytes += table.Size
	}
	return append(ranges, &clusterpb.KeyRange{Start: start, End: keyRange.GetEnd()}), nil
}
