package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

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
