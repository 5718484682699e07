package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/mover"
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
		if edited := mover.DescribeMove(record, nil); edited.SourceDigest != completed.SourceDigest || edited.DestinationDigest == completed.DestinationDigest {
			s.failf("an empty destination summary changes {%v} to {%v}", completed, edited)
		}
	})
}
