package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// sharedBatchBytes is the suggested size of a batch beside other partitions. Its shortest records take about 1 ms.
const sharedBatchBytes = 16 << 10

// classifyRequest returns an empty name for a request that uses no share.
func classifyRequest(request any) (name string, kind fairshare.Kind) {
	switch request := request.(type) {
	case *bulkmoverpb.GetRequest:
		kind = fairshare.KindGet
	case *bulkmoverpb.ScanSnapshotRequest:
		return request.Scan.GetPartition(), fairshare.KindScan
	case *bulkmoverpb.MultiGetRequest, *bulkmoverpb.ScanRequest, *bulkmoverpb.OpenSnapshotRequest:
		kind = fairshare.KindScan
	case *bulkmoverpb.PutRequest, *bulkmoverpb.DeleteRequest, *bulkmoverpb.CompareAndSwapRequest, *bulkmoverpb.BatchRequest,
		*bulkmoverpb.ConditionalBatchRequest, *bulkmoverpb.GetWritePositionRequest: // A write waits for its position.
		kind = fairshare.KindWrite
	default:
		return "", 0
	}
	return request.(interface{ GetPartition() string }).GetPartition(), kind
}

// admitUnaryCall is an interceptor that keeps a call within its partition's share, as the multiplexer does for its calls.
func (n *node) admitUnaryCall(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	name, kind := classifyRequest(request)
	if name == "" {
		return handler(ctx, request)
	}
	waiter := make(ticketWaiter, 1)
	ticket, admission := n.shares.Admit(time.Now(), fairshare.Call{
		RangeName: name, Kind: kind, RequestBytes: proto.Size(request.(proto.Message)), Starter: waiter,
	})
	switch admission {
	case fairshare.Refused:
		return nil, fairshare.ErrOverShare
	case fairshare.Queued:
		select {
		case ticket = <-waiter:
		case <-ctx.Done():
			go func() { (<-waiter).Finish() }()
			return nil, fairshare.ErrOverShare
		}
	}
	defer ticket.Finish()
	return handler(ctx, request)
}

// ticketWaiter is the fairshare.Starter of one call.
type ticketWaiter chan fairshare.Ticket

func (w ticketWaiter) StartCalls(calls []fairshare.StartedCall) { w <- calls[0].Ticket }

// suggestBatchBytes returns the suggested_batch_bytes of a response to a Batch for partition name.
func (n *node) suggestBatchBytes(name string) uint32 {
	if n.shares.HasLightNeighbor(name) {
		return sharedBatchBytes
	}
	return 0
}

func (n *node) newShareScheduler() *fairshare.Scheduler {
	return fairshare.New(fairshare.Host{
		CoreCount: n.load.coreCount,
		IsOwned:   func(name string) bool { return n.findOwnedStore(name) != nil },
		TakeWriteTime: func(name string) time.Duration {
			if store := n.findOwnedStore(name); store != nil {
				return store.TakeWriteTime()
			}
			return 0
		},
	})
}

// findOwnedStore returns nil unless the group owns partition name and this node's copy is usable.
func (n *node) findOwnedStore(name string) *partition.Store {
	var local *move.StoreReplica
	n.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if owned, err := current.ResolveRead(name); err == nil {
			local = n.replica.GetMoves().GetCopy(owned.StoreID)
		}
	})
	return partition.GetUsable(local)
}

// collectShares names the limited partitions first, and then those with the most refusals.
func (c stateCollector) collectShares(w sampleWriter) {
	statuses := c.shares.ListStatuses(time.Now())
	slices.SortFunc(statuses, func(a, b fairshare.Status) int {
		return cmp.Or(cmp.Compare(b.Window, a.Window), cmp.Compare(b.RefusalCount, a.RefusalCount), cmp.Compare(a.Partition, b.Partition))
	})
	for _, share := range statuses[:min(len(statuses), maxPartitionSeries)] {
		w.add("partition_overload_refusals_total", "The partition's calls that the node has refused as overloaded.",
			float64(share.RefusalCount), "partition", share.Partition)
		w.add("partition_share_window_seconds", "The work that a limited partition may have in progress; 0 if it is not limited.",
			share.Window.Seconds(), "partition", share.Partition)
	}
}
