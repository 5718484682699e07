package ownership

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A source in a forced recovery may have lost the commit of a running move. The move is therefore suspended before the
// source serves anything, and its partition stays suspended until the move has ended, or the destination has shown that
// there was no commit. See journal/bugs/ownership.md#accepted-reboot-aborts-moves.

// suspendMoves suspends, once for each restore count, the running moves of the undecided names out of the group of inventory.
func (d *decision) suspendMoves(groupID uint64, inventory *Inventory) (actions Actions) {
	restoreCount := d.Groups.GetGroup(groupID).History.RestoreCount
	for _, record := range d.ListMovesOfGroup(groupID) {
		if IsRunning(record) && record.Move.SourceGroup == groupID && record.SourceRestoreCount != restoreCount &&
			(inventory.History.RestoreCount < restoreCount || slices.Contains(inventory.SuspendedNames, record.Move.Partition)) {
			actions.Moves = append(actions.Moves, editMove(record, func(edited *clusterpb.MoveRecord) {
				edited.SourceRestoreCount, edited.IsSuspended = restoreCount, true
			}).Moves...)
		}
	}
	return actions
}

// reconcileSuspendedMove ends the running move at its destination, or lets it continue.
func (d *decision) reconcileSuspendedMove(source Group) Actions {
	if d.move.AbortReason != "" || source.IsRecovering {
		return d.endAtDestination()
	}
	switch canContinue, isKnown := d.canContinueMove(); {
	case !isKnown:
		return d.completeIfActivated()
	case !canContinue:
		return d.revokeMove(catalog.ForcedRecoveryAbortReason)
	}
	return editMove(d.move, func(edited *clusterpb.MoveRecord) {
		edited.IsSuspended = false
		if source.History.RestoreCount == edited.SourceRestoreCount {
			edited.SourceHistory = source.History.Encode()
		}
	})
}

// canContinueMove reports whether the move cannot have committed, and its copy is not known to have a write that the
// source lacks. The comparison of digests before a commit finds every other difference.
func (d *decision) canContinueMove() (canContinue, isKnown bool) {
	id, destination := d.move.Move.Id, d.readReport(ReadDestination)
	if destination == nil {
		return false, false
	}
	source, held := d.readReport(ReadSource), destination.Partition
	switch {
	case source == nil:
		return false, false
	case source.Partition.GetOutgoingMoveId() != id:
		return false, true
	case held.GetHighestId() < id:
		return true, true
	case held.State != catalog.Incoming || held.Incoming.Id != id || held.Incoming.IsRevoked:
		return false, true
	}
	polled := d.readReport(ReadOutgoingMove)
	if polled == nil || destination.CopiedIndex == nil {
		return false, false
	}
	// A source commits only an attempt that its destination has prepared, and that it has not unfrozen.
	attempt := held.Incoming.PreparedAttempt
	return (attempt == 0 || attempt == polled.Outgoing.GetUnfrozenAttempt()) && *destination.CopiedIndex <= source.LastIndex, true
}

// updateHistories sets the SourceHistory and DestinationHistory of an undecided move to the present histories after a
// forced recovery or an upgrade, unless it has an index of an abandoned history. Its source learns none of the
// destination before the decision.
func (d *decision) updateHistories() Actions {
	source, destination := d.Groups.GetGroup(d.move.Move.SourceGroup), d.Groups.GetGroup(d.move.Move.DestinationGroup)
	if source.History.Matches(d.move.SourceHistory) && destination.History.Matches(d.move.DestinationHistory) {
		return Actions{}
	}
	for _, group := range []Group{source, destination} {
		if !group.IsAnswering || !group.PolledHistory.Matches(group.History.Encode()) {
			return Actions{}
		}
	}
	// A frozen source can still apply a commit that rests on the destination's abandoned history. If it is not frozen now,
	// only the present history can prepare its next attempt.
	if canContinue, _ := d.canContinueMove(); !canContinue || d.readReport(ReadSource).Partition.State != catalog.Serving {
		return Actions{}
	}
	return editMove(d.move, func(edited *clusterpb.MoveRecord) {
		edited.SourceHistory, edited.DestinationHistory = source.History.Encode(), destination.History.Encode()
	})
}
