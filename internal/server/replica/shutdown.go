package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// An unapplied change of members voids a shutdown token, and a group that depends on the stopped node cannot apply one.
// That node would then wait for an operator. So it announces its stop first, and takes part in Raft until no change is in
// progress. Its peers start none until it follows a leader again.

// memberSettlingTimeout bounds that wait.
const memberSettlingTimeout = 2 * time.Second

// BeginShutdown announces that the context of Run is about to end because the node is being stopped. It returns once the
// group's members will not change without this replica, or after memberSettlingTimeout.
func (r *Replica) BeginShutdown(ctx context.Context) {
	r.isShuttingDown.Store(true)
	if !r.IsRunning() || r.GetClusterVersion() < clusterpb.ClusterVersion5 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, memberSettlingTimeout)
	defer cancel()
	for r.GetLeadership().NodeID != 0 && (r.isAnyPeerChangingMembers(ctx) || r.isChangingMembers()) && notify.Sleep(ctx, admissionInterval) == nil {
	}
}

// isAnyPeerChangingMembers announces the stop to each live voter, if the group has no majority without this replica.
func (r *Replica) isAnyPeerChangingMembers(ctx context.Context) bool {
	members := r.GetMembers()
	isLivePeer := func(member *clusterpb.Member) bool { return r.peers.getStatus(member) != nil }
	if catalog.HasMajority(members, isLivePeer) {
		return false
	}
	own, results := r.GetStatus(), make([]peer, len(members))
	var exchanges sync.WaitGroup
	for index, member := range members {
		if member.Voter && isLivePeer(member) {
			node := &bulkmoverpb.NodeAddress{Id: member.NodeId, Address: member.Address}
			exchanges.Go(func() { r.peers.exchange(ctx, node, &results[index], own) })
		}
	}
	exchanges.Wait()
	return slices.ContainsFunc(results, func(result peer) bool { return result.status.GetIsChangingMembers() })
}

func (r *Replica) isChangingMembers() bool {
	if !r.membershipMutex.TryLock() {
		return true
	}
	defer r.membershipMutex.Unlock()
	return r.listSettledVoters() == nil
}

// observeShutdown returns the is_changing_members of the answer to request.
func (r *Replica) observeShutdown(request *clusterpb.ReplicaStatus) (isChangingMembers bool) {
	if request.IsShuttingDown {
		r.stoppingPeers.Store(request.NodeId, true)
		return r.isChangingMembers()
	}
	if request.LeaderNodeId != 0 {
		r.stoppingPeers.Delete(request.NodeId)
	}
	return false
}

// checkNoNeededVoterStops refuses a change of members that needs the vote of a stopping node. It requires membershipMutex.
func (r *Replica) checkNoNeededVoterStops() error {
	isStopping := func(member *clusterpb.Member) bool {
		_, isAnnounced := r.stoppingPeers.Load(member.NodeId)
		return isAnnounced || member.NodeId == r.config.NodeID && r.isShuttingDown.Load()
	}
	members := r.GetMembers()
	if slices.ContainsFunc(members, isStopping) && !catalog.HasMajority(members, func(member *clusterpb.Member) bool {
		return !isStopping(member) && (member.NodeId == r.config.NodeID || r.peers.getStatus(member) != nil)
	}) {
		return bulkmoverpb.NewUnavailable("the members of group %d cannot change while a voter that it needs restarts", r.config.Group)
	}
	return nil
}
