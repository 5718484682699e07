package control

import (
	"context"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// AddGroup registers a running data group. It succeeds without a change if the group is registered
// with the same nodes, or was first registered with them. It refuses a removed group with REASON_NOT_FOUND.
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
	leader := clusterpb.NewPeerClient(s.Pool.NewGroupCaller(listPeerAddresses(id, nodes)))
	status, err := leader.GetGroupStatus(ctx, &clusterpb.GetGroupStatusRequest{})
	switch {
	case getReason(err) == bulkmoverpb.Refusal_REASON_WRONG_NODE, err != nil && ctx.Err() == nil && bulkmoverpb.GetRefusal(err) == nil:
		return bulkmoverpb.NewInvalid("nodes %s do not answer as group %d: %s", formatNodes(nodes), id, getMessage(err))
	case err != nil:
		return convertReadError(id, err)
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
	if s.removedGroupIDs[id] {
		return false, newNotFound("group %d was removed, and its ID cannot be used again", id)
	}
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

// RemoveGroup unregisters a data group that no partition or move refers to. The group's nodes may be
// down. It succeeds without a change if the group is already removed.
func (s *Service) RemoveGroup(ctx context.Context, request *bulkmoverpb.RemoveGroupRequest) (*bulkmoverpb.Empty, error) {
	current, err := s.beginAction(ctx, "RemoveGroup", request)
	if err != nil {
		return nil, err
	}
	id := request.Id
	// The source of a move that has just completed releases its copy without any request.
	current.waitUntil(ctx, callTimeout, func() bool {
		record := current.findMoveOfGroup(id)
		return !isSourceRetained(record) || record.Move.Options.KeepSourceMs > 0
	})
	if err := current.checkAbortsDelivered(ctx, id); err != nil {
		return nil, err
	}
	return &bulkmoverpb.Empty{}, current.runTransaction(func(changes *changeSet) error {
		if current.removedGroupIDs[id] {
			return nil
		}
		if err := current.checkGroupUnused(id); err != nil {
			return err
		}
		changes.editGroup(current.groups[id].record).Removed = true
		return nil
	})
}

// checkAbortsDelivered refuses the removal of a group that has yet to tell a destination to discard an
// aborted move. A group that does not answer passes, since it delivers nothing either way.
func (s *session) checkAbortsDelivered(ctx context.Context, id uint64) error {
	s.mutex.RLock()
	source, records := s.groups[id], slices.Collect(maps.Values(s.moves))
	s.mutex.RUnlock()
	ctx, cancel := s.newCallContext(ctx, pollTimeout)
	defer cancel()
	for _, record := range records {
		if source == nil || record.Move.SourceGroup != id || getState(record) != bulkmoverpb.MoveState_MOVE_STATE_ABORTED {
			continue
		}
		if _, err := s.getGroup(record.Move.DestinationGroup); err != nil {
			continue
		}
		response, _ := source.leader.GetOutgoingMove(ctx, &clusterpb.GetOutgoingMoveRequest{MoveId: record.Move.Id, RequireLeader: true})
		if outgoing := response.GetMove(); outgoing != nil && !outgoing.Delivered {
			return bulkmoverpb.NewInvalid("group %d has not delivered the abort of move %d; repeat the command once group %d is available",
				id, record.Move.Id, record.Move.DestinationGroup)
		}
	}
	return nil
}

// checkGroupUnused requires mutex.
func (s *session) checkGroupUnused(id uint64) error {
	if err := s.checkDataGroup(id); err != nil {
		return err
	}
	for name, entry := range s.entries {
		if entry.Group == id {
			return bulkmoverpb.NewInvalid("group %d still owns partition %q; run 'bulkmover group drain %d'", id, name, id)
		}
	}
	switch record := s.findMoveOfGroup(id); {
	case record == nil:
		return nil
	case !hasEnded(record):
		return bulkmoverpb.NewInvalid("group %d takes part in move %d; cancel the move or wait for it", id, record.Move.Id)
	case record.Move.Options.KeepSourceMs > 0:
		return bulkmoverpb.NewInvalid("group %d retains the source copy of move %d; run 'bulkmover move finalize %[2]d'", record.Move.SourceGroup, record.Move.Id)
	default:
		return bulkmoverpb.NewInvalid("group %d has not released the source copy of move %d; that needs its leader, and every node of group %d to be current",
			record.Move.SourceGroup, record.Move.Id, record.Move.DestinationGroup)
	}
}

// findMoveOfGroup returns the oldest move from or to the group that is open or retains its source; nil
// if there is none. It requires mutex.
func (s *session) findMoveOfGroup(id uint64) (oldest *clusterpb.MoveRecord) {
	for moveID, record := range s.moves {
		isInvolved := record.Move.SourceGroup == id || record.Move.DestinationGroup == id
		if isInvolved && (!hasEnded(record) || isSourceRetained(record)) && (oldest == nil || moveID < oldest.Move.Id) {
			oldest = record
		}
	}
	return oldest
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
