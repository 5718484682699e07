package node

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
)

const maxHotPartitions = 32

// peerServer implements the node-to-node interface. The methods of moves and repairs come from package move.
type peerServer struct {
	grpcpeer.Server
	*node
}

func (s peerServer) ExchangeStatus(
	_ context.Context, other *clusterpb.ReplicaStatus,
) (*clusterpb.ReplicaStatus, error) {
	status, err := s.replica.ExchangeStatus(other)
	if err == nil {
		status.FollowerReads, status.ClusterPermit = s.getFollowerReadReport(), s.clusterPermit
	}
	return status, err
}

func (s peerServer) Join(ctx context.Context, request *clusterpb.JoinRequest) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, s.replica.Join(ctx, request.NodeId, request.ReplicaId, request.StoreIds)
}

func (s peerServer) RemoveMember(
	ctx context.Context, request *bulkmoverpb.RemoveNodeRequest,
) (*bulkmoverpb.Empty, error) {
	if request.NodeId == s.config.ID && s.replica.GetLeadership().IsLeader {
		s.warmSuccessor(ctx, 0, shutdownWarmingTimeout)
	}
	return &bulkmoverpb.Empty{}, s.replica.RemoveMember(ctx, request)
}

func (s peerServer) GetGroupStatus(
	ctx context.Context, request *clusterpb.GetGroupStatusRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if relayed := request.RelayedGroup; relayed != nil {
		leader := clustergrpc.NewPeerClient(s.pool.NewGroupCaller(relayed.ListAddresses()))
		return leader.GetGroupStatus(ctx, &clusterpb.GetGroupStatusRequest{
			Progress: request.Progress, OmitsRegistryGroups: true, ControlRebuildId: request.ControlRebuildId,
		})
	}
	s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if request.ControlRebuildId < current.GetControlRebuildID() {
			request.Control, request.Progress = nil, nil // The answer tells the caller that a rebuild has replaced it.
		}
	})
	if addresses := request.Control.NewRoute().Addresses; len(addresses) > 0 {
		s.router.controlAddresses.Store(&addresses)
		s.router.isPolled.Store(true)
		s.router.polledAt.Store(new(time.Now()))
	}
	if err := s.replica.ConfirmLeaderAgainst(ctx, request.Progress); err != nil {
		return nil, err
	}
	total, loads := s.load.getLoads()
	status := s.replica.DescribeGroup()
	status.LeaderNodeId, status.Load, status.LeaderCoreCount = s.config.ID, total, uint32(s.load.coreCount)
	s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		status.Inventory = current.ReportInventory(request)
	})
	status.Inventory.MaxStoreCount = uint64(s.resources.StoreCount)
	partitions := s.listOwnedPartitions()
	status.PartitionCount, status.LogicalBytes = uint64(len(partitions)), s.sumLogicalBytes(partitions)
	status.ReplicaBytes = s.sumStoredBytes()
	for _, name := range sortByRequestRate(loads) {
		store := partition.GetUsable(s.replica.GetMoves().GetCopy(partitions[name].StoreID))
		if store != nil && len(status.HotPartitions) < maxHotPartitions {
			status.HotPartitions = append(status.HotPartitions, s.describePartition(name, partitions[name], store))
		}
	}
	return status, nil
}
