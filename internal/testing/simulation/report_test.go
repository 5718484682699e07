package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/mover"
)

func TestCompletedMoveReportsTheDigestOfEachSide(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitForCommit(move, time.Minute)
		record := proto.CloneOf(move.source.reference.GetMove(move.spec.Id))
		completed := mover.DescribeMove(record, nil)
		if completed.SourceDigest != completed.DestinationDigest {
			s.failf("the digests of {%v} differ", completed)
		}
		record.DestinationSummary = &clusterpb.Summary{}
		if edited := mover.DescribeMove(record, nil); edited.SourceDigest != completed.SourceDigest ||
			edited.DestinationDigest == completed.DestinationDigest {
			s.failf("an empty destination summary changes {%v} to {%v}", completed, edited)
		}
	})
}

// The destination learns the decision from a source follower, and the mover's Activate never arrives.
func TestCutoverDurationEndsAtTheActivationWithoutTheLeadersLink(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitForCommand(&s.onAppend, cutoverCommands["Commit"])
		defer s.cutLinks([]*node{move.source.getLeader()}, []*node{move.destination.getLeader()}, true)()
		s.waitForCommand(&s.onCommit, cutoverCommands["Activate"])
		expectedMs := (s.now - move.frozenAt).Seconds() * 1000
		s.waitForCommit(move, time.Minute)
		if cutoverMs := move.source.reference.GetMove(move.spec.Id).CutoverMs; cutoverMs < expectedMs ||
			cutoverMs > expectedMs+50 {
			s.failf("cutover_ms is %.1f, and the activation was committed %.1f ms after the freeze",
				cutoverMs, expectedMs)
		}
	})
}
