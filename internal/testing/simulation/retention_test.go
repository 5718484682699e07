package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestExtendedRetentionReachesTheDestination(t *testing.T) {
	runScenario(t, newConfig(1, 30), requestInterval, func(s *simulation) {
		move := s.completeKeptMove()
		getDeadline := func() int64 {
			return move.destination.reference.GetPartition(move.model.name).Incoming.RetainChangesUntilUnixMs
		}
		s.waitUntil("the move is activated", time.Minute, func() bool { return getDeadline() != 0 })
		expected := getDeadline() + 5000
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.KeepSourceMs += 5000 })
		s.waitUntil("the destination has the new deadline", time.Minute, func() bool { return getDeadline() == expected })
	})
}

func TestKeptCopyCausesLessThanOneCallPerSecond(t *testing.T) {
	const seconds = 30
	runScenario(t, newConfig(1, 3), time.Hour, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{KeepSourceMs: 2 * seconds * 1000})
		s.waitForCommit(move, time.Minute)
		s.runFor(2 * time.Second)
		callCount := 0
		s.interceptCall = func(to *node, request proto.Message, _ func()) bool {
			if isRequestOf[*clusterpb.WatchStoreRequest](to, request) {
				callCount++
			}
			return false
		}
		if s.runFor(seconds * time.Second); callCount >= seconds {
			s.failf("the mover made %d calls in %d s", callCount, seconds)
		}
	})
}

func TestMoveWithoutADestinationMajorityReportsNoRate(t *testing.T) {
	runScenario(t, newConfig(1, 100), time.Hour, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.runFor(3 * time.Second)
		followers := move.destination.listFollowers()
		for _, follower := range followers {
			follower.crashProcess(false)
			defer follower.startProcess()
		}
		s.runFor(time.Second)
		if progress := move.source.getLeader().movers[move.spec.Id].getProgress().(*bulkmoverpb.MoveProgress); progress.Rate != 0 {
			s.failf("the progress is {%v}; expected no rate", progress)
		}
	})
}
