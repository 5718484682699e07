package partition

import (
	"context"
	"math"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// ExportChanges implements move.View. The write results add up to about 8 MiB to the batch's file.
func (v *View) ExportChanges(
	ctx context.Context, request *clusterpb.ExportRequest_Changes, maxBytes int, pacer pacing.Pacer,
) (*clusterpb.ChangeBatch, *move.Buffer, error) {
	v.store.deferral.renewAt(time.Now())
	meter := &pacingMeter{ctx: ctx, pacer: pacer}
	if v.omitsDamage {
		return v.exportReadableResults(request.ResultsFrom, meter)
	}
	scan := func(from, through uint64, visit func(index uint64, key []byte, valueBytes int) bool) error {
		return v.scanChangeRecords(from, through, meter, func(record changeRecord) (bool, error) {
			hasMore := true
			err := record.visitKeys(func(key []byte, valueBytes int) {
				hasMore = hasMore && visit(record.index, key, valueBytes)
			})
			return hasMore, err
		})
	}
	var buffer *move.Buffer
	build := func(batch *clusterpb.ChangeBatch, keys []string, maxBytes int) error {
		segment, err := v.exportResults(batch.ResultsFrom, v.state.Summary.Results.GetEnd(), meter)
		if err == nil {
			buffer, err = v.buildChangeFile(batch, segment, keys, maxBytes, meter)
		}
		return err
	}
	batch, err := storemachine.BuildChangeBatch(v.state, request, maxBytes, scan, build)
	return batch, buffer, err
}

// exportReadableResults returns a batch with only the write results after position from, up to the first that is unreadable.
// It needs no log index, which a store under repair does not report, and no end of the results, which a superseded store lacks.
func (v *View) exportReadableResults(from uint64, meter *pacingMeter) (*clusterpb.ChangeBatch, *move.Buffer, error) {
	batch := &clusterpb.ChangeBatch{ResultsFrom: max(from, v.state.Summary.Results.GetFloor())}
	segment, err := v.exportResults(batch.ResultsFrom, math.MaxUint64, meter)
	if err != nil {
		return nil, nil, err
	}
	buffer, err := v.buildChangeFile(batch, segment, nil, 0, meter)
	return batch, buffer, err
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
// each key. It sets batch.File and batch.LogicalBytes, or returns storemachine.ErrValuesGrew if those records
// exceed maxBytes.
func (v *View) buildChangeFile(
	batch *clusterpb.ChangeBatch, segment []byte, keys []string, maxBytes int, meter *pacingMeter,
) (buffer *move.Buffer, err error) {
	batch.LogicalBytes = 0
	if len(segment) == 0 && len(keys) == 0 {
		return nil, meter.chargeRemainder()
	}
	builder := v.store.engine.newTableBuilder()
	defer builder.discard()
	if len(segment) > 0 {
		if err := builder.writer.Set(resultLowerBound, segment); err != nil {
			return nil, err
		}
	}
	var dataKey []byte
	err = v.visitRecords(keys, meter, func(key string, value []byte, isFound bool) error {
		if maxBytes -= len(key) + len(value) + storemachine.RecordOverheadBytes; maxBytes < 0 {
			return storemachine.ErrValuesGrew
		}
		batch.LogicalBytes += uint64(len(key) + len(value))
		if dataKey = appendDataKey(dataKey[:0], []byte(key)); isFound {
			return builder.writer.Set(dataKey, value)
		}
		return builder.writer.Delete(dataKey)
	})
	if err != nil {
		return nil, err
	}
	if err := meter.chargeRemainder(); err != nil {
		return nil, err
	}
	batch.File, buffer, err = builder.finish()
	return buffer, err
}
