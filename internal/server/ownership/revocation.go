package ownership

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A source that cannot be trusted may return with any decision that it could have made, so only the destination's
// catalog ends its move:
//
//   - The destination has activated the move. The move is completed.
//   - The destination accepts RevokeIncoming, and so never activates it. The move is aborted, and a source that returns
//     with a commit reverts that.
//
// The destination's copy of a revoked move may be the partition's only one. It is kept until the source is back with the
// partition, or until the partition is dropped.

const lostCopyReason = "the accepted restore of the destination lacks the copy that the source committed"

// endAtDestination completes the running move if its destination has activated it. Otherwise, if the record asks for an
// abort, it revokes the move there.
func (d *decision) endAtDestination() Actions {
	if d.move.AbortReason != "" {
		return d.revokeMove(d.move.AbortReason)
	}
	return d.completeIfActivated()
}

func (d *decision) completeIfActivated() Actions {
	destination := d.readReport(ReadDestinationReplica)
	if destination == nil || destination.Partition.GetState() != catalog.Serving || destination.Partition.Incoming.GetId() != d.move.Move.Id {
		return Actions{}
	}
	return d.completeMove(d.move, destination.Partition.Epoch, func(edited *clusterpb.MoveRecord) {
		progress := edited.Move.Progress
		if summary := destination.Partition.Incoming.CommittedSummary; summary != nil {
			// The source commits only if both ends have this summary.
			progress.SourceDigest, progress.DestinationDigest = summary.FormatDigest(), summary.FormatDigest()
			progress.TotalBytes = summary.LogicalBytes
		}
		progress.CopiedBytes, progress.SourceRetained = progress.TotalBytes, true
		progress.CopiedBytesUnknown, progress.AbortReason, edited.IsAbortPending = false, "", false
	})
}

// revokeMove aborts the running move with reason, or completes it if its destination has activated it.
func (d *decision) revokeMove(reason string) Actions {
	if !d.move.IsRevocationStarted {
		return editMove(d.move, func(edited *clusterpb.MoveRecord) { edited.IsRevocationStarted, edited.AbortReason = true, reason })
	}
	switch err := d.proposeRevocation(); {
	case isRejected(err):
		return d.completeIfActivated()
	case err != nil:
		return Actions{}
	}
	return editMove(d.move, func(edited *clusterpb.MoveRecord) {
		edited.Move.Progress.CopiedBytes = d.LastProgress.GetCopiedBytes()
		edited.Move.Progress.CopiedBytesUnknown = d.LastProgress == nil || d.LastProgress.CopiedBytesUnknown
		MarkAborted(edited, edited.AbortReason, d.UnixMs)
		edited.IsAbortPending = true
	})
}

func (d *decision) proposeRevocation() error {
	move := d.move.Move
	return d.proposeAll(newRevocation(move.DestinationGroup, move.Partition, move.Id))
}

func newRevocation(groupID uint64, name string, moveID uint64) Proposal {
	return newProposal(groupID, "revoke", name, &clusterpb.Command{Kind: &clusterpb.Command_RevokeIncoming{
		RevokeIncoming: &clusterpb.RevokeIncoming{MoveId: moveID, Partition: name, PreventsActivation: true},
	}})
}

// cancelCommittedMove withdraws the abort that the record asks for, because the source has committed attempt. If the
// destination may be unable to activate the move, after a revocation or the loss of its copy, it revokes it instead.
func (d *decision) cancelCommittedMove(attempt uint64) Actions {
	if !d.move.IsRevocationStarted {
		if destination := d.readReport(ReadDestinationReplica); destination == nil || d.isPreparedFor(destination, attempt) {
			return editMove(d.move, func(edited *clusterpb.MoveRecord) { edited.AbortReason = "" })
		}
	}
	return d.revokeMove(d.move.AbortReason)
}

// revokeIfCopyIsLost returns a partition to its source if outgoing has committed, and a forced recovery has left the
// destination unable to activate it. No group would serve the partition otherwise.
func (d *decision) revokeIfCopyIsLost(outgoing *clusterpb.OutgoingMove) Actions {
	if !IsRunning(d.move) || outgoing.Delivered || d.move.DestinationHistory == nil || !d.hasDestinationRecovered() {
		return Actions{}
	}
	if destination := d.readReport(ReadDestination); destination == nil || d.isPreparedFor(destination, outgoing.Attempt) {
		return Actions{}
	}
	return d.revokeMove(lostCopyReason)
}

// hasDestinationRecovered reports whether the destination has completed a forced recovery since the record's history.
func (d *decision) hasDestinationRecovered() bool {
	destination := d.Groups.GetGroup(d.move.Move.DestinationGroup)
	return destination.History.RestoreCount > d.move.DestinationHistory.GetRestoreCount() && !destination.IsRecovering
}

// isPreparedFor reports whether the destination, which has sent the report, can activate attempt or has done so.
func (d *decision) isPreparedFor(destination *Report, attempt uint64) bool {
	incoming := destination.Partition.GetIncoming()
	return incoming.GetId() == d.move.Move.Id && !incoming.IsRevoked && incoming.PreparedAttempt >= max(attempt, 1)
}

// deliverPendingAbort tells a source that has the partition of the abort, and the source then tells the destination. If
// the source has lost the partition, it tells the destination itself, once the partition is dropped.
func (d *decision) deliverPendingAbort() Actions {
	move, delivery := d.move.Move, editMove(d.move, func(edited *clusterpb.MoveRecord) { edited.IsAbortPending = false })
	if IsDroppedSince(d.Entries[move.Partition], move) {
		err := d.proposeAll(newProposal(move.DestinationGroup, "discard", "", NewDiscardCommand(move.Partition, move.Id)))
		if err != nil && !isRejected(err) {
			return Actions{}
		}
		return delivery
	}
	if d.canLackRevocation() && d.isLatestOperation(move) && d.Groups.GetGroup(move.DestinationGroup).IsAnswering {
		if completion := d.completeIfActivated(); completion.HasChanges() {
			return completion
		}
	}
	if source := d.readReport(ReadSource); source == nil || d.hasLostPartition(source) {
		d.findings.IsSourceRebuilt = new(source != nil)
		return Actions{}
	}
	switch err := d.proposeAbort(d.isRevocationInForce()); {
	case isMissingAtSource(err):
		// The read has seen an earlier partition of this name or its redirect, or has preceded a restore.
		d.findings.IsSourceRebuilt = new(true)
	case isRejected(err):
		if source := d.readReport(ReadSource); source != nil && catalog.IsOwned(source.Partition) {
			return delivery
		}
		// The source has committed. If the destination has lost the revocation and activated the move, it is completed after all.
		if polled := d.readReport(ReadOutgoingMove); polled != nil && polled.Progress.GetState() == stateCompleted {
			if !d.isLatestOperation(move) {
				return delivery
			}
			return d.completeFromSource(polled)
		}
	case err == nil:
		// The destination's nodes may have changed meanwhile. PutMove only updates the spec of a move that has ended.
		if err := d.proposeSpec(); err == nil || isRejected(err) {
			return delivery
		}
	}
	return Actions{}
}

// canLackRevocation reports whether the destination has been restored or rebuilt since the record's history.
func (d *decision) canLackRevocation() bool {
	history := d.move.DestinationHistory
	return history.GetIncarnation() != 0 && !d.Groups.GetGroup(d.move.Move.DestinationGroup).History.Matches(history)
}

// isRevocationInForce reports whether the source may revert a commit. A destination that can lack the revocation must
// accept it again.
func (d *decision) isRevocationInForce() bool {
	return d.move.IsRevocationStarted &&
		(!d.canLackRevocation() || d.Groups.GetGroup(d.move.Move.DestinationGroup).IsAnswering && d.proposeRevocation() == nil)
}

// hasLostPartition reports whether the source, which has sent the report, neither owns the partition nor has handed it over.
// A redirect to no later epoch than the directory's is from before the partition last arrived, and so is a prepared copy.
func (d *decision) hasLostPartition(source *Report) bool {
	return !catalog.IsOwned(source.Partition) && (catalog.IsAwaitingActivation(source.Partition) ||
		catalog.GetRedirectEpoch(source.Partition) <= d.Entries[d.move.Move.Partition].GetEpoch())
}
