package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	preparedPollInterval   = 50 * time.Millisecond
	unpreparedPollInterval = 5 * time.Second
	resolveTimeout         = time.Second
)

// Resolver ends an incoming move with the source's decision, which it learns by asking every source
// replica. Any one replica's answer is final: a commit is reverted only if this group rejects the activation.
// By itself it ends only a
// move that is not prepared, whose copy is incomplete, and that the source's leader has no record of, as after a
// rebuild of that group.
type Resolver struct {
	calls     *transfer.Calls
	address   clusterpb.PeerAddress
	partition string
	moveID    uint64
	proposer  proposer
	// callIDs holds the latest call to each source address.
	callIDs  map[clusterpb.PeerAddress]uint64
	polledAt time.Time
	// isIncomplete is true if the copy is known to lack a key range. After a rebuild of the source, a complete copy
	// is the partition's only one.
	isIncomplete bool
	// outcome is the command that ends the move; nil until a source replica's answer determines it.
	outcome *clusterpb.Command
}

// NewResolver returns a resolver for move moveID that proposes to the local node at address.
func NewResolver(calls *transfer.Calls, address clusterpb.PeerAddress, partition string, moveID uint64) *Resolver {
	return &Resolver{calls: calls, address: address, partition: partition, moveID: moveID, proposer: proposer{
		calls: calls,
	}, callIDs: map[clusterpb.PeerAddress]uint64{}}
}

// Step takes the local catalog's records of the partition and of its store, and the state of its copy, or nil if that
// is not usable. It returns true once the move has ended.
func (r *Resolver) Step(record *clusterpb.PartitionRecord, store *clusterpb.StoreRecord, state *clusterpb.StoreState) (isDone bool) {
	// A copy that has commands left to apply says nothing about the other replicas.
	r.isIncomplete = state.GetAppliedIndex() >= max(store.GetLastIndex(), 1) && state.Repair == nil && !keyrange.IsFull(state.Coverage)
	if record.GetState() != catalog.Incoming || record.Incoming.Id != r.moveID {
		return true
	}
	if r.outcome != nil {
		r.proposer.proposeCommand(r.address, r.outcome, nil)
	}
	isPrepared, interval := record.Incoming.PreparedAttempt != 0 && !record.Incoming.IsRevoked, unpreparedPollInterval
	if isPrepared {
		interval = preparedPollInterval
	}
	if r.calls.Now.Sub(r.polledAt) < interval {
		return false
	}
	r.polledAt = r.calls.Now
	preparedAttempt := record.Incoming.PreparedAttempt
	for _, address := range record.Incoming.Source.ListAddresses() {
		if r.calls.IsOutstanding(r.callIDs[address]) {
			continue
		}
		request := &clusterpb.GetOutgoingMoveRequest{MoveId: r.moveID, RequireLeader: !isPrepared}
		r.callIDs[address] = transfer.StartCall(r.calls, address, request, resolveTimeout,
			func(response *clusterpb.GetOutgoingMoveResponse, err error) {
				if response.GetMove().GetDecision() == catalog.Committed && response.Move.Attempt > preparedAttempt {
					// This group has lost the preparation. The source can lose the commit too, and then prepare the move again.
					return
				}
				if response.GetMove().GetDecision() != catalog.Undecided {
					r.outcome = newDecisionCommand(response.Move)
				} else if err == nil && request.RequireLeader && response.Move == nil &&
					r.outcome == nil && r.isIncomplete {
					// The catalog rejects this command if the move has been prepared since.
					discard := &clusterpb.DiscardIncoming{
						MoveId: r.moveID, Partition: r.partition, Failure: "the source has no record of the move",
					}
					r.outcome = &clusterpb.Command{Kind: &clusterpb.Command_DiscardIncoming{DiscardIncoming: discard}}
				}
			})
	}
	return false
}
