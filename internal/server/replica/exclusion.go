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
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// handleStop follows the end of admission or of the Raft loop, and returns the result of Run.
func (r *Replica) handleStop(ctx context.Context, cause error) error {
	var stop stopError
	switch {
	case errors.As(cause, &logReadError{}):
		// Open reads the whole log, and so tells damage from a transient failure.
		r.logger.Error("restarting the replica after a failed read of its Raft log", "error", cause)
		return ErrReopen
	case errors.Is(cause, errVoteFloorFetchable):
		return r.fetchThroughVoteFloor(ctx)
	case !errors.As(cause, &stop):
		return cause
	}
	metadata := r.peers.getMetadata()
	switch stop.Action {
	case admission.ActionExclude:
		return r.runExcluded(ctx, stop.Exclusion)
	case admission.ActionAdoptRecovery:
		return r.adoptForcedRecovery()
	case admission.ActionRepeatAdmission:
		return r.repeatAdmission(ctx, cause)
	case admission.ActionForgetRecovery:
		metadata.RestoreCount, metadata.AcceptedRecovery, metadata.RestoredNodeIds = 0, nil, nil
	case admission.ActionAdoptReplicaID:
		r.logger.Warn("restarting the replica", "cause", cause)
		metadata.ReplicaId = stop.ReplicaID
	}
	return cmp.Or(writeMetadata(r.log, metadata), ErrReopen)
}

// beginExcludedPhase makes exclusion durable before it is reported.
func (r *Replica) beginExcludedPhase(exclusion *clusterpb.ReplicaExclusion) error {
	if exclusion.Diverged {
		r.logger.Error("this replica may not vote or answer; see docs/lost-quorum.md", "cause", exclusion.Reason)
	} else if catalog.FindMember(r.peers.getMembers(), r.config.NodeID) != nil {
		// A node that was removed is no member at all. Its disk is intact, and its request to join ends it.
		r.logger.Warn("this replica may not vote or answer, and will join its group again", "cause", exclusion.Reason)
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.Fence = exclusion })
	// A damaged log is read-only, and is its own evidence.
	if r.logDamage == nil {
		if err := r.saveMetadata(); err != nil {
			return fmt.Errorf("store the fence %q: %w", exclusion.Reason, err)
		}
	}
	r.peers.updateFindings(func(findings *admission.Findings) { findings.Phase = admission.PhaseExcluded })
	return nil
}

// runExcluded neither votes nor answers until the log is repaired, the replica has joined again, or an operator has
// accepted a restore. The stores stay: each is exact at its applied index, so their repair is incremental.
func (r *Replica) runExcluded(ctx context.Context, exclusion *clusterpb.ReplicaExclusion) error {
	if err := r.beginExcludedPhase(exclusion); err != nil {
		return err
	}
	setReplicaID := func(id uint64) {
		r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.ReplicaId = id })
	}
	excludedID, nextID, startedAt := r.peers.getReplicaID(), newReplicaID(r.config.NodeID), time.Now()
	for {
		evidence := r.collectEvidence()
		evidence.ExcludedDuration = time.Since(startedAt)
		decision := r.decideAdmission(evidence)
		if err := r.repairLog(ctx); err != nil {
			return err
		}
		if !exclusion.Diverged {
			setReplicaID(nextID)
		}
		switch decision.Action {
		case admission.ActionAdoptRecovery:
			setReplicaID(excludedID)
			return r.adoptForcedRecovery()
		case admission.ActionRejoin:
			if err := r.tryRejoin(ctx, evidence.Recovery.RestoreCount); err != nil {
				return err
			}
		}
		// A read error can be transient, and a log without a gap may open now.
		if r.logDamage != nil && !exclusion.Diverged && evidence.ExcludedDuration > admission.RepairTimeout &&
			(!errors.Is(r.logDamage, raftlog.ErrCorrupt) || len(r.log.ListGaps()) == 0) {
			return ErrReopen
		}
		if err := notify.Sleep(ctx, joinInterval); err != nil {
			return err
		}
	}
}

// tryRejoin returns ErrReopen once the group has granted the new replica ID, ErrRemoved if it never will, or nil.
// A group without a leader holds the request until joinTimeout, so a restore after restoreCount ends it early.
func (r *Replica) tryRejoin(ctx context.Context, restoreCount uint64) error {
	joinContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for notify.Sleep(joinContext, joinInterval) == nil {
			if recovery, _ := r.peers.getObservedForcedRecovery(); recovery.RestoreCount > restoreCount {
				cancel()
			}
		}
	}()
	if err := r.requestJoin(joinContext); bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
		return ErrRemoved
	} else if err != nil {
		return nil
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
		metadata.UncheckedStart, metadata.Fence, metadata.ShutdownToken = nil, nil, nil
	})
	r.isLogObsolete = true
	return ErrReopen
}
