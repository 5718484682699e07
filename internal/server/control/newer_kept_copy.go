package control

import (
	"context"
	"fmt"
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
