package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/replacement"
)

// newNodeTimeout bounds the call to a spare, or to another node that is no member yet.
const newNodeTimeout = time.Second

// SpareServer implements clustergrpc.SpareRegistryServer.
type SpareServer struct {
	clustergrpc.UnsafeSpareRegistryServer
	Service *Service
}

// AnnounceSpare names the spare's group, or else offers the spare to package replacement.
func (s SpareServer) AnnounceSpare(ctx context.Context, spare *bulkmoverpb.SpareStatus) (*clusterpb.AnnounceSpareResponse, error) {
	current, err := s.Service.getSession(ctx)
	if err != nil {
		return nil, err
	}
	node := &bulkmoverpb.NodeAddress{Id: spare.Id, Address: spare.Address}
	if err := nodelist.ValidateNodes([]*bulkmoverpb.NodeAddress{node}); err != nil {
		return nil, err
	}
	if target, err := current.findGroupOfNode(node.Id); err == nil {
		// The record can still list a node that was removed and then emptied.
		if !current.refreshGroup(ctx, target, time.Now()).hasLeader && !current.isMembershipConfirmed(target) {
			return nil, bulkmoverpb.NewUnavailable("node %d is recorded in group %[2]d, which has not confirmed its members; "+
				"if that group was removed, run 'bulkmover group remove %[2]d --force'", node.Id, target.id)
		}
		nodes := current.getNodes(target)
		if slices.ContainsFunc(nodes, func(member *bulkmoverpb.NodeAddress) bool { return nodelist.IsSameNode(member, node) }) {
			return &clusterpb.AnnounceSpareResponse{Group: &clusterpb.GroupAddress{Id: target.id, Nodes: nodes}}, nil
		}
	}
	current.mutex.RLock()
	err = current.checkNewNode(clusterpb.NoGroup, node)
	current.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	if _, err := fetchNewNodeStatus(ctx, current.Pool, clusterpb.NoGroup, node); err != nil {
		spare.UnavailableReason = "the control leader cannot call it: " + getMessage(err)
	}
	return &clusterpb.AnnounceSpareResponse{}, s.Service.replacer.Registry.RecordAnnouncement(spare, time.Now())
}

// SetAnnouncements has no effect on a leader, which receives the announcements itself.
func (s SpareServer) SetAnnouncements(_ context.Context, announcements *clusterpb.SpareAnnouncements) (*bulkmoverpb.Empty, error) {
	if _, isLeader := s.Service.config.Store.GetLeaderTerm(); !isLeader {
		s.Service.replacer.Registry.SetAnnouncements(announcements, time.Now())
	}
	return &bulkmoverpb.Empty{}, nil
}

// runAnnouncementCopies sends registry to the control nodes until the session ends. A new leader would otherwise
// report that the spares are absent or have stopped, until each has announced itself to it.
func (s *session) runAnnouncementCopies(registry *replacement.Registry) {
	for hasHadSpares := false; notify.Sleep(s.ctx, replacement.AnnouncementInterval) == nil; {
		announcements := registry.ExportAnnouncements(time.Now())
		if hasHadSpares = hasHadSpares || len(announcements.Announcements) > 0; !hasHadSpares {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, replacement.AnnouncementInterval)
		var calls sync.WaitGroup
		for _, address := range nodelist.ListPeerAddresses(controlGroupID, s.Store.GetJoinedMembers().GetNodes()) {
			calls.Go(func() {
				if connection, err := s.Pool.Get(address, transport.ClassControl); err == nil {
					_, _ = clustergrpc.NewSpareRegistryClient(connection).SetAnnouncements(ctx, announcements) // The next round repeats it.
				}
			})
		}
		calls.Wait()
		cancel()
	}
}

func fetchNewNodeStatus(
	ctx context.Context, pool *transport.Pool, groupID uint64, node *bulkmoverpb.NodeAddress,
) (*bulkmoverpb.NodeStatus, error) {
	connection, err := pool.Get(clusterpb.NewPeerAddress(groupID, node.Id, node.Address), transport.ClassControl)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, newNodeTimeout)
	defer cancel()
	return clustergrpc.NewPeerClient(connection).GetNodeStatus(ctx, &bulkmoverpb.Empty{})
}

// checkReplacementZone refuses a running node whose zone would become critical for the group with status. The group
// repeats the check when the node asks to join.
func checkReplacementZone(
	ctx context.Context, pool *transport.Pool, status *bulkmoverpb.GroupStatus, request *bulkmoverpb.ReplaceNodeRequest,
) error {
	hasZones := slices.ContainsFunc(status.GetNodes(), func(node *bulkmoverpb.NodeStatus) bool { return node.Zone != "" })
	if !hasZones || request.OldNodeId == 0 {
		return nil
	}
	answer, _ := fetchNewNodeStatus(ctx, pool, status.Id, request.NewNode) // The node may start later.
	newNode := &bulkmoverpb.NodeStatus{Id: request.NewNode.Id, Zone: answer.GetZone()}
	if err := failuredomain.Zone.CheckReplacement(status.Nodes, request.OldNodeId, newNode); err != nil {
		return bulkmoverpb.NewInvalid("%v; to accept that, use 'bulkmover node add' and then 'node remove'", err)
	}
	return nil
}

// replacementCluster implements replacement.Cluster.
type replacementCluster struct {
	service *Service
	session *session
}

func (c replacementCluster) GetClusterVersion() uint32 { return c.session.getClusterVersion() }

func (c replacementCluster) ListGroups(ctx context.Context, isFresh bool) (statuses []*bulkmoverpb.GroupStatus) {
	groups, minStartTime := c.session.listSortedGroups(), time.Now()
	ctx, cancel := c.session.newCallContext(ctx, pollTimeout)
	defer cancel()
	statuses = make([]*bulkmoverpb.GroupStatus, len(groups))
	describe := func(index int, poll groupPoll) {
		if poll.isAnswered {
			statuses[index] = c.session.buildGroupStatus(groups[index], poll)
		} else {
			statuses[index] = describeSilentGroup(c.session.getGroupRecord(groups[index]), poll.status)
		}
	}
	var refreshes sync.WaitGroup
	for index, target := range groups {
		if isFresh {
			refreshes.Go(func() { describe(index, target.waitForPoll(ctx, minStartTime)) })
		} else {
			describe(index, target.getLatestPoll())
		}
	}
	refreshes.Wait()
	return statuses
}

// describeSilentGroup lists the recorded nodes, with the replacements that lastKnown has. lastKnown may be nil.
func describeSilentGroup(record *clusterpb.GroupRecord, lastKnown *bulkmoverpb.GroupStatus) *bulkmoverpb.GroupStatus {
	status := &bulkmoverpb.GroupStatus{Id: record.Id, ReplicaBytes: lastKnown.GetReplicaBytes()}
	for _, address := range record.Nodes {
		node := describeLeaderlessNode(address, nil, lastKnown)
		node.Voter = !slices.Contains(record.LearnerIds, address.Id)
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

func (c replacementCluster) PerformAction(ctx context.Context, action replacement.Action) error {
	if spare := action.Spare; spare != nil {
		_, err := c.service.ReplaceNode(ctx, &bulkmoverpb.ReplaceNodeRequest{
			OldNodeId: action.NodeID, NewNode: &bulkmoverpb.NodeAddress{Id: spare.Id, Address: spare.Address},
		})
		return err
	}
	if action.SuccessorID != 0 {
		_, err := c.service.TransferLeader(ctx, &bulkmoverpb.TransferLeaderRequest{Group: action.Group, NodeId: action.SuccessorID})
		return err
	}
	// RemoveNode would find the group by the node's ID, which a delayed announcement can have added to a second one.
	target, err := c.session.getGroup(action.Group)
	if err != nil {
		return err
	}
	_, err = c.session.changeGroup(ctx, target, func(ctx context.Context) error {
		_, err := target.leader.RemoveMember(ctx, &bulkmoverpb.RemoveNodeRequest{NodeId: action.NodeID, RequiresLearner: true})
		return err
	})
	return err
}
