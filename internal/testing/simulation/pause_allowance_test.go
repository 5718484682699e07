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
			move.destination.setDiskLow(2, isDiskLow)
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

func TestPauseHasAnAllowanceWhileTheRateLimitIsBelowTheWriteRate(t *testing.T) {
	runScenario(t, newConfig(1, 100), requestInterval, func(s *simulation) {
		move := s.pauseInMidCopy()
		for _, maxRate := range []uint64{1, 1e12} {
			move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.MaxRate = maxRate })
			s.runFor(10 * time.Second)
			progress := move.source.getLeader().movers[move.spec.Id].getProgress().(*bulkmoverpb.MoveProgress)
			if (progress.PauseAllowanceMs > 0) != (maxRate == 1) {
				s.failf("with max rate %d, the pause allowance is %d ms", maxRate, progress.PauseAllowanceMs)
			}
		}
		move.setPaused(false)
		s.waitForCommit(move, 5*time.Minute)
	})
}

func TestPauseKeepsItsRangesBeyondTheChangeIndex(t *testing.T) {
	config := newConfig(1, 60)
	config.retainedChangeIndexLimit = 1000
	runScenario(t, config, requestInterval, func(s *simulation) {
		move := s.pauseInMidCopy()
		chunkCount := s.counts["chunk exported"]
		// Each round trims at least a whole change index, and then replaces the mover.
		for range 2 {
			leader := move.source.getLeader()
			source := move.source.references[leader.catalog.GetPartition(move.model.name).StoreId]
			startIndex := source.state.AppliedIndex
			s.pollUntil("the change index is trimmed", time.Hour,
				func() bool { return source.state.ChangeIndexFloor > startIndex })
			leader.crashProcess(false)
			leader.startProcess()
			s.runFor(3 * time.Second)
		}
		if count := s.counts["chunk exported"] - chunkCount; count > 0 {
			s.failf("the paused move exported %d chunks", count)
		}
		move.setPaused(false)
		s.waitForCommit(move, time.Minute)
		s.requireRestartCount(0)
	})
}
