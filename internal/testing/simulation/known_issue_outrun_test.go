package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// The destination receives at four fifths of the write rate. See journal/bug-outrun-move-never-ends.md.
func TestKnownIssueNarrowlyOutrunMoveTakesMinutesToEnd(t *testing.T) {
	const moveTimeout = 120 * time.Second
	config := newOverwriteConfig()
	config.partitions[0].keyCount = 3000
	var violation error
	runScenario(t, config, time.Hour, func(s *simulation) {
		defer s.startOverwrites()()
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		move.isOutrun = true
		for _, n := range move.destination.nodes {
			n.rateDivisor = s.bytesPerSecond / (overwriteBytesPerSecond * 4 / 5)
		}
		hasEnded := func() bool { return move.hasEnded }
		if !s.runUntil(moveTimeout, hasEnded) {
			violation = fmt.Errorf("the move has neither completed nor aborted after %s", moveTimeout)
		}
		s.waitUntil("the move ends", 5*time.Minute, hasEnded)
	})
	knownissue.ExpectFailure(t, violation)
}
