package admission

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A shutdown token replaces the sync marker across a planned reboot. The node gives it to its holders, which keep it in
// memory, and then stores it as its log's last record.
//
// Invariant: every admission spends the token at one of the holders that a proof needs. So a log that is proven by its
// token has all that its replica has acknowledged.
//   - Before any admission, a replica spends its token at every holder that answers.
//   - If the group has no majority without the node, a proof needs every other running voter. A start from a log with the
//     token waits for one of them, even with a sync marker. One from an earlier log is unproven, and needs every voter
//     or a majority of the others.
//   - In a data group that has such a majority, a proof needs the control group's leader and a majority of the voters.
//     Every start needs that leader, or else every voter.
//   - These intersections need the same voters, so a peer discards the token once they can have changed.
//
// See journal/shutdown-token.md.

// NewShutdownToken returns the token that a replica offers to its holders after its last Raft message, or nil if it can
// have none. Evidence.Peers must be recent, and the log must have no unapplied change of members.
func NewShutdownToken(e Evidence) *clusterpb.ShutdownToken {
	members := e.Metadata.Members
	isHolder := func(member *clusterpb.Member) bool { return member.Voter && e.getUsableStatus(member) != nil }
	token := &clusterpb.ShutdownToken{
		StartId: e.StartID, VoterIds: ListVoterIDs(members), IsHeldByControl: catalog.HasMajority(members, isHolder),
		LogState: &clusterpb.AcknowledgedState{Term: e.Log.Term, Vote: e.Log.Vote, MatchIndex: e.Log.LastIndex},
	}
	for _, member := range members {
		if isHolder(member) {
			token.HolderIds = append(token.HolderIds, member.ReplicaId)
		}
	}
	// A group of two needs no token, because it has no majority without every voter.
	if len(token.VoterIds) < 3 || !hasMajorityWithOwnVote(token, len(token.HolderIds)) || token.IsHeldByControl && e.GroupID == 0 ||
		!slices.Contains(token.VoterIds, e.Metadata.ReplicaId) ||
		e.Phase != PhaseRunning || !e.Proof.IsProven || DecideAdmission(e).Action.IsStopping() {
		return nil
	}
	return token
}

func hasMajorityWithOwnVote(token *clusterpb.ShutdownToken, peerCount int) bool {
	return peerCount+1 > len(token.VoterIds)/2
}

// ListVoterIDs returns the replica IDs of the voters among members, in order.
func ListVoterIDs(members []*clusterpb.Member) (ids []uint64) {
	for _, member := range members {
		if member.Voter {
			ids = append(ids, member.ReplicaId)
		}
	}
	slices.Sort(ids)
	return ids
}

// countHoldingPeers counts the peers whose latest answer has token, unspent or spent by this start.
func (e *Evidence) countHoldingPeers(token *clusterpb.ShutdownToken) (count int) {
	for _, holderID := range token.HolderIds {
		peer := e.Peers[GetNodeID(holderID)]
		if held := peer.Status.GetHeldToken(); peer.IsLive && held.GetStartId() == token.StartId &&
			(held.SpenderStartId == 0 || held.SpenderStartId == e.StartID) {
			count++
		}
	}
	return count
}

// IsHeldByEveryPeer reports whether all of token.HolderIds have it. A replica may store only a token that every holder
// has confirmed: an offer that is still in the network could arrive after the next start.
func (e *Evidence) IsHeldByEveryPeer(token *clusterpb.ShutdownToken) bool {
	return e.countHoldingPeers(token) == len(token.HolderIds)
}

// isProvenByToken is false for a file copy, whose stores can be from another time than its log.
func (e *Evidence) isProvenByToken() bool {
	token, progress := e.Metadata.ShutdownToken, e.Control.Progress
	if token == nil || e.Proof.IsCopied || describeLoss(e.getLogState(), token.LogState, "the token") != "" {
		return false
	}
	// Without the control group's leader, the holders are exactly those that make a majority.
	return hasMajorityWithOwnVote(token, e.countHoldingPeers(token)) &&
		(!token.IsHeldByControl || progress.GetTokenStartId() == token.StartId && progress.TokenSpenderStartId == e.StartID)
}

// findUnspentToken returns a node that answers with an unspent token of this replica, or 0.
func (e *Evidence) findUnspentToken() uint64 {
	for _, member := range e.Metadata.Members {
		peer := e.Peers[member.NodeId]
		if held := peer.Status.GetHeldToken(); peer.IsLive && held != nil && held.SpenderStartId == 0 {
			return member.NodeId
		}
	}
	return 0
}

// findMissingHolder returns a node that holds the log's token, if the start needs one, none answers and all are
// still voters; otherwise 0.
func (e *Evidence) findMissingHolder() (nodeID uint64) {
	if e.Metadata.ShutdownToken.GetIsHeldByControl() {
		return 0
	}
	voterIDs := ListVoterIDs(e.Metadata.Members)
	for _, holderID := range e.Metadata.ShutdownToken.GetHolderIds() {
		if nodeID = GetNodeID(holderID); e.Peers[nodeID].IsLive || !slices.Contains(voterIDs, holderID) {
			return 0
		}
	}
	return nodeID
}

// TokenTable has the tokens that a replica holds for its peers, by node ID. It must never be stored: only the memory of a
// running process is known not to be an old copy.
type TokenTable map[uint64]*heldToken

type heldToken struct {
	token                     *clusterpb.ShutdownToken
	replicaID, spenderStartID uint64
}

// Exchange takes or spends the token of the sender of request, and returns the held_token of the answer. listVoterIDs
// returns ListVoterIDs of the holder's catalog, or nil if its log has a later change of members.
func (t TokenTable) Exchange(request *clusterpb.ReplicaStatus, listVoterIDs func() []uint64) *clusterpb.HeldToken {
	held := t[request.NodeId]
	// A repeated offer can arrive after the next start has spent its token.
	if offered := request.OfferedToken; offered != nil && (held == nil || held.token.StartId != offered.StartId) {
		held = &heldToken{token: offered, replicaID: request.ReplicaId}
		t[request.NodeId] = held
	}
	if held == nil || held.replicaID != request.ReplicaId {
		return nil
	}
	if held.spenderStartID == 0 {
		if !slices.Equal(listVoterIDs(), held.token.VoterIds) {
			delete(t, request.NodeId)
			return nil
		}
		// A delayed request can come from the start that made the token.
		if request.SpenderStartId != held.token.StartId {
			held.spenderStartID = request.SpenderStartId
		}
	}
	return &clusterpb.HeldToken{StartId: held.token.StartId, SpenderStartId: held.spenderStartID}
}

// ExchangeAsControlLeader is Exchange for the control group's leader, which has one table for each term. It completes answer.
func (t TokenTable) ExchangeAsControlLeader(request *clusterpb.GetGroupProgressRequest, answer *clusterpb.GroupProgress) {
	status := &clusterpb.ReplicaStatus{NodeId: request.NodeId, ReplicaId: request.ReplicaId, SpenderStartId: request.StartId}
	if request.OffersToken {
		status.OfferedToken = &clusterpb.ShutdownToken{StartId: request.StartId}
	}
	held := t.Exchange(status, func() []uint64 { return nil })
	answer.TokenStartId, answer.TokenSpenderStartId = held.GetStartId(), held.GetSpenderStartId()
}
