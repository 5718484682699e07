package control

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// This file ends the moves whose source cannot: it is unavailable, is being restored, or was rebuilt without the
// partition. The source may return at any time with any decision that it could have made, so the control group acts
// only on what the destination's catalog proves:
//
//   - The destination has activated the move. The move is completed.
//   - The destination accepts RevokeIncoming, and so never activates it. The move is aborted, and a source that returns
//     with a commit reverts that.
//
// The destination's copy of a move that was aborted in this way may be the partition's only one. It is kept until
// the source is back with the partition, or until the partition is dropped.

// hasSourceLostPartition reports whether the source answers, and neither owns the partition nor has handed it over.
func (s *session) hasSourceLostPartition(tracker *moveTracker, name string) (bool, error) {
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	_, err := tracker.source.describePartition(ctx, name)
	if refusal := bulkmoverpb.GetRefusal(err); refusal.GetReason() == bulkmoverpb.Refusal_REASON_MOVED {
		// A redirect to no later epoch than the directory's is from before the partition last arrived.
		return refusal.Route.GetEpoch() <= s.getEntry(name).GetEpoch(), nil
	} else if refusal.GetReason() == bulkmoverpb.Refusal_REASON_CUTOVER {
		// A frozen partition still answers reads, so the source's disks are from before the partition's activation.
		return true, nil
	}
	return false, err
}

// endAtDestination completes the running move of record if its destination has activated it. Otherwise, if
// record asks for an abort, it revokes the move there.
func (s *session) endAtDestination(tracker *moveTracker, record *clusterpb.MoveRecord) error {
	if record.AbortReason != "" {
		return s.revokeMove(tracker, record, record.AbortReason)
	}
	return s.completeIfActivated(tracker, record)
}

// fetchDestinationReport returns the report of any replica of the destination, which may lag.
func (s *session) fetchDestinationReport(tracker *moveTracker, name string) (*clusterpb.StoreReport, error) {
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	return tracker.destination.leader.WatchStore(ctx, &clusterpb.WatchStoreRequest{Partition: name})
}

func (s *session) completeIfActivated(tracker *moveTracker, record *clusterpb.MoveRecord) error {
	report, err := s.fetchDestinationReport(tracker, record.Move.Partition)
	s.recordDestinationReport(record, report)
	held := report.GetPartition()
	if held.GetState() == clusterpb.PartitionRecord_STATE_SERVING && held.Incoming.GetId() == tracker.id {
		return s.completeActivatedMove(tracker, held)
	}
	return err
}

// revokeMove aborts the running move of record with reason, or completes it if its destination has activated it.
func (s *session) revokeMove(tracker *moveTracker, record *clusterpb.MoveRecord, reason string) error {
	if !record.IsRevocationStarted {
		err := s.editMoveRecord(tracker.id, func(edited *clusterpb.MoveRecord) {
			edited.IsRevocationStarted, edited.AbortReason = true, reason
		})
		if err != nil {
			return err
		}
	}
	revocation := &clusterpb.RevokeIncoming{MoveId: tracker.id, Partition: record.Move.Partition, PreventsActivation: true}
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	switch err := tracker.destination.proposeCommand(ctx,
		&clusterpb.Command{Kind: &clusterpb.Command_RevokeIncoming{RevokeIncoming: revocation}}); {
	case isRejected(err):
		return s.completeIfActivated(tracker, record)
	case err != nil:
		return err
	}
	return s.abortWithoutSource(tracker)
}

// cancelCommittedMove withdraws the abort that record asks for, because the source has committed attempt. If the
// destination may be unable to activate the move, after a revocation or the loss of its copy, it revokes it instead.
func (s *session) cancelCommittedMove(tracker *moveTracker, record *clusterpb.MoveRecord, attempt uint64) error {
	if !record.IsRevocationStarted {
		report, err := s.fetchDestinationReport(tracker, record.Move.Partition)
		if err != nil || isPreparedFor(report, tracker.id, attempt) {
			return s.editMoveRecord(tracker.id, func(edited *clusterpb.MoveRecord) { edited.AbortReason = "" })
		}
	}
	return s.revokeMove(tracker, record, record.AbortReason)
}

// editMoveRecord persists edit, unless the move with id no longer needs a tracker.
func (s *session) editMoveRecord(id uint64, edit func(*clusterpb.MoveRecord)) error {
	return s.runTransaction(func(changes *changeSet) error {
		if record := s.moves[id]; needsTracker(record) {
			edit(changes.editMove(record))
		}
		return nil
	})
}

// completeActivatedMove ends the move with the figures in held, the destination's record of the partition.
func (s *session) completeActivatedMove(tracker *moveTracker, held *clusterpb.PartitionRecord) error {
	return s.endMove(tracker, func(changes *changeSet, record *clusterpb.MoveRecord) {
		progress := record.Move.Progress
		progress.State, progress.SourceRetained = bulkmoverpb.MoveState_MOVE_STATE_COMPLETED, true
		if summary := held.Incoming.CommittedSummary; summary != nil {
			// The source commits only if both ends have this summary.
			progress.SourceDigest, progress.DestinationDigest = summary.FormatDigest(), summary.FormatDigest()
			progress.TotalBytes = summary.LogicalBytes
		}
		progress.CopiedBytes, record.Move.EndedUnixMs = progress.TotalBytes, time.Now().UnixMilli()
		s.assignToDestination(changes, record.Move, held.Epoch)
	})
}

func (s *session) abortWithoutSource(tracker *moveTracker) error {
	return s.endMove(tracker, func(_ *changeSet, record *clusterpb.MoveRecord) {
		record.Move.Progress.CopiedBytes = tracker.progress.GetCopiedBytes()
		record.Move.Progress.CopiedBytesUnknown = tracker.progress == nil || tracker.progress.CopiedBytesUnknown
		markAborted(record, record.AbortReason)
		record.IsAbortPending = true
	})
}

// deliverPendingAbort tells a source that has the partition of the abort, and the source then tells the
// destination. If the source was rebuilt, it tells the destination itself, once the partition is dropped.
func (s *session) deliverPendingAbort(
	tracker *moveTracker, record *clusterpb.MoveRecord, spec *clusterpb.MoveSpec,
) error {
	receiver, command := tracker.source, newAbortCommand(spec, record.AbortReason)
	command.GetAbortMove().IsRevoked, command.GetAbortMove().RequiresPartition = record.IsRevocationStarted, true
	if s.isDroppedSince(record.Move) {
		receiver, command = tracker.destination, newDiscardCommand(spec.Partition, tracker.id)
	} else if isRebuilt, err := s.hasSourceLostPartition(tracker, spec.Partition); isRebuilt || err != nil {
		s.setSourceRebuilt(tracker, isRebuilt)
		return err
	}
	rejection := receiver.proposeCommand(s.ctx, command)
	if getReason(rejection) == bulkmoverpb.Refusal_REASON_NOT_FOUND {
		// The read has seen an earlier partition of this name or its redirect, or has preceded a restore.
		s.setSourceRebuilt(tracker, true)
		return nil
	}
	if rejection != nil && !isRejected(rejection) {
		return rejection
	}
	if _, spec = s.getMoveSpec(tracker.id); spec != nil && rejection == nil && receiver == tracker.source {
		// The destination's nodes may have changed meanwhile. PutMove only updates the spec of a move that has ended.
		if err := receiver.proposeCommand(s.ctx, newPutMoveCommand(spec)); err != nil && !isRejected(err) {
			return err
		}
	}
	return s.editMoveRecord(tracker.id, func(edited *clusterpb.MoveRecord) { edited.IsAbortPending = false })
}

func (s *session) setSourceRebuilt(tracker *moveTracker, isRebuilt bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracker.isSourceRebuilt = isRebuilt
}

// reopenUnrevokedMoves makes the loaded moves run again that an earlier release aborted without their sources. It did
// so also for a move that the destination could still activate, so each is now revoked or completed.
func reopenUnrevokedMoves(loaded *changeSet) {
	latestIDs := map[string]uint64{}
	for id, record := range loaded.moves {
		latestIDs[record.Move.Partition] = max(latestIDs[record.Move.Partition], id)
	}
	for name, id := range latestIDs {
		record, entry := loaded.moves[id], loaded.entries[name]
		if record.IsAbortPending && !record.IsRevocationStarted && entry != nil && entry.OperationId < id {
			record.IsAbortPending, record.Move.EndedUnixMs = false, 0
			record.Move.Progress.State, record.Move.Progress.AbortReason = bulkmoverpb.MoveState_MOVE_STATE_COPYING, ""
		}
	}
}

// isDroppedSince reports whether a drop of the partition of move was requested after the move.
func (s *session) isDroppedSince(move *bulkmoverpb.Move) bool {
	operationID := s.getEntry(move.Partition).GetOperationId()
	return operationID == 0 || operationID > move.Id
}

// checkNoPendingAbort refuses a move or a drop that the partition's group would reject, because it has not
// learned that the previous move was aborted. It requires mutex.
func (s *session) checkNoPendingAbort(entry *clusterpb.DirectoryEntry) error {
	for id, tracker := range s.trackers {
		record := s.moves[id]
		if record.IsAbortPending && record.Move.Partition == entry.Name && id > entry.OperationId &&
			!tracker.isSourceRebuilt {
			return bulkmoverpb.NewUnavailable(
				"group %d is unavailable: it has not confirmed the abort of move %d of partition %q",
				record.Move.SourceGroup, id, entry.Name)
		}
	}
	return nil
}
