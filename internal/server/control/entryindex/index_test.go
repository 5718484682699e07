package entryindex

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestIndexEqualsAScanOfTheEntries(t *testing.T) {
	random, index, entries := rand.New(rand.NewPCG(1, 0)), New(), map[string]*clusterpb.DirectoryEntry{}
	for step := range 5000 {
		partition, startKey := string(rune('a'+random.IntN(5))), make([]byte, random.IntN(3))
		name := messagepb.FormatRangeName(partition, startKey)
		entry := &clusterpb.DirectoryEntry{Name: name, Group: random.Uint64N(3), State: clusterpb.DirectoryEntry_State(random.IntN(3))}
		entry.Bounds = &messagepb.RangeBounds{StartKey: startKey}
		if random.IntN(2) == 0 {
			index.ReplaceEntry(entries[name], nil)
			delete(entries, name)
		} else {
			index.ReplaceEntry(entries[name], entry)
			entries[name] = entry
		}
		expectedEntries, expectedPartitions, expectedActiveCount := map[string]*clusterpb.DirectoryEntry{}, map[string]bool{}, 0
		for name, entry := range entries {
			if partition := messagepb.GetPartitionName(name); partition >= "b" {
				expectedPartitions[partition] = true
			}
			if entry.Group == 1 {
				if expectedEntries[name] = entry; entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE {
					expectedActiveCount++
				}
			}
		}
		if !maps.Equal(maps.Collect(index.ListEntries(1)), expectedEntries) || index.CountEntries(1) != len(expectedEntries) ||
			index.CountActiveEntries(1) != expectedActiveCount ||
			!slices.Equal(slices.Collect(index.ListPartitions("b")), slices.Sorted(maps.Keys(expectedPartitions))) {
			t.Fatalf("after step %d the index is %+v for the entries %v", step, index, entries)
		}
	}
}
