package replica

import (
	"context"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
)

// OfferLeadership warms the cache of nodeID and hands the leadership to it, to spread the cluster's leaders over its
// hosts. That is less important than any other reason to lead, so checkOffer can refuse it.
func (r *Replica) OfferLeadership(ctx context.Context, nodeID uint64) error {
	if err := r.checkOffer(nodeID); err != nil {
		return err
	}
	if r.config.WarmSuccessor != nil {
		r.config.WarmSuccessor(ctx, nodeID, warmingTimeout)
	}
	if err := r.checkOffer(nodeID); err != nil {
		return err
	}
	r.logger.Info("handing over the leadership", "to", nodeID, "cause", "host_balance")
	return r.handOver(ctx, nodeID)
}

func (r *Replica) checkOffer(nodeID uint64) error {
	latest := r.succession.decision.Load()
	if latest == nil || !latest.leader.IsLeader || latest.leader != r.GetLeadership() {
		return r.NewNotLeaderError()
	}
	isSuitable := slices.ContainsFunc(latest.view.Members, func(member leadership.Member) bool {
		return member.NodeID == nodeID && member.IsCaughtUp &&
			leadership.Compare(member.Delay, latest.delay) == leadership.Comparable
	})
	switch {
	case latest.view.IsRequested || latest.view.IsFrozen:
		return bulkmoverpb.NewInvalid("node %d leads on the request of an operator or a move", r.config.NodeID)
	case !isSuitable:
		return bulkmoverpb.NewInvalid("node %d is not a current voter that serves as well as the leader", nodeID)
	}
	return nil
}
