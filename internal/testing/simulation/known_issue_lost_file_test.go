package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func TestKnownIssueFileThatIsLostEverywhereCostsTheWholeCopy(t *testing.T) {
	t.Parallel()
	var violation error
	if _, err := runSimulation(newConfig(1, 60), func(s *simulation) {
		move := s.pauseInMidCopy()
		getCopiedBytes := func() uint64 { return move.getIncomingState().GetSummary().GetLogicalBytes() }
		bytesBeforeLoss := getCopiedBytes()
		held := s.holdCalls(func(_ *node, request proto.Message) bool {
			return len(asCommand(request).GetIngest().GetTransfer().GetChunks()) > 0
		})
		move.setPaused(false)
		s.waitUntil("a chunk is staged", time.Minute, func() bool { return len(*held) > 0 })
		s.runFor(time.Second)
		for _, n := range move.destination.nodes {
			clear(n.staging)
		}
		s.interceptCall = nil
		deliverCalls(*held)
		s.waitUntil("the move has ended", 3*time.Minute, func() bool {
			if state := move.getIncomingState(); state != nil && getCopiedBytes() == 0 {
				violation = fmt.Errorf("the destination has discarded the %d bytes that preceded the lost files", bytesBeforeLoss)
			}
			return move.hasEnded
		})
		s.waitForCommit(move, time.Second)
	}); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, violation)
}
