package ownership

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A catalog that is rolled back to before a split claims the keys of both parts under one name. It could keep neither
// part if the other has moved. The group therefore first repeats each split that it has lost, and the other rules then
// decide about each part. See journal/ranges.md.

// ListOverlappingRanges returns the entries of partition that have a key of bounds, in key order, without unfinished splits.
func (r *Records) ListOverlappingRanges(partition string, bounds *messagepb.RangeBounds) []*clusterpb.DirectoryEntry {
	return r.listOverlappingRanges(Claim{Partition: partition, Bounds: toKeyRange(bounds)})
}

func (r *Records) listOverlappingRanges(claim Claim) []*clusterpb.DirectoryEntry {
	return slices.DeleteFunc(r.ListEntries(claim.Partition), func(entry *clusterpb.DirectoryEntry) bool {
		return IsUnfinishedSplit(entry) || !claim.overlaps(Claim{Partition: claim.Partition, Bounds: toKeyRange(entry.Bounds)})
	})
}

// findLostSplit returns the upper part of the earliest split within claim, or nil. It also returns nil if the group could
// keep no part, or if claim is of another partition with the same name.
func (r *Records) findLostSplit(claim Claim) (earliest *clusterpb.DirectoryEntry) {
	// That is the entry with the name of claim, unless a merge has ended that name.
	entry := r.FindRange(claim.Partition, claim.Bounds.GetStart())
	if entry.GetBounds() == nil || entry.State == clusterpb.DirectoryEntry_STATE_DROPPING || claim.isWithin(toKeyRange(entry.Bounds)) ||
		claim.OperationID < GetCreationID(entry) || claim.OperationID > r.Groups.GetGroup(claim.GroupID).Record.GetLastId() ||
		r.isUnrecordedMerge(claim) {
		return nil
	}
	keepsPart := r.IsOld // Old records can lack the return of a part.
	for _, part := range r.listOverlappingRanges(claim) {
		keepsPart = keepsPart || part.Group == claim.GroupID
		if bytes.Compare(part.Bounds.GetStartKey(), claim.Bounds.GetStart()) > 0 && (earliest == nil || part.OperationId < earliest.OperationId) {
			earliest = part
		}
	}
	if !keepsPart {
		return nil
	}
	return earliest
}

// replayLostSplits repeats the next lost split of each claim in survey, and reports whether the round must end. The next
// round then has the narrower claims, or the record of a finished merge. A claim whose replay is rejected stays as it is, and is quarantined as a whole.
func (d *decision) replayLostSplits(survey Survey) (hasReplayed bool) {
	for _, groupID := range slices.Sorted(maps.Keys(survey)) {
		for _, claim := range survey[groupID].Claims {
			upper := d.findLostSplit(claim)
			if upper == nil {
				hasReplayed = hasReplayed || d.isUnrecordedMerge(claim) && d.AreConfirmed()
				continue
			}
			proposal := newProposal(groupID, "replay split", claim.Name, NewSplitCommand(claim.Name, upper))
			split := proposal.Command.GetSplitPartition()
			split.IsReplay, split.ParentOperationId = true, claim.OperationID
			proposal.ExpectedHistory = d.Groups.GetGroup(groupID).History.Encode()
			hasReplayed = !isRejected(d.proposeAll(proposal)) || hasReplayed
		}
	}
	return hasReplayed
}

// findUnrecordedSplit returns the entry for claim if it is the upper part of a split that its group has applied, and that
// another history of the group or of the records has rejected or merged. The directory assigns those keys to the group, under another name.
func (r *Records) findUnrecordedSplit(claim Claim) *clusterpb.DirectoryEntry {
	key, entry := claim.Bounds.GetStart(), r.Entries[claim.Name]
	if len(key) == 0 || entry != nil && (!IsUnfinishedSplit(entry) || entry.OperationId <= claim.OperationID) {
		return nil
	}
	parent := r.FindRange(claim.Partition, key)
	if !r.canAdoptBoundary(parent, claim) || r.FindUnfinishedSplit(parent) != entry {
		return nil
	}
	upper := NewSplitEntry(parent, key)
	upper.OperationId = claim.OperationID
	return upper
}

// canAdoptBoundary reports whether a bound of claim may divide parent, which may be nil.
func (r *Records) canAdoptBoundary(parent *clusterpb.DirectoryEntry, claim Claim) bool {
	return parent.GetGroup() == claim.GroupID && parent.State == clusterpb.DirectoryEntry_STATE_ACTIVE &&
		claim.OperationID >= GetCreationID(parent) && claim.OperationID <= r.LastID
}

// adoptSplit records one such split of survey, or else the boundary of one lost merge. It first aborts a queued move of that
// range. A running one must end by itself, and suspends the claims meanwhile.
func (d *decision) adoptSplit(survey Survey) Actions {
	for _, findUpper := range []func(Claim) *clusterpb.DirectoryEntry{d.findUnrecordedSplit, d.findLostMerge} {
		for _, groupID := range slices.Sorted(maps.Keys(survey)) {
			for _, claim := range survey[groupID].Claims {
				upper := findUpper(claim)
				if upper == nil || !d.AreConfirmed() {
					continue
				}
				lower := d.NarrowParent(upper)
				if move := d.Moves[d.OpenMoveIDs[lower.Name]]; move == nil {
					return Actions{Entries: []*clusterpb.DirectoryEntry{lower, upper}}
				} else if IsQueued(move) {
					return editMove(move, func(edited *clusterpb.MoveRecord) { MarkAborted(edited, catalog.ForcedRecoveryAbortReason, d.UnixMs) })
				}
			}
		}
	}
	return Actions{}
}

// ListGroupsToCompare returns, in order, the IDs of the groups that have a claim which overlaps another, or that differ
// from records in a split.
func (x *ClaimIndex) ListGroupsToCompare(records *Records) []uint64 {
	ids := x.ListConflictingGroups()
	addGroups := func(partitions iter.Seq[string], differs func(Claim) bool) {
		for partition := range partitions {
			for _, claim := range x.byPartition[partition] {
				if differs(claim) {
					ids = append(ids, claim.GroupID)
				}
			}
		}
	}
	addGroups(maps.Keys(records.Ranges), func(claim Claim) bool { return records.findLostSplit(claim) != nil })
	addGroups(maps.Keys(x.splitPartitions), func(claim Claim) bool {
		return !records.IsOld && (records.findUnrecordedSplit(claim) != nil || records.findLostMerge(claim) != nil)
	})
	slices.Sort(ids)
	return slices.Compact(ids)
}
