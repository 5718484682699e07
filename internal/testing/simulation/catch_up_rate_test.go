package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// delayChanges models pacing at its lowest rate: it delays the calls for a paced change batch that has no minimum rate.
func (s *simulation) delayChanges(onMinimumRate func()) {
	s.interceptCall = func(_ *node, request proto.Message, deliver func()) bool {
		export := asExport(request)
		stage, _ := request.(*clusterpb.StageFileRequest)
		switch {
		case export.GetMinBytesPerSecond() > 0 || stage.GetMinBytesPerSecond() > 0:
			onMinimumRate()
		case export.GetChanges() != nil && export.Priority != clusterpb.Priority_PRIORITY_CUTOVER,
			stage.GetPriority() == clusterpb.Priority_PRIORITY_MOVE_CHANGES:
			s.schedule(1500*time.Millisecond, deliver)
			return true
		}
		return false
	}
}

func newOverwriteConfig() config {
	config := newConfig(1, 0)
	config.partitions = []partitionShape{
		{keyCount: 4000, largeRecordBytes: overwriteRecordBytes, smallRecordBytes: 100},
	}
	return config
}

func TestMoveHasAMinimumRateOnlyAfterItsLastChunk(t *testing.T) {
	runScenario(t, newOverwriteConfig(), requestInterval, func(s *simulation) {
		defer s.startOverwrites()()
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.delayChanges(func() {
			if !keyrange.IsFull(move.getIncomingState().Coverage) {
				s.failf("a call has a minimum rate before the last chunk")
			}
		})
		s.waitForCommit(move, 30*time.Second)
	})
}

func TestRepairOutrunsOverwritesAtItsMinimumRate(t *testing.T) {
	runScenario(t, newOverwriteConfig(), requestInterval, func(s *simulation) {
		defer s.startOverwrites()()
		s.delayChanges(func() {})
		s.missTruncatedWrites(s.models[0].owner.listFollowers()[0])
	})
}

func TestCatchUpAvoidsASlowSourceLeader(t *testing.T) {
	runScenario(t, newOverwriteConfig(), requestInterval, func(s *simulation) {
		defer s.startOverwrites()()
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.interceptCall = func(to *node, request proto.Message, deliver func()) bool {
			isSlow := to.isLeader() && asExport(request).GetPriority() == clusterpb.Priority_PRIORITY_MOVE_CHANGES
			if isSlow {
				s.schedule(3*time.Second, deliver)
			}
			return isSlow
		}
		s.waitForCommit(move, 30*time.Second)
	})
}

func TestMoveCompletesAheadOfAReplicaThatIsSlowerThanTheWrites(t *testing.T) {
	for _, megabytesPerSecond := range []float64{5, 13, 27} {
		for _, isRepairing := range []bool{false, true} {
			t.Run(fmt.Sprintf("%g MB/s, repairing: %t", megabytesPerSecond, isRepairing), func(t *testing.T) {
				runScenario(t, newOverwriteConfig(), requestInterval, func(s *simulation) {
					defer s.startOverwrites()()
					move := s.startFirstMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
					s.runFor(10 * time.Second)
					follower := move.destination.listFollowers()[0]
					follower.rateDivisor = s.bytesPerSecond / 1e6 / megabytesPerSecond
					if isRepairing {
						follower.crashProcess(false)
						s.runFor(30 * time.Second)
						follower.startProcess()
					}
					s.runFor(5 * time.Second)
					move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = false })
					s.waitForCommit(move, 40*time.Second)
					follower.rateDivisor = 1
				})
			})
		}
	}
}

func TestIngestCommandsOfACatchUpNameItsMinimumRate(t *testing.T) {
	runScenario(t, newOverwriteConfig(), requestInterval, func(s *simulation) {
		defer s.startOverwrites()()
		var highestRate uint64
		s.onCommit = func(_ *group, command *clusterpb.Command) {
			highestRate = max(highestRate, command.GetIngest().GetMinBytesPerSecond())
		}
		s.runFor(10 * time.Second)
		if s.waitForCommit(s.startFirstMove(&bulkmoverpb.MoveOptions{}),
			30*time.Second); highestRate < overwriteBytesPerSecond {
			s.failf("the highest min_bytes_per_second is %d, below the write rate", highestRate)
		}
	})
}

// The copy takes longer than the 30 s of writes that the change index holds, and paced batches are slower than the
// writes.
func TestLongRepairStaysWithinTheChangeIndex(t *testing.T) {
	config := newOverwriteConfig()
	config.bytesPerSecond, config.changeIndexLimit, config.partitions[0].keyCount = 80e6, 4000, 64000
	runScenario(t, config, time.Hour, func(s *simulation) {
		s.runFor(checkpointInterval + time.Second)
		defer s.startOverwrites()()
		s.delayChanges(func() {})
		s.runFor(time.Minute)
		s.models[0].owner.listFollowers()[0].wipeDisk()()
		s.waitUntil("the repair has finished", 5*time.Minute, func() bool { return s.counts["repair finished"] > 0 })
		if count := s.counts["repair from an empty store"]; count != 1 {
			s.failf("the repair started %d times from an empty store, expected once", count)
		}
	})
}
