package control

import (
	"context"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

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

// listKeptCopyRestrictions returns balancer.State.KeptCopyRestrictions. A move or merge of a range ends the reversal of its
// previous move, and releases the copy that the source of that move keeps. It requires mutex.
func (s *session) listKeptCopyRestrictions() map[string]string {
	restrictions, records := map[string]string{}, s.getRecordsView()
	for _, id := range s.endedMoveIDs {
		restriction := s.findKeptCopyRestriction(records, s.moves[id])
		if restriction == "" {
			continue
		}
		move := s.moves[id].Move
		for _, entry := range records.ListOverlappingRanges(messagepb.ResolvePartitionName(move.Partition, move.Bounds), move.Bounds) {
			if ownership.GetCreationID(entry) < id {
				restrictions[entry.Name] = restriction
			}
		}
	}
	return restrictions
}

// findKeptCopyRestriction returns why the keys of the ended move of record must stay where they are, or "". It requires mutex.
func (s *session) findKeptCopyRestriction(records *ownership.Records, record *clusterpb.MoveRecord) string {
	move := record.Move
	if ownership.IsSourceRetained(record) {
		// A tracker compares the two copies only some time after a restore, or after a change of the control leader.
		destination := records.Groups.GetGroup(move.DestinationGroup)
		if destination.IsRecovering || destination.History.RestoreCount > record.DestinationHistory.GetRestoreCount() {
			return fmt.Sprintf("can be older than the copy that move %d has kept, because group %d was restored", move.Id, move.DestinationGroup)
		}
	}
	if move.Options.GetKeepSourceMs() > 0 {
		if _, err := s.findReversibleMove(move.Id); err == nil {
			return fmt.Sprintf("stays while move %d can be reversed", move.Id)
		}
	}
	return ""
}
