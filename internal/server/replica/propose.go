package replica

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	// writeLimitTimeout is how long a write waits for the write limit before it is refused.
	writeLimitTimeout = 500 * time.Millisecond
	// A proposal can be lost without a change of term, and a replica that is cut off never learns
	// the outcome. These bound the wait; leaderlessTimeoutFactor counts election timeouts.
	proposalTimeout         = 30 * time.Second
	leaderlessTimeoutFactor = 8
	// Writes wait until they amount to 1/proposalBatchDivisor of the proposals in the log, so about that many batches are in
	// flight. Each would otherwise get its own messages and its own append. See journal/request-cost.md.
	proposalBatchDivisor = 8
	// A write over maxBatchedWriteBytes is worth its own messages.
	maxBatchedWriteBytes = 4 << 10
)

// Neither error has a Refusal detail: the command may have applied, or may still apply.
var (
	errOutcomeUnknown = status.Error(codes.Unavailable,
		"the replica lost contact with its leader; the outcome is unknown")
	errStopped = status.Error(codes.Unavailable, "the replica stopped; the outcome is unknown")
)

type proposal struct {
	data []byte
	// write is the command in data if that is a client's write, and otherwise nil. Nobody may modify it.
	write *clusterpb.Command
	// configurationChange is set for a ChangeMember command.
	configurationChange *raftpb.ConfChangeSingle
	// term is the only term in which the proposal may be made.
	term       uint64
	proposedAt time.Time
	// release frees the proposal's share of the write limit, which only an applied write raises.
	release func(isApplied bool)

	// done is closed once result and err are set.
	done   chan struct{}
	result move.Result
	err    error
}

// complete ends the proposal, which may be nil. It is called once.
func (p *proposal) complete(result move.Result, err error) {
	if p != nil {
		p.result, p.err = result, err
		p.release(err == nil)
		close(p.done)
	}
}

// Write applies a client's write. If term is not 0, the write applies only in that term. An error
// that is a refusal means that it did not and will not apply.
func (r *Replica) Write(ctx context.Context, write *clusterpb.Write, term uint64) (partition.WriteResult, error) {
	leader := r.GetLeadership()
	if term != 0 && term != leader.Term {
		return partition.WriteResult{}, r.NewNotLeaderError()
	}
	owned, err := r.admitRequest(leader, write.Partition, (*catalog.Catalog).ResolveWrite)
	if err != nil {
		return partition.WriteResult{}, err
	}
	// The position of a write to another range says nothing here. A former leader's bounds only cause a redirect.
	if err := owned.CheckWrite(write); messagepb.GetRefusal(err).GetRangeBounds() != nil {
		return partition.WriteResult{}, bulkmoverpb.ConvertToStatus(err)
	}
	if err := r.adaptWriteToVersion(ctx, write); err != nil {
		return partition.WriteResult{}, err
	}
	if write.Id != nil {
		write.GenerationSize = storemachine.GenerationSize
		if table := r.getResultTable(owned.StoreID); storemachine.IsStaleWriteID(table, write.Id,
			write.GenerationSize) {
			return partition.WriteResult{}, bulkmoverpb.NewStaleWriteIDError(write.Partition, write.Id, table.GetEnd())
		}
	}
	if err := r.checkSpaceForWrites(); err != nil {
		return partition.WriteResult{}, err
	}
	result, err := r.propose(ctx, &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}}, leader.Term, nil)
	switch {
	case errors.Is(err, storemachine.ErrResultUnavailable):
		// The code tells the client that another attempt, at another replica, can return the result.
		err = status.Error(codes.Unavailable, err.Error())
	case result.Write.IsStale:
		err = bulkmoverpb.NewStaleWriteIDError(write.Partition, write.Id, result.Write.Position)
	}
	return result.Write, err
}

// getResultTable returns the result table of this replica's copy of a store, or nil if that is not usable.
func (r *Replica) getResultTable(storeID uint64) *clusterpb.ResultTable {
	if store := partition.GetUsable(r.moves.GetCopy(storeID)); store != nil {
		return store.GetState().Summary.Results
	}
	return nil
}

// Propose applies a catalog command at the leader. It does not wait for a store to apply it.
func (r *Replica) Propose(ctx context.Context, command *clusterpb.Command) (move.Result, error) {
	if command.GetWrite() != nil || command.GetChangeMember() != nil {
		return move.Result{}, bulkmoverpb.NewInvalid("a %T cannot be proposed directly", command.Kind)
	}
	leader := r.GetLeadership()
	if !leader.IsLeader {
		return move.Result{}, r.NewNotLeaderError()
	}
	if err := r.CheckNoForcedRecovery(); err != nil && catalog.IsMoveCommand(command) {
		return move.Result{}, err
	}
	if err := r.checkLogCap(0); err != nil && IsTransferCommand(command) {
		return move.Result{}, err
	}
	if err := r.checkExpectedHistory(ctx); err != nil {
		return move.Result{}, err
	}
	if err := r.checkQuarantineIsKept(ctx, command); err != nil {
		return move.Result{}, err
	}
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_Activate:
		if err := r.checkActivation(ctx, kind.Activate); err != nil {
			return move.Result{}, err
		}
	case *clusterpb.Command_ApplyDirectoryOwnership:
		if err := r.protectUnassignedCopies(ctx, kind.ApplyDirectoryOwnership, leader.Term); err != nil {
			return move.Result{}, err
		}
	case *clusterpb.Command_Unfreeze:
		if err := r.checkUnfreeze(kind.Unfreeze); err != nil {
			return move.Result{}, err
		}
	case *clusterpb.Command_CreatePartition:
		kind.CreatePartition.MaxStoreCount = uint64(r.config.Resources.StoreCount)
		kind.CreatePartition.WritePosition = storemachine.NewWritePosition(kind.CreatePartition.Id)
	case *clusterpb.Command_SplitPartition:
		r.completeSplit(kind.SplitPartition)
	case *clusterpb.Command_MergePartitions:
		if err := r.checkMerge(kind.MergePartitions); err != nil {
			return move.Result{}, err
		}
	case *clusterpb.Command_BeginIncoming:
		if err := r.checkMoveSource(ctx, kind.BeginIncoming); err != nil {
			return move.Result{}, err
		}
		kind.BeginIncoming.MaxStoreCount = uint64(r.config.Resources.StoreCount)
	}
	return r.propose(ctx, command, leader.Term, nil)
}

// CheckNoForcedRecovery returns a refusal while the catalog can still own partitions at stale epochs.
func (r *Replica) CheckNoForcedRecovery() (refusal error) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if r.isInForcedRecovery(current) {
			refusal = r.newForcedRecoveryRefusal()
		}
	})
	return refusal
}

func (r *Replica) newForcedRecoveryRefusal() error {
	return bulkmoverpb.NewUnavailable(
		"group %d was restored from old disks, and has not fenced its stale epochs yet", r.config.Group)
}

// admitRequest returns the ownership of partition name if this replica should serve a request for it: as
// the leader, or in place of a leader whose copy is lagging. The check only saves work and routes
// the client; correctness rests on the checks at apply and after ReadIndex.
func (r *Replica) admitRequest(
	leader Leadership, name string, resolve func(*catalog.Catalog, string) (catalog.Ownership, error),
) (catalog.Ownership, error) {
	r.activity.MarkActive()
	var owned catalog.Ownership
	var local *move.StoreReplica
	var err error
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if owned, err = resolve(current, name); r.isInForcedRecovery(current) {
			err = r.newForcedRecoveryRefusal()
		}
		local = r.moves.GetCopy(owned.StoreID)
	})
	switch {
	case leader.IsLeader && err == nil && local.IsLagging():
		return owned, r.newRedirect(r.peers.findCurrentCopy(owned.StoreID))
	case leader.IsLeader:
		return owned, err
	case err == nil && !local.IsLagging() && r.peers.isLagging(leader.NodeID, owned.StoreID):
		return owned, nil
	default:
		return owned, r.NewNotLeaderError()
	}
}

func (r *Replica) propose(
	ctx context.Context, command *clusterpb.Command, term uint64, change *raftpb.ConfChangeSingle,
) (move.Result, error) {
	if err := r.checkProposalVersion(ctx, command); err != nil {
		return move.Result{}, err
	}
	data, err := encodeEntry(command)
	if err != nil {
		return move.Result{}, bulkmoverpb.NewInvalid("encode the command: %v", err)
	}
	// An entry that does not fit a message to a peer would block every later one. Those messages may be 4 MiB larger.
	if len(data) > bulkmoverpb.MaxMessageBytes {
		return move.Result{}, bulkmoverpb.NewInvalid("the command is %d bytes; the limit is %d",
			len(data), bulkmoverpb.MaxMessageBytes)
	}
	submitted := &proposal{
		data: data, configurationChange: change, term: term, release: func(bool) {}, done: make(chan struct{}),
	}
	// Catalog commands are few and small, and must get through when writes are refused.
	if command.GetWrite() != nil {
		if submitted.release, err = r.reserveWrite(ctx, command.GetWrite().Partition, len(data)); err != nil {
			return move.Result{}, err
		}
		if err := r.checkWriteInputs(ctx, command.GetWrite()); err != nil {
			submitted.release(false)
			return move.Result{}, err
		}
		if !r.config.IsControlGroup {
			submitted.write = command
		}
	}
	select {
	case r.proposals <- submitted:
	case <-r.stopped.GetChannel():
		submitted.release(false)
		return move.Result{}, r.NewNotLeaderError()
	}
	select {
	case <-submitted.done:
		return submitted.result, submitted.err
	case <-r.stopped.GetChannel():
		return move.Result{}, errStopped
	case <-ctx.Done():
		return move.Result{}, status.FromContextError(ctx.Err()).Err()
	}
}

// reserveWrite charges a write of sizeBytes to the write limit and to the log's cap, until release.
// The writes in progress count as part of the log, so at most one write takes it past the cap.
func (r *Replica) reserveWrite(
	ctx context.Context, partitionName string, sizeBytes int,
) (release func(isApplied bool), err error) {
	reservation := r.writeLimiter.Reserve(ctx, partitionName, sizeBytes, writeLimitTimeout)
	if reservation == nil {
		return nil, bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"node %d receives writes faster than group %d completes them", r.config.NodeID, r.config.Group)
	}
	if err := r.checkLogCap(uint64(reservation.EarlierBytes)); err != nil {
		reservation.Release(false)
		return nil, err
	}
	return reservation.Release, nil
}

// isProposalBatchDue reports whether the unproposed writes may not wait for further ones. They wait only while other
// proposals are in the log, whose answers wake the loop.
func (l *loop) isProposalBatchDue() bool {
	return len(l.unproposed) >= len(l.pending)/proposalBatchDivisor || l.hasUrgentProposal
}

func (l *loop) addProposal(received *proposal) {
	l.unproposed = append(l.unproposed, received)
	l.hasUrgentProposal = l.hasUrgentProposal || received.write == nil || len(received.data) > maxBatchedWriteBytes
}

// submitProposals passes the unproposed ones to raft, the ordinary ones in as few messages as
// maxMessageBytes allows: a follower forwards such a message as it is.
func (l *loop) submitProposals() {
	if len(l.unproposed) == 0 {
		return
	}
	term, now := l.raw.BasicStatus().GetTerm(), time.Now()
	var entries []*raftpb.Entry
	var entryIDs []uint64
	entryBytes := 0
	submitEntries := func() {
		if len(entries) > 0 &&
			l.raw.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &l.replicaID, Entries: entries}) != nil {
			l.refuseProposals(entryIDs...)
		}
		entries, entryIDs, entryBytes = nil, nil, 0
	}
	for _, submitted := range l.unproposed {
		if submitted.term != term {
			submitted.complete(move.Result{}, l.NewNotLeaderError())
			continue
		}
		l.lastID++
		setEntryHeader(submitted.data, entryHeader{term: term, proposalID: l.lastID})
		l.pending[l.lastID], submitted.proposedAt = submitted, now
		if submitted.configurationChange == nil {
			if entryBytes+len(submitted.data) > maxMessageBytes {
				submitEntries()
			}
			entryBytes += len(submitted.data)
			entries, entryIDs = append(entries, &raftpb.Entry{Data: submitted.data}), append(entryIDs, l.lastID)
			continue
		}
		change := &raftpb.ConfChangeV2{
			Changes: []*raftpb.ConfChangeSingle{submitted.configurationChange}, Context: submitted.data,
		}
		if l.raw.ProposeConfChange(change) != nil {
			l.refuseProposals(l.lastID)
		}
	}
	clear(l.unproposed)
	l.unproposed, l.hasUrgentProposal = l.unproposed[:0], false
	submitEntries()
}

// refuseProposals ends proposals that raft dropped without appending them.
func (l *loop) refuseProposals(ids ...uint64) {
	refusal := l.NewNotLeaderError()
	for _, id := range ids {
		l.pending[id].complete(move.Result{}, refusal)
		delete(l.pending, id)
	}
}

func (l *loop) failPendingProposals(isFailed func(*proposal) bool, err error) {
	for id, pending := range l.pending {
		if isFailed(pending) {
			pending.complete(move.Result{}, err)
			delete(l.pending, id)
		}
	}
}

func (l *loop) expireProposals(now time.Time) {
	isLeaderless := now.Sub(l.lastLeaderAt) > leaderlessTimeoutFactor*l.config.ElectionTimeout
	l.failPendingProposals(func(pending *proposal) bool {
		return isLeaderless || now.Sub(pending.proposedAt) > proposalTimeout
	}, errOutcomeUnknown)
}
