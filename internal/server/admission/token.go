package admission

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A shutdown token replaces the sync marker across a planned reboot, in a group that has no majority without the node.
// The node gives it to every other running voter, which holds it in memory, and then stores it as its log's last record.
//
// Invariant: while all holders keep a token unspent, its replica has acknowledged nothing since it stored that token.
//   - Before any admission, a replica spends its token at every peer that answers.
//   - A start from a log with the token waits for a holder, even if the sync marker proves it.
//   - A start from an earlier log is unproven. It needs every voter, or a majority of the others, which includes a holder.
//   - That intersection needs the same voters, so a holder discards the token once they can have changed.
//
// See journal/shutdown-token.md.

// NewShutdownToken returns the token that a replica offers to its holders after its last Raft message, or nil if it needs
// none or its log is unproven. Evidence.Peers must be recent, and the log must have no unapplied change of members.
func NewShutdownToken(e Evidence) *clusterpb.ShutdownToken {
	members := e.Metadata.Members
	isHolder := func(member *clusterpb.Member) bool { return member.Voter && e.getUsableStatus(member) != nil }
	token := &clusterpb.ShutdownToken{
		StartId: e.StartID, VoterIds: ListVoterIDs(members),
		LogState: &clusterpb.AcknowledgedState{Term: e.Log.Term, Vote: e.Log.Vote, MatchIndex: e.Log.LastIndex},
	}
	for _, member := range members {
		if isHolder(member) {
			token.HolderIds = append(token.HolderIds, member.ReplicaId)
		}
	}
	isPivotal := slices.Contains(token.VoterIds, e.Metadata.ReplicaId) && !catalog.HasMajority(members, isHolder) &&
		catalog.HasMajority(members, func(member *clusterpb.Member) bool { return member.NodeId == e.NodeID || isHolder(member) })
	// Without an absent voter, as in a group of two, the next start can ask every voter instead.
	if !isPivotal || len(token.HolderIds)+1 == len(token.VoterIds) ||
		e.Phase != PhaseRunning || !e.Proof.IsProven || DecideAdmission(e).Action.IsStopping() {
		return nil
	}
	return token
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

// IsTokenHeld reports whether the latest answer of every holder has token, unspent or spent by this start. A replica may
// store only such a token: an offer that is still in the network could arrive after the next start.
func (e *Evidence) IsTokenHeld(token *clusterpb.ShutdownToken) bool {
	return len(token.GetHolderIds()) > 0 && !slices.ContainsFunc(token.HolderIds, func(holderID uint64) bool {
		peer := e.Peers[GetNodeID(holderID)]
		held := peer.Status.GetHeldToken()
		return !peer.IsLive || held.GetStartId() != token.StartId || held.GetSpenderStartId() != 0 && held.SpenderStartId != e.StartID
	})
}

// isProvenByToken is false for a file copy, whose stores can be from another time than its log.
func (e *Evidence) isProvenByToken() bool {
	token := e.Metadata.ShutdownToken
	return e.IsTokenHeld(token) && !e.Proof.IsCopied && describeLoss(e.getLogState(), token.LogState, "the token") == ""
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

// findMissingHolder returns a node that holds the log's token, if no holder answers and all are still voters; otherwise 0.
func (e *Evidence) findMissingHolder() (nodeID uint64) {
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
	if request.OfferedToken != nil {
		t[request.NodeId] = &heldToken{token: request.OfferedToken, replicaID: request.ReplicaId}
	}
	held := t[request.NodeId]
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
