package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestPausedMoveKeepsAnUnreachableDestinationLeader(t *testing.T) {
	runScenario(t, newConfig(1, 100), requestInterval, func(s *simulation) {
		move := s.pauseInMidCopy()
		defer s.cutLinks([]*node{move.source.getLeader()}, []*node{move.destination.getLeader()}, true)()
		s.runFor(time.Minute)
		if count := s.counts[leaderTransferEvent]; count > 0 {
			s.failf("the paused move caused %d leader transfers", count)
		}
		move.setPaused(false)
		s.waitForCommit(move, 5*time.Minute)
		s.requireEvents(leaderTransferEvent)
	})
}

// No destination node is reachable from both movers.
func TestCompetingMoversRarelyChangeTheDestinationLeader(t *testing.T) {
	const duration, maxTransferCount = 10 * time.Minute, 15
	config := newConfig(1, 2)
	config.groupCount, config.partitions = 3, append(config.partitions, config.partitions[0])
	runScenario(t, config, time.Second, func(s *simulation) {
		destination := s.groups[2]
		var moves []*moveRecord
		for index, unreachable := range [][]*node{destination.nodes[:1], destination.nodes[1:]} {
			move := s.startMove(s.models[index], destination, &bulkmoverpb.MoveOptions{HoldCutover: true}, 0)
			s.runFor(3 * time.Second)
			defer s.cutLinks([]*node{move.source.getLeader()}, unreachable, true)()
			moves = append(moves, move)
		}
		s.runFor(duration)
		if count := s.counts[leaderTransferEvent]; count > maxTransferCount {
			s.failf("%d leader transfers in %s, expected at most %d", count, duration, maxTransferCount)
		}
		for _, move := range moves {
			move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = false })
		}
		s.waitForCommit(moves[0], time.Minute)
	})
}

func TestDestinationLeaderThatStaysBehindIsReplaced(t *testing.T) {
	runScenario(t, newConfig(1, 10), requestInterval, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		leader := move.destination.getLeader()
		leader.rateDivisor = 1000
		s.waitForCommit(move, time.Minute)
		s.requireEvents(leaderTransferEvent)
		leader.rateDivisor = 1
	})
}
