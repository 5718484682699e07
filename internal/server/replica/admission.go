package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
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

// waitForAdmission returns once the replica may take part in Raft. That needs two things. Neither a peer nor the
// control group has seen the replica acknowledge more than its log now holds, as after a restore from a backup.
// And the replica has a log, has formed a new group, or has been added as a learner.
func (r *Replica) waitForAdmission(ctx context.Context) error {
	loggedAt := time.Now()
	for {
		waitReason, err := r.tryAdmission(ctx)
		if err != nil {
			return err
		}
		if waitReason == "" {
			r.control.fenceReason.Store(nil)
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

// peerAnswers summarizes the latest exchange of status with each other member.
type peerAnswers struct {
	// pendingNodeID is a member whose first exchange has not ended, or that has yet to adopt a restore; 0 if none.
	pendingNodeID uint64
	// absentNodeID is a voter that does not answer, or has lost its log; 0 if none.
	absentNodeID uint64
	// hasMajority counts this replica too.
	hasMajority, hasLeader bool
	// lastIndex is the end of the longest log among the answers.
	lastIndex      uint64
	initialMembers []*clusterpb.Member
}

func (p *peerSet) summarizeAnswers(members []*clusterpb.Member) (answers peerAnswers) {
	hasAnswered := map[uint64]bool{p.nodeID: true}
	for _, member := range members {
		if member.NodeId == p.nodeID {
			continue
		}
		known := p.getPeer(member.NodeId)
		if !known.hasEnded || known.isLive && known.status.RestoreCount < p.restoreCount {
			answers.pendingNodeID = member.NodeId
		}
		if len(known.status.GetInitialMembers()) > 0 {
			answers.initialMembers = known.status.InitialMembers
		}
		if known.isLive && known.status.ReplicaId == member.ReplicaId {
			hasAnswered[member.NodeId] = true
			answers.hasLeader = answers.hasLeader || known.status.LeaderNodeId == member.NodeId
			answers.lastIndex = max(answers.lastIndex, known.status.LastLogIndex)
		} else if member.Voter {
			answers.absentNodeID = member.NodeId
		}
	}
	answers.hasMajority = catalog.HasMajority(members,
		func(member *clusterpb.Member) bool { return hasAnswered[member.NodeId] })
	return answers
}

// tryAdmission makes one attempt of waitForAdmission. waitReason is empty if the replica is admitted.
func (r *Replica) tryAdmission(ctx context.Context) (waitReason string, err error) {
	members := r.peers.getMembers()
	// The answers are read first, so that checkLostState sees the acknowledged states that came with them.
	answers, hasControlCallEnded := r.peers.summarizeAnswers(members), r.control.hasCallEnded.Load()
	if answers.pendingNodeID != 0 {
		return fmt.Sprintf("node %d has not answered", answers.pendingNodeID), r.peers.checkRestoreCount()
	}
	if err := r.checkLostState(); err != nil {
		return "", err
	}
	isChecked, initialMembers := r.control.isChecked.Load(), answers.initialMembers
	switch {
	case !isChecked && !hasControlCallEnded:
		return "the control group has not answered", nil
	case !isChecked && answers.absentNodeID != 0:
		return fmt.Sprintf("neither the control group nor node %d answers, so an old disk could go unnoticed",
			answers.absentNodeID), nil
	case r.getAppliedIndex() == 0 && initialMembers == nil:
		return r.formGroup(members)
	case !answers.hasMajority:
		return "no majority of the group answers", nil
	case r.getAppliedIndex() > 0:
		return r.resumeLog(answers)
	case catalog.FindMember(initialMembers, r.config.NodeID).GetReplicaId() == r.peers.getReplicaID():
		return "", r.bootstrap(initialMembers)
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.InitialMembers = initialMembers })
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
		r.control.fenceReason.Store(&waitReason)
		return waitReason, nil
	}
	var isRestoring bool
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { isRestoring = r.isRestoring(current) })
	if answers.absentNodeID != 0 || isRestoring {
		return "", r.skipToUnusedTerm()
	}
	return "", nil
}

// formGroup bootstraps the group if every seed is up, none has ever had a log, and this node has
// the lowest ID. The others then adopt its choice of replica IDs.
func (r *Replica) formGroup(seeds []*clusterpb.Member) (waitReason string, err error) {
	if len(r.peers.getMetadata().InitialMembers) > 0 || catalog.FindMember(seeds, r.config.NodeID) == nil {
		return "no member of the existing group answers", nil
	}
	var initialMembers []*clusterpb.Member
	for _, seed := range seeds {
		replicaID := r.peers.getReplicaID()
		if known := r.peers.getPeer(seed.NodeId); seed.NodeId != r.config.NodeID {
			if !known.isLive || seed.NodeId < r.config.NodeID {
				return fmt.Sprintf("a new group forms once all of its nodes are up; waiting for node %d",
					seed.NodeId), nil
			}
			replicaID = known.status.ReplicaId
		}
		initialMembers = append(initialMembers,
			&clusterpb.Member{NodeId: seed.NodeId, Address: seed.Address, ReplicaId: replicaID, Voter: true})
	}
	slices.SortFunc(initialMembers, func(a, b *clusterpb.Member) int { return cmp.Compare(a.NodeId, b.NodeId) })
	return "", r.bootstrap(initialMembers)
}

// bootstrap gives the log the first snapshot of a new group.
func (r *Replica) bootstrap(initialMembers []*clusterpb.Member) error {
	if names, err := r.config.FS.List(r.getStoresDirectory()); err != nil || len(names) > 0 {
		return errors.Join(
			err,
			fmt.Errorf("%s holds %d stores and no node of group %d has a log; a new group would delete them",
				r.getStoresDirectory(), len(names), r.config.Group),
		)
	}
	snapshot, err := newSnapshot(catalog.New(initialMembers), 1, 1)
	if err != nil {
		return err
	}
	if err := r.log.Reset(snapshot, &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}); err != nil {
		return err
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.InitialMembers = initialMembers })
	if err := r.saveMetadata(); err != nil {
		return err
	}
	return r.restoreSnapshot(snapshot)
}

func (r *Replica) requestJoin(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	leader := clustergrpc.NewPeerClient(r.config.Pool.NewGroupCaller(r.moves.GetPeers().ListAddresses()))
	_, err := leader.Join(ctx, &clusterpb.JoinRequest{NodeId: r.config.NodeID, ReplicaId: r.peers.getReplicaID()})
	return err
}
