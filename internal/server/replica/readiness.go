package replica

import (
	"errors"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// CheckReady returns why the group could not rely on this replica if another failed, or nil.
func (r *Replica) CheckReady() error { return r.checkReady(r.GetStatus()) }

// checkReady ignores incoming partitions. Their source still serves them, and during a healthy move each replica
// often waits for a file that a majority already has.
func (r *Replica) checkReady(own *clusterpb.ReplicaStatus) error {
	leader := r.GetLeadership() // The leader and the term must be from one read.
	switch {
	case !r.IsRunning():
		return errors.New("the replica has not been admitted by its group")
	case leader.NodeID == 0:
		return errors.New("the group has no leader that this node knows of")
	case !r.isLogProven():
		return errors.New("the log has not caught up since the start of the host")
	case !catalog.FindMember(own.Members, r.config.NodeID).GetVoter():
		return errors.New("the node is not a voter yet")
	case r.moves.ContainsOwnedStore(own.LaggingStoreIds):
		return errors.New("a partition is under repair or waiting for a file")
	case !catalog.HasMajority(own.Members, func(member *clusterpb.Member) bool { return r.hasConfirmedTerm(member, leader.Term) }):
		return errors.New("no majority of the group has recently answered in this node's term")
	case leader.NodeID != r.config.NodeID && !r.hasAppliedRecentEntries(own, leader.NodeID):
		return errors.New("the node has not applied the leader's recent entries")
	}
	return nil
}

// hasConfirmedTerm reports whether member is this replica, or has recently answered without a later term. A leader
// that resumes from a pause does not know yet whether it has been replaced.
func (r *Replica) hasConfirmedTerm(member *clusterpb.Member, term uint64) bool {
	known := r.peers.getPeer(member.NodeId)
	return member.NodeId == r.config.NodeID || known.isRecent && known.status.Term <= term
}

// hasAppliedRecentEntries reports whether the catalog and every owned store have applied what the leader had one
// exchange ago.
func (r *Replica) hasAppliedRecentEntries(own *clusterpb.ReplicaStatus, leaderNodeID uint64) bool {
	leader := r.peers.getPeer(leaderNodeID)
	if !leader.isRecent || own.AppliedIndex < leader.earlierIndex {
		return false
	}
	return own.Node.AppliedIndex >= leader.earlierIndex ||
		!r.moves.ContainsOwnedStore(r.moves.ListBehind(leader.earlierIndex, own.AppliedIndex))
}
