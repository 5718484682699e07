package replica

import (
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// resetMembershipToSeeds returns to the seeds if every voter runs without the log that it had, and reports whether it did. A
// node without a log calls it. Stale metadata.Members would block formGroup.
func (p *peerSet) resetMembershipToSeeds() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	canHaveLog := func(member *clusterpb.Member) bool {
		if member.NodeId == p.nodeID {
			return member.ReplicaId == p.metadata.ReplicaId
		}
		known := p.peers[member.NodeId]
		return member.Voter &&
			(known == nil || !known.isLive || known.status.LastLogIndex > 0 || known.status.ReplicaId == member.ReplicaId)
	}
	if p.membersPosition == nil || slices.ContainsFunc(p.metadata.Members, canHaveLog) {
		return false
	}
	p.metadata.Members, p.metadata.MembersIndex, p.metadata.MembersTerm = p.seeds, 0, 0
	p.metadata.InitialMembers, p.membersPosition, p.hasForgottenGroup = nil, nil, true
	return true
}

// isUninitialized reports whether status is that of a node without a log that belongs to no incarnation of its group.
func isUninitialized(status *clusterpb.ReplicaStatus) bool {
	return status.LastLogIndex == 0 && len(status.InitialMembers) == 0
}

// resetLostForcedRecovery discards the restore that a node without a log has adopted from a lost group, and then returns
// ErrReopen. It waits until every member has forgotten that group, so that none passes the restore on again.
func (r *Replica) resetLostForcedRecovery(members []*clusterpb.Member) error {
	if r.peers.restoreCount == 0 || !isUninitialized(r.GetStatus()) {
		return nil
	}
	for _, member := range members {
		known := r.peers.getPeer(member.NodeId)
		if member.NodeId != r.config.NodeID && (!known.isLive || !isUninitialized(known.status)) {
			return nil
		}
	}
	metadata := r.peers.getMetadata()
	metadata.RestoreCount, metadata.AcceptedRecovery, metadata.RestoredNodeIds = 0, nil, nil
	return cmp.Or(writeMetadata(r.log, metadata), ErrReopen)
}

// isFromForgottenGroup reports whether the members in status can be those that resetMembershipToSeeds has discarded.
func (p *peerSet) isFromForgottenGroup(status *clusterpb.ReplicaStatus) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.hasForgottenGroup && status.GetLastLogIndex() == 0
}
