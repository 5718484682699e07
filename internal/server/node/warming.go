package node

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
	"github.com/porchester-graph/bulkmover/internal/server/warming"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	// requestedWarmingTimeout bounds the warming before a handover that an operator requests, and
	// shutdownWarmingTimeout that at shutdown, which must end within shutdownTimeout.
	requestedWarmingTimeout = 8 * time.Second
	shutdownWarmingTimeout  = 3 * time.Second
	// maxRecentReadBytes lets all recent reads fit in one message.
	maxRecentReadBytes    = bulkmoverpb.MaxBatchBytes / 2
	maxWarmingWorkerCount = 4
)

// cacheWarming holds both ends of warming: the node's own reads, and the loader of another node's.
type cacheWarming struct {
	warming.Sender
	loader *warming.Loader
}

// newCacheWarming assumes that the block cache and the page cache together hold half of the node's memory. Its
// workers leave half of the processors to requests.
func newCacheWarming(budget *resources.Budget, pool *transport.Pool) *cacheWarming {
	send := func(ctx context.Context, address clusterpb.PeerAddress, request *clusterpb.WarmCacheRequest) error {
		connection, err := pool.Get(address, transport.ClassControl)
		if err == nil {
			_, err = clustergrpc.NewPeerClient(connection).WarmCache(ctx, request)
		}
		return err
	}
	return &cacheWarming{
		Sender: warming.Sender{
			Reads: warming.NewRecentReads(min(budget.MemoryBytes/256, maxRecentReadBytes)),
			Send:  send,
		},
		loader: warming.NewLoader(max(budget.MemoryBytes/2, budget.CacheBytes),
			min(budget.ReadCount/2, maxWarmingWorkerCount, max(runtime.GOMAXPROCS(0)/2, 1))),
	}
}

// warmSuccessor returns once the cache of node nodeID is warm with this node's recent reads, or after timeout. A
// nodeID of 0 selects every other voter. A node that is not current cannot take over, and is skipped.
func (n *node) warmSuccessor(ctx context.Context, nodeID uint64, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var partitions []string
	for name := range n.listOwnedPartitions() {
		partitions = append(partitions, name)
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, member := range n.replica.ListNodeStatuses() {
		if !member.Voter || !member.Current || member.Id == n.config.ID || nodeID != 0 && member.Id != nodeID {
			continue
		}
		calls.Go(func() {
			address := clusterpb.NewPeerAddress(n.config.Group, member.Id, member.Address)
			if err := n.warming.WarmReplica(ctx, address, partitions); err != nil {
				n.logger.Info("a successor's cache is only partly warm", "successor", member.Id, "error", err)
			}
		})
	}
}

func (s peerServer) PrepareHandover(
	ctx context.Context, request *bulkmoverpb.TransferLeaderRequest,
) (*bulkmoverpb.Empty, error) {
	if !s.replica.GetLeadership().IsLeader {
		return nil, s.replica.NewNotLeaderError()
	}
	s.warmSuccessor(ctx, request.NodeId, requestedWarmingTimeout)
	return &bulkmoverpb.Empty{}, nil
}

// WarmCache skips a partition of which this replica has no usable copy.
func (s peerServer) WarmCache(ctx context.Context, request *clusterpb.WarmCacheRequest) (*bulkmoverpb.Empty, error) {
	for _, reads := range request.Reads {
		var storeID uint64
		var isArriving bool
		s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
			record := current.GetPartition(reads.Partition)
			storeID = record.GetStoreId()
			isArriving = record.GetIncoming() != nil && record.GetIncoming().GetActivatedIndex() == 0
		})
		store := partition.GetUsable(s.replica.GetMoves().GetCopy(storeID))
		if store == nil {
			continue
		}
		pacer := s.budget.NewReadPacer(&clusterpb.ExportRequest{StoreId: storeID})
		if isArriving {
			pacer = warming.NewStepPacer(pacer, len(reads.Keys))
		}
		if err := s.warming.loader.RepeatReads(ctx, store, reads, request.TotalReadCount, pacer); err != nil {
			return nil, err
		}
	}
	return &bulkmoverpb.Empty{}, nil
}
