package admission

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// This file is the simulation's counterpart of package replica: it collects Evidence and performs each Decision.

// entry is a log entry. Its id is unique.
type entry struct {
	id, term uint64
	// members is the membership from this entry on. It is immutable.
	members        []*clusterpb.Member
	isMemberChange bool
}

// disk is a node's durable state. Every change is synced at once.
type disk struct {
	metadata                        *clusterpb.ReplicaMetadata
	entries                         []entry
	term, vote, commitIndex, offset uint64
	isCopied                        bool
}

func (d *disk) clone() *disk {
	copied := *d
	copied.metadata, copied.entries = proto.CloneOf(d.metadata), slices.Clone(d.entries)
	return &copied
}

func (d *disk) getLastPosition() (index, term uint64) {
	if len(d.entries) == 0 {
		return 0, 0
	}
	return uint64(len(d.entries)), d.entries[len(d.entries)-1].term
}

// getCommittedMembers returns the membership that Raft uses.
func (d *disk) getCommittedMembers() []*clusterpb.Member {
	if d.commitIndex == 0 {
		return nil
	}
	return d.entries[d.commitIndex-1].members
}

// listSettledVoters returns nil if the log has an unapplied change of members.
func (d *disk) listSettledVoters() []uint64 {
	if slices.ContainsFunc(d.entries[d.commitIndex:], func(e entry) bool { return e.isMemberChange }) {
		return nil
	}
	return ListVoterIDs(d.getCommittedMembers())
}

// process is the memory of a running node.
type process struct {
	Findings
	startID  uint64
	decision Decision
	peers    map[uint64]Peer
	tokens   TokenTable
	leaderID uint64
	// matchIndexes has, on a leader, the acknowledged index by replica ID.
	matchIndexes map[uint64]uint64
}

type node struct {
	*simulation
	id uint64
	// disk is nil if it is empty, and process while the node is down.
	*disk
	*process
	marker  syncmarker.Position
	backups []*disk
}

func (n *node) isRunning() bool { return n.process != nil && n.Phase == PhaseRunning }
func (n *node) isLeader() bool  { return n.isRunning() && n.leaderID == n.id }

func (n *node) syncLog() {
	if n.offset++; n.Proof.IsProven {
		n.marker = syncmarker.Position{Generation: n.metadata.LogGeneration, Offset: n.offset}
	}
}

func (n *node) newReplicaID() uint64 { return n.id<<32 | n.newID() }

func (n *node) startProcess() {
	n.process = &process{startID: n.newID(), peers: map[uint64]Peer{}, tokens: TokenTable{}}
	if n.disk == nil {
		n.disk = &disk{metadata: &clusterpb.ReplicaMetadata{ReplicaId: n.newReplicaID(), LogGeneration: n.newID(), Members: n.seeds}}
		n.Proof.IsProven = true
		return
	}
	metadata := n.metadata
	n.Proof, metadata.LogGeneration = ClassifyLog(OpenedLog{
		Synced: syncmarker.Position{Generation: metadata.LogGeneration, Offset: n.offset}, Marked: n.marker,
		IsSameMarker: true, IsCopied: n.isCopied,
	}, n.newID())
	if n.record != nil && metadata.UncheckedStart == nil {
		metadata.UncheckedStart = &clusterpb.LogState{Term: n.term, Vote: n.vote, LastIndex: uint64(len(n.entries))}
		if len(n.entries) > 0 {
			metadata.UncheckedStart.MembersIndex = metadata.MembersIndex
		}
	}
	n.syncLog()
}

func (n *node) getEvidence() Evidence {
	evidence := Evidence{
		NodeID: n.id, StartID: n.startID, Metadata: n.metadata, HasCommittedMembers: n.metadata.MembersIndex > 0,
		Peers: n.peers, Findings: n.Findings, Log: Log{Term: n.term, Vote: n.vote, HasCatalog: len(n.entries) > 0},
	}
	if n.record != nil {
		evidence.GroupID = 1
	}
	evidence.Log.LastIndex, evidence.Log.LastTerm = n.getLastPosition()
	// Any entry of a later history completes the restore.
	evidence.Log.IsInForcedRecovery = evidence.Log.LastTerm < n.metadata.RestoreCount
	if n.mutation.editEvidence != nil {
		evidence.Metadata, evidence.Peers = proto.CloneOf(n.metadata), maps.Clone(n.peers)
		n.mutation.editEvidence(&evidence)
	}
	return evidence
}

func (n *node) getStatus() *clusterpb.ReplicaStatus {
	metadata := n.metadata
	status := &clusterpb.ReplicaStatus{
		NodeId: n.id, ReplicaId: metadata.ReplicaId, InitialMembers: metadata.InitialMembers, Term: n.term,
		RestoreCount: metadata.RestoreCount, RestoredNodeIds: metadata.RestoredNodeIds, RestoreInProgress: metadata.AcceptedRecovery != nil,
		Fenced: metadata.Fence != nil, IsLogCopied: n.Proof.IsCopied, AcknowledgedStates: metadata.AcknowledgedStates,
	}
	status.LastLogIndex, status.LastLogTerm = n.getLastPosition()
	if metadata.MembersIndex > 0 && !metadata.Fence.GetDiverged() {
		status.NewestMembers = metadata.Members
		status.NewestMembersPosition = &clusterpb.LogPosition{Index: metadata.MembersIndex, Term: metadata.MembersTerm}
	}
	if n.IsSpendingToken {
		status.SpenderStartId = n.startID
	}
	if n.isRunning() {
		if status.LeaderNodeId = n.leaderID; IsStartChecked(metadata) {
			status.Node = &bulkmoverpb.NodeStatus{SyncedTerm: n.term}
		}
	}
	return status
}

func (n *node) observeMembers(members []*clusterpb.Member, position *clusterpb.LogPosition) {
	metadata := n.metadata
	if len(members) > 0 && ComparePositions(position, &clusterpb.LogPosition{Index: metadata.MembersIndex, Term: metadata.MembersTerm}) >= 0 {
		metadata.Members, metadata.MembersIndex, metadata.MembersTerm = members, position.Index, position.Term
	}
}

func (n *node) recordAcknowledgedState(replicaID uint64, seen *clusterpb.AcknowledgedState) {
	if n.metadata.AcknowledgedStates == nil {
		n.metadata.AcknowledgedStates = map[uint64]*clusterpb.AcknowledgedState{}
	}
	acknowledged := cmp.Or(n.metadata.AcknowledgedStates[replicaID], &clusterpb.AcknowledgedState{})
	RaiseAcknowledgedState(acknowledged, seen)
	n.metadata.AcknowledgedStates[replicaID] = acknowledged
}

func (n *node) mergeStatus(other *clusterpb.ReplicaStatus) {
	if !IsUninitialized(other) {
		n.Recovery.Observe(Recovery{other.RestoreCount, other.RestoreInProgress, other.RestoredNodeIds})
	}
	if other.RestoreCount == n.metadata.RestoreCount {
		n.observeMembers(other.NewestMembers, other.NewestMembersPosition)
		for replicaID, acknowledged := range other.AcknowledgedStates {
			n.recordAcknowledgedState(replicaID, acknowledged)
		}
	}
}

// exchangeStatus calls other, and offers token unless that is nil.
func (n *node) exchangeStatus(other *node, token *clusterpb.ShutdownToken) {
	peer := Peer{Status: n.peers[other.id].Status, HasEnded: true}
	if n.canReach(other) {
		request := n.getStatus()
		request.OfferedToken = token
		other.mergeStatus(request)
		answer := other.getStatus()
		answer.HeldToken = other.tokens.Exchange(request, other.listSettledVoters)
		if !n.isAnswerLost() {
			n.mergeStatus(answer)
			peer.Status, peer.IsLive = answer, true
		}
	}
	n.peers[other.id] = peer
}

func (n *node) exchangeWithAll(token *clusterpb.ShutdownToken) {
	for _, other := range n.nodes {
		if other != n {
			n.exchangeStatus(other, token)
		}
	}
}

func (n *node) callControlGroup() {
	if n.Control.HasCallEnded = true; n.record != nil && !n.isControlDown {
		n.Recovery.Observe(Recovery{n.record.RestoreCount, n.record.MembersIndex == 0, n.record.RestoredNodeIds})
		n.Control.Progress = n.exchangeTokenWithControl(false)
	}
}

func (n *node) exchangeTokenWithControl(isOffer bool) *clusterpb.GroupProgress {
	answer := proto.CloneOf(n.record)
	n.controlTokens.ExchangeAsControlLeader(
		&clusterpb.GetGroupProgressRequest{NodeId: n.id, ReplicaId: n.metadata.ReplicaId, StartId: n.startID, OffersToken: isOffer}, answer)
	return answer
}

func (n *node) shutDown() {
	n.exchangeWithAll(nil)
	if token := NewShutdownToken(n.getEvidence()); token != nil && n.listSettledVoters() != nil {
		n.exchangeWithAll(token)
		if evidence := n.getEvidence(); evidence.IsHeldByEveryPeer(token) &&
			(!token.IsHeldByControl || !n.isControlDown && n.exchangeTokenWithControl(true).TokenStartId == token.StartId) {
			n.metadata.ShutdownToken = token
			n.syncLog()
		}
	}
	n.process = nil
}

func (n *node) markLogProven() {
	n.metadata.LogGeneration, n.metadata.AcceptedRecovery = n.newID(), nil
	n.Proof, n.isCopied = Proof{IsProven: true}, false
	n.syncLog()
}

func (n *node) performDecision() {
	decision := DecideAdmission(n.getEvidence())
	if n.mutation.editDecision != nil {
		n.mutation.editDecision(&decision)
	}
	n.decision = decision
	if decision.Action != ActionNone {
		n.actionCounts[decision.Action]++
		n.logStep("node %d: action %d %s", n.id, decision.Action, decision.Reason)
	}
	switch decision.Action {
	case ActionConfirmStart:
		n.metadata.UncheckedStart = nil
	case ActionSpendToken:
		n.IsSpendingToken = true
	case ActionMarkProven:
		if n.Phase == PhaseStarting {
			n.tokenProofCount++
		}
		n.markLogProven()
	case ActionResume:
		n.beginRunning(decision.Start)
	case ActionJoin:
		if n.requestJoin(n.metadata.ReplicaId) {
			n.beginRunning(decision.Start)
		}
	case ActionExclude:
		n.excludeLog(decision)
	case ActionRejoin:
		if replicaID := n.newReplicaID(); n.requestJoin(replicaID) {
			n.metadata.ReplicaId, n.metadata.Fence, n.metadata.UncheckedStart, n.metadata.ShutdownToken = replicaID, nil, nil, nil
			n.disk = &disk{metadata: n.metadata}
			n.markLogProven()
			n.startProcess()
		}
	case ActionAdoptRecovery:
		n.adoptRecovery()
	case ActionAdoptReplicaID:
		n.metadata.ReplicaId = decision.ReplicaID
		n.startProcess()
	case ActionForgetGroup, ActionForgetRecovery, ActionFormGroup, ActionBootstrap:
		// A known group forms again only by `group rebuild`, which the simulation lacks.
	}
}

func (n *node) excludeLog(decision Decision) {
	n.metadata.Fence, n.Phase, n.leaderID = decision.Exclusion, PhaseExcluded, 0
	n.syncLog()
}

func (n *node) beginRunning(start Start) {
	n.metadata.InitialMembers, n.metadata.ShutdownToken = start.InitialMembers, nil
	if index := n.metadata.MembersIndex; start.IsLeaderless && index <= uint64(len(n.entries)) && n.entries[index-1].term == n.metadata.MembersTerm {
		n.commitIndex = max(n.commitIndex, index)
	}
	if start.NeedsUnusedTerm {
		n.term, n.vote = max(n.term+1, n.newID()), 0
	}
	if !n.Proof.IsProven {
		n.marker = syncmarker.Position{}
	}
	if n.term < start.SpentTerm || n.term == start.SpentTerm && n.vote == 0 {
		n.term, n.vote = start.SpentTerm, n.metadata.ReplicaId
	}
	n.Phase, n.VoteFloor, n.IsSpendingToken = PhaseRunning, start.VoteFloor, true
	n.syncLog()
}

func (n *node) adoptRecovery() {
	metadata := n.metadata
	metadata.RestoreCount, metadata.RestoredNodeIds, metadata.AcceptedRecovery = n.Recovery.RestoreCount, n.Recovery.NodeIDs, nil
	if n.Recovery.IsInProgress {
		metadata.AcceptedRecovery = &clusterpb.AcceptedRecovery{}
		for _, member := range metadata.Members {
			if peer := n.peers[member.NodeId]; member.Voter && peer.IsLive {
				metadata.AcceptedRecovery.VoteFloor = SelectLaterLogEnd(metadata.AcceptedRecovery.VoteFloor, peer.Status)
			}
		}
	}
	metadata.AcknowledgedStates, metadata.Fence, metadata.ShutdownToken, metadata.LogGeneration = nil, nil, nil, n.newID()
	if n.commitIndex == 0 {
		metadata.Members, metadata.MembersIndex, metadata.MembersTerm, metadata.InitialMembers = n.seeds, 0, 0, nil
	} else {
		metadata.Members, metadata.MembersIndex, metadata.MembersTerm = n.getCommittedMembers(), n.commitIndex, n.entries[n.commitIndex-1].term
	}
	n.marker = syncmarker.Position{}
	n.startProcess()
}

// requestJoin makes one change of members toward replicaID as a learner, and reports whether that is complete.
func (n *node) requestJoin(replicaID uint64) bool {
	index := slices.IndexFunc(n.nodes, func(other *node) bool { return other.isLeader() && n.canReach(other) })
	if index < 0 {
		return false
	}
	leader := n.nodes[index]
	isJoined := func() bool {
		return leader.isLeader() && catalog.FindMember(leader.getCommittedMembers(), n.id).GetReplicaId() == replicaID
	}
	if !isJoined() {
		leader.changeMember(&clusterpb.Member{NodeId: n.id, ReplicaId: replicaID})
	}
	return isJoined()
}
