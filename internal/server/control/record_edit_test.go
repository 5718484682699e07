package control

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// getMoveSpec returns the move's record and the request that its source must hold; nil once the move needs no tracker.
func (s *session) getMoveSpec(id uint64) (*clusterpb.MoveRecord, *clusterpb.MoveSpec) {
	record := s.getTrackedMove(id)
	if record == nil {
		return nil, nil
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return record, s.getRecordsView().NewMoveSpec(record)
}

// editMoveRecord persists edit, unless the move with id no longer needs a tracker.
func (s *session) editMoveRecord(id uint64, edit func(*clusterpb.MoveRecord)) error {
	return s.runTransaction(func(changes *changeSet) error {
		if record := s.moves[id]; ownership.NeedsTracker(record) {
			edit(changes.EditMove(record))
		}
		return nil
	})
}

// copyTracker returns a tracker of the move with id that no worker uses.
func (s *session) copyTracker(id uint64) *moveTracker {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &moveTracker{id: id, source: s.trackers[id].source, destination: s.trackers[id].destination}
}
