package partition

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/blocktable"
	"github.com/porchester-graph/bulkmover/move"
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
	builder := v.store.engine.newChunkBuilder()
	defer builder.Discard()
	copier := &chunkCopier{writer: builder.writer, keyRange: chunk.Range, maxBytes: maxBytes}
	if err := v.copyRecords(copier, &pacingMeter{ctx: ctx, pacer: pacer}); err != nil {
		return nil, nil, err
	}
	built, buffer, err := builder.Finish(chunk.Range)
	if err != nil {
		return nil, nil, err
	}
	chunk.File = built.File
	chunk.Summary.Add(built.Summary)
	return chunk, buffer, nil
}

// chunkCopier writes records until the chunk is full, and then lowers keyRange.End.
type chunkCopier struct {
	writer   *blocktable.Writer
	keyRange *clusterpb.KeyRange
	maxBytes int
	// sizeBound is an upper bound on the table's size, refreshed only when it reaches maxBytes.
	sizeBound int
	// contentBytes is about the size of the keys and values so far.
	contentBytes int
}

// reserveBytes reports whether an addition fits into the chunk, and then counts it.
func (c *chunkCopier) reserveBytes(storedBytes, contentBytes int) bool {
	if c.sizeBound+storedBytes > c.maxBytes || c.sizeBound == 0 {
		c.sizeBound = c.writer.EstimateSize()
	}
	if c.sizeBound+storedBytes > c.maxBytes || (c.contentBytes+contentBytes)/maxCompressionFactor > c.maxBytes {
		return false
	}
	c.sizeBound, c.contentBytes = c.sizeBound+storedBytes, c.contentBytes+contentBytes
	return true
}

func (c *chunkCopier) copyRecord(dataKey, value []byte) (bool, error) {
	recordBytes := len(dataKey) + len(value)
	switch {
	case c.reserveBytes(recordBytes+storemachine.RecordOverheadBytes, recordBytes):
	case c.contentBytes == 0:
		c.sizeBound, c.contentBytes = c.maxBytes, recordBytes
	default:
		c.keyRange.End = bytes.Clone(decodeDataKey(dataKey))
		return false, nil
	}
	return true, c.writer.AddRecord(dataKey, value)
}

func (c *chunkCopier) copyBlock(offered *blocktable.Block) (isCopied bool, _ error) {
	if !c.reserveBytes(offered.GetSizes()) {
		return false, nil
	}
	return true, c.writer.AddBlock(offered)
}

// copyRecords passes the records of copier.keyRange to copier. It also lowers the end of that range before a damaged
// block, so that another replica can export from there on.
func (v *View) copyRecords(copier *chunkCopier, meter *pacingMeter) error {
	keyRange, visitor := copier.keyRange, blocktable.Visitor{VisitRecord: copier.copyRecord, TakeBlock: copier.copyBlock}
	for start := keyRange.Start; ; {
		bounds, tolerance := newDataBounds(start, keyRange.End), &damageTolerance{omittedBlocks: v.obsoleteBlocks}
		if err := v.scanRecords(bounds, tolerance, meter, visitor); err != nil {
			return err
		}
		end, hasAdvanced := newDataBounds(nil, keyRange.End).UpperBound, tolerance.isBelowLimit(bounds.LowerBound)
		switch {
		case tolerance.isBelowLimit(end) || bytes.Equal(tolerance.limit, end):
			return meter.chargeRemainder()
		case hasAdvanced && (!v.omitsDamage || v.omittedBlockCount >= maxSkippedBlockCount):
			keyRange.End = bytes.Clone(decodeDataKey(tolerance.limit))
			return meter.chargeRemainder()
		case hasAdvanced || v.omitsDamage && len(tolerance.failedBlocks) > 0 && v.omittedBlockCount < maxOmittedBlockCount:
			v.obsoleteBlocks = newBlockSet(v.obsoleteBlocks, tolerance.failedBlocks)
			start, v.omittedBlockCount = decodeDataKey(tolerance.limit), v.omittedBlockCount+len(tolerance.failedBlocks)
		default:
			return v.describeUnreadableKeys(&clusterpb.KeyRange{Start: start, End: keyRange.End}, tolerance.failedBlocks, meter)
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
