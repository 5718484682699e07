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

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/notify"
)

const (
	admissionInterval = 20 * time.Millisecond
	joinInterval      = 200 * time.Millisecond
	joinTimeout       = 5 * time.Second
	waitLogInterval   = 10 * time.Second
)

// newReplicaID returns a Raft ID that the node has not had before.
func newReplicaID(nodeID uint64) uint64 { return nodeID<<32 | uint64(rand.Uint32()) }

// waitForAdmission returns once the replica may take part in Raft: its peers have no evidence of an
// old disk, and it has a log, has formed a new group, or has been added as a learner.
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

func (r *Replica) tryAdmission(ctx context.Context) (waitReason string, err error) {
	members := r.peers.getMembers()
	var initialMembers []*clusterpb.Member
	for _, member := range members {
		known := r.peers.getPeer(member.NodeId)
		if member.NodeId != r.config.NodeID && !known.hasEnded {
			return fmt.Sprintf("node %d has not answered", member.NodeId), nil
		}
		if len(known.status.GetInitialMembers()) > 0 {
			initialMembers = known.status.InitialMembers
		}
	}
	if err := r.checkLostState(); err != nil {
		return "", err
	}
	hasMajority := catalog.HasMajority(members, func(member *clusterpb.Member) bool {
		return member.NodeId == r.config.NodeID || r.peers.getStatus(member) != nil
	})
	switch {
	case r.getAppliedIndex() == 0 && initialMembers == nil:
		return r.formGroup(members)
	case !hasMajority:
		return "no majority of the group answers", nil
	case r.getAppliedIndex() > 0:
		return "", nil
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
				return fmt.Sprintf("a new group forms once all of its nodes are up; waiting for node %d", seed.NodeId), nil
			}
			replicaID = known.status.ReplicaId
		}
		initialMembers = append(initialMembers, &clusterpb.Member{NodeId: seed.NodeId, Address: seed.Address, ReplicaId: replicaID, Voter: true})
	}
	slices.SortFunc(initialMembers, func(a, b *clusterpb.Member) int { return cmp.Compare(a.NodeId, b.NodeId) })
	return "", r.bootstrap(initialMembers)
}

// bootstrap gives the log the first snapshot of a new group.
func (r *Replica) bootstrap(initialMembers []*clusterpb.Member) error {
	if names, err := r.config.FS.List(r.getStoresDirectory()); err != nil || len(names) > 0 {
		return errors.Join(err, fmt.Errorf("%s holds %d stores and no node of group %d has a log; a new group would delete them",
			r.getStoresDirectory(), len(names), r.config.Group))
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
	leader := clusterpb.NewPeerClient(r.config.Pool.NewGroupCaller(r.GetPeers().ListAddresses()))
	_, err := leader.Join(ctx, &clusterpb.JoinRequest{NodeId: r.config.NodeID, ReplicaId: r.peers.getReplicaID()})
	return err
}

// rejoin asks for a new replica ID, and discards the log only once the group has granted it, which
// proves that a quorum exists without this log. The stores stay: each is exact at its applied
// index, so their repair is incremental.
func (r *Replica) rejoin(ctx context.Context) error {
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.ReplicaId = newReplicaID(r.config.NodeID) })
	for {
		err := r.requestJoin(ctx)
		if err == nil {
			break
		}
		if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
			return ErrRemoved
		}
		if err := notify.Sleep(ctx, joinInterval); err != nil {
			return err
		}
	}
	r.isLogObsolete = true
	return ErrRejoined
}
