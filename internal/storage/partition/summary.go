package partition

import (
	"bytes"
	"context"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/blocktable"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// summaryScanBytes is what ComputeSummary reads through one iterator.
const summaryScanBytes = 64 << 20

// ComputeSummary computes the summary by reading every record. The version is the state's.
func (v *View) ComputeSummary(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error) {
	return v.computeSummary(ctx, pacer, summaryScanBytes, nil)
}

// scanFromLastFailure calls scanStart until it has scanned every key once. scanStart scans a part at the start of
// keyRange, and returns the end of that part.
//
// The scan begins where the previous one failed, and wraps around. Each damaged table fails a scan, so scans that all began at
// the first key would read the start of the store once for each such table.
func (s *Store) scanFromLastFailure(scanStart func(keyRange *clusterpb.KeyRange) (end []byte, _ error)) error {
	ranges := keyrange.NewFull()
	if start := s.summaryStart.Swap(nil); start != nil && len(*start) > 0 {
		ranges = []*clusterpb.KeyRange{{Start: *start}, {End: *start}}
	}
	for _, remaining := range ranges {
		if failedKey, err := scanInParts(remaining, scanStart); err != nil {
			s.summaryStart.Store(&failedKey)
			return err
		}
	}
	return nil
}

// scanInParts calls scanStart until it has scanned keyRange. After an error, it returns the start of the failed part.
func scanInParts(
	keyRange *clusterpb.KeyRange, scanStart func(keyRange *clusterpb.KeyRange) (end []byte, _ error),
) (failedKey []byte, _ error) {
	for hasMore := true; hasMore; hasMore = len(keyRange.Start) > 0 && !keyrange.IsEmpty(keyRange) {
		end, err := scanStart(keyRange)
		if err != nil {
			return keyRange.Start, err
		}
		keyRange = &clusterpb.KeyRange{Start: end, End: keyRange.End}
	}
	return nil, nil
}

// computeSummary takes omittedBlocks as empty.
func (v *View) computeSummary(
	ctx context.Context, pacer pacing.Pacer, scanBytes uint64, omittedBlocks blockSet,
) (*clusterpb.Summary, error) {
	summary := &clusterpb.Summary{Version: v.state.Summary.Version}
	meter := pacingMeter{ctx: ctx, pacer: pacer}
	err := v.store.scanFromLastFailure(func(keyRange *clusterpb.KeyRange) (end []byte, _ error) {
		return v.addFirstRecordsToSummary(summary, keyRange, scanBytes, omittedBlocks, &meter)
	})
	if err != nil {
		return nil, err
	}
	if err := meter.chargeRemainder(); err != nil {
		return nil, err
	}
	return summary, nil
}

// addRecordsToSummary adds the records of keyRange to summary.
func (v *View) addRecordsToSummary(summary *clusterpb.Summary, keyRange *clusterpb.KeyRange, meter *pacingMeter) error {
	if _, err := scanInParts(keyRange, func(remaining *clusterpb.KeyRange) (end []byte, _ error) {
		return v.addFirstRecordsToSummary(summary, remaining, summaryScanBytes, nil, meter)
	}); err != nil {
		return err
	}
	return meter.chargeRemainder()
}

// addFirstRecordsToSummary adds about scanBytes of records from the start of keyRange to summary. It returns the key
// at which to continue, or nil if it has reached the end of keyRange.
func (v *View) addFirstRecordsToSummary(
	summary *clusterpb.Summary, keyRange *clusterpb.KeyRange, scanBytes uint64, omittedBlocks blockSet, meter *pacingMeter,
) (end []byte, _ error) {
	var hasher digest.Hasher
	bounds, endBytes := newDataBounds(keyRange.Start, keyRange.End), summary.LogicalBytes+scanBytes
	tolerance := &damageTolerance{omittedBlocks: omittedBlocks}
	err := v.scanRecords(bounds, tolerance, meter, blocktable.Visitor{VisitRecord: func(dataKey, value []byte) (bool, error) {
		if summary.LogicalBytes >= endBytes {
			end = bytes.Clone(decodeDataKey(dataKey))
			return false, nil
		}
		hasher.HashRecord(decodeDataKey(dataKey), value).AddTo(summary)
		return true, nil
	}})
	if err == nil && len(tolerance.failedBlocks) > 0 {
		err = fmt.Errorf("%w: %s cannot be read", ErrRangeDamaged, tolerance.failedBlocks[0].location.path)
	}
	if err != nil {
		return nil, err
	}
	if end == nil && tolerance.limit != nil {
		end = decodeDataKey(tolerance.limit)
	}
	return end, v.releaseReplacedTables()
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
