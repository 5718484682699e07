package partition

import (
	"context"
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const readableChunkBytes = 4 << 20

// ScanReadable visits every record that damage leaves readable, in key order, until ctx ends. It returns nil only if
// they match the view's digest. Otherwise the error names each key range that may lack records.
func (v *View) ScanReadable(ctx context.Context, visit func(key, value []byte)) error {
	visited, gaps, err := v.visitReadable(ctx, pacing.Unlimited{}, visit)
	if err != nil {
		return err
	}
	expected := v.state.Summary
	if visited.HasSameRecords(expected) {
		return nil
	}
	errs := []error{fmt.Errorf("the %d readable records have digest %s, expected %d with digest %s",
		visited.KeyCount, visited.FormatDigest(), expected.KeyCount, expected.FormatDigest())}
	for _, gap := range gaps {
		errs = append(errs, fmt.Errorf("%w: [%q, %q)", ErrRangeDamaged, gap.Start, gap.End))
	}
	return errors.Join(errs...)
}

// ComputeReadableSummary implements move.DamageOmitter. It gives up once a restore makes progress.
func (v *View) ComputeReadableSummary(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error) {
	summary, _, err := v.visitReadable(ctx, unchangedViewPacer{pacer, v}, func(_, _ []byte) {})
	return summary, err
}

// visitReadable returns the summary of the visited records, and the key ranges that may have others.
func (v *View) visitReadable(
	ctx context.Context, pacer pacing.Pacer, visit func(key, value []byte),
) (_ *clusterpb.Summary, gaps keyrange.Set, _ error) {
	var hasher digest.Hasher
	visited := &clusterpb.Summary{}
	visitEntry := func(key, value []byte, isDeleted bool) {
		if !isDeleted && ctx.Err() == nil {
			hasher.HashRecord(key, value).AddTo(visited)
			visit(key, value)
		}
	}
	for start, hasMore := []byte(nil), true; hasMore; hasMore = len(start) > 0 {
		chunk, buffer, err := v.ExportChunk(ctx, &clusterpb.KeyRange{Start: start}, readableChunkBytes, pacer)
		if unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err); isUnreadable {
			for _, record := range unreadable.NewerRecords {
				visitEntry(record.Key, record.Value, record.Delete)
			}
			gaps, start = keyrange.Add(gaps, &clusterpb.KeyRange{Start: start, End: unreadable.NextKey}), unreadable.NextKey
			continue
		}
		if buffer != nil {
			err = v.store.engine.scanTable(buffer, buffer.Size(), visitEntry)
			buffer.Release()
		}
		if err := errors.Join(err, ctx.Err(), v.releaseReplacedTables()); err != nil {
			return nil, nil, err
		}
		start = chunk.Range.End
	}
	return visited, gaps, nil
}
