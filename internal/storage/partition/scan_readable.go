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
// they match the view's digest, or no key range is damaged while that is provisional. Otherwise the error names each key range that may lack records.
func (v *View) ScanReadable(ctx context.Context, visit func(key, value []byte)) error {
	scan := &readableScan{ctx: ctx, view: v, pacer: pacing.Unlimited{}, visit: visit}
	for start, hasMore := []byte(nil), true; hasMore; hasMore = len(start) > 0 {
		var err error
		if start, err = scan.scanStart(&clusterpb.KeyRange{Start: start}); err != nil {
			return err
		}
	}
	visited, expected := &scan.visited, v.state.Summary
	if visited.HasSameRecords(expected) || expected.IsProvisional() && len(scan.gaps) == 0 {
		return nil
	}
	errs := []error{fmt.Errorf("the %d readable records have digest %s, expected %d with digest %s",
		visited.KeyCount, visited.FormatDigest(), expected.KeyCount, expected.FormatDigest())}
	for _, gap := range keyrange.Add(nil, scan.gaps...) {
		errs = append(errs, fmt.Errorf("%w: [%q, %q)", ErrRangeDamaged, gap.Start, gap.End))
	}
	return errors.Join(errs...)
}

// ComputeReadableSummary implements move.DamageOmitter. It gives up once a range repair makes progress.
func (v *View) ComputeReadableSummary(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error) {
	scan := &readableScan{ctx: ctx, view: v, pacer: unchangedViewPacer{pacer, v}, visit: func(_, _ []byte) {}}
	if err := v.store.scanFromLastFailure(scan.scanStart); err != nil {
		return nil, err
	}
	return &scan.visited, nil
}

// readableScan visits the records that damage leaves readable.
type readableScan struct {
	ctx   context.Context
	view  *View
	pacer pacing.Pacer
	visit func(key, value []byte)

	hasher  digest.Hasher
	visited clusterpb.Summary
	// gaps has the key ranges that may have other records.
	gaps []*clusterpb.KeyRange
}

// scanStart visits the records of one chunk or one gap at the start of keyRange, and returns the key that follows it.
func (s *readableScan) scanStart(keyRange *clusterpb.KeyRange) (end []byte, _ error) {
	visitEntry := func(key, value []byte, isDeleted bool) {
		if !isDeleted && s.ctx.Err() == nil {
			s.hasher.HashRecord(key, value).AddTo(&s.visited)
			s.visit(key, value)
		}
	}
	chunk, buffer, err := s.view.ExportChunk(s.ctx, keyRange, readableChunkBytes, s.pacer)
	if unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err); isUnreadable {
		for _, record := range unreadable.NewerRecords {
			// The damaged block can end after keyRange.
			if keyrange.ContainsKey(keyrange.Set{keyRange}, record.Key) {
				visitEntry(record.Key, record.Value, record.Delete)
			}
		}
		s.gaps = append(s.gaps, &clusterpb.KeyRange{Start: keyRange.Start, End: unreadable.NextKey})
		return unreadable.NextKey, s.ctx.Err()
	}
	if buffer != nil {
		err = s.view.store.engine.scanTable(buffer, buffer.Size(), visitEntry)
		buffer.Release()
	}
	return chunk.GetRange().GetEnd(), errors.Join(err, s.ctx.Err(), s.view.releaseReplacedTables())
}
