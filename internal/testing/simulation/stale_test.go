package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The mover never sees its MarkDelivered take effect, because its catalog stops before it.
func TestStaleMoverDoesNotRepeatADecidedCommand(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitForCommand(&s.onCommit, cutoverCommands["Activate"])
		leader, count := move.source.getLeader(), 0
		leader.staleDuration = 10 * time.Second
		s.onCommit = func(_ *group, command *clusterpb.Command) {
			if command.GetMarkDelivered() != nil {
				count++
			}
		}
		leader.transferLeadership()
		s.runFor(leader.staleDuration)
		if s.requireEvents("command of a stale mover"); count > 2 {
			s.failf("two movers committed MarkDelivered %d times", count)
		}
	})
}
