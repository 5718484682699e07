package partition

import (
	"bytes"
	"context"

	"github.com/porchester-graph/bulkmover/internal/storage/blocktable"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// minMergedScanBytes is what ScanBulk visits through the block cache. A merge costs several file reads to begin.
const minMergedScanBytes = 32 << 10

// ScanBulk is ScanGated for a scan that is likely to be long. After its first records it is a merged scan, which fills no
// cache. That charges pacer for its reads, and need not call admit with a deleted key.
func (v *View) ScanBulk(
	ctx context.Context, start, end []byte, pacer pacing.Pacer, admit func(key []byte) bool, visit func(key, value []byte) bool,
) error {
	var nextStart []byte
	visitedBytes := 0
	err := v.ScanGated(start, end, admit, func(key, value []byte) bool {
		hasMore := visit(key, value)
		if visitedBytes += len(key) + len(value); hasMore && visitedBytes >= minMergedScanBytes {
			nextStart = getNextKey(key)
		}
		return hasMore && nextStart == nil
	})
	bounds := newDataBounds(nextStart, end)
	if err != nil || nextStart == nil || bytes.Compare(bounds.LowerBound, bounds.UpperBound) >= 0 {
		return err
	}
	nextStart, err = v.mergeRecords(bounds, &pacingMeter{ctx: ctx, pacer: pacer}, blocktable.Visitor{
		VisitRecord: func(dataKey, value []byte) (bool, error) {
			return admit(decodeDataKey(dataKey)) && visit(decodeDataKey(dataKey), value), nil
		},
	})
	if nextStart == nil {
		return err
	}
	return v.ScanGated(decodeDataKey(nextStart), end, admit, visit)
}
