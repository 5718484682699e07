package partition

import (
	"bytes"
	"maps"
	"sort"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// blockSet has, by the path of each table, the stored keys that some of its blocks can hold. It is immutable.
type blockSet map[string]keyrange.Set

// newBlockSet returns the union of base, which may be nil, and blocks.
func newBlockSet(base blockSet, blocks []unreadableBlock) blockSet {
	if len(blocks) == 0 {
		return base
	}
	added, union := map[string][]*clusterpb.KeyRange{}, blockSet{}
	for _, unreadable := range blocks {
		path := unreadable.location.path
		added[path] = append(added[path], &clusterpb.KeyRange{Start: unreadable.start, End: unreadable.end})
	}
	maps.Copy(union, base)
	for path, ranges := range added {
		union[path] = keyrange.Add(union[path], ranges...)
	}
	return union
}

// findNextRange returns the first range of the table at path that ends after storedKey, or nil.
func (s blockSet) findNextRange(path string, storedKey []byte) *clusterpb.KeyRange {
	ranges := s[path]
	index := sort.Search(len(ranges), func(index int) bool { return bytes.Compare(ranges[index].End, storedKey) > 0 })
	if index == len(ranges) {
		return nil
	}
	return ranges[index]
}
