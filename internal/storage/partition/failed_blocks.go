package partition

import (
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// maxFailedOffsetCount bounds the offsets that are recorded for one table, which has about 2,000 blocks at most.
const maxFailedOffsetCount = 4096

// failedOffsets holds the offsets at which reads of one table have failed. wholeFileOffset stands for all of them.
type failedOffsets map[int64]bool

func (f failedOffsets) addOffset(offset int64) {
	if offset == wholeFileOffset || len(f) >= maxFailedOffsetCount {
		clear(f)
		f[wholeFileOffset] = true
	} else if !f[wholeFileOffset] {
		f[offset] = true
	}
}

// ListFailedRanges returns the keys of keyRange that are within the blocks that reads have found damaged. The rest of a
// damaged table is readable, as far as is known.
func (s *Store) ListFailedRanges(keyRange *clusterpb.KeyRange) (keyrange.Set, error) {
	tables, err := s.listTables()
	bounds := newDataBounds(keyRange.Start, keyRange.End)
	var ranges []*clusterpb.KeyRange
	for _, table := range tables {
		s.damagedTables.mutex.Lock()
		offsets := slices.Collect(maps.Keys(s.damagedTables.fileNumbers[uint64(table.BackingSSTNum)]))
		s.damagedTables.mutex.Unlock()
		start := getHigherKey(table.Smallest.UserKey, bounds.LowerBound)
		end := []byte(min(string(getTableUpperBound(table.TableInfo)), string(bounds.UpperBound)))
		if string(start) >= string(end) {
			continue
		}
		for _, offset := range offsets {
			failed := unreadableBlock{location: blockLocation{s.getTablePath(table), offset}, start: start, end: end}
			if s.engine.narrowToBlock(&failed); string(failed.start) < string(failed.end) {
				ranges = append(ranges, &clusterpb.KeyRange{Start: decodeDataKey(failed.start), End: decodeDataKey(failed.end)})
			}
		}
	}
	return keyrange.Add(nil, ranges...), err
}
