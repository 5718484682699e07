package control

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// This file ends the moves whose source cannot: it is unavailable, or was rebuilt without the partition.
// The source may return at any time with any decision that it could have made, so the control group acts only
// on what the destination's catalog proves:
//
//   - The destination has activated the move: the source committed it. The move is completed.
//   - The destination accepts RevokeIncoming: the source has not committed it and never can. The move is aborted.
//   - Otherwise a cutover attempt has prepared the destination, and only the source knows the outcome.
//
// A rebuilt source has no outcome to report, so its moves are aborted unless they were activated.
//
// The destination's copy of a move that was aborted in these ways may be the partition's only one. It is kept until
// the source is back with the partition, or until the partition is dropped.

// describeOutage names the outage that blocks the open move of record; "" if there is none. It requires mutex.
func (s *session) describeOutage(record *clusterpb.MoveRecord) string {
	outage := s.outages.describeMove(record.Move)
	if s.isAbortUndecidable(record) {
		return outage + "; a cutover had begun, and only that group knows whether it committed"
	}
	return outage
}

// isAbortUndecidable reports whether the move cannot be aborted until its source returns. It requires mutex.
func (s *session) isAbortUndecidable(record *clusterpb.MoveRecord) bool {
	tracker := s.trackers[record.Move.Id]
	return tracker != nil && tracker.isRevocationRejected && s.outages.includes(tracker.source.id)
}

// hasSourceLostPartition reports whether the source answers, and neither owns the partition nor redirects.
func (s *session) hasSourceLostPartition(tracker *moveTracker, name string) (bool, error) {
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	_, err := tracker.source.describePartition(ctx, name)
	if refusal := bulkmoverpb.GetRefusal(err); refusal.GetReason() == bulkmoverpb.Refusal_REASON_MOVED {
		return refusal.Route == nil, nil
	}
	return false, err
}

// endAtDestination completes the running move of record if its destination has activated it. Otherwise, if
// record asks for an abort, it tries to revoke the move there.
func (s *session) endAtDestination(tracker *moveTracker, record *clusterpb.MoveRecord, isSourceRebuilt bool) error {
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	name := record.Move.Partition
	report, err := tracker.destination.leader.WatchStore(ctx, &clusterpb.WatchStoreRequest{Partition: name})
	switch held := report.GetPartition(); {
	case err != nil:
		return err
	case held.GetState() == clusterpb.PartitionRecord_STATE_SERVING && held.Incoming.GetId() == tracker.id:
		return s.completeActivatedMove(tracker, held)
	case record.AbortReason == "":
		return nil
	}
	err = tracker.destination.proposeCommand(ctx, &clusterpb.Command{Kind: &clusterpb.Command_RevokeIncoming{
		RevokeIncoming: &clusterpb.RevokeIncoming{MoveId: tracker.id, Partition: name},
	}})
	if err != nil && !isRejected(err) {
		return err
	}
	// A rejection can also mean an activation after the report above, which the next call finds.
	if err == nil || isSourceRebuilt && tracker.isRevocationRejected {
		return s.abortWithoutSource(tracker)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracker.isRevocationRejected = true
	s.changed.Broadcast()
	return nil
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
	if s.isDroppedSince(record.Move) {
		discard := &clusterpb.DiscardIncoming{MoveId: tracker.id, Partition: spec.Partition}
		receiver, command.Kind = tracker.destination, &clusterpb.Command_DiscardIncoming{DiscardIncoming: discard}
	} else if isRebuilt, err := s.hasSourceLostPartition(tracker, spec.Partition); isRebuilt || err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		tracker.isSourceRebuilt = isRebuilt
		return err
	}
	if err := receiver.proposeCommand(s.ctx, command); err != nil && !isRejected(err) {
		return err
	}
	return s.runTransaction(func(changes *changeSet) error {
		changes.editMove(s.moves[tracker.id]).IsAbortPending = false
		return nil
	})
}

// isDroppedSince reports whether a drop of the partition of move was requested after the move.
func (s *session) isDroppedSince(move *bulkmoverpb.Move) bool {
	operationID := s.getCreationID(move.Partition)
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
