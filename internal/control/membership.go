package control

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// AddGroup registers a running data group. It succeeds without a change if the group is registered
// with the same nodes, or was first registered with them.
func (s *Service) AddGroup(ctx context.Context, request *bulkmoverpb.AddGroupRequest) (*bulkmoverpb.GroupStatus, error) {
	current, err := s.beginAction(ctx, "AddGroup", request)
	if err != nil {
		return nil, err
	}
	if request.Id == controlGroupID {
		return nil, bulkmoverpb.NewInvalid("group 0 is the control group; data groups are numbered from 1")
	}
	if err := validateNodes(request.Nodes); err != nil {
		return nil, err
	}
	nodes := sortNodes(request.Nodes)
	current.mutex.RLock()
	isRegistered, err := current.checkNewGroup(request.Id, nodes)
	current.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	if !isRegistered {
		if err := current.registerGroup(ctx, request.Id, nodes); err != nil {
			return nil, err
		}
	}
	target, err := current.getGroup(request.Id)
	if err != nil {
		return nil, err
	}
	return current.getFreshStatus(ctx, target), nil
}

func (s *session) registerGroup(ctx context.Context, id uint64, nodes []*bulkmoverpb.NodeAddress) error {
	ctx, cancel := s.newCallContext(ctx, callTimeout)
	defer cancel()
	// The request omits the control group's membership, since the nodes may yet be refused.
	leader := clusterpb.NewPeerClient(s.Pool.NewGroupCaller(listAddresses(nodes)))
	status, err := leader.GetGroupStatus(ctx, &clusterpb.GetGroupStatusRequest{})
	switch {
	case err != nil && ctx.Err() == nil && bulkmoverpb.GetRefusal(err) == nil:
		return bulkmoverpb.NewInvalid("nodes %s do not answer as group %d: %s", formatNodes(nodes), id, getMessage(err))
	case err != nil:
		return convertReadError(id, err)
	case status.Id != id:
		return bulkmoverpb.NewInvalid("nodes %s answer as group %d, not group %d", formatNodes(nodes), status.Id, id)
	case !hasSameNodes(listMembers(status), nodes):
		return bulkmoverpb.NewInvalid("group %d reports the nodes %s, not %s", id, formatNodes(listMembers(status)), formatNodes(nodes))
	}
	return s.runTransaction(func(changes *changeSet) error {
		isRegistered, err := s.checkNewGroup(id, nodes)
		if err == nil && !isRegistered {
			changes.groups[id] = &clusterpb.GroupRecord{Id: id, Nodes: nodes, RegisteredNodes: nodes}
		}
		return err
	})
}

// checkNewGroup requires mutex. nodes is in order of ID.
func (s *session) checkNewGroup(id uint64, nodes []*bulkmoverpb.NodeAddress) (isRegistered bool, err error) {
	if known := s.groups[id]; known != nil {
		if hasSameNodes(nodes, known.record.Nodes) || hasSameNodes(nodes, known.record.RegisteredNodes) {
			return true, nil
		}
		return false, bulkmoverpb.NewInvalid("group %d is already registered with the nodes %s", id, formatNodes(known.record.Nodes))
	}
	for _, node := range nodes {
		if err := s.checkNewNode(id, node); err != nil {
			return false, err
		}
	}
	return false, nil
}

// checkNewNode refuses a node that shares its ID or address with any node but itself in groupID. It
// requires mutex.
func (s *session) checkNewNode(groupID uint64, node *bulkmoverpb.NodeAddress) error {
	checkConflict := func(otherGroupID uint64, other *bulkmoverpb.NodeAddress) error {
		switch {
		case otherGroupID == groupID && isSameNode(node, other):
		case other.Id == node.Id:
			return bulkmoverpb.NewInvalid("node ID %d is in use at %s in group %d", node.Id, other.Address, otherGroupID)
		case other.Address == node.Address:
			return bulkmoverpb.NewInvalid("address %s is in use by node %d in group %d", node.Address, other.Id, otherGroupID)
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
func (s *Service) ReplaceNode(ctx context.Context, request *bulkmoverpb.ReplaceNodeRequest) (*bulkmoverpb.GroupStatus, error) {
	current, err := s.beginAction(ctx, "ReplaceNode", request)
	if err != nil {
		return nil, err
	}
	node := request.NewNode
	if err := validateNodes([]*bulkmoverpb.NodeAddress{node}); err != nil {
		return nil, err
	}
	if node.Id == request.OldNodeId {
		return nil, bulkmoverpb.NewInvalid("node %d cannot replace itself; to replace only its disk, restart it with an empty data directory", node.Id)
	}
	target, _, err := current.resolveGroupChange(request.RequestId, node.Id, func() (*group, uint64, error) {
		target, err := current.findGroupToJoin(ctx, request)
		return target, node.Id, err
	})
	if err != nil {
		return nil, err
	}
	// The claim lasts until the poll in changeGroup has recorded the node as a member.
	if err := current.claimNode(target.id, node); err != nil {
		return nil, err
	}
	defer current.releaseNode(node)
	return current.changeGroup(ctx, target, func(ctx context.Context) error {
		return target.proposeCommand(ctx, &clusterpb.Command{Kind: &clusterpb.Command_ExpectMember{
			ExpectMember: &clusterpb.ExpectMember{Node: node, ReplacesNodeId: request.OldNodeId},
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
	for _, member := range s.refreshGroup(ctx, target, time.Now().Add(-maxPollAge)).status.GetNodes() {
		if member.Id == request.NewNode.Id && member.Voter {
			return nil, bulkmoverpb.NewInvalid("node %d is already a voter in group %d", member.Id, target.id)
		}
	}
	return target, nil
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
func (s *Service) RemoveNode(ctx context.Context, request *bulkmoverpb.RemoveNodeRequest) (*bulkmoverpb.GroupStatus, error) {
	current, err := s.beginAction(ctx, "RemoveNode", request)
	if err != nil {
		return nil, err
	}
	target, _, err := current.resolveGroupChange(request.RequestId, request.NodeId, func() (*group, uint64, error) {
		target, err := current.findGroupOfNode(request.NodeId)
		return target, request.NodeId, err
	})
	if err != nil {
		return nil, err
	}
	return current.changeGroup(ctx, target, func(ctx context.Context) error {
		_, err := target.leader.RemoveMember(ctx, request)
		if getReason(err) == bulkmoverpb.Refusal_REASON_NOT_FOUND {
			return nil // A concurrent attempt has removed the node.
		}
		return err
	})
}

// TransferLeader returns once the named node, or else another node, leads the group.
func (s *Service) TransferLeader(ctx context.Context, request *bulkmoverpb.TransferLeaderRequest) (*bulkmoverpb.GroupStatus, error) {
	current, err := s.beginAction(ctx, "TransferLeader", request)
	if err != nil {
		return nil, err
	}
	target, err := current.getGroup(request.Group)
	if err != nil {
		return nil, err
	}
	if request.NodeId != 0 && !containsNode(current.getNodes(target), request.NodeId) {
		return nil, newNotFound("group %d has no node %d", request.Group, request.NodeId)
	}
	// A transfer to a named node is idempotent. One to any other node would be undone by its repetition.
	nodeID := request.NodeId
	if nodeID == 0 {
		target, nodeID, err = current.resolveGroupChange(request.RequestId, 0, func() (*group, uint64, error) {
			successorID, err := current.selectSuccessor(ctx, target)
			return target, successorID, err
		})
		if err != nil {
			return nil, err
		}
	}
	return current.changeGroup(ctx, target, func(ctx context.Context) error {
		_, err := target.leader.TransferLeader(ctx, &bulkmoverpb.TransferLeaderRequest{Group: target.id, NodeId: nodeID})
		return err
	})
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
func (s *session) changeGroup(ctx context.Context, target *group, call func(context.Context) error) (*bulkmoverpb.GroupStatus, error) {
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
		if status, err := target.fetchStatus(ctx, s.Store.GetMembers()); err == nil {
			return status
		}
	}
	return s.buildGroupStatus(target, poll)
}

func (s *session) getGroup(id uint64) (*group, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if target := s.groups[id]; target != nil {
		return target, nil
	}
	return nil, newNotFound("group %d does not exist", id)
}

// checkDataGroup refuses a group that cannot hold user partitions. It requires mutex.
func (s *session) checkDataGroup(id uint64) error {
	if id == controlGroupID {
		return bulkmoverpb.NewInvalid("group 0 is the control group and holds no partitions; data groups are numbered from 1")
	}
	if s.groups[id] == nil {
		return newNotFound("group %d does not exist", id)
	}
	return nil
}

func (s *session) findGroupOfNode(nodeID uint64) (*group, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, target := range s.groups {
		if containsNode(target.record.Nodes, nodeID) {
			return target, nil
		}
	}
	return nil, newNotFound("node %d is not a member of any group", nodeID)
}

func validateNodes(nodes []*bulkmoverpb.NodeAddress) error {
	if len(nodes) == 0 {
		return bulkmoverpb.NewInvalid("a group needs at least 1 node")
	}
	seenIDs, seenAddresses := map[uint64]bool{}, map[string]bool{}
	for _, node := range nodes {
		if node.GetId() == 0 {
			return bulkmoverpb.NewInvalid("the node at address %q has ID 0; node IDs start at 1", node.GetAddress())
		}
		host, port, splitError := net.SplitHostPort(node.Address)
		portNumber, parseError := strconv.ParseUint(port, 10, 16)
		switch {
		case splitError != nil || parseError != nil || host == "" || portNumber == 0:
			return bulkmoverpb.NewInvalid("node %d has address %q; it must be HOST:PORT", node.Id, node.Address)
		case seenIDs[node.Id]:
			return bulkmoverpb.NewInvalid("node ID %d is listed twice", node.Id)
		case seenAddresses[node.Address]:
			return bulkmoverpb.NewInvalid("address %s is listed twice", node.Address)
		}
		seenIDs[node.Id], seenAddresses[node.Address] = true, true
	}
	return nil
}

func sortNodes(nodes []*bulkmoverpb.NodeAddress) []*bulkmoverpb.NodeAddress {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *bulkmoverpb.NodeAddress) int { return cmp.Compare(a.Id, b.Id) })
}

// listMembers returns the nodes of status in order of ID.
func listMembers(status *bulkmoverpb.GroupStatus) []*bulkmoverpb.NodeAddress {
	var nodes []*bulkmoverpb.NodeAddress
	for _, node := range status.Nodes {
		nodes = append(nodes, &bulkmoverpb.NodeAddress{Id: node.Id, Address: node.Address})
	}
	return sortNodes(nodes)
}

func listAddresses(nodes []*bulkmoverpb.NodeAddress) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address
	}
	return addresses
}

func formatNodes(nodes []*bulkmoverpb.NodeAddress) string {
	parts := make([]string, len(nodes))
	for index, node := range nodes {
		parts[index] = fmt.Sprintf("%d=%s", node.Id, node.Address)
	}
	return strings.Join(parts, ",")
}

func containsNode(nodes []*bulkmoverpb.NodeAddress, id uint64) bool {
	return slices.ContainsFunc(nodes, func(node *bulkmoverpb.NodeAddress) bool { return node.Id == id })
}

func isSameNode(a, b *bulkmoverpb.NodeAddress) bool {
	return a.Id == b.Id && a.Address == b.Address
}

func hasSameNodes(a, b []*bulkmoverpb.NodeAddress) bool {
	return slices.EqualFunc(a, b, isSameNode)
}
