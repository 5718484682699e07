package recordsort

import (
	"bytes"
	"context"
	"slices"
)

// Range is a part of a finished sort's keys. Ranges can be read concurrently.
type Range struct {
	// Start is inclusive and End exclusive. Nil is unbounded.
	Start, End []byte
	// LogicalBytes estimates the range's keys and values, including the records that later ones replace.
	LogicalBytes int64
	sorter       *Sorter
	runs         []*run
}

// GetRanges divides the whole key space into at most maxCount ranges of about equal size, each at least minBytes.
// It requires a successful Finish.
func (s *Sorter) GetRanges(maxCount int, minBytes int64) []Range {
	runs := slices.Concat(s.levels...)
	var entries []indexEntry
	var totalBytes int64
	for _, run := range runs {
		entries = append(entries, run.index...)
	}
	for _, entry := range entries {
		totalBytes += entry.logicalBytes
	}
	slices.SortFunc(entries, func(a, b indexEntry) int { return bytes.Compare(a.firstKey, b.firstKey) })
	targetBytes := totalBytes/max(1, min(int64(maxCount), totalBytes/minBytes)) + 1
	ranges := []Range{{sorter: s, runs: runs}}
	for _, entry := range entries {
		if last := &ranges[len(ranges)-1]; last.LogicalBytes >= targetBytes && !bytes.Equal(entry.firstKey, last.Start) {
			last.End = entry.firstKey
			ranges = append(ranges, Range{Start: entry.firstKey, sorter: s, runs: runs})
		}
		ranges[len(ranges)-1].LogicalBytes += entry.logicalBytes
	}
	return ranges
}

// GetMergeMemoryBytes returns about how much memory one call of Range.VisitRecords uses, without the longest value. It
// requires a successful Finish.
func (s *Sorter) GetMergeMemoryBytes() int {
	return len(slices.Concat(s.levels...)) * runBlockBytes * 5 / 4
}

// VisitRecords calls visit with the latest record of each key, in key order. The key and value are valid only during the call.
func (r Range) VisitRecords(ctx context.Context, visit func(key, value []byte) error) error {
	var longValue []byte
	return mergeRuns(ctx, r.runs, r.Start, r.End, func(next *record) (err error) {
		if !next.isReference {
			return visit(next.key, next.value)
		}
		if longValue, err = r.sorter.values.readValue(next.value, longValue); err != nil {
			return err
		}
		return visit(next.key, longValue)
	})
}

// mergeRuns visits the latest record of each key in [start, end).
func mergeRuns(ctx context.Context, runs []*run, start, end []byte, visit func(*record) error) error {
	if len(runs) == 0 {
		return nil
	}
	var scratch, previousKey []byte
	cursors := make([]*cursor, len(runs))
	for index, run := range runs {
		var err error
		if cursors[index], err = newCursor(run, start, &scratch); err != nil {
			return err
		}
	}
	tree := newLoserTree(cursors)
	for count := 0; ; count++ {
		first := cursors[tree.nodes[0].cursorIndex]
		if first.current.key == nil || end != nil && bytes.Compare(first.current.key, end) >= 0 {
			return nil
		}
		if count%1024 == 0 && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if count == 0 || tree.nodes[0].code != equalKeyCode {
			if err := visit(&first.current); err != nil {
				return err
			}
			previousKey = append(previousKey[:0], first.current.key...)
		}
		if err := first.advance(&scratch); err != nil {
			return err
		}
		tree.replayWinner(previousKey)
	}
}
