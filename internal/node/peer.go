package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/mover"
	"github.com/porchester-graph/bulkmover/internal/partition"
)

const maxHotPartitions = 32

// peerServer implements the node-to-node interface. Its transfer methods are in transfer.go.
type peerServer struct {
	clusterpb.UnsafePeerServer
	*node
}

func (s peerServer) ExchangeStatus(_ context.Context, other *clusterpb.ReplicaStatus) (*clusterpb.ReplicaStatus, error) {
	return s.replica.ExchangeStatus(other)
}

func (s peerServer) Join(ctx context.Context, request *clusterpb.JoinRequest) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, s.replica.Join(ctx, request.NodeId, request.ReplicaId)
}

func (s peerServer) RemoveMember(ctx context.Context, request *bulkmoverpb.RemoveNodeRequest) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, s.replica.RemoveMember(ctx, request.NodeId)
}

func (s peerServer) TransferLeader(ctx context.Context, request *bulkmoverpb.TransferLeaderRequest) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, s.replica.TransferLeader(ctx, request.NodeId)
}

func (s peerServer) Propose(ctx context.Context, command *clusterpb.Command) (*clusterpb.ProposeResponse, error) {
	result, err := s.replica.Propose(ctx, command)
	return &clusterpb.ProposeResponse{Index: result.Index, StoreId: result.StoreID, StoreLastIndex: result.StoreLastIndex}, err
}

func (s peerServer) GetGroupStatus(ctx context.Context, request *clusterpb.GetGroupStatusRequest) (*bulkmoverpb.GroupStatus, error) {
	if addresses := request.Control.ListAddresses(); len(addresses) > 0 {
		s.router.controlAddresses.Store(&addresses)
		s.router.isPolled.Store(true)
	}
	if err := s.replica.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	total, loads := s.load.getLoads()
	status := &bulkmoverpb.GroupStatus{Id: s.config.Group, LeaderNodeId: s.config.ID, Nodes: s.replica.ListNodeStatuses(), Load: total}
	for name, owned := range s.listOwnedPartitions() {
		status.PartitionCount++
		store := s.replica.GetCopies().Get(owned.StoreID).GetStore()
		if store == nil {
			continue
		}
		status.LogicalBytes += store.GetState().Summary.GetLogicalBytes()
		if loads[name] != nil {
			status.HotPartitions = append(status.HotPartitions, s.describePartition(name, owned, store))
		}
	}
	getRate := func(hot *bulkmoverpb.Partition) float64 {
		return hot.Load.GetReadsPerSecond() + hot.Load.GetWritesPerSecond()
	}
	slices.SortFunc(status.HotPartitions, func(a, b *bulkmoverpb.Partition) int { return cmp.Compare(getRate(b), getRate(a)) })
	status.HotPartitions = status.HotPartitions[:min(len(status.HotPartitions), maxHotPartitions)]
	return status, nil
}

func (n *node) listOwnedPartitions() map[string]catalog.Ownership {
	partitions := map[string]catalog.Ownership{}
	n.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		for _, name := range current.ListPartitions(catalog.Serving, catalog.Frozen) {
			partitions[name], _ = current.ResolveRead(name)
		}
	})
	return partitions
}

func (n *node) describePartition(name string, owned catalog.Ownership, store *partition.Store) *bulkmoverpb.Partition {
	_, loads := n.load.getLoads()
	summary := store.GetState().Summary
	return &bulkmoverpb.Partition{
		Name: name, Group: n.config.Group, Epoch: owned.Epoch, Version: summary.GetVersion(), KeyCount: summary.GetKeyCount(),
		LogicalBytes: summary.GetLogicalBytes(), Digest: summary.FormatDigest(), StoredBytes: store.GetStoredBytes(), Load: loads[name],
	}
}

func (s peerServer) DescribePartitions(ctx context.Context, request *clusterpb.DescribePartitionsRequest) (*bulkmoverpb.ListPartitionsResponse, error) {
	response := &bulkmoverpb.ListPartitionsResponse{}
	describe := func(name string) error {
		var described *bulkmoverpb.Partition
		owned, err := s.replica.ReadLocally(ctx, name, func(store *partition.Store) error {
			described = s.describePartition(name, catalog.Ownership{}, store)
			return nil
		})
		if err == nil {
			described.Epoch = owned.Epoch
			response.Partitions = append(response.Partitions, described)
		}
		return err
	}
	if err := s.replica.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	if request.Partition != "" {
		return response, describe(request.Partition)
	}
	for name := range s.listOwnedPartitions() {
		if err := describe(name); err != nil && bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_MOVED {
			return nil, err
		}
	}
	return response, nil
}

func (s peerServer) GetOutgoingMove(ctx context.Context, request *clusterpb.GetOutgoingMoveRequest) (*clusterpb.GetOutgoingMoveResponse, error) {
	if request.RequireLeader {
		if err := s.replica.ConfirmLeader(ctx); err != nil {
			return nil, err
		}
	}
	response := &clusterpb.GetOutgoingMoveResponse{}
	s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { response.Move = current.GetMove(request.MoveId) })
	if response.Move != nil {
		response.Progress = mover.DescribeMove(response.Move, s.movers.GetProgress(request.MoveId))
	}
	return response, nil
}
