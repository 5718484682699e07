package control

import (
	"context"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const lostCopyReason = "the accepted restore of the destination lacks the copy that the source committed"

// revokeIfCopyIsLost returns a partition to its source if outgoing has committed, and an accepted restore has left the
// destination unable to activate it. No group would serve the partition otherwise.
func (s *session) revokeIfCopyIsLost(tracker *moveTracker, record *clusterpb.MoveRecord, outgoing *clusterpb.OutgoingMove) error {
	progress := s.recorder.getProgress(tracker.destination.id)
	if !isRunning(record) || outgoing.GetDecision() != catalog.Committed || outgoing.Delivered ||
		record.DestinationHistory == nil || progress.RestoreCount <= record.DestinationHistory.RestoreCount ||
		isForcedRecoveryInProgress(progress) {
		return nil
	}
	report, err := s.fetchCurrentReport(tracker.destination, record.Move.Partition)
	if err != nil || isPreparedFor(report, tracker.id, outgoing.Attempt) {
		return err
	}
	return s.revokeMove(tracker, record, lostCopyReason)
}

// isPreparedFor reports whether the destination with report can activate attempt of move moveID, or has done so.
func isPreparedFor(report *clusterpb.StoreReport, moveID, attempt uint64) bool {
	incoming := report.GetPartition().GetIncoming()
	return incoming.GetId() == moveID && !incoming.IsRevoked && incoming.PreparedAttempt >= max(attempt, 1)
}

// compareKeptCopy sets tracker.isKeptCopyNewer for the completed move of record.
func (s *session) compareKeptCopy(tracker *moveTracker, record *clusterpb.MoveRecord) error {
	var held *clusterpb.PartitionRecord
	progress := s.recorder.getProgress(tracker.destination.id)
	if progress.RestoreCount > record.DestinationHistory.GetRestoreCount() && !isForcedRecoveryInProgress(progress) {
		if !tracker.destination.getLatestPoll().isAnswered {
			return nil
		}
		report, err := s.fetchCurrentReport(tracker.destination, record.Move.Partition)
		if err != nil {
			return err
		}
		held = report.Partition
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracker.isKeptCopyNewer = catalog.IsOwnedSinceBefore(held, tracker.id)
	return nil
}

// describeNewerKeptCopy returns "" unless the move with id has a tracker with isKeptCopyNewer. It requires mutex.
func (s *session) describeNewerKeptCopy(id uint64) string {
	if tracker := s.trackers[id]; tracker == nil || !tracker.isKeptCopyNewer {
		return ""
	}
	move := s.moves[id].Move
	return fmt.Sprintf("restored group %[1]d serves an older copy of partition %[2]q than group %[3]d keeps from move %[4]d. "+
		"Save that with 'bulkmover node export --kept-by %[4]d'; 'bulkmover move finalize %[4]d' deletes it",
		move.DestinationGroup, move.Partition, move.SourceGroup, id)
}

// releaseNewerKeptCopy finalizes the move with id if its kept copy is newer than the served one. No read-back ends that
// retention, and no timeout may.
func (s *session) releaseNewerKeptCopy(ctx context.Context, id uint64) error {
	s.mutex.RLock()
	move, isNewer := s.moves[id].GetMove(), s.describeNewerKeptCopy(id) != ""
	s.mutex.RUnlock()
	if !isNewer {
		return nil
	}
	return s.releaseSource(ctx, move)
}
