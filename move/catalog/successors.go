package catalog

import (
	"iter"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A successor of a store is another one to which splits or merges have given some of its records. The catalog knows the
// successors of a store that it no longer lists, because a replica that has missed those commands has the records only there.

// maxMergedStoreCount bounds MergeHistory.StoreIds.
const maxMergedStoreCount = 32

// joinMergeHistories returns the history of target after the merge at index of source, which has sourceID.
func joinMergeHistories(target, source *clusterpb.StoreRecord, sourceID, index uint64) *clusterpb.MergeHistory {
	ids := append([]uint64{sourceID}, source.Merges.GetStoreIds()...)
	var ancestorIDs []uint64
	for _, ancestor := range source.Splits.GetAncestors() {
		ancestorIDs = append(ancestorIDs, ancestor.StoreId)
	}
	for _, id := range slices.Concat(ancestorIDs, target.Merges.GetStoreIds()) {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return &clusterpb.MergeHistory{
		LastIndex: index, StoreIds: ids[:min(len(ids), maxMergedStoreCount)],
		IsIncomplete: len(ids) > maxMergedStoreCount || target.Merges.GetIsIncomplete() || mayOmitPredecessors(source),
	}
}

func mayOmitPredecessors(store *clusterpb.StoreRecord) bool {
	return store.Merges.GetIsIncomplete() || len(store.Splits.GetAncestors()) >= maxAncestorCount
}

// Successor is a store that has, or may have, records of another.
type Successor struct {
	StoreID uint64
	// A copy of the successor that has applied Index has those records.
	Index uint64
	// IsCertain is false for a store with more predecessors than its record names. That is a successor of every store.
	IsCertain bool
}

// IterateSuccessors yields the successors of store id in any order. The catalog must not change meanwhile.
func (c *Catalog) IterateSuccessors(id uint64) iter.Seq[Successor] {
	return func(yield func(Successor) bool) {
		for candidateID, candidate := range c.state.Stores {
			index := findSuccessionIndex(candidate, id)
			successor := Successor{StoreID: candidateID, Index: index, IsCertain: index != 0}
			if mayOmitPredecessors(candidate) && !successor.IsCertain {
				successor.Index = max(candidate.Splits.GetLastIndex(), candidate.Merges.GetLastIndex())
			}
			if candidateID != id && successor.Index != 0 && !yield(successor) {
				return
			}
		}
	}
}

// IsUnrelated reports whether successor cannot have records of the store with record, which may be nil. No split or merge
// involves two partitions. A split also copies the creation_id, so an ancestor that the successor does not name has the same one.
// A creation_id of 0 is unknown.
func (c *Catalog) IsUnrelated(successor Successor, record *clusterpb.StoreRecord) bool {
	if record == nil || successor.IsCertain {
		return false
	}
	candidate := c.state.Stores[successor.StoreID]
	name, candidateName := findPartitionName(record), findPartitionName(candidate)
	return name != "" && candidateName != "" && name != candidateName ||
		!candidate.Merges.GetIsIncomplete() && min(candidate.CreationId, record.CreationId) != 0 && candidate.CreationId != record.CreationId
}

// findPartitionName returns the partition of store, or "" if the form of its range's name does not match its start key.
func findPartitionName(store *clusterpb.StoreRecord) string {
	if messagepb.IsRangeName(store.Partition) != (len(store.Range.GetBounds().GetStartKey()) > 0) {
		return ""
	}
	return messagepb.GetPartitionName(store.Partition)
}

// findSuccessionIndex returns the Successor.Index of store, or 0 if its record does not name store id.
func findSuccessionIndex(store *clusterpb.StoreRecord, id uint64) (index uint64) {
	if slices.Contains(store.Merges.GetStoreIds(), id) {
		index = store.Merges.LastIndex
	}
	for _, ancestor := range store.Splits.GetAncestors() {
		if ancestor.StoreId == id {
			index = max(index, ancestor.SplitIndex)
		}
	}
	return index
}

// HasSuccessorAfter reports whether an entry after index is known to have given records of store id to a store in the catalog.
func (c *Catalog) HasSuccessorAfter(id, index uint64) bool {
	for successor := range c.IterateSuccessors(id) {
		if successor.IsCertain && successor.Index > index {
			return true
		}
	}
	return false
}

// GetRemovedSplitIndex returns the latest split or merge that can have given records of the store that Apply has just removed to
// another, or 0.
func (c *Catalog) GetRemovedSplitIndex() uint64 {
	return max(c.removedStore.GetSplits().GetLastIndex(), c.removedStore.GetMergeSource().GetIndex())
}
