package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// startOutrunMove starts a move whose destination receives at two thirds of the rate of startOverwrites.
func (s *simulation) startOutrunMove(options *bulkmoverpb.MoveOptions) *moveRecord {
	move := s.startFirstMove(options)
	for _, n := range move.destination.nodes {
		n.rateDivisor = s.bytesPerSecond / (overwriteBytesPerSecond * 2 / 3)
	}
	return move
}

func TestMoveThatCannotCatchUpAborts(t *testing.T) {
	runScenario(t, newOverwriteConfig(), time.Hour, func(s *simulation) {
		defer s.startOverwrites()()
		move := s.startOutrunMove(&bulkmoverpb.MoveOptions{})
		move.isOutrun = true
		if s.waitForAbort(move, "cannot catch up"); move.frozenAt != 0 {
			s.failf("the move froze at %s", move.frozenAt)
		}
	})
}

func TestMoveWithAManualCutoverWaitsForFewerWrites(t *testing.T) {
	runScenario(t, newOverwriteConfig(), time.Hour, func(s *simulation) {
		stopWrites, move := s.startOverwrites(), s.startOutrunMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
		s.runFor(5 * time.Minute)
		stopWrites()
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = false })
		s.waitForCommit(move, time.Minute)
	})
}

// The changes of the burst are smaller than the partition.
func TestLargeMoveOutlastsABurstOfWrites(t *testing.T) {
	config := newOverwriteConfig()
	config.partitions[0].keyCount = 32000
	runScenario(t, config, time.Hour, func(s *simulation) {
		move := s.startOutrunMove(&bulkmoverpb.MoveOptions{})
		s.waitForCopiedBytes(move, 4e9)
		stopWrites := s.startOverwrites()
		if s.runFor(150 * time.Second); move.hasEnded {
			s.failf("the move ended during the burst, with the reason %q", move.abortReason)
		}
		stopWrites()
		s.waitForCommit(move, 3*time.Minute)
	})
}

// An overloaded source replaces its leader more often than a period ends.
func TestMoveThatCannotCatchUpAbortsAcrossLeaderChanges(t *testing.T) {
	runScenario(t, newOverwriteConfig(), time.Hour, func(s *simulation) {
		defer s.startOverwrites()()
		move := s.startOutrunMove(&bulkmoverpb.MoveOptions{})
		move.isOutrun = true
		s.waitUntil("the coverage is full", 5*time.Minute,
			func() bool { return keyrange.IsFull(move.getIncomingState().GetCoverage()) })
		for range 15 {
			if s.runUntil(20*time.Second, func() bool { return move.hasEnded }) {
				s.waitForAbort(move, "cannot catch up")
				return
			}
			leader := move.source.getLeader()
			leader.crashProcess(false)
			leader.startProcess()
		}
		s.failf("the move has not ended under 15 leaders")
	})
}
