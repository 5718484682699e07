package replica

import (
	"context"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const leaderTaskInterval = 100 * time.Millisecond

// runLeaderTasks promotes learners and completes replacements.
func (r *Replica) runLeaderTasks(ctx context.Context) error {
	return notify.RunPeriodically(ctx, leaderTaskInterval, func() error {
		if !r.GetLeadership().IsLeader {
			return nil
		}
		for _, member := range r.GetMembers() {
			r.advanceMember(ctx, member)
		}
		return nil
	})
}

// hasLaggingPartition reports whether the copy of a partition that the group owns is lagging.
func (r *Replica) hasLaggingPartition() bool {
	return r.moves.ContainsOwnedStore(r.moves.GetStatus(0).LaggingIDs)
}

// canLead reports whether member is live, has applied the recent log to its catalog, and holds every
// partition that the group owns. It may lack an incoming one: a move proceeds at the speed of a majority,
// so the slowest replica can lag until the cutover.
func (r *Replica) canLead(member *clusterpb.Member) bool {
	status := r.peers.getStatus(member)
	return status != nil && r.peers.getPeer(member.NodeId).isCatalogCurrent &&
		!r.moves.ContainsOwnedStore(status.LaggingStoreIds)
}

// TransferLeader hands the leadership to nodeID, or if that is 0 to any voter, a current one if possible. A leader
// that is named here is replaced only if it gets far slower, or stalls.
func (r *Replica) TransferLeader(ctx context.Context, nodeID uint64) error {
	if leader := r.GetLeadership(); leader.IsLeader && nodeID != 0 {
		if nodeID == leader.NodeID {
			r.succession.confirmedTerm.Store(leader.Term)
		} else {
			r.succession.requested.Store(&Leadership{NodeID: nodeID, Term: leader.Term + 1})
		}
	}
	return r.handOver(ctx, nodeID)
}

// handOver is TransferLeader for a successor that the rule of package leadership may replace like any other.
func (r *Replica) handOver(ctx context.Context, nodeID uint64) error {
	if !r.GetLeadership().IsLeader {
		return r.NewNotLeaderError()
	}
	if nodeID == r.config.NodeID {
		return nil
	}
	members := r.GetMembers()
	candidates := slices.DeleteFunc(slices.Clone(members), func(member *clusterpb.Member) bool {
		return !member.Voter || member.NodeId == r.config.NodeID || nodeID != 0 && member.NodeId != nodeID
	})
	if len(candidates) == 0 && nodeID == 0 {
		return bulkmoverpb.NewInvalid("node %d is the only voter", r.config.NodeID)
	}
	if len(candidates) == 0 {
		return bulkmoverpb.NewInvalid("node %d is not a voter", nodeID)
	}
	index := slices.IndexFunc(candidates, r.isCaughtUp)
	if index < 0 {
		index = slices.IndexFunc(candidates, r.canLead)
	}
	if index < 0 {
		return bulkmoverpb.NewUnavailable("no voter of group %d that could lead is live and current", r.config.Group)
	}
	target := candidates[index]
	if err := r.runInLoop(ctx, func(l *loop) { l.raw.TransferLeader(target.ReplicaId) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*r.config.ElectionTimeout)
	defer cancel()
	if r.moves.WaitUntil(ctx, func() bool { return r.GetLeadership().NodeID == target.NodeId }) != nil {
		return bulkmoverpb.NewUnavailable("node %d did not become the leader of group %d",
			target.NodeId, r.config.Group)
	}
	return nil
}
