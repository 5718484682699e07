package control

import (
	"cmp"
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A source whose restore is accepted may have lost the commit of a running move. The move is therefore suspended before
// the source serves anything, and its partition stays suspended until the move has ended, or the destination has shown
// that there was no commit. See journal/bug-accepted-reboot-aborts-moves.md.

// suspendMoves suspends, once for each restoreCount, the running moves of the selected partitions out of groupID.
func (s *session) suspendMoves(groupID, restoreCount uint64, isSelected func(name string) bool) error {
	return s.runTransaction(func(changes *changeSet) error {
		for id := range s.trackers {
			if record := s.moves[id]; isRunning(record) && record.Move.SourceGroup == groupID &&
				record.SourceRestoreCount != restoreCount && isSelected(record.Move.Partition) {
				edited := changes.editMove(record)
				edited.SourceRestoreCount, edited.IsSuspended = restoreCount, true
			}
		}
		return nil
	})
}

// countBlockedSuspensions counts the suspended moves out of groupID whose destinations do not answer.
func (s *session) countBlockedSuspensions(groupID uint64) (count int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, tracker := range s.trackers {
		if record := s.moves[id]; isRunning(record) && record.IsSuspended && tracker.source.id == groupID &&
			!tracker.destination.getLatestPoll().isAnswered {
			count++
		}
	}
	return count
}

// isSourceUnchecked reports whether the move of tracker is suspended, or is about to be.
func (s *session) isSourceUnchecked(tracker *moveTracker) bool {
	// The suspension precedes the end of the restore, so the record must be read second.
	isInForcedRecovery := isForcedRecoveryInProgress(s.recorder.getProgress(tracker.source.id))
	record, _ := s.getMoveSpec(tracker.id)
	return isInForcedRecovery || record.GetIsSuspended()
}

// checkMoveAfterForcedRecovery ends the running move of record at its destination, or lets it continue.
func (s *session) checkMoveAfterForcedRecovery(tracker *moveTracker, record *clusterpb.MoveRecord) error {
	canContinue := record.AbortReason == ""
	if canContinue && (!record.IsSuspended || isForcedRecoveryInProgress(s.recorder.getProgress(tracker.source.id))) {
		return s.completeIfActivated(tracker, record)
	}
	var err error
	if canContinue {
		if canContinue, err = s.canContinueMove(tracker, record); err != nil {
			return cmp.Or(s.completeIfActivated(tracker, record), err)
		}
	}
	if canContinue {
		err = s.editMoveRecord(tracker.id, func(edited *clusterpb.MoveRecord) {
			edited.IsSuspended = edited.SourceRestoreCount != record.SourceRestoreCount
			if history := s.recorder.getLogHistory(tracker.source.id); history.RestoreCount == record.SourceRestoreCount {
				edited.SourceHistory = history
			}
		})
	} else {
		err = s.revokeMove(tracker, record, cmp.Or(record.AbortReason, catalog.ForcedRecoveryAbortReason))
	}
	if err == nil {
		notify.Wake(tracker.source.wakeup)
	}
	return err
}

// canContinueMove reports whether the move of record cannot have committed, and its copy is not known to have a
// write that the source lacks. The comparison of digests before a commit finds every other difference.
func (s *session) canContinueMove(tracker *moveTracker, record *clusterpb.MoveRecord) (bool, error) {
	name := record.Move.Partition
	destination, err := s.fetchCurrentReport(tracker.destination, name)
	if err != nil {
		return false, err
	}
	source, err := s.fetchCurrentReport(tracker.source, name)
	if err != nil || source.Partition.GetOutgoingMoveId() != tracker.id {
		return false, err
	}
	if destination.Partition.GetHighestId() < tracker.id {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	outgoing, err := s.fetchOutgoingMove(ctx, tracker.source, record)
	if err != nil {
		return false, err
	}
	state, err := s.fetchCurrentState(ctx, tracker.destination, destination, name)
	if err != nil {
		return false, err
	}
	// A source commits only an attempt that its destination has prepared, and that it has not unfrozen.
	incoming, checkpoint := destination.Partition.Incoming, state.GetMove()
	return destination.Partition.State == catalog.Incoming && incoming.Id == tracker.id && !incoming.IsRevoked &&
		(incoming.PreparedAttempt == 0 || incoming.PreparedAttempt == outgoing.Move.GetUnfrozenAttempt()) &&
		max(checkpoint.GetChangesThrough(), checkpoint.GetMaxExportIndex()) <= source.Store.GetLastIndex(), nil
}

// fetchCurrentState returns the state of a copy that has applied every command of the incoming store in leader's
// report on partition name, or nil if there is no such store. The leader's own copy can be behind or under repair.
func (s *session) fetchCurrentState(
	ctx context.Context, target *group, leader *clusterpb.StoreReport, name string,
) (*clusterpb.StoreState, error) {
	isCurrent := func(report *clusterpb.StoreReport) bool {
		return report.Partition.GetStoreId() == leader.Partition.StoreId && report.State.GetRepair() == nil &&
			report.State.GetAppliedIndex() >= leader.Store.GetLastIndex()
	}
	if leader.Partition.State != catalog.Incoming {
		return nil, nil
	}
	if isCurrent(leader) {
		return leader.State, nil
	}
	for _, report := range s.listStoreReports(ctx, target, &clusterpb.WatchStoreRequest{Partition: name}) {
		if isCurrent(report) {
			return report.State, nil
		}
	}
	return nil, bulkmoverpb.NewUnavailable("no replica of group %d has a current copy of partition %q", target.id, name)
}

// fetchCurrentReport returns a report whose catalog has every command that target committed before the call.
func (s *session) fetchCurrentReport(target *group, name string) (*clusterpb.StoreReport, error) {
	poll := s.refreshGroup(s.ctx, target, time.Now())
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	report, err := target.leader.WatchStore(ctx, &clusterpb.WatchStoreRequest{Partition: name})
	if err == nil && (!poll.isAnswered || report.CatalogIndex < poll.status.CommittedIndex) {
		return nil, bulkmoverpb.NewUnavailable("no current replica of group %d has answered", target.id)
	}
	return report, err
}
