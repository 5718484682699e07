package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// The first release resent at most eight. See journal/test-changes.md.
func TestKnownIssueLeaderChangeExportsOverEightChunksAgain(t *testing.T) {
	const maxRepeatedCount = 8
	config := newConfig(1, windowTestChunks)
	config.bytesPerSecond *= 2
	s := runScenario(t, config, 20*time.Millisecond, func(s *simulation) {
		move, _ := s.commitWindowPrefix(0)
		s.interceptCall = nil
		leader := move.source.getLeader()
		leader.crashProcess(false)
		leader.startProcess()
		s.waitForCommit(move, time.Minute)
	})
	var violation error
	if count := s.counts["chunk exported"] - windowTestChunks; count > maxRepeatedCount {
		violation = fmt.Errorf("%d chunks were exported again; expected at most %d", count, maxRepeatedCount)
	}
	knownissue.ExpectFailure(t, violation)
}

// See journal/bug-source-repairs-restart-paused-move.md.
func TestKnownIssueOverflowOfTheChangeIndexAbortsAPausedMove(t *testing.T) {
	config := newConfig(1, 60)
	config.retainedChangeIndexLimit = 1000
	var violation error
	runScenario(t, config, requestInterval, func(s *simulation) {
		move := s.pauseInMidCopy()
		receiver := move.destination.getLeader()
		receiver.isDiskLow = true
		s.runFor(20 * time.Second)
		receiver.isDiskLow = false
		move.setPaused(false)
		if s.waitUntil("the move ends", time.Minute, func() bool { return move.hasEnded }); move.abortReason != "" {
			violation = fmt.Errorf("the move aborted: %s", move.abortReason)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
