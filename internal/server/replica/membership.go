package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const memberChangeTimeout = 3 * time.Second

// findMemberAsLeader returns member nodeID from a linearizable read of the catalog, or nil.
func (r *Replica) findMemberAsLeader(ctx context.Context, nodeID uint64) (*clusterpb.Member, error) {
	if err := r.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	return catalog.FindMember(r.GetMembers(), nodeID), nil
}

// Join adds a member's new replica as a learner, in place of the one that it had. storeIDs are on its disk.
func (r *Replica) Join(ctx context.Context, nodeID, replicaID uint64, storeIDs []uint64) error {
	member, err := r.findMemberAsLeader(ctx, nodeID)
	switch {
	case err != nil:
		return err
	case member == nil:
		// A removed node exits on this refusal, and can be the only one that has stored its removal as committed.
		if err := r.log.Sync(); err != nil {
			return err
		}
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil,
			"node %d is not a member of group %d; add it with `bulkmover node replace`", nodeID, r.config.Group)
	case member.ReplicaId == replicaID:
		return nil
	}
	// A delayed request, or a second process with the same node ID, must not retire a working replica.
	joining := &clusterpb.Member{NodeId: nodeID, ReplicaId: replicaID}
	if r.peers.getStatus(joining) == nil {
		return bulkmoverpb.NewUnavailable("the node at %s has not reported replica ID %x", member.Address, replicaID)
	}
	if err := r.checkJoiningZone(member); err != nil {
		return err
	}
	if member.ReplicaId != 0 {
		if err := r.checkJoinAbandonsNoStore(nodeID, storeIDs); err != nil {
			r.joinWarning.Do(func() { r.logger.Warn("a node may not join the group yet", "reason", err) })
			return err
		}
		if err := r.changeMember(ctx, clusterpb.ChangeMember_ACTION_RETIRE_REPLICA, member, 0); err != nil {
			return err
		}
	}
	return r.changeMember(ctx, clusterpb.ChangeMember_ACTION_ADD_LEARNER, joining, 0)
}

// checkJoinAbandonsNoStore refuses to retire the earlier replica of nodeID while a store is current on no member, and
// is not among storeIDs. Such a join has nothing to copy or to supply, and the earlier disk may only be unmounted.
func (r *Replica) checkJoinAbandonsNoStore(nodeID uint64, storeIDs []uint64) error {
	for _, storeID := range r.moves.GetStatus(0).LaggingIDs {
		hasCurrentCopy := func(member *clusterpb.Member) bool {
			return member.NodeId != r.config.NodeID && r.hasCurrentCatalog(member) && !r.peers.isLagging(member.NodeId, storeID)
		}
		if !slices.Contains(storeIDs, storeID) && !slices.ContainsFunc(r.GetMembers(), hasCurrentCopy) {
			return bulkmoverpb.NewUnavailable("no member has store %d current; start node %d with its earlier disk, or drop that partition",
				storeID, nodeID)
		}
	}
	return nil
}

// RemoveMember removes a node from the group. A leader that is to be removed hands over first, and
// refuses so that the caller asks the new leader.
func (r *Replica) RemoveMember(ctx context.Context, request *bulkmoverpb.RemoveNodeRequest) error {
	member, err := r.findMemberAsLeader(ctx, request.NodeId)
	if err != nil || member == nil {
		return err
	}
	if request.RequiresLearner && member.Voter {
		return bulkmoverpb.NewInvalid("node %d has become a voter", member.NodeId)
	}
	if member.NodeId == r.config.NodeID {
		if err := r.TransferLeader(ctx, 0); err != nil {
			return err
		}
		return r.NewNotLeaderError()
	}
	return r.changeMember(ctx, clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, member, request.SequenceNumber)
}

// changeMember makes one configuration change. If it changes the voters, a majority of the new ones must follow the
// log, so that the change costs no availability. Only a removal takes stores out of the group, so only for that must
// the majority's stores be current too. They can be waiting for the stores of the member that joins.
func (r *Replica) changeMember(
	ctx context.Context, action clusterpb.ChangeMember_Action, member *clusterpb.Member, sequenceNumber uint64,
) error {
	r.membershipMutex.Lock()
	defer r.membershipMutex.Unlock()
	leader := r.GetLeadership()
	if !leader.IsLeader || !r.IsCatalogCurrent() {
		return r.NewNotLeaderError()
	}
	if present := catalog.FindMember(r.GetMembers(), member.NodeId); present != nil && present.Voter && !member.Voter {
		return bulkmoverpb.NewUnavailable("node %d has just become a voter", member.NodeId)
	}
	if err := r.checkNoNeededVoterStops(); err != nil {
		return err
	}
	command := &clusterpb.Command{Kind: &clusterpb.Command_ChangeMember{
		ChangeMember: &clusterpb.ChangeMember{
			Action: action, NodeId: member.NodeId, ReplicaId: member.ReplicaId, SequenceNumber: sequenceNumber,
		},
	}}
	preview := catalog.New(r.GetMembers())
	if _, err := preview.Apply(0, proto.CloneOf(command)); err != nil {
		return err
	}
	changeType, isCurrent := raftpb.ConfChangeRemoveNode, r.hasCurrentCatalog
	switch action {
	case clusterpb.ChangeMember_ACTION_REMOVE_MEMBER:
		isCurrent = r.isCaughtUp
	case clusterpb.ChangeMember_ACTION_ADD_LEARNER:
		changeType = raftpb.ConfChangeAddLearnerNode
	case clusterpb.ChangeMember_ACTION_PROMOTE:
		changeType = raftpb.ConfChangeAddNode
	}
	if (member.Voter || changeType == raftpb.ConfChangeAddNode) &&
		!catalog.HasMajority(preview.GetMembers(), isCurrent) {
		return bulkmoverpb.NewUnavailable("after this change to node %d, no majority of group %d would be current",
			member.NodeId, r.config.Group)
	}
	if member.ReplicaId != 0 && action == clusterpb.ChangeMember_ACTION_REMOVE_MEMBER &&
		!slices.ContainsFunc(preview.GetMembers(), r.isUndamagedVoter) {
		return bulkmoverpb.NewUnavailable("every other voter of group %d lags or has a damaged table, so node %d can have "+
			"the only intact copy of a block; start it, or see docs/lost-quorum.md", r.config.Group, member.NodeId)
	}
	ctx, cancel := context.WithTimeout(ctx, memberChangeTimeout)
	defer cancel()
	_, err := r.propose(ctx, command, leader.Term,
		&raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: &member.ReplicaId})
	return err
}

// isUndamagedVoter reports whether member is a current voter that knows of no damaged table.
func (r *Replica) isUndamagedVoter(member *clusterpb.Member) bool {
	scrub := r.peers.getStatus(member).GetNode().GetScrub()
	if member.NodeId == r.config.NodeID {
		scrub = r.scrubber.GetStatus()
	}
	return member.Voter && r.isCaughtUp(member) && scrub.GetDamagedTableCount() == 0
}
