package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// Package admission decides whether the replica may vote and answer. This file collects the evidence, and performs the
// decisions until one of them stops the replica. exclusion.go performs those.

const (
	admissionInterval    = 20 * time.Millisecond
	joinInterval         = 200 * time.Millisecond
	joinTimeout          = 5 * time.Second
	waitLogInterval      = 10 * time.Second
	metadataSaveInterval = time.Second
)

// newReplicaID returns a Raft ID that the node has not had before.
func newReplicaID(nodeID uint64) uint64 { return nodeID<<32 | uint64(rand.Uint32()) }

// stopError ends admission or the Raft loop with a decision whose action IsStopping.
type stopError struct{ admission.Decision }

func (e stopError) Error() string { return e.Reason }

// collectEvidence reads the catalog, the peers and the log, in the order that admission.Log requires.
func (r *Replica) collectEvidence() admission.Evidence {
	log := admission.Log{HasCatalog: r.getAppliedIndex() > 0, HasStorePastDamage: errors.Is(r.logDamage, errStorePastDamage)}
	if r.logDamage != nil {
		log.Damage = r.logDamage.Error()
	}
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { log.IsInForcedRecovery = r.isInForcedRecovery(current) })
	evidence := r.peers.getEvidence()
	hardState, _, _ := r.log.InitialState() // It cannot fail.
	log.Term, log.Vote = hardState.GetTerm(), hardState.GetVote()
	log.LastIndex, log.LastTerm = r.log.GetLastPosition()
	evidence.Log = log
	return evidence
}

// decideAdmission also makes the decision the one that statuses and refusals report.
func (r *Replica) decideAdmission(evidence admission.Evidence) admission.Decision {
	decision := admission.DecideAdmission(evidence)
	r.decision.Store(&decision)
	return decision
}

// getReportedWait returns why the replica may not vote or answer, for the cluster's status, or "".
func (r *Replica) getReportedWait() string {
	if decision := r.decision.Load(); decision.IsReported {
		return decision.Reason
	}
	return ""
}

// advanceAdmission performs decisions until one is to wait or to admit the replica, and returns that one. It returns a
// stopError for a decision that stops the replica.
func (r *Replica) advanceAdmission(leaderlessDuration time.Duration) (decision admission.Decision, err error) {
	for err == nil {
		evidence := r.collectEvidence()
		evidence.LeaderlessDuration = leaderlessDuration
		switch decision = r.decideAdmission(evidence); decision.Action {
		case admission.ActionConfirmStart:
			err = r.confirmStart()
		case admission.ActionMarkProven:
			err = r.markLogProven()
		case admission.ActionForgetGroup:
			r.peers.resetMembershipToSeeds()
			err = r.saveMetadata()
		case admission.ActionSpendToken:
			r.peers.updateFindings(func(findings *admission.Findings) { findings.IsSpendingToken = true })
			return decision, nil
		default:
			if decision.Action.IsStopping() {
				return decision, stopError{decision}
			}
			return decision, nil
		}
	}
	return decision, err
}

// waitForAdmission returns once the replica may take part in Raft.
func (r *Replica) waitForAdmission(ctx context.Context) error {
	loggedAt := time.Now()
	for {
		waitReason, err := r.tryAdmission(ctx)
		if waitReason == "" || err != nil {
			return err
		}
		if time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			r.logger.Warn("the replica has not started", "reason", waitReason)
		}
		if err := notify.Sleep(ctx, admissionInterval); err != nil {
			return err
		}
	}
}

// tryAdmission makes one attempt of waitForAdmission. waitReason is empty if the replica is admitted.
func (r *Replica) tryAdmission(ctx context.Context) (waitReason string, err error) {
	decision, err := r.advanceAdmission(0)
	if err != nil || !decision.Action.IsAdmitting() {
		return decision.Reason, err
	}
	start := decision.Start
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.InitialMembers = start.InitialMembers })
	switch decision.Action {
	case admission.ActionFormGroup:
		waitReason, err = r.formGroup(ctx, r.peers.getMembers())
	case admission.ActionBootstrap:
		err = r.bootstrap(start.InitialMembers)
	case admission.ActionJoin:
		if err = r.saveMetadata(); err != nil {
			break
		}
		refusal := r.requestJoin(ctx)
		if r.config.IsAnnounced && bulkmoverpb.GetRefusal(refusal).GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
			return "", ErrRemoved
		} else if refusal != nil {
			waitReason, err = "the group has not admitted this node: "+refusal.Error(), notify.Sleep(ctx, joinInterval)
		}
	}
	if waitReason != "" || err != nil {
		return waitReason, err
	}
	return "", r.beginRunningPhase(start)
}

// beginRunningPhase makes start durable. It precedes the first Raft message.
func (r *Replica) beginRunningPhase(start admission.Start) error {
	if index := r.findUnappliedMemberChange(); start.IsLeaderless && index > 0 {
		if err := r.raiseCommitIndex(index); err != nil {
			return err
		}
	}
	if start.NeedsUnusedTerm {
		if err := r.skipToUnusedTerm(); err != nil {
			return err
		}
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
		if metadata.ShutdownToken = nil; start.IsUnconfirmed {
			metadata.UnprovenStartId = admission.GetNextID(metadata.UnprovenStartId, readClockValue())
		}
	})
	if err := r.startProof(start); err != nil {
		return err
	}
	r.peers.updateFindings(func(findings *admission.Findings) {
		findings.Phase, findings.VoteFloor, findings.IsSpendingToken = admission.PhaseRunning, start.VoteFloor, true
	})
	return r.saveMetadata()
}

// runAdmissionChecks repeats the decision while the replica runs. It also stores what the other replicas have
// acknowledged, for their own checks.
func (r *Replica) runAdmissionChecks(ctx context.Context) error {
	var saved *clusterpb.ReplicaMetadata
	var savedAt time.Time
	leaderSeenAt := time.Now()
	return notify.RunPeriodically(ctx, exchangeInterval, func() error {
		if r.GetLeadership().NodeID != 0 {
			leaderSeenAt = time.Now()
		}
		leaderlessDuration := time.Since(leaderSeenAt)
		if _, err := r.advanceAdmission(leaderlessDuration); err != nil {
			return err
		}
		r.recordZones()
		metadata := r.peers.getMetadata()
		if time.Since(savedAt) >= metadataSaveInterval && !proto.Equal(metadata, saved) {
			if err := r.saveMetadata(); err != nil {
				return fmt.Errorf("write the Raft log: %w", err)
			}
			saved, savedAt = metadata, time.Now()
		}
		if leaderlessDuration > memberCommitDelayFactor*r.config.ElectionTimeout && r.findUnappliedMemberChange() > 0 {
			r.logger.Warn("restarting the replica to apply a committed change of its group's members")
			return cmp.Or(r.saveMetadata(), ErrReopen)
		}
		return r.checkVoteFloorFetch(ctx, leaderlessDuration)
	})
}

func (r *Replica) requestJoin(ctx context.Context) error {
	storeIDs, err := partition.Directory{Engine: r.config.Engine, Path: r.getStoresDirectory()}.ListStores()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	leader := clustergrpc.NewPeerClient(r.config.Pool.NewGroupCaller(r.moves.GetPeers().ListAddresses()))
	_, err = leader.Join(ctx,
		&clusterpb.JoinRequest{NodeId: r.config.NodeID, ReplicaId: r.peers.getReplicaID(), StoreIds: storeIDs})
	return err
}
