package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// storedExclusionError is the errDiverged or errLostState that fenced the replica before it was opened.
type storedExclusionError struct{ fence *clusterpb.ReplicaExclusion }

func (e storedExclusionError) Error() string { return e.fence.Reason }

func (e storedExclusionError) Unwrap() error {
	if e.fence.Diverged {
		return errDiverged
	}
	return errLostState
}

// saveExclusion makes the fence durable before it reports it, because its evidence can be gone after a restart.
func (r *Replica) saveExclusion(cause error) error {
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
		metadata.Fence = &clusterpb.ReplicaExclusion{Reason: cause.Error(), Diverged: errors.Is(cause, errDiverged)}
	})
	// A damaged log is read-only, and is its own evidence.
	if r.logDamage == nil {
		if err := r.saveMetadata(); err != nil {
			return fmt.Errorf("store the fence %q: %w", cause.Error(), err)
		}
	}
	r.control.admissionWaitReason.Store(new(cause.Error()))
	return nil
}

// runExcluded follows the end of the Raft loop, and returns the result of Run. If cause shows that the log cannot be
// trusted, the replica neither votes nor answers until it has rejoined, or an operator has accepted a restore.
func (r *Replica) runExcluded(ctx context.Context, cause error) error {
	var otherID otherReplicaIDError
	switch {
	case errors.As(cause, &otherID):
		return r.adoptReplicaID(otherID)
	case errors.As(cause, &logReadError{}):
		// Open reads the whole log, and so tells damage from a transient failure.
		r.logger.Error("restarting the replica after a failed read of its Raft log", "error", cause)
		return ErrReopen
	case errors.Is(cause, errRolledBack):
		return r.repeatAdmission(ctx, cause)
	case errors.Is(cause, errVoteFloorFetchable):
		return r.fetchThroughVoteFloor(ctx)
	case errors.Is(cause, errLostState):
		// A node that was removed is no member at all. Its disk is intact, and rejoin ends it.
		if catalog.FindMember(r.peers.getMembers(), r.config.NodeID) != nil {
			r.logger.Warn("this replica may not vote or answer, and will join its group again", "cause", cause)
		}
		if err := r.saveExclusion(cause); err != nil {
			return err
		}
		cause = r.rejoin(ctx)
	case errors.Is(cause, errDiverged):
		r.logger.Error("this replica may not vote or answer; see docs/lost-quorum.md", "cause", cause)
		if err := r.saveExclusion(cause); err != nil {
			return err
		}
		cause = notify.RunPeriodically(ctx, exchangeInterval, func() error {
			return cmp.Or(r.repairLog(ctx), r.checkRestoreCount())
		})
	}
	if errors.Is(cause, errForcedRecoveryAccepted) {
		return r.adoptForcedRecovery()
	}
	return cause
}

// rejoin asks for a new replica ID, and discards the log only once the group has granted it, which
// proves that a quorum exists without this log. The stores stay: each is exact at its applied
// index, so their repair is incremental.
func (r *Replica) rejoin(ctx context.Context) error {
	if err := r.repairLog(ctx); err != nil {
		return err
	}
	oldReplicaID, startedAt := r.peers.getReplicaID(), time.Now()
	r.peers.updateMetadata(
		func(metadata *clusterpb.ReplicaMetadata) { metadata.ReplicaId = newReplicaID(r.config.NodeID) },
	)
	for {
		if r.canTrustLeader() {
			err := r.requestJoin(ctx)
			if err == nil {
				break
			}
			if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
				return ErrRemoved
			}
		}
		// The peers reopen for a restore too, so a damaged log gives them time to answer before it is cut.
		err, hasWaited := r.repairLog(ctx), time.Since(startedAt) > joinTimeout
		if err == nil && (r.logDamage == nil || hasWaited) {
			err = r.checkRestoreCount()
		}
		if err != nil {
			r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.ReplicaId = oldReplicaID })
			return err
		}
		if err := notify.Sleep(ctx, joinInterval); err != nil {
			return err
		}
		// A read error can be transient, and a log without a gap may open now.
		if r.logDamage != nil && hasWaited &&
			(!errors.Is(r.logDamage, raftlog.ErrCorrupt) || len(r.log.ListGaps()) == 0) {
			return ErrReopen
		}
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
		metadata.UncheckedStart, metadata.Fence = nil, nil
	})
	r.isLogObsolete = true
	return ErrReopen
}
