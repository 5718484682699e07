package control

import (
	"context"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
)

// AddGroup registers a running data group. It succeeds without a change if the group is registered
// with the same nodes, or was first registered with them. It refuses a removed group with REASON_NOT_FOUND.
func (s *Service) AddGroup(
	ctx context.Context, request *bulkmoverpb.AddGroupRequest,
) (*bulkmoverpb.GroupStatus, error) {
	current, err := s.beginAction(ctx, "AddGroup", request)
	if err != nil {
		return nil, err
	}
	if request.Id == controlGroupID {
		return nil, bulkmoverpb.NewInvalid("group 0 is the control group; data groups are numbered from 1")
	}
	if err := nodelist.ValidateNodes(request.Nodes); err != nil {
		return nil, err
	}
	nodes := nodelist.SortNodes(request.Nodes)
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
	leader := clustergrpc.NewPeerClient(s.Pool.NewGroupCaller(nodelist.ListPeerAddresses(id, nodes)))
	status, err := leader.GetGroupStatus(ctx, &clusterpb.GetGroupStatusRequest{})
	// The node can notice the deadline before ctx does.
	hasTimedOut := ctx.Err() != nil || grpcstatus.Code(err) == codes.DeadlineExceeded
	switch {
	case getReason(err) == bulkmoverpb.Refusal_REASON_WRONG_NODE, err != nil && !hasTimedOut &&
		bulkmoverpb.GetRefusal(err) == nil:
		return bulkmoverpb.NewInvalid("nodes %s do not answer as group %d: %s", nodelist.FormatNodes(nodes), id, getMessage(err))
	case err != nil:
		return convertReadError(id, err)
	case !nodelist.HasSameNodes(nodelist.ListMembers(status), nodes):
		return bulkmoverpb.NewInvalid("group %d reports the nodes %s, not %s",
			id, nodelist.FormatNodes(nodelist.ListMembers(status)), nodelist.FormatNodes(nodes))
	case status.Inventory.GetHighestOperationId() != 0:
		return bulkmoverpb.NewInvalid("group %d has held partitions that this control group has no record of; "+
			"see docs/lost-quorum.md", id)
	case status.Inventory.GetRegistry() != nil && !s.isAdoptedRegistry(status.Inventory.Registry):
		return bulkmoverpb.NewInvalid("group %d belongs to an earlier control group; see docs/lost-quorum.md", id)
	}
	return s.runTransaction(func(changes *changeSet) error {
		if err := s.checkRegisteringVersion(status); err != nil {
			return err
		}
		isRegistered, err := s.checkNewGroup(id, nodes)
		if err == nil && !isRegistered {
			changes.Groups[id] = &clusterpb.GroupRecord{
				Id: id, Nodes: nodes, RegisteredNodes: nodes, LastId: new(uint64), ReportedStartId: s.getUnprovenStartID(),
				HasCheckedEntries: true,
			}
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
		if nodelist.HasSameNodes(nodes, known.record.Nodes) || nodelist.HasSameNodes(nodes, known.record.RegisteredNodes) {
			return true, nil
		}
		return false, bulkmoverpb.NewInvalid("group %d is already registered with the nodes %s",
			id, nodelist.FormatNodes(known.record.Nodes))
	}
	if s.permit.refusal != nil {
		return false, s.checkHasDirectory()
	}
	for _, node := range nodes {
		if err := s.checkNewNode(id, node); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (s *session) getGroup(id uint64) (*group, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if target := s.groups[id]; target != nil {
		return target, nil
	}
	return nil, s.newUnknownGroupError(id)
}

// newUnknownGroupError is retryable while the records can lack a group that exists. It requires mutex.
func (s *session) newUnknownGroupError(id uint64) error {
	if err := s.checkDirectoryComplete(); err != nil && !s.removedGroupIDs[id] {
		return err
	}
	return newNotFound("group %d does not exist", id)
}

// callDataGroups first selects data groups, and then runs call for them concurrently, within pollTimeout.
func (s *session) callDataGroups(isSelected func(*group) bool, call func(ctx context.Context, target *group)) {
	s.mutex.RLock()
	groups := slices.Collect(maps.Values(s.groups))
	s.mutex.RUnlock()
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, target := range slices.DeleteFunc(groups, func(target *group) bool { return target.id == controlGroupID || !isSelected(target) }) {
		calls.Go(func() { call(ctx, target) })
	}
	calls.Wait()
}

// checkDataGroup refuses a group that cannot hold user partitions. It requires mutex.
func (s *session) checkDataGroup(id uint64) error {
	if id == controlGroupID {
		return bulkmoverpb.NewInvalid(
			"group 0 is the control group and holds no partitions; data groups are numbered from 1")
	}
	if s.groups[id] == nil {
		return s.newUnknownGroupError(id)
	}
	return nil
}
