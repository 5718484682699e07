package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// minorityTimeout is the promised wait of a cutover for a replica outside the current majority.
const minorityTimeout = 10 * time.Second

// holdMoveAheadOfSlowFollower returns a move that holds its cutover, and a follower that lacks most of it.
func (s *simulation) holdMoveAheadOfSlowFollower() (*moveRecord, *node) {
	follower := s.groups[1].listFollowers()[0]
	follower.rateDivisor = 200
	move := s.startFirstMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
	s.waitUntil("the coverage is full", time.Minute,
		func() bool { return keyrange.IsFull(move.getIncomingState().GetCoverage()) })
	s.runFor(5 * time.Second)
	return move, follower
}

// releaseCutover returns the time until the freeze, and the nodes that the committed move has left behind.
func (s *simulation) releaseCutover(move *moveRecord) (time.Duration, []uint64) {
	releasedAt := s.now
	move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = false })
	s.waitForCommit(move, time.Minute)
	return move.frozenAt - releasedAt, move.source.reference.GetMove(move.spec.Id).LeftBehindNodeIds
}

func TestCutoverWaitsTenSecondsForALaggingReplica(t *testing.T) {
	faults := map[string]func(follower *node) (undo func()){
		"slow transfer": func(*node) func() { return func() {} },
		"no known leader": func(follower *node) func() {
			return follower.cutLinks([]*node{follower}, follower.group.nodes, true)
		},
		"destination handover": func(follower *node) func() {
			leader := follower.group.getLeader()
			follower.schedule(2*time.Second, leader.transferLeadership)
			return func() {
				if follower.group.getLeader() == leader {
					follower.failf("%v still leads, expected a handover", leader)
				}
			}
		},
	}
	for _, name := range listKeys(faults) {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(1, 60), requestInterval, func(s *simulation) {
				move, follower := s.holdMoveAheadOfSlowFollower()
				undo := faults[name](follower)
				wait, leftBehind := s.releaseCutover(move)
				if wait < minorityTimeout || wait > minorityTimeout+time.Second ||
					!slices.Equal(leftBehind, []uint64{follower.id}) {
					s.failf("the cutover waited %s and left nodes %v behind, expected %s and %v",
						wait, leftBehind, minorityTimeout, follower)
				}
				undo()
				follower.rateDivisor = 1
			})
		})
	}
}

func TestCutoverDoesNotWaitForAReplicaThatCannotCatchUpInTime(t *testing.T) {
	// The partition takes 20 s at the full rate.
	runScenario(t, newConfig(1, 240), 100*time.Millisecond, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.runFor(2 * time.Second)
		follower := move.destination.listFollowers()[0]
		follower.rateDivisor = 10
		s.waitUntil("the coverage is full", time.Minute, func() bool { return keyrange.IsFull(move.getIncomingState().GetCoverage()) })
		if wait, leftBehind := s.releaseCutover(move); wait > time.Second || !slices.Equal(leftBehind, []uint64{follower.id}) {
			s.failf("the cutover waited %s and left nodes %v behind, expected at most 1s and %v", wait, leftBehind, follower)
		}
		follower.rateDivisor = 1
	})
}

func TestCutoverIncludesAReplicaThatCatchesUpInTime(t *testing.T) {
	runScenario(t, newConfig(1, 10), requestInterval, func(s *simulation) {
		move, follower := s.holdMoveAheadOfSlowFollower()
		s.schedule(2*time.Second, func() { follower.rateDivisor = 1 })
		if wait, leftBehind := s.releaseCutover(move); wait < 2*time.Second || wait >= minorityTimeout ||
			len(leftBehind) > 0 {
			s.failf("the cutover waited %s and left nodes %v behind, expected 2 to 10 s and none", wait, leftBehind)
		}
	})
}

// The follower applies late, so it alternates between current and behind.
func TestCutoverWaitIsBoundedForAFollowerThatIsCurrentAtTimes(t *testing.T) {
	for seed := range uint64(20) {
		runScenario(t, newConfig(seed, 2), requestInterval, func(s *simulation) {
			move := s.startFirstMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
			s.runFor(3 * time.Second)
			follower := move.destination.listFollowers()[0]
			follower.applyDelay = time.Duration(seed+4) * 50 * time.Millisecond
			s.runFor(3 * time.Second)
			if wait, _ := s.releaseCutover(move); wait > minorityTimeout+time.Second {
				s.failf("the cutover waited %s, expected at most %s", wait, minorityTimeout)
			}
			follower.applyDelay = 0
		})
	}
}
