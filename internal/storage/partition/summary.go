package partition

import (
	"bytes"
	"context"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// summaryScanBytes is what ComputeSummary reads through one iterator.
const summaryScanBytes = 64 << 20

// ComputeSummary computes the summary by reading every record. The version is the state's.
func (v *View) ComputeSummary(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error) {
	return v.computeSummary(ctx, pacer, summaryScanBytes)
}

// computeSummary takes omittedBlocks as empty.
func (v *View) computeSummary(
	ctx context.Context, pacer pacing.Pacer, scanBytes uint64, omittedBlocks ...unreadableBlock,
) (*clusterpb.Summary, error) {
	summary := &clusterpb.Summary{Version: v.state.Summary.Version}
	meter := pacingMeter{ctx: ctx, pacer: pacer}
	var hasher digest.Hasher
	for start := []byte{}; start != nil; {
		bounds, endBytes := newDataBounds(start, nil), summary.LogicalBytes+scanBytes
		start = nil
		tolerance := &damageTolerance{omittedBlocks: omittedBlocks}
		err := v.scanUncached(bounds, tolerance, &meter, func(dataKey, value []byte) (bool, error) {
			if summary.LogicalBytes >= endBytes {
				start = bytes.Clone(decodeDataKey(dataKey))
				return false, nil
			}
			hasher.HashRecord(decodeDataKey(dataKey), value).AddTo(summary)
			return true, meter.addBytes(len(value))
		})
		if err == nil && len(tolerance.failedBlocks) > 0 {
			err = fmt.Errorf("%w: %s cannot be read", ErrRangeDamaged, tolerance.failedBlocks[0].location.path)
		}
		if start == nil && tolerance.limit != nil {
			start = decodeDataKey(tolerance.limit)
		}
		if err == nil {
			err = v.releaseReplacedTables()
		}
		if err != nil {
			return nil, err
		}
	}
	if err := meter.chargeRemainder(); err != nil {
		return nil, err
	}
	return summary, nil
}

// releaseReplacedTables opens the view's iterator again, if it has a snapshot. An iterator keeps every table that a
// compaction replaces, which under overwrites is a second copy of the store. A snapshot keeps only the old values.
func (v *View) releaseReplacedTables() error {
	v.store.replacementMutex.RLock()
	defer v.store.replacementMutex.RUnlock()
	if v.snapshot == nil || v.store.replacementCount.Load() != v.replacementCount {
		return nil
	}
	iterator, err := v.snapshot.NewIter(nil)
	if err != nil {
		return err
	}
	_ = v.iterator.Close() // Repeats the error of the last read, which that read has returned.
	v.iterator = iterator
	return nil
}
