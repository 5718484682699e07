package control

import (
	"cmp"
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
)

// checkNewNode refuses a node that shares its ID or address with any node but itself in groupID. It
// requires mutex.
func (s *session) checkNewNode(groupID uint64, node *bulkmoverpb.NodeAddress) error {
	checkConflict := func(otherGroupID uint64, other *bulkmoverpb.NodeAddress) error {
		switch {
		case otherGroupID == groupID && nodelist.IsSameNode(node, other):
		case other.Id == node.Id:
			return bulkmoverpb.NewInvalid("node ID %d is in use at %s in group %d",
				node.Id, other.Address, otherGroupID)
		case other.Address == node.Address:
			return bulkmoverpb.NewInvalid("address %s is in use by node %d in group %d",
				node.Address, other.Id, otherGroupID)
		}
		return nil
	}
	for id, known := range s.groups {
		for _, other := range known.record.Nodes {
			if err := checkConflict(id, other); err != nil {
				return err
			}
		}
	}
	for other, id := range s.joiningNodes {
		if err := checkConflict(id, other); err != nil {
			return err
		}
	}
	return nil
}

// ReplaceNode permits the new node to join, and returns without waiting for it. The group removes the
// old node, if the request names one, once the new one votes.
func (s *Service) ReplaceNode(
	ctx context.Context, request *bulkmoverpb.ReplaceNodeRequest,
) (*bulkmoverpb.GroupStatus, error) {
	return runOrderedAction(ctx, s, "ReplaceNode", formatNodeKey(request.NewNode.GetId()), request,
		(*orderedAction).replaceNode)
}

func (a *orderedAction) replaceNode(
	ctx context.Context, request *bulkmoverpb.ReplaceNodeRequest,
) (*bulkmoverpb.GroupStatus, error) {
	node := request.NewNode
	if err := nodelist.ValidateNodes([]*bulkmoverpb.NodeAddress{node}); err != nil {
		return nil, err
	}
	if node.Id == request.OldNodeId {
		return nil, bulkmoverpb.NewInvalid(
			"node %d cannot replace itself; to replace only its disk, restart it with an empty data directory", node.Id)
	}
	target, _, err := a.resolveGroupChange(request.RequestId, node.Id, func() (*group, uint64, error) {
		target, err := a.findGroupToJoin(ctx, request)
		return target, node.Id, err
	})
	if err != nil {
		return nil, err
	}
	// The claim lasts until the poll in changeGroup has recorded the node as a member.
	if err := a.claimNode(target.id, node); err != nil {
		return nil, err
	}
	defer a.releaseNode(node)
	if err := a.commitSequenceNumber(); err != nil {
		return nil, err
	}
	return a.changeGroup(ctx, target, func(ctx context.Context) error {
		return target.proposeCommand(ctx, &clusterpb.Command{Kind: &clusterpb.Command_ExpectMember{
			ExpectMember: &clusterpb.ExpectMember{
				Node: node, ReplacesNodeId: request.OldNodeId, SequenceNumber: a.sequenceNumber,
			},
		}})
	})
}

func (s *session) findGroupToJoin(ctx context.Context, request *bulkmoverpb.ReplaceNodeRequest) (*group, error) {
	target, err := s.getGroup(request.Group)
	if request.OldNodeId != 0 {
		target, err = s.findGroupOfNode(request.OldNodeId)
	}
	if err != nil {
		return nil, err
	}
	// The group accepts an ExpectMember for any existing member as a repetition.
	status := s.refreshGroup(ctx, target, time.Now().Add(-maxPollAge)).status
	for _, member := range status.GetNodes() {
		if member.Id == request.NewNode.Id && member.Voter {
			return nil, bulkmoverpb.NewInvalid("node %d is already a voter in group %d", member.Id, target.id)
		}
	}
	return target, checkReplacementZone(ctx, s.Pool, status, request)
}

func (s *session) claimNode(groupID uint64, node *bulkmoverpb.NodeAddress) error {
	// writeMutex excludes an AddGroup that has made its checks and is not yet in memory.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkNewNode(groupID, node); err != nil {
		return err
	}
	s.joiningNodes[node] = groupID
	return nil
}

func (s *session) releaseNode(node *bulkmoverpb.NodeAddress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.joiningNodes, node)
}

// RemoveNode returns once the node is no member of its group.
func (s *Service) RemoveNode(
	ctx context.Context, request *bulkmoverpb.RemoveNodeRequest,
) (*bulkmoverpb.GroupStatus, error) {
	return runOrderedAction(ctx, s, "RemoveNode", formatNodeKey(request.NodeId), request,
		(*orderedAction).removeNode)
}

func (a *orderedAction) removeNode(
	ctx context.Context, request *bulkmoverpb.RemoveNodeRequest,
) (*bulkmoverpb.GroupStatus, error) {
	target, _, err := a.resolveGroupChange(request.RequestId, request.NodeId, func() (*group, uint64, error) {
		target, err := a.findGroupOfNode(request.NodeId)
		return target, request.NodeId, err
	})
	if err != nil {
		return nil, err
	}
	if err := a.commitSequenceNumber(); err != nil {
		return nil, err
	}
	removal := &bulkmoverpb.RemoveNodeRequest{NodeId: request.NodeId, SequenceNumber: a.sequenceNumber}
	return a.changeGroup(ctx, target, func(ctx context.Context) error {
		// The group can refuse for long, and its reason must reach the caller before the caller's own retries end.
		ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
		defer cancel()
		_, err := target.leader.RemoveMember(ctx, removal)
		if getReason(err) == bulkmoverpb.Refusal_REASON_NOT_FOUND {
			return nil // A concurrent attempt has removed the node.
		}
		return err
	})
}

// TransferLeader returns once the named node, or else another node, leads the group.
func (s *Service) TransferLeader(
	ctx context.Context, request *bulkmoverpb.TransferLeaderRequest,
) (*bulkmoverpb.GroupStatus, error) {
	return runOrderedAction(ctx, s, "TransferLeader", formatLeaderKey(request.Group), request,
		(*orderedAction).transferLeader)
}

func (a *orderedAction) transferLeader(
	ctx context.Context, request *bulkmoverpb.TransferLeaderRequest,
) (*bulkmoverpb.GroupStatus, error) {
	target, err := a.getGroup(request.Group)
	if err != nil {
		return nil, err
	}
	if request.NodeId != 0 && !nodelist.ContainsNode(a.getNodes(target), request.NodeId) {
		return nil, newNotFound("group %d has no node %d", request.Group, request.NodeId)
	}
	// A transfer to a named node is idempotent. One to any other node would be undone by its repetition.
	nodeID := request.NodeId
	if nodeID == 0 {
		target, nodeID, err = a.resolveGroupChange(request.RequestId, 0, func() (*group, uint64, error) {
			successorID, err := a.selectSuccessor(ctx, target)
			return target, successorID, err
		})
		if err != nil {
			return nil, err
		}
	}
	if err := a.commitSequenceNumber(); err != nil {
		return nil, err
	}
	transfer := &bulkmoverpb.TransferLeaderRequest{Group: target.id, NodeId: nodeID}
	warmingContext, cancel := context.WithTimeout(ctx, getWarmingTimeout(ctx))
	defer cancel()
	_, _ = target.leader.PrepareHandover(warmingContext, transfer) // A cold cache is no reason to refuse the transfer.
	return a.changeGroup(ctx, target, func(ctx context.Context) error {
		_, err := target.leader.TransferLeader(ctx, transfer)
		return err
	})
}

// getWarmingTimeout leaves half of the caller's time for the transfer itself.
func getWarmingTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(time.Until(deadline)/2, callTimeout)
	}
	return callTimeout
}

// selectSuccessor returns a live voter other than the group's leader, a current one if possible.
func (s *session) selectSuccessor(ctx context.Context, target *group) (nodeID uint64, err error) {
	status := s.getFreshStatus(ctx, target)
	if len(status.Nodes) == 1 {
		return 0, bulkmoverpb.NewInvalid("group %d has no other voter", target.id)
	}
	for _, node := range status.Nodes {
		if node.Voter && node.Live && node.Id != status.LeaderNodeId && (nodeID == 0 || node.Current) {
			nodeID = node.Id
		}
	}
	if nodeID == 0 {
		return 0, bulkmoverpb.NewUnavailable("group %d has no leader, or no other live voter", target.id)
	}
	return nodeID, nil
}

// changeGroup runs call and returns the group's status after it. call outlives the session, which a
// change to the control group can end.
func (s *session) changeGroup(
	ctx context.Context, target *group, call func(context.Context) error,
) (*bulkmoverpb.GroupStatus, error) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := call(callContext); err != nil {
		return nil, convertWriteError(target.id, err)
	}
	return s.getFreshStatus(ctx, target), nil
}

// getFreshStatus returns the status from a poll that starts after the call.
func (s *session) getFreshStatus(ctx context.Context, target *group) *bulkmoverpb.GroupStatus {
	poll := s.refreshGroup(ctx, target, time.Now())
	if !poll.isAnswered && s.ctx.Err() != nil {
		// The group's poller has stopped with the session.
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		if status, err := target.fetchStatus(ctx, &clusterpb.GetGroupStatusRequest{Control: s.Store.GetJoinedMembers()}); err == nil {
			return status
		}
	}
	return s.buildGroupStatus(target, poll)
}

func (s *session) findGroupOfNode(nodeID uint64) (*group, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var found *group
	for _, target := range s.groups {
		// A record from a registry can list a node that has since joined another group.
		if nodelist.ContainsNode(target.record.Nodes, nodeID) && (found == nil || s.recorder.GetProgress(found.id).Incarnation == 0) {
			found = target
		}
	}
	if found != nil {
		return found, nil
	}
	return nil, cmp.Or(s.checkDirectoryComplete(), newNotFound("node %d is not a member of any group", nodeID))
}
