package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestPauseHasAnAllowanceOnlyWhileTheDestinationCannotReceive(t *testing.T) {
	runScenario(t, newConfig(1, 100), requestInterval, func(s *simulation) {
		move := s.pauseInMidCopy()
		for _, isDiskLow := range []bool{false, true, false} {
			move.destination.getLeader().isDiskLow = isDiskLow
			s.runFor(10 * time.Second)
			progress := move.source.getLeader().movers[move.spec.Id].getProgress().(*bulkmoverpb.MoveProgress)
			if (progress.PauseAllowanceMs > 0) != isDiskLow {
				s.failf("with isDiskLow %t, the pause allowance is %d ms", isDiskLow, progress.PauseAllowanceMs)
			}
		}
		move.setPaused(false)
		s.waitForCommit(move, 5*time.Minute)
	})
}
