package admission

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// This file is Raft with calls in place of messages, and with the checks that package replica adds to it.

// listReachableMembers returns the other running members that n can call, in its committed membership.
func (n *node) listReachableMembers() (reachable []*node) {
	for _, member := range n.getCommittedMembers() {
		other := n.nodes[member.NodeId-1]
		if other != n && n.canReach(other) && other.isRunning() && other.metadata.ReplicaId == member.ReplicaId {
			reachable = append(reachable, other)
		}
	}
	return reachable
}

func (n *node) observeTerm(term uint64) {
	if term > n.term {
		n.term, n.vote, n.leaderID = term, 0, 0
		n.syncLog()
	}
}

func (n *node) runElection() {
	replicaID, members := n.metadata.ReplicaId, n.getCommittedMembers()
	lastIndex, lastTerm := n.getLastPosition()
	if own := catalog.FindMember(members, n.id); !own.GetVoter() || own.ReplicaId != replicaID || n.IsBelowVoteFloor(lastIndex, lastTerm) {
		return
	}
	n.observeTerm(n.term + 1)
	n.vote = replicaID
	voterIDs := []uint64{n.id}
	for _, voter := range n.listReachableMembers() {
		if voter.IsBelowVoteFloor(lastIndex, lastTerm) {
			continue
		}
		if voter.term > n.term {
			n.observeTerm(voter.term)
			return
		}
		voter.observeTerm(n.term)
		index, term := voter.getLastPosition()
		if voter.vote == 0 && (lastTerm > term || lastTerm == term && lastIndex >= index) {
			voter.vote = replicaID
			voter.syncLog()
			if !n.isAnswerLost() {
				voterIDs = append(voterIDs, voter.id)
				n.recordAcknowledgedState(voter.metadata.ReplicaId, &clusterpb.AcknowledgedState{Term: n.term, Vote: replicaID})
			}
		}
	}
	if catalog.HasMajority(members, func(member *clusterpb.Member) bool { return slices.Contains(voterIDs, member.NodeId) }) {
		n.logStep("node %d leads term %d with the votes of %v", n.id, n.term, voterIDs)
		n.leaderID, n.matchIndexes = n.id, map[uint64]uint64{}
		n.proposeWrite()
	}
}

func (n *node) proposeWrite() { n.proposeEntry(entry{members: n.entries[len(n.entries)-1].members}) }

// changeMember proposes changed in place of the member with its node ID, if a majority of the new voters follows.
func (n *node) changeMember(changed *clusterpb.Member) {
	if n.commitIndex < uint64(len(n.entries)) {
		return
	}
	members, reachable := slices.Clone(n.getCommittedMembers()), n.listReachableMembers()
	members[changed.NodeId-1] = changed
	if catalog.HasMajority(members, func(member *clusterpb.Member) bool {
		return member.NodeId == n.id || slices.Contains(reachable, n.nodes[member.NodeId-1])
	}) {
		n.logStep("node %d proposes the member %v", n.id, changed)
		n.proposeEntry(entry{members: members, isMemberChange: true})
	}
}

// promoteLearner promotes a learner that has the whole log, if there is one.
func (n *node) promoteLearner() {
	for _, member := range n.getCommittedMembers() {
		if !member.Voter && n.matchIndexes[member.ReplicaId] == uint64(len(n.entries)) {
			n.changeMember(&clusterpb.Member{NodeId: member.NodeId, ReplicaId: member.ReplicaId, Voter: true})
			return
		}
	}
}

func (n *node) proposeEntry(proposed entry) {
	proposed.id, proposed.term = n.newID(), n.term
	n.entries = append(n.entries, proposed)
	n.syncLog()
	n.replicateLog()
}

func (n *node) replicateLog() {
	lastIndex := uint64(len(n.entries))
	n.matchIndexes[n.metadata.ReplicaId] = lastIndex
	for _, follower := range n.listReachableMembers() {
		if follower.term > n.term {
			n.observeTerm(follower.term)
			return
		}
		if follower.appendFrom(n) && !n.isAnswerLost() {
			n.matchIndexes[follower.metadata.ReplicaId] = lastIndex
			n.recordAcknowledgedState(follower.metadata.ReplicaId, &clusterpb.AcknowledgedState{Term: n.term, MatchIndex: n.commitIndex})
		}
	}
	if catalog.HasMajority(n.getCommittedMembers(), func(member *clusterpb.Member) bool { return n.matchIndexes[member.ReplicaId] == lastIndex }) {
		n.commitThrough(lastIndex)
		n.acknowledgeWrites(n)
	}
}

func (n *node) appendFrom(leader *node) (isAppended bool) {
	n.observeTerm(leader.term)
	if min(leader.matchIndexes[n.metadata.ReplicaId], leader.commitIndex) > uint64(len(n.entries)) {
		n.excludeLog(ExcludeOldLog("the leader's commit index is past its end"))
		return false
	}
	if n.commitIndex > uint64(len(leader.entries)) || n.commitIndex > 0 && n.entries[n.commitIndex-1].id != leader.entries[n.commitIndex-1].id {
		n.excludeLog(ExcludeDivergedLog("the leader has another entry"))
		return false
	}
	n.entries, n.leaderID = append(n.entries[:0], leader.entries...), leader.id
	n.commitThrough(leader.commitIndex)
	n.syncLog()
	return true
}

func (n *node) commitThrough(index uint64) {
	if index > n.commitIndex {
		n.commitIndex = index
		n.observeMembers(n.getCommittedMembers(), &clusterpb.LogPosition{Index: index, Term: n.entries[index-1].term})
	}
}
