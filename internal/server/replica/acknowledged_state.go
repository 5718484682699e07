package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const metadataSaveInterval = time.Second

// errLostState means that this log lacks a term, vote or entry that its replica ID has acknowledged, or that the
// group has removed that ID.
var errLostState = errors.New("the disk is old or damaged")

func (r *Replica) getLogState() (*clusterpb.LogState, error) {
	hardState, _, err := r.log.InitialState()
	if err != nil {
		return nil, err
	}
	state := &clusterpb.LogState{Term: hardState.GetTerm(), Vote: hardState.GetVote()}
	if r.getAppliedIndex() > 0 {
		state.MembersIndex = r.peers.getMembersIndex()
	}
	state.LastIndex, err = r.log.LastIndex()
	return state, err
}

// checkLogState returns errLostState if state lacks something that observer saw the replica acknowledge.
func checkLogState(state *clusterpb.LogState, acknowledged *clusterpb.AcknowledgedState, observer string) error {
	hasLostVote := state.Term == acknowledged.GetTerm() && acknowledged.GetVote() != 0 &&
		state.Vote != acknowledged.GetVote()
	if state.Term < acknowledged.GetTerm() || state.LastIndex < acknowledged.GetMatchIndex() || hasLostVote {
		return fmt.Errorf("%w: its log has term %d and index %d, and %s saw term %d and index %d",
			errLostState, state.Term, state.LastIndex, observer, acknowledged.GetTerm(), acknowledged.GetMatchIndex())
	}
	return nil
}

// checkLostState returns errLostState if a peer, the sync marker or the control group shows that this replica has
// acknowledged more than its log holds, or that its ID was removed. It returns errForcedRecoveryAccepted if an operator has
// accepted that.
func (r *Replica) checkLostState() error {
	// A damaged log goes to rejoin, which tries its repair first.
	restoreError := r.classifyObservedForcedRecovery()
	if errors.Is(restoreError, errForcedRecoveryAccepted) && r.logDamage == nil {
		return restoreError
	}
	// The metadata is read first: the log can only have advanced since it was recorded.
	metadata := r.peers.getMetadata()
	if metadata.Fence != nil {
		return storedExclusionError{metadata.Fence}
	}
	if r.logDamage != nil {
		return fmt.Errorf("%w: %w", errLostState, r.logDamage)
	}
	if restoreError != nil {
		return restoreError
	}
	state, err := r.getLogState()
	if err != nil {
		return err
	}
	if err := checkLogState(state, metadata.AcknowledgedStates[metadata.ReplicaId], "a peer"); err != nil {
		return err
	}
	// A replica's first catalog lists it, so a later membership without it is a removal.
	hasCatalog := r.getAppliedIndex() > 0
	if own := catalog.FindMember(r.peers.getMembers(), r.config.NodeID); hasCatalog && own.GetReplicaId() != metadata.ReplicaId {
		if metadata.AcceptedRecovery != nil && own.GetVoter() {
			return otherReplicaIDError{own.ReplicaId}
		}
		return fmt.Errorf("%w: replica %x is no longer a member", errLostState, metadata.ReplicaId)
	}
	if r.proof.rollbackError != nil {
		return r.proof.rollbackError
	}
	return r.checkControlRecord()
}

// runLostStateChecks repeats checkLostState, because the node that can expose an old disk may have been down at
// admission. It also stores what the other replicas have acknowledged, for their own checks, and completes the
// proof of the log.
func (r *Replica) runLostStateChecks(ctx context.Context) error {
	var saved *clusterpb.ReplicaMetadata
	var savedAt time.Time
	leaderSeenAt := time.Now()
	return notify.RunPeriodically(ctx, exchangeInterval, func() error {
		if err := r.control.rollbackError.Load(); err != nil {
			return *err
		}
		metadata := r.peers.getMetadata()
		if time.Since(savedAt) >= metadataSaveInterval && !proto.Equal(metadata, saved) {
			if err := r.saveMetadata(); err != nil {
				return fmt.Errorf("write the Raft log: %w", err)
			}
			saved, savedAt = metadata, time.Now()
		}
		if err := r.checkLostState(); err != nil {
			return err
		}
		if r.GetLeadership().NodeID != 0 {
			leaderSeenAt = time.Now()
		}
		leaderlessDuration := time.Since(leaderSeenAt)
		if leaderlessDuration > memberCommitDelayFactor*r.config.ElectionTimeout && r.findUnappliedMemberChange() > 0 {
			r.logger.Warn("restarting the replica to apply a committed change of its group's members")
			return cmp.Or(r.saveMetadata(), ErrReopen)
		}
		return cmp.Or(r.completeProof(leaderlessDuration), r.checkVoteFloorFetch(ctx, leaderlessDuration))
	})
}
