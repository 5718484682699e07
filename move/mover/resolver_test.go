package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestResolverKeepsOnlyACommitThatItsGroupHasPrepared(t *testing.T) {
	source := &clusterpb.GroupAddress{Id: 1, Nodes: []*messagepb.NodeAddress{{Id: 1, Address: "source:1"}}}
	committed := &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{Id: 5, Partition: "p"}, Decision: catalog.Committed, Attempt: 9}
	for preparedAttempt, isKept := range map[uint64]bool{0: false, 8: false, 9: true} {
		calls := transfer.NewCalls(time.Now())
		resolver := NewResolver(calls, clusterpb.PeerAddress{}, "p", 5)
		incoming := &clusterpb.IncomingMove{Id: 5, Source: source, PreparedAttempt: preparedAttempt}
		resolver.Step(&clusterpb.PartitionRecord{State: catalog.Incoming, Incoming: incoming}, nil, nil)
		started, _ := calls.Drain()
		calls.Deliver(started[0].ID, &clusterpb.GetOutgoingMoveResponse{Move: committed}, nil)
		if (resolver.outcome != nil) != isKept {
			t.Errorf("with prepared attempt %d, the commit of attempt 9 has the outcome {%v}", preparedAttempt, resolver.outcome)
		}
	}
}
