// Package entryindex indexes the directory by group and by name, so that no query has to read every entry.
package entryindex

import (
	"iter"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Index is not safe for concurrent modification. Its iterators are valid until the next ReplaceEntry.
type Index struct {
	byGroup map[uint64]map[string]*clusterpb.DirectoryEntry
	// activeCounts has the number of entries in STATE_ACTIVE, by group ID.
	activeCounts map[uint64]int
	// partitionNames has the keys of rangeCounts in order. rangeCounts has the number of each partition's entries.
	partitionNames []string
	rangeCounts    map[string]int
}

// New returns an empty Index.
func New() *Index {
	return &Index{byGroup: map[uint64]map[string]*clusterpb.DirectoryEntry{}, activeCounts: map[uint64]int{}, rangeCounts: map[string]int{}}
}

// ReplaceEntry records a change of the directory. previous is nil for a new entry, and entry for a deleted one. A new
// partition is cheapest if its name is the highest.
func (x *Index) ReplaceEntry(previous, entry *clusterpb.DirectoryEntry) {
	if previous != nil {
		delete(x.byGroup[previous.Group], previous.Name)
	}
	if entry != nil {
		if x.byGroup[entry.Group] == nil {
			x.byGroup[entry.Group] = map[string]*clusterpb.DirectoryEntry{}
		}
		x.byGroup[entry.Group][entry.Name] = entry
		x.addToCounts(entry, 1)
	}
	if previous != nil {
		x.addToCounts(previous, -1)
	}
}

func (x *Index) addToCounts(entry *clusterpb.DirectoryEntry, change int) {
	if entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE {
		x.activeCounts[entry.Group] += change
	}
	partition := messagepb.ResolvePartitionName(entry.Name, entry.Bounds)
	x.rangeCounts[partition] += change
	if index, isListed := slices.BinarySearch(x.partitionNames, partition); !isListed {
		x.partitionNames = slices.Insert(x.partitionNames, index, partition)
	} else if x.rangeCounts[partition] == 0 {
		x.partitionNames = slices.Delete(x.partitionNames, index, index+1)
		delete(x.rangeCounts, partition)
	}
}

// ListEntries returns the entries of groupID by name, in no order.
func (x *Index) ListEntries(groupID uint64) iter.Seq2[string, *clusterpb.DirectoryEntry] {
	return maps.All(x.byGroup[groupID])
}

// CountEntries counts the entries of groupID in any state.
func (x *Index) CountEntries(groupID uint64) int { return len(x.byGroup[groupID]) }

// CountActiveEntries omits the unfinished creations and drops.
func (x *Index) CountActiveEntries(groupID uint64) int { return x.activeCounts[groupID] }

// ListPartitions returns, in order, the names from startName on of the partitions that have an entry.
func (x *Index) ListPartitions(startName string) iter.Seq[string] {
	index, _ := slices.BinarySearch(x.partitionNames, startName)
	return slices.Values(x.partitionNames[index:])
}
