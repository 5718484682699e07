package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// formGroup bootstraps the group if every seed is up, none has ever had a log, the cluster permits it, and this
// node has the lowest ID. The others then adopt its choice of replica IDs.
func (r *Replica) formGroup(ctx context.Context, seeds []*clusterpb.Member) (waitReason string, err error) {
	if r.getIncarnation() != 0 || r.peers.getMembersIndex() > 0 || r.peers.restoreCount > 0 ||
		catalog.FindMember(seeds, r.config.NodeID) == nil {
		return "no member of the existing group answers", nil
	}
	var initialMembers []*clusterpb.Member
	for _, seed := range seeds {
		replicaID := r.peers.getReplicaID()
		if known := r.peers.getPeer(seed.NodeId); seed.NodeId != r.config.NodeID {
			if !known.isLive || len(known.status.NewestMembers) > 0 || known.status.RestoreCount > 0 {
				return fmt.Sprintf("a new group forms once all of its nodes are up; waiting for node %d",
					seed.NodeId), nil
			}
			replicaID = known.status.ReplicaId
		}
		initialMembers = append(initialMembers,
			&clusterpb.Member{NodeId: seed.NodeId, Address: seed.Address, ReplicaId: replicaID, Voter: true})
	}
	slices.SortFunc(initialMembers, func(a, b *clusterpb.Member) int { return cmp.Compare(a.NodeId, b.NodeId) })
	// Every node checks, so that each one logs why the group does not form.
	var clusterVersion uint32
	if check := r.config.CheckNewGroup; check != nil {
		callContext, cancel := context.WithTimeout(ctx, controlCallTimeout)
		defer cancel()
		if clusterVersion, err = check(callContext); err != nil {
			return "no new group forms: " + err.Error(), notify.Sleep(ctx, joinInterval)
		}
	}
	if firstID := initialMembers[0].NodeId; firstID != r.config.NodeID {
		return fmt.Sprintf("waiting for node %d to form the group", firstID), nil
	}
	if waitReason := r.setInitialVersion(initialMembers, clusterVersion); waitReason != "" {
		return waitReason, nil
	}
	return "", r.bootstrap(initialMembers)
}

// GetFormingIncarnation returns the incarnation that formGroup would create: the replica ID of the lowest seed.
func (r *Replica) GetFormingIncarnation() uint64 {
	first := slices.MinFunc(r.config.Seeds, func(a, b *bulkmoverpb.NodeAddress) int { return cmp.Compare(a.Id, b.Id) })
	if first.Id == r.config.NodeID {
		return r.peers.getReplicaID()
	}
	return r.peers.getPeer(first.Id).status.GetReplicaId()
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
	initial, err := catalog.NewAtVersion(initialMembers, initialMembers[0].InitialClusterVersion)
	if err != nil {
		return err
	}
	snapshot, err := newSnapshot(initial, 1, 1)
	if err != nil {
		return err
	}
	// The snapshot comes last. After a crash before it, admission repeats this call.
	r.peers.observeMembers(initialMembers, &clusterpb.LogPosition{Index: 1, Term: 1})
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.InitialMembers = initialMembers })
	if err := r.saveMetadata(); err != nil {
		return err
	}
	if err := r.log.Reset(snapshot, &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}); err != nil {
		return err
	}
	return r.installSnapshot(snapshot)
}
