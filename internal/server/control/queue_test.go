package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// hasFreeSlots reports whether the limits admit move next to running, and to the group slots of reserved.
func hasFreeSlots(move *bulkmoverpb.Move, running, reserved []*clusterpb.MoveRecord, limits Config) bool {
	outgoingCount, incomingCount := 0, 0
	for _, other := range slices.Concat(running, reserved) {
		if other.Move.SourceGroup == move.SourceGroup {
			outgoingCount++
		}
		if other.Move.DestinationGroup == move.DestinationGroup {
			incomingCount++
		}
	}
	return len(running) < limits.MaxRunningMoves && outgoingCount < limits.MaxOutgoingMoves &&
		incomingCount < limits.MaxIncomingMoves
}

// admitAndCheck starts the selected moves. It requires that a queued move is selected exactly if it is
// not paused and fits next to the running moves, the older selected ones and the reservations. That implies the
// limits, FIFO order, and that no move waits beside a slot that is neither taken nor reserved.
func admitAndCheck(t *testing.T, moves []*clusterpb.MoveRecord, limits Config) {
	admitted := selectAdmissibleMoves(moves, limits, nil)
	running := slices.DeleteFunc(slices.Clone(moves), ownership.IsQueued)
	var reserved []*clusterpb.MoveRecord
	for _, record := range moves {
		isWaiting := ownership.IsQueued(record) && !record.Move.Options.Paused
		isExpected := isWaiting && hasFreeSlots(record.Move, running, reserved, limits)
		requireEqual(t, fmt.Sprintf("the admission of move %d", record.Move.Id),
			slices.Contains(admitted, record), isExpected)
		if isExpected {
			record.Move.Progress.State = stateCopying
			running = append(running, record)
		} else if isWaiting && !slices.ContainsFunc(reserved, func(other *clusterpb.MoveRecord) bool {
			return other.Move.SourceGroup == record.Move.SourceGroup || other.Move.DestinationGroup == record.Move.DestinationGroup
		}) {
			reserved = append(reserved, record)
		}
	}
}

// The oldest queued move needs a slot out of group 1 and one into group 2, which become free in turn.
func TestLaterMovesDoNotStarveAQueuedMove(t *testing.T) {
	newMove := func(source, destination uint64, state bulkmoverpb.MoveState) *clusterpb.MoveRecord {
		return &clusterpb.MoveRecord{Move: &bulkmoverpb.Move{
			SourceGroup: source, DestinationGroup: destination, Options: &bulkmoverpb.MoveOptions{},
			Progress: &bulkmoverpb.MoveProgress{State: state},
		}}
	}
	limits := Config{MaxOutgoingMoves: 1, MaxIncomingMoves: 1, MaxRunningMoves: 10}
	oldest, unrelated := newMove(1, 2, stateQueued), newMove(2, 1, stateQueued)
	moves := []*clusterpb.MoveRecord{newMove(3, 2, stateCopying), oldest, newMove(1, 3, stateQueued), unrelated}
	if admitted := selectAdmissibleMoves(moves, limits, nil); !slices.Equal(admitted, moves[3:]) {
		t.Errorf("while group 2 is busy, the admitted moves are %v; expected only the one from group 2 to 1", admitted)
	}
	if admitted := selectAdmissibleMoves(moves[1:3], limits, nil); !slices.Equal(admitted, moves[1:2]) {
		t.Errorf("with free slots, the admitted moves are %v; expected the oldest", admitted)
	}
}

func TestQueueProperties(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			limits := Config{MaxOutgoingMoves: 1 + random.IntN(3), MaxIncomingMoves: 1 +
				random.IntN(3), MaxRunningMoves: 1 + random.IntN(12)}
			groupCount := 2 + random.Uint64N(6)
			var moves []*clusterpb.MoveRecord
			for id := range uint64(200) {
				switch action := random.IntN(10); {
				case action < 5 || len(moves) == 0:
					source := random.Uint64N(groupCount)
					moves = append(moves, &clusterpb.MoveRecord{Move: &bulkmoverpb.Move{
						Id: id, SourceGroup: source,
						DestinationGroup: (source + 1 + random.Uint64N(groupCount-1)) % groupCount,
						Options:          &bulkmoverpb.MoveOptions{},
						Progress:         &bulkmoverpb.MoveProgress{State: stateQueued},
					}})
				case action < 7:
					options := moves[random.IntN(len(moves))].Move.Options
					options.Paused = !options.Paused
				default:
					index := random.IntN(len(moves))
					moves = slices.Delete(moves, index, index+1)
				}
				admitAndCheck(t, moves, limits)
			}
			for _, record := range moves {
				record.Move.Options.Paused = false
			}
			for len(moves) > 0 {
				admitAndCheck(t, moves, limits)
				index := slices.IndexFunc(moves, ownership.IsRunning)
				if index < 0 {
					t.Fatalf("deadlock: %d moves are queued and none runs", len(moves))
				}
				moves = slices.Delete(moves, index, index+1)
			}
		})
	}
}
