package control

import (
	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// An abort is pending while the destination has revoked a move, and its source has yet to learn of that.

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

// reopenUnrevokedMoves makes the loaded moves run again that an earlier release aborted without their sources. It did
// so also for a move that the destination could still activate, so each is now revoked or completed.
func reopenUnrevokedMoves(loaded *changeSet) {
	latestIDs := map[string]uint64{}
	for id, record := range loaded.Moves {
		latestIDs[record.Move.Partition] = max(latestIDs[record.Move.Partition], id)
	}
	for name, id := range latestIDs {
		record, entry := loaded.Moves[id], loaded.Entries[name]
		if record.IsAbortPending && !record.IsRevocationStarted && entry != nil && entry.OperationId < id {
			record.IsAbortPending, record.Move.EndedUnixMs = false, 0
			record.Move.Progress.State, record.Move.Progress.AbortReason = bulkmoverpb.MoveState_MOVE_STATE_COPYING, ""
		}
	}
}
