package ownership

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// The source decides a move, and the record follows it. If the source cannot be trusted, because it is unavailable, is in
// a forced recovery or has lost the partition, the destination decides instead; see revocation.go.

func (d *decision) reconcileMove() Actions {
	record := d.move
	source := d.Groups.GetGroup(record.Move.SourceGroup)
	switch {
	case d.IsOld, d.Moves[record.Move.Id] != record:
		return Actions{}
	case record.IsAbortPending:
		return d.deliverPendingAbort()
	case IsRunning(record) && (source.IsRecovering || record.IsSuspended):
		return d.reconcileSuspendedMove(source)
	}
	polled := d.readReport(ReadOutgoingMove)
	switch {
	case polled == nil && IsRunning(record) && source.HasOutage:
		return d.endAtDestination()
	case polled == nil:
		return Actions{}
	}
	if actions := d.followSource(polled); actions.HasChanges() {
		return actions
	}
	return d.instructSource(polled.Outgoing)
}

// followSource records the end of the move, or of its kept copy, if polled shows it. polled may be nil.
func (d *decision) followSource(polled *Report) Actions {
	switch {
	case polled == nil:
	case HasEnded(d.move):
		return d.reconcileKeptCopy(polled.Outgoing)
	case polled.Outgoing == nil:
	case polled.Progress.GetState() == stateCompleted:
		return d.completeFromSource(polled)
	case polled.Progress.GetState() == stateAborted:
		return editMove(d.move, func(edited *clusterpb.MoveRecord) {
			edited.Move.Progress = proto.CloneOf(polled.Progress)
			FillTotalBytes(edited.Move.Progress, d.move)
			MarkAborted(edited, cmp.Or(polled.Progress.AbortReason, polled.Outgoing.AbortReason), d.UnixMs)
		})
	}
	return Actions{}
}

func (d *decision) completeFromSource(polled *Report) Actions {
	return d.completeMove(d.move, polled.Outgoing.Epoch, func(edited *clusterpb.MoveRecord) {
		edited.Move.Progress, edited.Move.UnlimitedCopyRate = proto.CloneOf(polled.Progress), d.CopyRate
		edited.Move.Progress.SourceRetained, edited.IsAbortPending = !polled.Outgoing.Finished, false
	})
}

// instructSource gives the source, which has outgoing or nil, the command that the record requires of it.
func (d *decision) instructSource(outgoing *clusterpb.OutgoingMove) Actions {
	record, revision := d.move, outgoing.GetSpec().GetRevision()
	isAborting, isUndecided := IsRunning(record) && record.AbortReason != "", outgoing.GetDecision() == catalog.Undecided
	switch {
	case outgoing.GetFinished(), outgoing.GetDecision() == catalog.Aborted, HasEnded(record) && outgoing == nil:
		return Actions{}
	case isAborting && isUndecided:
		return d.abortUndecidedMove()
	case isAborting && !outgoing.Delivered:
		return d.cancelCommittedMove(outgoing.Attempt)
	case revision > record.Revision: // The record is from old disks.
		return editMove(record, func(edited *clusterpb.MoveRecord) {
			edited.Move.Options, edited.Revision = cmp.Or(outgoing.Spec.Options, &messagepb.MoveOptions{}), revision+1
		})
	case revision == record.Revision && isUndecided:
		return d.updateHistories()
	case revision == record.Revision:
		return d.revokeIfCopyIsLost(outgoing)
	}
	switch err := d.proposeSpec(); {
	case err == nil:
		return d.followSource(d.readReport(ReadOutgoingMove))
	case isRejected(err) && outgoing == nil:
		// The abort goes through the source, to fence a delayed copy of the proposal.
		return editMove(record, func(edited *clusterpb.MoveRecord) {
			edited.AbortReason = fmt.Sprintf("group %d rejected the move: %v", record.Move.SourceGroup, err)
		})
	}
	return Actions{}
}

func (d *decision) proposeSpec() error {
	proposal := newProposal(d.move.Move.SourceGroup, "put", "", NewPutMoveCommand(d.NewMoveSpec(d.move)))
	proposal.ExpectedHistory = d.Groups.GetGroup(proposal.GroupID).History.Encode()
	return d.proposeAll(proposal)
}

// proposeAbort is refused by a source that has neither the move nor its partition. Such a source can have lost a commit.
func (d *decision) proposeAbort(isRevoked bool) error {
	abort := &clusterpb.AbortMove{
		Spec: d.NewMoveSpec(d.move), Reason: d.move.AbortReason, IsRevoked: isRevoked, RequiresPartition: true,
	}
	return d.proposeAll(newProposal(d.move.Move.SourceGroup, "abort", "", &clusterpb.Command{Kind: &clusterpb.Command_AbortMove{AbortMove: abort}}))
}

// isMissingAtSource reports whether err is that refusal.
func isMissingAtSource(err error) bool {
	return messagepb.GetRefusal(err).GetReason() == messagepb.Refusal_REASON_NOT_FOUND
}

// abortUndecidedMove proposes AbortMove. It ends the move itself only if the source has no record of it and cannot have
// committed it.
func (d *decision) abortUndecidedMove() Actions {
	rejection := d.proposeAbort(false)
	switch {
	case isMissingAtSource(rejection):
		return d.endAtDestination()
	case rejection != nil && !isRejected(rejection):
		return Actions{}
	}
	if polled := d.readReport(ReadOutgoingMove); polled == nil || polled.Outgoing != nil {
		return d.followSource(polled)
	}
	if rejection != nil {
		// A new leader may not show a commit yet. A linearizable read does.
		if source := d.readReport(ReadSource); source == nil || !catalog.IsOwned(source.Partition) {
			return Actions{}
		}
	}
	return editMove(d.move, func(edited *clusterpb.MoveRecord) { MarkAborted(edited, edited.AbortReason, d.UnixMs) })
}
