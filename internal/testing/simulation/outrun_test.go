package simulation

import (
	"strings"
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

func (m *moveRecord) isReportedAsOutrun() bool {
	leader := m.source.getLeader()
	return leader != nil && leader.movers[m.spec.Id] != nil &&
		strings.Contains(leader.movers[m.spec.Id].getProgress().(*bulkmoverpb.MoveProgress).LimitedBy, "cannot catch up")
}

// requireOutrunThenCommit requires that move reports its state within 2 minutes, and then keeps its copy for 3 more.
func (s *simulation) requireOutrunThenCommit(move *moveRecord, stopWrites func()) {
	s.pollUntil("the move is reported as outrun", 2*time.Minute, move.isReportedAsOutrun)
	if s.runFor(3 * time.Minute); move.hasEnded || move.frozenAt != 0 {
		s.failf("the move froze at %s, or ended with the reason %q", move.frozenAt, move.abortReason)
	}
	stopWrites()
	s.waitForCommit(move, progressTimeout)
	s.requireRestartCount(0)
}

func TestMoveThatCannotCatchUpSaysSoAndWaitsForFewerWrites(t *testing.T) {
	runScenario(t, newOverwriteConfig(), time.Hour, func(s *simulation) {
		stopWrites := s.startOverwrites()
		s.requireOutrunThenCommit(s.startOutrunMove(&bulkmoverpb.MoveOptions{}), stopWrites)
	})
}

// The destination receives at four fifths of the write rate.
func TestNarrowlyOutrunMoveSaysSo(t *testing.T) {
	config := newOverwriteConfig()
	config.partitions[0].keyCount = 3000
	runScenario(t, config, time.Hour, func(s *simulation) {
		stopWrites, move := s.startOverwrites(), s.startFirstMove(&bulkmoverpb.MoveOptions{})
		for _, n := range move.destination.nodes {
			n.rateDivisor = s.bytesPerSecond / (overwriteBytesPerSecond * 4 / 5)
		}
		s.requireOutrunThenCommit(move, stopWrites)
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

// An overloaded source replaces its leader often.
func TestMoveThatCannotCatchUpSaysSoUnderEachLeader(t *testing.T) {
	runScenario(t, newOverwriteConfig(), time.Hour, func(s *simulation) {
		stopWrites, move := s.startOverwrites(), s.startOutrunMove(&bulkmoverpb.MoveOptions{})
		s.waitUntil("the coverage is full", 5*time.Minute,
			func() bool { return keyrange.IsFull(move.getIncomingState().GetCoverage()) })
		for range 5 {
			s.pollUntil("the move is reported as outrun", 20*time.Second, move.isReportedAsOutrun)
			leader := move.source.getLeader()
			leader.crashProcess(false)
			leader.startProcess()
		}
		stopWrites()
		s.waitForCommit(move, progressTimeout)
	})
}
