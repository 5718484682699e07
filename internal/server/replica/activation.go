package replica

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// A restored source serves a moving partition again only after a revocation here, or if this group has not prepared the
// move and so cannot have received a commit. A group that has itself been restored or rebuilt can have lost either fact.
// It therefore trusts no Activate: it reads the commit from the source while it is prepared, so a later restore of the
// source finds it prepared. See journal/late-activation.md.

// commitReadTimeout bounds one attempt. The mover and the resolver both repeat a refused Activate.
const commitReadTimeout = 400 * time.Millisecond

// hasFirstHistory reports whether the group is known to have had no forced recovery and no rebuild.
func (r *Replica) hasFirstHistory() bool {
	progress := r.peers.getFindings().Control.Progress
	if r.peers.restoreCount > 0 || progress == nil {
		return r.peers.restoreCount == 0 && r.config.GetGroupProgress == nil
	}
	return len(progress.SupersededIncarnations) == 0 && (progress.Incarnation == 0 || progress.Incarnation == r.getIncarnation())
}

// IsMoveInRecovery reports whether a forced recovery has yet to decide about outgoing move id. Its record can be from
// before a commit, or from before the reversal of one, so it proves neither.
func (r *Replica) IsMoveInRecovery(id uint64) (isInRecovery bool) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		isInRecovery = r.isInForcedRecovery(current) || current.IsMoveSuspended(id)
	})
	return isInRecovery
}

// checkUnfreeze keeps a restored source from ending an attempt that its lost history can have committed. The control group
// takes an ended attempt for proof that there was no commit.
func (r *Replica) checkUnfreeze(unfreeze *clusterpb.Unfreeze) error {
	if r.IsMoveInRecovery(unfreeze.GetMoveId()) {
		return bulkmoverpb.NewUnavailable("group %d was restored during the cutover of move %d, which waits for its destination",
			r.config.Group, unfreeze.GetMoveId())
	}
	return nil
}

// checkActivation returns a refusal if activate can deliver a commit that its source has lost.
func (r *Replica) checkActivation(ctx context.Context, activate *clusterpb.Activate) error {
	if r.hasFirstHistory() {
		return nil
	}
	var source *clusterpb.GroupAddress
	if err := r.checkCurrentCatalog(ctx, func(current *catalog.Catalog) (err error) {
		source, err = current.GetActivationSource(activate)
		return err
	}); err != nil || source == nil {
		return err
	}
	// Every node of the source can have been replaced since the move began.
	if r.confirmCommit(ctx, source, activate) || r.confirmCommit(ctx, r.fetchGroupAddress(ctx, source.Id), activate) {
		return nil
	}
	return newUnconfirmedRefusal(source, activate)
}

func newUnconfirmedRefusal(source *clusterpb.GroupAddress, activate *clusterpb.Activate) error {
	return bulkmoverpb.NewUnavailable("no replica of group %d has confirmed the commit of move %d at attempt %d",
		source.GetId(), activate.GetMoveId(), activate.GetAttempt())
}

// confirmCommit reports whether a replica of source, which can be nil, has the commit that activate delivers. The other
// members read it too, because the partition serves nobody meanwhile, so no one link may delay the answer.
func (r *Replica) confirmCommit(ctx context.Context, source *clusterpb.GroupAddress, activate *clusterpb.Activate) bool {
	if len(source.GetNodes()) == 0 {
		return false
	}
	request := &clusterpb.ConfirmCommitRequest{Source: source, Activate: activate}
	reads := r.newCommitReads(request)
	for _, node := range r.peers.listOtherNodes() {
		reads = append(reads, func(ctx context.Context) bool {
			connection, err := r.config.Pool.Get(r.peers.getAddress(node.Id), transport.ClassControl)
			if err == nil {
				_, err = clustergrpc.NewPeerClient(connection).ConfirmCommit(ctx, request)
			}
			return err == nil
		})
	}
	return runCommitReads(ctx, reads)
}

// ConfirmCommit answers the confirmCommit of another member. It uses no state of this replica.
func (r *Replica) ConfirmCommit(ctx context.Context, request *clusterpb.ConfirmCommitRequest) error {
	if runCommitReads(ctx, r.newCommitReads(request)) {
		return nil
	}
	return newUnconfirmedRefusal(request.Source, request.Activate)
}

// commitRead reports whether one node has confirmed a commit.
type commitRead func(context.Context) (isConfirmed bool)

// newCommitReads returns a read for each replica of request.Source.
func (r *Replica) newCommitReads(request *clusterpb.ConfirmCommitRequest) (reads []commitRead) {
	for _, address := range request.Source.ListAddresses() {
		reads = append(reads, func(ctx context.Context) bool {
			call := transfer.Call{Address: address, Request: &clusterpb.GetOutgoingMoveRequest{MoveId: request.Activate.GetMoveId()}}
			response, _ := r.callPeer(ctx, call)
			outgoing, _ := response.(*clusterpb.GetOutgoingMoveResponse)
			return catalog.IsCommittedAs(outgoing.GetMove(), request.Activate) && !outgoing.IsInRecovery
		})
	}
	return reads
}

// runCommitReads runs reads concurrently, and returns at the first confirmation.
func runCommitReads(ctx context.Context, reads []commitRead) (isConfirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, commitReadTimeout)
	defer cancel()
	confirmations := make(chan bool, len(reads))
	for _, read := range reads {
		go func() { confirmations <- read(ctx) }()
	}
	for range reads {
		if <-confirmations {
			return true
		}
	}
	return false
}
