package ownership

import (
	"cmp"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// The states that a MoveRecord stores. Every running move has stateRunning.
const (
	stateQueued    = messagepb.MoveState_MOVE_STATE_QUEUED
	stateRunning   = messagepb.MoveState_MOVE_STATE_COPYING
	stateCompleted = messagepb.MoveState_MOVE_STATE_COMPLETED
	stateAborted   = messagepb.MoveState_MOVE_STATE_ABORTED
)

func getState(record *clusterpb.MoveRecord) messagepb.MoveState {
	return record.GetMove().GetProgress().GetState()
}

// IsQueued reports whether the move of record waits for its admission.
func IsQueued(record *clusterpb.MoveRecord) bool { return getState(record) == stateQueued }

// IsRunning reports whether the move of record is admitted, and has not ended.
func IsRunning(record *clusterpb.MoveRecord) bool { return getState(record) == stateRunning }

// IsCompleted reports whether the move of record has given its partition to the destination.
func IsCompleted(record *clusterpb.MoveRecord) bool { return getState(record) == stateCompleted }

// IsAborted reports whether the move of record has ended without that.
func IsAborted(record *clusterpb.MoveRecord) bool { return getState(record) == stateAborted }

// HasEnded reports whether the move is completed or aborted. It is true for a nil record, since only ended moves are evicted.
func HasEnded(record *clusterpb.MoveRecord) bool { return !IsQueued(record) && !IsRunning(record) }

// IsSourceRetained reports whether the move of record has completed, and its source keeps a copy.
func IsSourceRetained(record *clusterpb.MoveRecord) bool {
	return IsCompleted(record) && record.Move.Progress.SourceRetained
}

// NeedsTracker reports whether the source group may still change the move's record, or has yet to learn its end.
func NeedsTracker(record *clusterpb.MoveRecord) bool {
	return IsRunning(record) || IsSourceRetained(record) || record.GetIsAbortPending()
}

// MarkAborted ends the move of record, which the caller may modify, at unixMs.
func MarkAborted(record *clusterpb.MoveRecord, reason string, unixMs int64) {
	progress := record.Move.Progress
	progress.State, progress.AbortReason, progress.SourceRetained = stateAborted, reason, false
	record.Move.EndedUnixMs = unixMs
}

// FillTotalBytes gives progress the partition's size at the start of the move of record, if its mover has measured none.
func FillTotalBytes(progress *messagepb.MoveProgress, record *clusterpb.MoveRecord) {
	if !progress.SendsOnlyChanges && progress.TotalBytes == 0 {
		progress.TotalBytes = record.Move.Progress.TotalBytes
	}
}

// editMove returns the change of record by edit.
func editMove(record *clusterpb.MoveRecord, edit func(*clusterpb.MoveRecord)) Actions {
	edited := proto.CloneOf(record)
	edit(edited)
	return Actions{Moves: []*clusterpb.MoveRecord{edited}}
}

// completeMove is editMove that also completes the move, and assigns its partition to the destination at epoch.
func (d *decision) completeMove(record *clusterpb.MoveRecord, epoch uint64, edit func(*clusterpb.MoveRecord)) Actions {
	actions := editMove(record, func(edited *clusterpb.MoveRecord) {
		edit(edited)
		edited.Move.Progress.State, edited.Move.EndedUnixMs = stateCompleted, d.UnixMs
	})
	entry := proto.CloneOf(d.Entries[record.Move.Partition])
	entry.Group, entry.Epoch, entry.CompletedMoveId = record.Move.DestinationGroup, epoch, record.Move.Id
	actions.Entries = []*clusterpb.DirectoryEntry{entry}
	return actions
}

// isLatestOperation reports whether the partition of move exists, and no later operation on it has completed or is open.
func (r *Records) isLatestOperation(move *messagepb.Move) bool {
	entry := r.Entries[move.Partition]
	return entry != nil && max(entry.OperationId, entry.CompletedMoveId, r.OpenMoveIDs[move.Partition]) <= move.Id
}

// NewMoveSpec returns the request that the source of the move of record must hold.
func (r *Records) NewMoveSpec(record *clusterpb.MoveRecord) *clusterpb.MoveSpec {
	move := record.Move
	spec := &clusterpb.MoveSpec{
		Id: move.Id, Partition: move.Partition, Destination: r.getAddress(move.DestinationGroup),
		Options: move.Options, Revision: record.Revision, ReversesMoveId: move.ReversesMoveId,
	}
	lowest := r.Entries[messagepb.ResolvePartitionName(move.Partition, move.Bounds)]
	if creationID := GetCreationID(r.Entries[move.Partition]); creationID < move.Id && !lowest.GetIsCreationUnknown() {
		// No store of the partition may precede the ID.
		spec.CreationId = min(creationID, cmp.Or(lowest.GetServedOperationId(), creationID))
	}
	return spec
}

// NewPutMoveCommand returns the command that starts or updates a move at its source.
func NewPutMoveCommand(spec *clusterpb.MoveSpec) *clusterpb.Command {
	return &clusterpb.Command{Kind: &clusterpb.Command_PutMove{PutMove: spec}}
}

// NewDiscardCommand returns the command that deletes the incoming copy of name from move moveID, and fences that move.
func NewDiscardCommand(name string, moveID uint64) *clusterpb.Command {
	discard := &clusterpb.DiscardIncoming{MoveId: moveID, Partition: name}
	return &clusterpb.Command{Kind: &clusterpb.Command_DiscardIncoming{DiscardIncoming: discard}}
}

// NewReleaseCommand returns the command that deletes the copy that the source of move moveID keeps.
func NewReleaseCommand(moveID uint64) *clusterpb.Command {
	return &clusterpb.Command{Kind: &clusterpb.Command_ReleaseSource{ReleaseSource: &clusterpb.ReleaseSource{MoveId: moveID}}}
}
