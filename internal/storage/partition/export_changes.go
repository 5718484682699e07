package partition

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	maxChangeBatchKeys = 32 << 10
	MaxInlineBytes     = 256 << 10
	// The search of a backlog for rewritten keys may read this much more than the values that it saves.
	lookaheadAllowanceBytes = 256 << 10
)

// errValuesGrew means that the current values of a batch's keys exceed its size limit.
var errValuesGrew = errors.New("change batch exceeds its size limit")

// changedKeys is the set of keys written in a range of log indexes.
type changedKeys struct {
	// recordBytes maps a key to the size of the last record that was written to it in the range.
	recordBytes map[string]int
	// totalBytes is the sum of recordBytes.
	totalBytes int
}

func (c *changedKeys) addKey(key []byte, valueBytes int) {
	recordBytes := len(key) + valueBytes + recordOverheadBytes
	if previousBytes := c.recordBytes[string(key)]; previousBytes != recordBytes {
		c.totalBytes += recordBytes - previousBytes
		c.recordBytes[string(key)] = recordBytes
	}
}

func (c *changedKeys) removeKey(key []byte) {
	c.totalBytes -= c.recordBytes[string(key)]
	delete(c.recordBytes, string(key))
}

// ExportChanges builds the change batch that starts after request.From. It ends at the snapshot, or at
// request.MaxThrough unless that is 0, or with the log entry that reaches maxBytes or maxChangeBatchKeys.
// Values that have grown since that entry can add up to maxBytes more, and the write results up to about 8 MiB. The
// buffer is nil if the file is absent or inline; otherwise the caller must release it.
func (v *View) ExportChanges(
	ctx context.Context, request *clusterpb.ExportRequest_Changes, maxBytes int, pacer pacing.Pacer,
) (*clusterpb.ChangeBatch, *Buffer, error) {
	state, from, maxThrough, bounds :=
		v.state, request.From, request.MaxThrough, storemachine.SnapshotBounds(request.SnapshotBounds)
	batch := &clusterpb.ChangeBatch{
		From: from, Through: state.AppliedIndex, SnapshotIndex: state.AppliedIndex, ExporterSummary: state.Summary,
	}
	if maxThrough != 0 {
		batch.Through = min(maxThrough, state.AppliedIndex)
	}
	switch {
	case state.Repair != nil:
		return nil, nil, fmt.Errorf("export changes: %w", storemachine.ErrUnderRepair)
	case from < state.ChangeIndexFloor:
		return nil, nil, fmt.Errorf("export changes after index %d with floor %d: %w",
			from, state.ChangeIndexFloor, ErrBelowFloor)
	case from > batch.Through:
		return nil, nil, fmt.Errorf("export changes: from %d is above max_through %d or the applied index %d",
			from, maxThrough, state.AppliedIndex)
	}
	meter := &pacingMeter{ctx: ctx, pacer: pacer}
	keys, hasBacklog := &changedKeys{recordBytes: make(map[string]int)}, false
	err := v.scanChangeRecords(from, batch.Through, meter, func(record changeRecord) (bool, error) {
		if keys.totalBytes > 0 && (keys.totalBytes >= maxBytes || len(keys.recordBytes) >= maxChangeBatchKeys) {
			batch.Through, hasBacklog = record.index-1, true
			return false, nil
		}
		return true, record.visitKeys(func(key []byte, valueBytes int) {
			if !bounds.ContainsWrite(key, record.index) {
				keys.addKey(key, valueBytes)
			}
		})
	})
	if err == nil && hasBacklog {
		err = v.omitRewrittenKeys(keys, batch.Through, lookaheadAllowanceBytes, meter)
	}
	if err != nil {
		return nil, nil, err
	}
	batch.SnapshotBounds = bounds.SelectForBatch(from, batch.Through)
	batch.ResultsFrom = storemachine.GetResultsFrom(state.Summary.Results, request.ResultsFrom)
	segment, err := v.exportResults(batch.ResultsFrom, meter)
	if err != nil {
		return nil, nil, err
	}
	var buffer *Buffer
	batch.File, buffer, err = v.buildChangeFile(segment, keys, maxBytes, meter)
	if errors.Is(err, errValuesGrew) {
		// The remaining keys have exactly the sizes that the change index lists.
		if err = v.omitRewrittenKeys(keys, batch.Through, math.MaxInt, meter); err == nil {
			batch.File, buffer, err = v.buildChangeFile(segment, keys, maxBytes, meter)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return batch, buffer, nil
}

// omitRewrittenKeys removes the keys that are written again after through, which a later batch carries. It stops
// once it has read allowanceBytes more than it has removed. See journal/omitted-writes.md.
func (v *View) omitRewrittenKeys(keys *changedKeys, through uint64, allowanceBytes int, meter *pacingMeter) error {
	initialBytes, scannedBytes := keys.totalBytes, 0
	return v.scanChangeRecords(through, v.state.AppliedIndex, meter, func(record changeRecord) (bool, error) {
		err := record.visitKeys(func(key []byte, _ int) {
			scannedBytes += len(key) + recordOverheadBytes
			keys.removeKey(key)
		})
		return keys.totalBytes > 0 && scannedBytes-(initialBytes-keys.totalBytes) < allowanceBytes, err
	})
}

// scanChangeRecords visits the change records in (from, through] until visit returns false.
func (v *View) scanChangeRecords(
	from, through uint64, meter *pacingMeter, visit func(changeRecord) (bool, error),
) error {
	return v.scanBounds(newChangeBounds(from, through), nil, func(key, value []byte) (bool, error) {
		record, err := decodeChangeRecord(key, value)
		if err == nil {
			err = meter.addBytes(len(key) + len(value))
		}
		if err != nil {
			return false, err
		}
		return visit(record)
	})
}

// buildChangeFile writes a segment of write results, which may be empty, and the current value or a deletion for
// each key. It returns errValuesGrew if the values exceed the listed sizes by more than maxGrowthBytes.
func (v *View) buildChangeFile(
	segment []byte, keys *changedKeys, maxGrowthBytes int, meter *pacingMeter,
) (*clusterpb.File, *Buffer, error) {
	if len(segment) == 0 && len(keys.recordBytes) == 0 {
		return nil, nil, meter.chargeRemainder()
	}
	builder := v.store.engine.newTableBuilder()
	defer builder.discard()
	if len(segment) > 0 {
		if err := builder.writer.Set(resultLowerBound, segment); err != nil {
			return nil, nil, err
		}
	}
	growthBytes := -keys.totalBytes
	for _, key := range slices.Sorted(maps.Keys(keys.recordBytes)) {
		value, found, err := v.seekRecord([]byte(key))
		if err != nil {
			return nil, nil, err
		}
		if growthBytes += len(key) + len(value) + recordOverheadBytes; growthBytes > max(maxGrowthBytes, 0) {
			return nil, nil, errValuesGrew
		}
		if err := meter.addBytes(len(key) + len(value)); err != nil {
			return nil, nil, err
		}
		if found {
			err = builder.writer.Set(v.dataKey, value)
		} else {
			err = builder.writer.Delete(v.dataKey)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if err := meter.chargeRemainder(); err != nil {
		return nil, nil, err
	}
	file, buffer, err := builder.finish()
	if err != nil || file.Size > MaxInlineBytes {
		return file, buffer, err
	}
	file.InlineData = buffer.TakeBytes()
	return file, nil, nil
}
