package control

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	fakeStoredBytes  = 1000
	fakeLogicalBytes = 2000
	// A leader has fakeCoreCount cores, and each of its partitions uses fakePartitionCores.
	fakeCoreCount      = 4
	fakePartitionCores = 1.5
)

func newFakeSummary() *clusterpb.Summary {
	return &clusterpb.Summary{Version: 7, KeyCount: 3, LogicalBytes: fakeLogicalBytes, DigestLow: 42}
}

// fakeGroup is three Peer servers on loopback over one real catalog. It has no mover: a test applies
// the mover's commands.
type fakeGroup struct {
	// followerChangesThrough, unless 0, is the checkpoint of the followers' copies. The leader then has no copy.
	followerChangesThrough uint64

	// beforeNextStatus runs once, when the next GetGroupStatus call arrives.
	beforeNextStatus atomic.Pointer[func()]
	// beforeDescription runs when a DescribePartitions call arrives.
	beforeDescription atomic.Pointer[func(name string)]

	// editStatus, if set before the first poll, completes each answer. mutex is held meanwhile.
	editStatus func(*bulkmoverpb.GroupStatus)

	id  uint64
	log *memoryLog
	// nodes is the initial membership.
	nodes   []*bulkmoverpb.NodeAddress
	servers []*grpc.Server

	mutex        sync.Mutex
	catalog      *catalog.Catalog
	index        uint64
	leaderNodeID uint64
	term         uint64
	// While incarnation is 0, the polls carry no progress and no inventory.
	incarnation uint64
	// availableBytes is the disk space of each node; that of a node absent from it is 1 TB.
	availableBytes map[uint64]uint64
	fileSystemIDs  map[uint64]string
	deadNodeID     uint64
	corruptNodeID  uint64
	// permits has the permit of each control node; that of a node absent from it is one-time.
	permits map[uint64]clusterpb.ClusterPermit
	// oldNodeID runs the previous release.
	oldNodeID       uint64
	copiedBytes     uint64
	isMoverNew      bool
	statusPollCount int
	// hiddenPollCount is the number of next GetOutgoingMove answers that omit the move.
	hiddenPollCount int
	control         *clusterpb.GroupAddress
	// delayedCommands failed with an unknown outcome and are not applied yet.
	delayedCommands []*clusterpb.Command
}

type fakeNode struct {
	clustergrpc.UnimplementedPeerServer
	*fakeGroup
	nodeID uint64
}

func startFakeGroup(t testing.TB, id uint64, log *memoryLog) *fakeGroup {
	g := &fakeGroup{id: id, log: log, leaderNodeID: 3*id + 2, term: 1, availableBytes: map[uint64]uint64{}}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var members []*clusterpb.Member
	for nodeID := 3*id + 1; nodeID <= 3*id+3; nodeID++ {
		node := g.startNode(t, nodeID)
		g.nodes = append(g.nodes, node)
		members = append(members, &clusterpb.Member{NodeId: nodeID, Address: node.Address, Voter: true})
	}
	var err error
	g.catalog, err = catalog.NewAtVersion(members, memoryStore{memoryLog: log}.GetClusterVersion())
	requireNoError(t, err)
	return g
}

func (g *fakeGroup) startNode(t testing.TB, nodeID uint64) *bulkmoverpb.NodeAddress {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	// The cluster ID is unique to the test, since a parallel test may reuse a closed port.
	server := transport.NewServer(transport.Config{
		ClusterID: t.Name(), Address: clusterpb.NewPeerAddress(g.id, nodeID, listener.Addr().String()),
	})
	clustergrpc.RegisterPeerServer(server, &fakeNode{fakeGroup: g, nodeID: nodeID})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	g.servers = append(g.servers, server)
	return &bulkmoverpb.NodeAddress{Id: nodeID, Address: listener.Addr().String()}
}

func (g *fakeGroup) runLocked(action func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	action()
}

func (g *fakeGroup) setLeader(nodeID uint64) {
	g.runLocked(func() { g.leaderNodeID, g.term = nodeID, g.term+1 })
}

func (g *fakeGroup) getMove(id uint64) (move *clusterpb.OutgoingMove) {
	g.runLocked(func() { move = g.catalog.GetMove(id) })
	return move
}

func (g *fakeGroup) listOwnedPartitions() (names []string) {
	g.runLocked(func() { names = g.catalog.ListPartitions(catalog.Serving, catalog.Frozen) })
	return names
}

func (g *fakeGroup) applyCommand(command *clusterpb.Command) (*clusterpb.ProposeResponse, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.index++
	effect, err := g.catalog.Apply(g.index, command)
	if g.id == controlGroupID && command.GetSetClusterVersion() != nil {
		g.log.runLocked(func() { g.log.clusterVersion = g.catalog.GetClusterVersion() })
	}
	return &clusterpb.ProposeResponse{Index: g.index, StoreId: effect.StoreID}, err
}

// checkLeader requires mutex.
func (n *fakeNode) checkLeader() error {
	if n.nodeID == n.leaderNodeID {
		return nil
	}
	route := clusterpb.NewGroupAddress(n.id, n.catalog.GetMembers()).NewRoute()
	route.LeaderAddress = catalog.FindMember(n.catalog.GetMembers(), n.leaderNodeID).GetAddress()
	return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, route, "node %d is not the leader", n.nodeID)
}

func (n *fakeNode) Propose(
	_ context.Context, command *clusterpb.Command,
) (response *clusterpb.ProposeResponse, err error) {
	if n.runLocked(func() { err = n.checkLeader() }); err != nil {
		return nil, err
	}
	fault := n.log.beginStep()
	switch fault {
	case noFault:
		return n.applyCommand(command)
	case faultLost:
	case faultDelayed, faultLeaderChangeBefore:
		n.runLocked(func() { n.delayedCommands = append(n.delayedCommands, command) })
	case faultApplied, faultLeaderChangeAfter:
		_, _ = n.applyCommand(command)
	}
	if fault == faultLeaderChangeAfter {
		n.log.changeLeader()
	}
	return nil, status.Error(codes.Unknown, errInjected.Error())
}

func (n *fakeNode) GetGroupStatus(
	_ context.Context, request *clusterpb.GetGroupStatusRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if request.RelayedGroup != nil {
		return nil, status.Error(codes.Unimplemented, "a fake node relays no status")
	}
	if action := n.beforeNextStatus.Swap(nil); action != nil {
		(*action)()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.checkLeader(); err != nil {
		return nil, err
	}
	n.control = request.Control
	n.statusPollCount++
	groupStatus := &bulkmoverpb.GroupStatus{
		Id: n.id, LeaderNodeId: n.nodeID, LeaderCoreCount: fakeCoreCount, Load: &bulkmoverpb.Load{},
		Incarnation: n.incarnation, RestoreCount: n.catalog.GetRestoreCount(), CommittedIndex: n.index + 1,
		ClusterVersion: n.catalog.GetClusterVersion(),
	}
	for _, name := range n.catalog.ListPartitions(catalog.Serving, catalog.Frozen) {
		hot := &bulkmoverpb.Partition{Name: name, Load: &bulkmoverpb.Load{UsedCores: fakePartitionCores}}
		groupStatus.HotPartitions = append(groupStatus.HotPartitions, hot)
		groupStatus.Load.UsedCores += fakePartitionCores
		groupStatus.PartitionCount++
	}
	if n.incarnation != 0 {
		groupStatus.Inventory = n.catalog.ReportInventory(request)
	}
	for _, member := range n.catalog.GetMembers() {
		availableBytes, isSet := n.availableBytes[member.NodeId]
		if !isSet {
			availableBytes = 1e12
		}
		groupStatus.Nodes = append(groupStatus.Nodes, &bulkmoverpb.NodeStatus{
			Id: member.NodeId, Address: member.Address, Voter: member.Voter, Live: member.NodeId != n.deadNodeID,
			AppliedIndex: n.index + 1, AvailableDiskBytes: availableBytes, FileSystemId: n.fileSystemIDs[member.NodeId],
			SyncedTerm: min(n.incarnation, 1) * n.term,
		})
		if member.NodeId != n.oldNodeID {
			groupStatus.Nodes[len(groupStatus.Nodes)-1].MaxClusterVersion = clusterpb.MaxClusterVersion
		}
	}
	if n.editStatus != nil {
		n.editStatus(groupStatus)
	}
	return groupStatus, nil
}

func (n *fakeNode) DescribePartitions(
	_ context.Context, request *clusterpb.DescribePartitionsRequest,
) (*bulkmoverpb.ListPartitionsResponse, error) {
	if action := n.beforeDescription.Load(); action != nil {
		(*action)(request.Partition)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.checkLeader(); err != nil {
		return nil, err
	}
	names := []string{request.Partition}
	if request.Partition == "" {
		names = n.catalog.ListPartitions(catalog.Serving, catalog.Frozen)
	}
	response := &bulkmoverpb.ListPartitionsResponse{}
	for _, name := range names {
		owned, err := n.catalog.ResolveRead(name)
		if err != nil {
			return nil, err
		}
		response.Partitions = append(response.Partitions, &bulkmoverpb.Partition{
			Name: name, Group: n.id, Epoch: owned.Epoch, LogicalBytes: fakeLogicalBytes, StoredBytes: fakeStoredBytes,
			Load: &bulkmoverpb.Load{UsedCores: fakePartitionCores}, Bounds: owned.Bounds, AtomicPrefix: owned.AtomicPrefix,
		})
	}
	return response, nil
}

func (n *fakeNode) GetOutgoingMove(
	_ context.Context, request *clusterpb.GetOutgoingMoveRequest,
) (*clusterpb.GetOutgoingMoveResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.checkLeader(); err != nil && request.RequireLeader {
		return nil, err
	}
	move := n.catalog.GetMove(request.MoveId)
	if n.hiddenPollCount > 0 {
		n.hiddenPollCount--
		move = nil
	}
	if move == nil {
		return &clusterpb.GetOutgoingMoveResponse{}, nil
	}
	progress := &bulkmoverpb.MoveProgress{
		State: stateCopying, CopiedBytes: n.copiedBytes, TotalBytes: fakeLogicalBytes, Rate: 1,
		CopiedBytesUnknown: n.isMoverNew,
	}
	switch {
	case move.Decision == catalog.Aborted:
		progress.State, progress.AbortReason = stateAborted, move.AbortReason
	case move.Decision == catalog.Committed && move.Delivered:
		progress.State = stateCompleted
	case move.Decision == catalog.Committed:
		progress.State = bulkmoverpb.MoveState_MOVE_STATE_CUTOVER
	case move.Spec.Options.GetPaused():
		progress.State = statePaused
	}
	return &clusterpb.GetOutgoingMoveResponse{Move: move, Progress: progress, AppliedIndex: n.index}, nil
}

func (n *fakeNode) WatchStore(_ context.Context, request *clusterpb.WatchStoreRequest) (*clusterpb.StoreReport, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	report := &clusterpb.StoreReport{CatalogIndex: n.index + 1, Partition: n.catalog.GetPartition(request.Partition)}
	if request.RequestedPreparation != clusterpb.Preparation_PREPARATION_NONE {
		report.PreparationStatus, report.LeaderNodeId = &clusterpb.PreparationStatus{IsReady: true}, n.leaderNodeID
		report.Members = []*clusterpb.Member{{NodeId: n.nodeID, Voter: true}}
	}
	if n.followerChangesThrough != 0 {
		if report.Store = n.catalog.GetStore(report.Partition.GetStoreId()); n.nodeID != n.leaderNodeID {
			report.State = &clusterpb.StoreState{
				AppliedIndex: report.Store.GetLastIndex(), Move: &clusterpb.Checkpoint{ChangesThrough: n.followerChangesThrough},
			}
		}
	}
	return report, nil
}

func (n *fakeNode) VerifyStore(
	_ context.Context, request *clusterpb.VerifyStoreRequest,
) (*clusterpb.VerifyStoreResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.catalog.GetStore(request.StoreId).GetLastIndex() != request.Index {
		return nil, bulkmoverpb.NewInvalid("store %d has no snapshot at index %d", request.StoreId, request.Index)
	}
	response := &clusterpb.VerifyStoreResponse{Maintained: newFakeSummary(), Scanned: newFakeSummary()}
	response.Scanned.Version = 0
	if n.nodeID == n.corruptNodeID {
		response.Scanned.DigestLow++
	}
	return response, nil
}

func (n *fakeNode) RemoveMember(
	ctx context.Context, request *bulkmoverpb.RemoveNodeRequest,
) (*bulkmoverpb.Empty, error) {
	_, err := n.Propose(ctx, &clusterpb.Command{Kind: &clusterpb.Command_ChangeMember{
		ChangeMember: &clusterpb.ChangeMember{
			Action: clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, NodeId: request.NodeId,
		},
	}})
	if err != nil {
		return nil, err
	}
	if n.id == controlGroupID {
		n.log.runLocked(func() {
			nodes := slices.Clone(n.log.members.Nodes)
			nodes = slices.DeleteFunc(nodes,
				func(node *bulkmoverpb.NodeAddress) bool { return node.Id == request.NodeId })
			n.log.members = &clusterpb.GroupAddress{Nodes: nodes}
		})
	}
	return &bulkmoverpb.Empty{}, nil
}

func (n *fakeNode) TransferLeader(
	_ context.Context, request *bulkmoverpb.TransferLeaderRequest,
) (*bulkmoverpb.Empty, error) {
	n.setLeader(request.NodeId)
	if n.id == controlGroupID {
		n.log.changeLeader()
	}
	return &bulkmoverpb.Empty{}, nil
}
