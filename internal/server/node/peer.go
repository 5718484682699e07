package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/mover"
)

const maxHotPartitions = 32

// peerServer implements the node-to-node interface. Its transfer methods are in transfer.go.
type peerServer struct {
	clustergrpc.UnsafePeerServer
	*node
}

func (s peerServer) ExchangeStatus(
	_ context.Context, other *clusterpb.ReplicaStatus,
) (*clusterpb.ReplicaStatus, error) {
	return s.replica.ExchangeStatus(other)
}

func (s peerServer) Join(ctx context.Context, request *clusterpb.JoinRequest) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, s.replica.Join(ctx, request.NodeId, request.ReplicaId)
}

func (s peerServer) RemoveMember(
	ctx context.Context, request *bulkmoverpb.RemoveNodeRequest,
) (*bulkmoverpb.Empty, error) {
	if request.NodeId == s.config.ID && s.replica.GetLeadership().IsLeader {
		s.warmSuccessor(ctx, 0, shutdownWarmingTimeout)
	}
	return &bulkmoverpb.Empty{}, s.replica.RemoveMember(ctx, request.NodeId)
}

func (s peerServer) TransferLeader(
	ctx context.Context, request *bulkmoverpb.TransferLeaderRequest,
) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, s.replica.TransferLeader(ctx, request.NodeId)
}

func (s peerServer) Propose(ctx context.Context, command *clusterpb.Command) (*clusterpb.ProposeResponse, error) {
	result, err := s.replica.Propose(ctx, command)
	return &clusterpb.ProposeResponse{
		Index: result.Index, StoreId: result.StoreID, StoreLastIndex: result.StoreLastIndex,
	}, err
}

func (s peerServer) GetGroupStatus(
	ctx context.Context, request *clusterpb.GetGroupStatusRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if addresses := request.Control.NewRoute().Addresses; len(addresses) > 0 {
		s.router.controlAddresses.Store(&addresses)
		s.router.isPolled.Store(true)
	}
	if err := s.replica.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	total, loads := s.load.getLoads()
	status := s.replica.DescribeGroup()
	status.LeaderNodeId, status.Load, status.LeaderCoreCount = s.config.ID, total, uint32(s.load.coreCount)
	partitions := s.listOwnedPartitions()
	status.PartitionCount, status.LogicalBytes = uint64(len(partitions)), s.sumLogicalBytes(partitions)
	for _, name := range sortByRequestRate(loads) {
		store := s.replica.GetCopies().Get(partitions[name].StoreID).GetStore()
		if store != nil && len(status.HotPartitions) < maxHotPartitions {
			status.HotPartitions = append(status.HotPartitions, s.describePartition(name, partitions[name], store))
		}
	}
	return status, nil
}

func (s peerServer) GetOutgoingMove(
	ctx context.Context, request *clusterpb.GetOutgoingMoveRequest,
) (*clusterpb.GetOutgoingMoveResponse, error) {
	if request.RequireLeader {
		if err := s.replica.ConfirmLeader(ctx); err != nil {
			return nil, err
		}
	}
	response := &clusterpb.GetOutgoingMoveResponse{}
	s.replica.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		response.Move, response.AppliedIndex = current.GetMove(request.MoveId), appliedIndex
	})
	if response.Move != nil {
		response.Progress = mover.DescribeMove(response.Move, s.movers.GetProgress(request.MoveId))
	}
	return response, nil
}

func (s peerServer) GetDigestSamples(
	context.Context, *clusterpb.GetDigestSamplesRequest,
) (*clusterpb.DigestSamples, error) {
	return s.replica.GetCopies().GetSamples(), nil
}
