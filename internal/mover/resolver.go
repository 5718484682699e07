package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/transfer"
)

const (
	resolveInterval = 50 * time.Millisecond
	resolveTimeout  = time.Second
)

// Resolver ends a prepared incoming move with the source's decision, which it learns by asking
// every source replica. A decision never changes, so any one replica's answer is final. The
// Resolver never decides by itself.
type Resolver struct {
	calls    *transfer.Calls
	address  string
	moveID   uint64
	proposer proposer
	// callIDs holds the latest call to each source address.
	callIDs    map[string]uint64
	nextCallAt time.Time
	// decided is nil until a source replica has reported a decision.
	decided *clusterpb.OutgoingMove
}

// NewResolver returns a resolver for move moveID that proposes to the local node at address.
func NewResolver(calls *transfer.Calls, address string, moveID uint64) *Resolver {
	return &Resolver{calls: calls, address: address, moveID: moveID, proposer: proposer{calls: calls}, callIDs: map[string]uint64{}}
}

// Step takes the local catalog's record of the partition. It returns true once the move has ended.
func (r *Resolver) Step(record *clusterpb.PartitionRecord) (isDone bool) {
	if record.GetState() != catalog.Incoming || record.Incoming.Id != r.moveID {
		return true
	}
	if r.decided != nil {
		r.proposer.propose(r.address, newDecisionCommand(r.decided), nil)
		return false
	}
	if r.calls.Now.Before(r.nextCallAt) {
		return false
	}
	r.nextCallAt = r.calls.Now.Add(resolveInterval)
	for _, address := range record.Incoming.Source.ListAddresses() {
		if r.calls.IsOutstanding(r.callIDs[address]) {
			continue
		}
		request := &clusterpb.GetOutgoingMoveRequest{MoveId: r.moveID}
		r.callIDs[address] = transfer.StartCall(r.calls, address, request, resolveTimeout, func(response *clusterpb.GetOutgoingMoveResponse, _ error) {
			if response.GetMove().GetDecision() != catalog.Undecided {
				r.decided = response.Move
			}
		})
	}
	return false
}
