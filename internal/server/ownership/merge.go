package ownership

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A merge is an intent in the entry of its upper range, which both ranges keep serving. Its completion deletes that entry and
// widens the lower one. No merge is ever replayed: if a restore separates a group from the directory, the narrower ranges win.
// The directory then adopts the boundary again, or the group replays the split; see split_replay.go.

// FindLowerNeighbor returns the entry that ends where upper starts, or nil.
func (r *Records) FindLowerNeighbor(upper *clusterpb.DirectoryEntry) *clusterpb.DirectoryEntry {
	key := upper.GetBounds().GetStartKey()
	if len(key) == 0 {
		return nil
	}
	for _, entry := range r.ListEntries(messagepb.GetPartitionName(upper.Name)) {
		if !IsUnfinishedSplit(entry) && bytes.Equal(entry.Bounds.GetEndKey(), key) {
			return entry
		}
	}
	return nil
}

// FindUnfinishedMerge returns the upper range of the unfinished merge that includes the range of entry, or nil.
func (r *Records) FindUnfinishedMerge(entry *clusterpb.DirectoryEntry) *clusterpb.DirectoryEntry {
	next := r.Entries[messagepb.FormatRangeName(messagepb.GetPartitionName(entry.Name), entry.Bounds.GetEndKey())]
	switch {
	case entry.MergeId != 0:
		return entry
	case len(entry.Bounds.GetEndKey()) > 0 && next.GetMergeId() != 0:
		return next
	}
	return nil
}

// FindRetainedMove returns the oldest move whose source keeps a copy of a key of the neighbors lower and upper, or nil. A merge
// waits until there is none, because that source could neither see the read-back nor serve a reversal afterwards.
func (r *Records) FindRetainedMove(lower, upper *clusterpb.DirectoryEntry) (oldest *clusterpb.MoveRecord) {
	merged := Claim{Partition: messagepb.GetPartitionName(upper.Name), Bounds: toKeyRange(messagepb.JoinBounds(lower.Bounds, upper.Bounds))}
	for id, record := range r.Moves {
		partition := messagepb.ResolvePartitionName(record.Move.GetPartition(), record.Move.GetBounds())
		if IsSourceRetained(record) && id > GetCreationID(upper) && (oldest == nil || id < oldest.Move.Id) &&
			merged.overlaps(Claim{Partition: partition, Bounds: toKeyRange(record.Move.Bounds)}) {
			oldest = record
		}
	}
	return oldest
}

// NewMergeCommand returns the command for the unfinished merge of upper into the range with lowerName.
func NewMergeCommand(lowerName string, upper *clusterpb.DirectoryEntry) *clusterpb.Command {
	merge := &clusterpb.MergePartitions{Partition: lowerName, UpperPartition: upper.Name, Id: upper.MergeId}
	return &clusterpb.Command{Kind: &clusterpb.Command_MergePartitions{MergePartitions: merge}}
}

// FinishMerge returns the changed entries, by name, once the group has applied merge or will never apply it. A nil entry is
// deleted. isRecorded is false if the ranges stay apart. Otherwise the caller must raise MergeCount.
func (r *Records) FinishMerge(merge *clusterpb.MergePartitions, isApplied bool) (changes map[string]*clusterpb.DirectoryEntry, isRecorded bool) {
	upper := proto.CloneOf(r.Entries[merge.UpperPartition])
	if upper.GetMergeId() != merge.Id {
		return nil, false
	}
	lower := proto.CloneOf(r.FindLowerNeighbor(upper))
	if upper.MergeId = 0; !isApplied || upper.State != clusterpb.DirectoryEntry_STATE_ACTIVE || lower.GetName() != merge.Partition {
		return map[string]*clusterpb.DirectoryEntry{upper.Name: upper}, false
	}
	lower.Bounds, lower.Epoch = messagepb.JoinBounds(lower.Bounds, upper.Bounds), max(lower.Epoch, upper.Epoch)+1
	lower.CompletedMoveId = merge.Id
	return map[string]*clusterpb.DirectoryEntry{lower.Name: lower, upper.Name: nil}, true
}

// isUnrecordedMerge reports whether claim is the result of a merge whose intent has yet to be finished.
func (r *Records) isUnrecordedMerge(claim Claim) bool {
	return slices.ContainsFunc(r.Ranges[claim.Partition], func(entry *clusterpb.DirectoryEntry) bool {
		return entry.MergeId == claim.OperationID && entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE
	})
}

// listBlockedClaimNames returns the claims of inventory whose boundary the directory can adopt only after a move or a split
// has ended. A recovery suspends those, because a quarantine is final.
func (d *decision) listBlockedClaimNames(inventory *Inventory) (names []string) {
	for _, claim := range inventory.Claims {
		parent := d.FindRange(claim.Partition, claim.Bounds.GetStart())
		if !d.isAssigned(claim) && d.canAdoptBoundary(parent, claim) && parent.Name != claim.Name &&
			(d.OpenMoveIDs[parent.Name] != 0 || d.FindUnfinishedSplit(parent) != nil) {
			names = append(names, claim.Name)
		}
	}
	return names
}

// findLostMerge returns the entry for the keys from the end of claim on, if the directory assigns both sides of that key to the
// group of claim as one range. The group has then lost their merge, and can have lost the upper keys too.
func (r *Records) findLostMerge(claim Claim) *clusterpb.DirectoryEntry {
	key := claim.Bounds.GetEnd()
	if len(key) == 0 || r.Entries[messagepb.FormatRangeName(claim.Partition, key)] != nil {
		return nil
	}
	parent := r.FindRange(claim.Partition, key)
	if !r.canAdoptBoundary(parent, claim) || r.FindUnfinishedSplit(parent) != nil {
		return nil
	}
	upper := NewSplitEntry(parent, key)
	upper.OperationId = max(parent.CompletedMoveId, parent.OperationId)
	return upper
}
