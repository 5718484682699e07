package replica

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// forgetLostGroup returns to the seeds if every voter runs without the log that it had, and reports whether it did. A
// node without a log calls it. What it has learned from a former survivor would otherwise prevent the group's rebuild.
func (p *peerSet) forgetLostGroup() bool {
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

// isFromForgottenGroup reports whether the members in status can be those that forgetLostGroup has discarded.
func (p *peerSet) isFromForgottenGroup(status *clusterpb.ReplicaStatus) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.hasForgottenGroup && status.GetLastLogIndex() == 0
}
