package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestSourceLeaderThatReachesNoMajorityOfTheDestinationIsReplaced(t *testing.T) {
	for _, cutCount := range []int{2, 3} {
		runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
			unreachable := append(s.groups[1].listFollowers(), s.groups[1].getLeader())[:cutCount]
			defer s.cutLinks([]*node{s.groups[0].getLeader()}, unreachable, true)()
			s.waitForCommit(s.startFirstMove(&bulkmoverpb.MoveOptions{}), 30*time.Second)
		})
	}
}

func TestSourceLeaderStaysWhileTheDestinationIsDown(t *testing.T) {
	runScenario(t, newConfig(1, 2), time.Second, func(s *simulation) {
		heal := s.cutLinks(s.groups[0].nodes, s.groups[1].nodes[1:], true)
		leader, move := s.groups[0].getLeader(), s.startFirstMove(&bulkmoverpb.MoveOptions{})
		term := leader.term
		s.runFor(2 * time.Minute)
		heal()
		if s.waitForCommit(move, 30*time.Second); leader.term != term {
			s.failf("the source's term rose from %d to %d", term, leader.term)
		}
	})
}
