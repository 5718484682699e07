package control

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// selectAdmissibleMoves returns the queued moves that may start now. moves is in order of ID.
// A move takes its outgoing, incoming and cluster slots together, so moves cannot deadlock. Later moves could take each
// slot that a waiting move needs as it becomes free. The oldest waiting moves therefore reserve their two groups' slots, at
// most one in each direction of a group. A move with an unavailable group does no work, so it takes no slot. If it was
// running, it exceeds the limits once the group is back.
func selectAdmissibleMoves(moves []*clusterpb.MoveRecord, limits Config, unavailable outages) []*clusterpb.MoveRecord {
	runningCount, outgoingCounts, incomingCounts := 0, map[uint64]int{}, map[uint64]int{}
	takeSlots := func(move *bulkmoverpb.Move) {
		runningCount++
		outgoingCounts[move.SourceGroup]++
		incomingCounts[move.DestinationGroup]++
	}
	for _, record := range moves {
		if ownership.IsRunning(record) && !unavailable.blocks(record.Move) {
			takeSlots(record.Move)
		}
	}
	var admitted []*clusterpb.MoveRecord
	reservedSources, reservedDestinations := map[uint64]bool{}, map[uint64]bool{}
	for _, record := range moves {
		move := record.Move
		source, destination := move.SourceGroup, move.DestinationGroup
		switch {
		case !ownership.IsQueued(record) || move.Options.Paused || unavailable.blocks(move):
		case runningCount < limits.MaxRunningMoves && outgoingCounts[source] < limits.MaxOutgoingMoves &&
			incomingCounts[destination] < limits.MaxIncomingMoves:
			takeSlots(move)
			admitted = append(admitted, record)
		case !reservedSources[source] && !reservedDestinations[destination]:
			reservedSources[source], reservedDestinations[destination] = true, true
			outgoingCounts[source]++
			incomingCounts[destination]++
		}
	}
	return admitted
}

// admitMoves adds to changes the start of each move that is admissible after them. It requires mutex.
func (s *session) admitMoves(changes *changeSet) {
	if !s.areRecordsConfirmed() {
		return
	}
	moves := make([]*clusterpb.MoveRecord, 0, len(s.openMoveIDs)+1)
	for _, id := range s.openMoveIDs {
		if edited := changes.Moves[id]; edited != nil {
			moves = append(moves, edited)
		} else {
			moves = append(moves, s.moves[id])
		}
	}
	for id := s.lastID + 1; id <= changes.LastID; id++ {
		if added := changes.Moves[id]; added != nil {
			moves = append(moves, added)
		}
	}
	for _, record := range selectAdmissibleMoves(moves, s.Config, s.outages) {
		edited := changes.EditMove(record)
		markRunning(edited)
		edited.SourceHistory = s.recorder.GetLogHistory(edited.Move.SourceGroup)
		edited.DestinationHistory = s.recorder.GetLogHistory(edited.Move.DestinationGroup)
	}
}

func markRunning(record *clusterpb.MoveRecord) {
	move := record.Move
	move.Progress.State, move.StartedUnixMs = bulkmoverpb.MoveState_MOVE_STATE_COPYING, time.Now().UnixMilli()
}

// evictEndedMoves adds to changes the deletion of the oldest moves over MaxEndedMoves. It requires mutex.
func (s *session) evictEndedMoves(changes *changeSet) {
	excessCount := len(s.endedMoveIDs) - s.MaxEndedMoves
	for id, record := range changes.Moves {
		if ownership.HasEnded(record) && !ownership.HasEnded(s.moves[id]) {
			excessCount++
		}
	}
	for _, id := range s.endedMoveIDs {
		if excessCount <= 0 {
			return
		}
		if changes.Moves[id] == nil && !ownership.NeedsTracker(s.moves[id]) {
			changes.Moves[id] = nil
			excessCount--
		}
	}
}
