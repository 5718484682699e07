package ownership

import (
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Records is a view of the control group's records. Building it copies nothing, and each record is immutable.
type Records struct {
	// LastID is the highest ID of a creation, a drop or a move.
	LastID uint64
	// MergeCount rises with each merge that the present leader records.
	MergeCount uint64
	// IsOld is whether a group has applied an operation that the records lack.
	IsOld bool
	// IsRebuilding implies IsOld, and that there is no entry and no move. Only a rebuild uses Start.
	IsRebuilding bool
	Start        ControlStart
	// Rebuild is the latest rebuild of the control group, or nil. It has a report once it has completed.
	Rebuild *clusterpb.ControlRebuild
	Entries map[string]*clusterpb.DirectoryEntry
	Ranges  RangeIndex
	Moves   map[uint64]*clusterpb.MoveRecord
	// OpenMoveIDs has the ID of the queued or running move of each name that has one.
	OpenMoveIDs     map[string]uint64
	RemovedGroupIDs map[uint64]bool
	Groups          GroupTable
}

// GroupTable has the registered data groups.
type GroupTable interface {
	// GetUnprovenStartID identifies the control group's latest start from disks that can be old.
	GetUnprovenStartID() uint64
	ListGroupIDs() []uint64
	// GetGroup returns a Group without a Record if id is not registered.
	GetGroup(id uint64) Group
}

// Group is what the control group knows of a data group.
type Group struct {
	Record *clusterpb.GroupRecord
	// History is the log history in which the group must be.
	History History
	// IsRecovering means that a forced recovery is accepted, and that the group has not reported its completion.
	IsRecovering bool
	// IsAnswering is whether the group has answered its latest poll, and PolledHistory is from that answer.
	IsAnswering   bool
	PolledHistory History
	// HasOutage is whether the group has answered no poll for the duration of several elections.
	HasOutage bool
}

// History identifies a group's log between its rebuilds and forced recoveries.
type History struct{ Incarnation, RestoreCount uint64 }

// Matches reports whether stored is known, and equals h.
func (h History) Matches(stored *clusterpb.LogHistory) bool {
	return stored.GetIncarnation() != 0 && h == History{stored.Incarnation, stored.RestoreCount}
}

// Supersedes reports whether a group in h has been rebuilt or restored since expected, which can be nil or unknown.
func (h History) Supersedes(expected *clusterpb.LogHistory) bool {
	return expected.GetIncarnation() != 0 && (h.Incarnation != expected.Incarnation || h.RestoreCount > expected.RestoreCount)
}

// Encode returns the stored form of h.
func (h History) Encode() *clusterpb.LogHistory {
	return &clusterpb.LogHistory{Incarnation: h.Incarnation, RestoreCount: h.RestoreCount}
}

func (r *Records) listHistories(groupIDs []uint64) (histories []History) {
	for _, id := range groupIDs {
		histories = append(histories, r.Groups.GetGroup(id).History)
	}
	return histories
}

// HasReported reports whether the group of record has confirmed the records after startID, or has disproved them.
func HasReported(record *clusterpb.GroupRecord, startID uint64) bool {
	return record.ReportedStartId >= startID || record.UnknownOperationId != 0
}

// AreConfirmed is false while the records are old, or can be.
func (r *Records) AreConfirmed() bool {
	startID := r.Groups.GetUnprovenStartID()
	return !r.IsOld && !slices.ContainsFunc(r.Groups.ListGroupIDs(), func(id uint64) bool {
		record := r.Groups.GetGroup(id).Record
		return !record.IsDeclaredLost && !HasReported(record, startID)
	})
}

// FindUnknownOperation returns the ID of an operation in inventory that the records have not sent to the group of record,
// or 0. Such an operation proves that the records are old.
func (r *Records) FindUnknownOperation(record *clusterpb.GroupRecord, inventory *messagepb.GroupInventory) uint64 {
	if highestID := inventory.GetHighestOperationId(); highestID > record.GetLastId() {
		return highestID
	}
	for _, owned := range inventory.GetOwnedPartitions() {
		if IsQueued(r.Moves[owned.OperationId]) {
			return owned.OperationId
		}
	}
	return 0
}

// isCopyObsolete reports whether name was dropped, or moved to another group than groupID, after the operation with id.
// Even old records know that of an operation that they have sent, and no records know it of another one.
func (r *Records) isCopyObsolete(groupID uint64, name string, id uint64) bool {
	entry := r.Entries[name]
	return id <= r.Groups.GetGroup(groupID).Record.GetLastId() &&
		(entry == nil || entry.OperationId > id || entry.CompletedMoveId > id && entry.Group != groupID)
}

// FindRevivedClaim returns the operation ID of a claim in status that the records have ended, or 0. It reports one only
// if the group has completed a forced recovery that the records lack, which other records have then decided.
func (r *Records) FindRevivedClaim(status *messagepb.GroupStatus) (revivedID uint64) {
	if status.GetRestoreCount() <= r.Groups.GetGroup(status.GetId()).History.RestoreCount {
		return 0
	}
	for name, owned := range status.Inventory.GetOwnedPartitions() {
		entry := r.Entries[name]
		isDropPending := entry.GetState() == clusterpb.DirectoryEntry_STATE_DROPPING && entry.Group == status.Id
		if r.isCopyObsolete(status.Id, name, owned.OperationId) && !isDropPending {
			revivedID = max(revivedID, owned.OperationId)
		}
	}
	return revivedID
}

// Garbage is an obsolete incoming copy.
type Garbage struct {
	// Command discards or quarantines the copy. It may be proposed once a linearizable read has shown that each of Successors
	// is served. A restore that the records do not know of yet can have destroyed those, and the copy is then the only one.
	Command    *clusterpb.Command
	moveID     uint64
	Successors []*clusterpb.DirectoryEntry
}

// ListGarbage returns the obsolete incoming copies in the inventory of groupID. The source of a move normally has its
// copy discarded, but it may have been rebuilt first.
func (r *Records) ListGarbage(groupID uint64, inventory *messagepb.GroupInventory) (copies []Garbage) {
	for name, moveID := range inventory.GetIncomingMoveIds() {
		// A group refuses the discard of a suspended partition.
		if r.IsOld || !r.isCopyObsolete(groupID, name, moveID) || slices.Contains(inventory.SuspendedPartitions, name) {
			continue
		}
		garbage := Garbage{Command: NewDiscardCommand(name, moveID), moveID: moveID}
		if entry := r.Entries[name]; entry != nil && entry.OperationId <= moveID {
			// The copy can be from before any split of the range.
			partition := messagepb.ResolvePartitionName(name, entry.Bounds)
			garbage.Successors = r.ListOverlappingRanges(partition, &messagepb.RangeBounds{StartKey: entry.Bounds.GetStartKey()})
		} else if lowest := r.Entries[messagepb.ResolvePartitionName(name, inventory.IncomingBounds[name])]; lowest != nil &&
			lowest.OperationId <= moveID {
			// The range has been merged since.
			garbage.Successors = r.ListOverlappingRanges(lowest.Name, nil)
		}
		if claim := (Claim{GroupID: groupID, Name: name, OperationID: moveID}); len(garbage.Successors) == 0 && r.isMissedByRebuild(claim) {
			garbage.Command = newIncomingQuarantine(claim).Command
		}
		copies = append(copies, garbage)
	}
	slices.SortFunc(copies, func(a, b Garbage) int { return cmp.Compare(a.moveID, b.moveID) })
	return copies
}

// IsDroppedSince reports whether a drop of the partition of move was requested after the move. entry may be nil.
func IsDroppedSince(entry *clusterpb.DirectoryEntry, move *messagepb.Move) bool {
	return entry.GetOperationId() == 0 || entry.OperationId > move.Id
}

// IsPartitionDroppedSince is IsDroppedSince for every key of move. A range's entry can also end in a merge, or begin again
// in a split, while the lowest range's entry lasts as long as the partition.
func (r *Records) IsPartitionDroppedSince(move *messagepb.Move) bool {
	return IsDroppedSince(r.Entries[move.Partition], move) &&
		IsDroppedSince(r.Entries[messagepb.ResolvePartitionName(move.Partition, move.Bounds)], move)
}

// ListMovesOfGroup returns, oldest first, the moves from or to groupID that are open or need a tracker.
func (r *Records) ListMovesOfGroup(groupID uint64) (records []*clusterpb.MoveRecord) {
	for _, record := range r.Moves {
		isInvolved := record.Move.SourceGroup == groupID || record.Move.DestinationGroup == groupID
		if isInvolved && (IsQueued(record) || NeedsTracker(record)) {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b *clusterpb.MoveRecord) int { return cmp.Compare(a.Move.Id, b.Move.Id) })
	return records
}

func (r *Records) getAddress(groupID uint64) *clusterpb.GroupAddress {
	return &clusterpb.GroupAddress{Id: groupID, Nodes: r.Groups.GetGroup(groupID).Record.GetNodes()}
}
