package control

import (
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
		isRestoreInProgress(progress) {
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
