package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	admissionInterval = 20 * time.Millisecond
	joinInterval      = 200 * time.Millisecond
	joinTimeout       = 5 * time.Second
	waitLogInterval   = 10 * time.Second
)

// newReplicaID returns a Raft ID that the node has not had before.
func newReplicaID(nodeID uint64) uint64 { return nodeID<<32 | uint64(rand.Uint32()) }

// waitForAdmission returns once the replica may take part in Raft. That needs three things. Neither a peer nor the
// control group has seen the replica acknowledge more than its log now holds, as after a restore from a backup.
// The log is proven, or enough nodes answer to make up for that; see logValidationState.
// And the replica has a log, has formed a new group, or has been added as a learner.
func (r *Replica) waitForAdmission(ctx context.Context) error {
	loggedAt := time.Now()
	for {
		waitReason, err := r.tryAdmission(ctx)
		if err != nil {
			return err
		}
		if reported := r.control.admissionWaitReason.Load(); reported != nil && *reported != waitReason {
			r.control.admissionWaitReason.Store(nil)
		}
		if waitReason == "" {
			// The metadata's UncheckedStart, and a term from skipToUnusedTerm, must be durable before any Raft message.
			return r.saveMetadata()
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

// reportWait shows waitReason in the cluster's status, which also permits an operator to accept a restore.
func (r *Replica) reportWait(waitReason string) string {
	r.control.admissionWaitReason.Store(&waitReason)
	return waitReason
}

// peerAnswers summarizes the latest exchange of status with each other member.
type peerAnswers struct {
	// pendingNodeID is a member whose first exchange has not ended, or that has yet to adopt a restore; 0 if none.
	pendingNodeID uint64
	// absentNodeID is a voter that does not answer, has lost its log or is fenced; 0 if none.
	absentNodeID uint64
	// copiedNodeIDs are the members whose logs are unproven file copies.
	copiedNodeIDs []uint64
	// hasMajority counts this replica too.
	hasMajority, hasLeader bool
	// hasIndependentLeader is whether a majority without this replica follows one leader, which answers too.
	hasIndependentLeader bool
	// lastIndex is the end of the longest log among the answers, and term their highest term.
	lastIndex, term uint64
	// latestLogEnd is that of the most up-to-date voter.
	latestLogEnd   *clusterpb.LogEnd
	initialMembers []*clusterpb.Member
}

func (p *peerSet) summarizeAnswers(members []*clusterpb.Member) (answers peerAnswers) {
	statuses := map[uint64]*clusterpb.ReplicaStatus{}
	for _, member := range members {
		if member.NodeId == p.nodeID {
			continue
		}
		known := p.getPeer(member.NodeId)
		if !known.hasEnded || known.isLive && !known.status.Fenced && known.status.RestoreCount < p.restoreCount {
			answers.pendingNodeID = member.NodeId
		}
		if len(known.status.GetInitialMembers()) > 0 && !p.isFromForgottenGroup(known.status) {
			answers.initialMembers = known.status.InitialMembers
		}
		if known.isLive && known.status.ReplicaId == member.ReplicaId && !known.status.Fenced {
			statuses[member.NodeId] = known.status
			if known.status.IsLogCopied {
				answers.copiedNodeIDs = append(answers.copiedNodeIDs, member.NodeId)
			}
			if member.Voter {
				answers.latestLogEnd = selectLaterLogEnd(answers.latestLogEnd, known.status)
			}
			answers.term = max(answers.term, known.status.Term)
			answers.lastIndex = max(answers.lastIndex, known.status.LastLogIndex)
		} else if member.Voter {
			answers.absentNodeID = member.NodeId
		}
	}
	answers.hasMajority = catalog.HasMajority(members,
		func(member *clusterpb.Member) bool {
			return member.NodeId == p.nodeID || statuses[member.NodeId] != nil
		})
	for nodeID, leader := range statuses {
		if leader.LeaderNodeId != nodeID {
			continue
		}
		answers.hasLeader = true
		answers.hasIndependentLeader = answers.hasIndependentLeader ||
			catalog.HasMajority(members, func(member *clusterpb.Member) bool {
				status := statuses[member.NodeId]
				return status.GetLeaderNodeId() == nodeID && status.GetTerm() == leader.Term
			})
	}
	return answers
}

// tryAdmission makes one attempt of waitForAdmission. waitReason is empty if the replica is admitted.
func (r *Replica) tryAdmission(ctx context.Context) (waitReason string, err error) {
	members := r.peers.getMembers()
	if err := r.resetLostForcedRecovery(members); err != nil {
		return "", err
	}
	// The answers are read first, so that checkLostState sees the acknowledged states that came with them.
	answers, hasControlCallEnded := r.peers.summarizeAnswers(members), r.control.hasCallEnded.Load()
	if answers.pendingNodeID != 0 {
		return fmt.Sprintf("node %d has not answered", answers.pendingNodeID), nil
	}
	if err := r.checkLostState(); err != nil {
		return "", err
	}
	if !r.control.isChecked.Load() && !hasControlCallEnded {
		return "the control group has not answered", nil
	}
	if waitReason, err := r.prepareLog(ctx, members, answers); waitReason != "" || err != nil {
		return waitReason, err
	}
	return "", r.startProof(answers)
}

// prepareLog resumes the log, creates that of a new group, or asks to join, unless the replica must wait.
func (r *Replica) prepareLog(
	ctx context.Context, members []*clusterpb.Member, answers peerAnswers,
) (waitReason string, err error) {
	if r.getAppliedIndex() == 0 && r.peers.resetMembershipToSeeds() {
		return "every voter has lost its log", r.saveMetadata()
	}
	isChecked, initialMembers := r.control.isChecked.Load(), r.peers.getMetadata().InitialMembers
	if len(initialMembers) == 0 {
		initialMembers = answers.initialMembers
	}
	switch {
	case !isChecked && answers.absentNodeID != 0:
		return fmt.Sprintf("neither the control group nor node %d answers, so an old disk could go unnoticed",
			answers.absentNodeID), nil
	case r.getAppliedIndex() == 0 && initialMembers == nil:
		return r.formGroup(ctx, members)
	case !answers.hasMajority:
		return "no majority of the group answers", nil
	}
	// A replica ID that the group has yet to add has acknowledged nothing.
	if own := catalog.FindMember(members, r.config.NodeID); own.GetReplicaId() == r.peers.getReplicaID() {
		if waitReason := r.checkUnprovenLog(answers); waitReason != "" {
			return waitReason, nil
		}
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.InitialMembers = initialMembers })
	switch {
	case r.getAppliedIndex() > 0:
		return r.resumeLog(answers)
	case catalog.FindMember(initialMembers, r.config.NodeID).GetReplicaId() == r.peers.getReplicaID():
		return "", r.bootstrap(initialMembers)
	}
	if err := r.saveMetadata(); err != nil {
		return "", err
	}
	if err := r.requestJoin(ctx); err != nil {
		return "the group has not admitted this node: " + err.Error(), notify.Sleep(ctx, joinInterval)
	}
	return "", nil
}

// resumeLog is the last step of admission for a replica that has a log, once a majority of its group answers.
func (r *Replica) resumeLog(answers peerAnswers) (waitReason string, err error) {
	if answers.hasLeader {
		return "", nil
	}
	lastIndex, err := r.log.LastIndex()
	if err != nil {
		return "", err
	}
	// Some log of a majority has every committed entry. If none reaches the committed index, a disk is old.
	lastIndex = max(lastIndex, answers.lastIndex)
	if committedIndex := r.getRecordedCommitIndex(); lastIndex < committedIndex {
		waitReason = fmt.Sprintf(
			"a disk of the group is old: the control group saw index %d committed, and the logs end at %d",
			committedIndex, lastIndex)
		r.control.admissionWaitReason.Store(&waitReason)
		return waitReason, nil
	}
	var isInForcedRecovery bool
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { isInForcedRecovery = r.isInForcedRecovery(current) })
	if index := r.findUnappliedMemberChange(); index > 0 {
		if err := r.raiseCommitIndex(index); err != nil {
			return "", err
		}
	}
	if answers.absentNodeID != 0 || isInForcedRecovery || !r.proof.isProven.Load() {
		return "", r.skipToUnusedTerm()
	}
	return "", nil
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
