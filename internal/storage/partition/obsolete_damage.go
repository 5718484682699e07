package partition

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

// A damaged block of an upper level hides the older records within its bounds, because it may have overwritten or
// deleted any of them. If another replica has lost one of those records, neither can export it. The digest decides:
// if the records that remain without the damaged blocks match it, those blocks hold nothing that is still current.
// That stays true for every later view, because writes and repairs only replace more of their content.

var errDamageChanged = errors.New("a restore has changed the damage")

// IsEndedByRangeRepair reports whether err has ended a scan only because a range repair made progress meanwhile.
func IsEndedByRangeRepair(err error) bool {
	return errors.Is(err, errDamageChanged) || errors.Is(err, errRangeReplaced)
}

// CheckDamageIsObsolete reads every record, and reports whether the store needs none of its damaged blocks. If so,
// later views export its records as if those blocks were empty. It gives up once a range repair makes progress.
func (s *Store) CheckDamageIsObsolete(ctx context.Context, pacer pacing.Pacer) (isObsolete bool, _ error) {
	view, err := s.NewExportView()
	if err != nil {
		return false, err
	}
	defer view.Close()
	blocks, err := view.findObsoleteBlocks(ctx, unchangedViewPacer{pacer, view})
	if errors.Is(err, errDamageChanged) {
		return false, nil
	}
	if len(blocks) > 0 {
		s.obsoleteBlocks.Store(new(newBlockSet(nil, blocks)))
	}
	return len(blocks) > 0, err
}

// findObsoleteBlocks returns all the unreadable blocks of records, or none.
func (v *View) findObsoleteBlocks(ctx context.Context, pacer pacing.Pacer) ([]unreadableBlock, error) {
	blocks, err := v.listUnreadableBlocks(&pacingMeter{ctx: ctx, pacer: pacer})
	// Two blocks with the same key can be obsolete only together, and a compaction may later succeed in reading one.
	if err != nil || len(blocks) == 0 || hasOverlap(blocks) || v.state.Repair != nil {
		return nil, err
	}
	summary, err := v.computeSummary(ctx, pacer, summaryScanBytes, newBlockSet(nil, blocks))
	if err != nil || !summary.HasSameRecords(v.state.Summary) {
		return nil, err
	}
	return blocks, nil
}

// listUnreadableBlocks scans the key ranges of the tables that are known to be damaged.
func (v *View) listUnreadableBlocks(meter *pacingMeter) (blocks []unreadableBlock, _ error) {
	damage, err := v.store.ListDamage()
	var omittedBlocks blockSet
	for _, keyRange := range damage.Ranges {
		for start := keyRange.Start; err == nil && bytes.Compare(start, keyRange.End) < 0; {
			tolerance := &damageTolerance{omittedBlocks: omittedBlocks}
			err = v.scanUncached(newDataBounds(start, keyRange.End), tolerance, meter,
				func(_, value []byte) (bool, error) { return true, meter.addBytes(len(value)) })
			if tolerance.limit == nil {
				break
			}
			blocks, start = append(blocks, tolerance.failedBlocks...), decodeDataKey(tolerance.limit)
			omittedBlocks = newBlockSet(omittedBlocks, tolerance.failedBlocks)
		}
	}
	return blocks, err
}

// hasOverlap sorts blocks, and reports whether two of them can hold the same key.
func hasOverlap(blocks []unreadableBlock) bool {
	slices.SortFunc(blocks, func(a, b unreadableBlock) int { return bytes.Compare(a.start, b.start) })
	for index := 1; index < len(blocks); index++ {
		if bytes.Compare(blocks[index].start, blocks[index-1].end) < 0 {
			return true
		}
	}
	return false
}

// unchangedViewPacer ends a long scan once its store is closing, or has had a range replaced.
type unchangedViewPacer struct {
	pacer pacing.Pacer
	view  *View
}

func (p unchangedViewPacer) Wait(ctx context.Context, byteCount int) error {
	switch store := p.view.store; {
	case store.isClosed.Load():
		return ErrClosed
	case store.replacementCount.Load() != p.view.replacementCount:
		return errDamageChanged
	}
	return p.pacer.Wait(ctx, byteCount)
}
