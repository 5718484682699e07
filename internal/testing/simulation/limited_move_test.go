package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestStagedBatchOutlastsASlowPredecessor(t *testing.T) {
	config := newConfig(1, 1)
	config.partitions = []partitionShape{{keyCount: 2, largeRecordBytes: 16e6, smallRecordBytes: 300e3}}
	runScenario(t, config, time.Hour, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
		s.runFor(5 * time.Second)
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.Paused, options.HoldCutover = true, false })
		for key := range 2 {
			s.runFor(time.Second)
			s.sendWrite(move.source.getLeader(), move.model, []record{{key, s.allocateID()}})
		}
		for _, n := range move.destination.nodes {
			n.rateDivisor = s.bytesPerSecond / 140e3
		}
		s.runFor(time.Second)
		move.setPaused(false)
		s.waitForCommit(move, 4*time.Minute)
	})
}

// The exporters hold each file in memory until its download ends, and other transfers wait for that memory.
func TestLimitedMoveHoldsLittleExportMemory(t *testing.T) {
	runScenario(t, newOverwriteConfig(), time.Hour, func(s *simulation) {
		move, stopWrites := s.pauseWithBacklog()
		stopWrites()
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.Paused, options.MaxRate = false, 200e3 })
		var peakBytes uint64
		s.runUntil(time.Minute, func() bool {
			var heldBytes uint64
			for _, running := range move.destination.nodes[0].downloads {
				heldBytes += running.sizeBytes
			}
			peakBytes = max(peakBytes, heldBytes)
			return false
		})
		if peakBytes == 0 || peakBytes > transfer.MaxChangeFileBytes/2 {
			s.failf("the files in flight had up to %d bytes, expected some, and at most half a batch", peakBytes)
		}
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.MaxRate = 0 })
		s.waitForCommit(move, time.Minute)
	})
}

func TestPauseEndsTheDownloadsInProgress(t *testing.T) {
	runScenario(t, newConfig(1, 4), time.Hour, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{MaxRate: 2e6})
		s.runFor(5 * time.Second)
		move.setPaused(true)
		s.runFor(2 * time.Second)
		receiver := move.destination.nodes[0]
		initialBytes := receiver.receivedBytes
		if s.runFor(time.Minute); initialBytes == 0 || receiver.receivedBytes > initialBytes {
			s.failf("%d bytes arrived before the pause and %d during it", initialBytes, receiver.receivedBytes-initialBytes)
		}
		move.setPaused(false)
		s.waitForCommit(move, 2*time.Minute)
	})
}

func TestPausedMoveKeepsItsRangesWhileEachSourceReplicaIsRepaired(t *testing.T) {
	runScenario(t, newConfig(1, 60), requestInterval, func(s *simulation) {
		move := s.pauseInMidCopy()
		s.interceptCall = func(_ *node, request proto.Message, _ func()) bool {
			if asExport(request).GetPriority() == clusterpb.Priority_PRIORITY_MOVE && asExport(request).GetRange() != nil {
				s.failf("the paused move exports a chunk")
			}
			return false
		}
		for _, n := range append(move.source.listFollowers(), move.source.getLeader()) {
			s.missTruncatedWrites(n)
		}
		s.interceptCall = nil
		move.setPaused(false)
		s.waitForCommit(move, 30*time.Second)
		s.requireRestartCount(0)
	})
}

func TestKnownIssueSourceRepairsRestartAMoveWhoseDestinationCannotReceive(t *testing.T) {
	s := runScenario(t, newConfig(1, 60), requestInterval, func(s *simulation) {
		move, leader := s.pauseAndRepairFollowers()
		s.missTruncatedWrites(leader)
		move.setPaused(false)
		s.waitForCommit(move, 30*time.Second)
	})
	var restartError error
	if count := s.counts["copy restarted"]; count > 0 {
		restartError = fmt.Errorf("the copy restarted %d times", count)
	}
	knownissue.ExpectFailure(t, restartError)
}
