package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// The destination's leader receives Raft's messages and no call, as in a host that has a port for each. See
// journal/bugs/moves.md#blocked-leader-port-stalls-move.
func TestKnownIssueMoveWaitsForADestinationLeaderThatReceivesNoCall(t *testing.T) {
	const moveTimeout = time.Minute
	var violation error
	runScenario(t, newConfig(1, 4), time.Second, func(s *simulation) {
		s.runFor(time.Second)
		leader := s.groups[1].getLeader()
		held := s.holdCalls(func(to *node, request proto.Message) bool {
			// A real follower forwards a TransferLeaderRequest to the leader; a simulated one answers it.
			return to == leader || isRequestOf[*bulkmoverpb.TransferLeaderRequest](to, request)
		})
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		if !s.runUntil(moveTimeout, func() bool { return move.hasEnded }) {
			violation = fmt.Errorf("the move has not ended after %s and %d leader transfers",
				moveTimeout, s.counts[leaderTransferEvent])
		}
		s.interceptCall = nil
		deliverCalls(*held)
		s.waitForCommit(move, time.Minute)
	})
	knownissue.ExpectFailure(t, violation)
}
