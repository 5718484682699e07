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

// hasFreeSlots reports whether the limits admit move next to running.
func hasFreeSlots(move *bulkmoverpb.Move, running []*clusterpb.MoveRecord, limits Config) bool {
	outgoingCount, incomingCount := 0, 0
	for _, other := range running {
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
// not paused and fits next to the running moves and the older selected ones. That implies the limits,
// FIFO order, and that no move waits beside a free slot.
func admitAndCheck(t *testing.T, moves []*clusterpb.MoveRecord, limits Config) {
	admitted := selectAdmissibleMoves(moves, limits, nil)
	running := slices.DeleteFunc(slices.Clone(moves), ownership.IsQueued)
	for _, record := range moves {
		isExpected := ownership.IsQueued(record) && !record.Move.Options.Paused && hasFreeSlots(record.Move, running, limits)
		requireEqual(t, fmt.Sprintf("the admission of move %d", record.Move.Id),
			slices.Contains(admitted, record), isExpected)
		if isExpected {
			record.Move.Progress.State = stateCopying
			running = append(running, record)
		}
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
