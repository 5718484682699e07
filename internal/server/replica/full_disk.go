package replica

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const removedStoresInterval = time.Second

// runEarlyStoreRemoval deletes the stores that the group has removed, while this follower lacks space. The entries
// that remove them can follow writes that it has no space to append.
func (r *Replica) runEarlyStoreRemoval(ctx context.Context) error {
	return notify.RunPeriodically(ctx, removedStoresInterval, func() error {
		leader := r.GetLeadership()
		if r.disk.Load().freeBytes >= r.getMinFreeBytes().forAppends || !r.peers.getPeer(leader.NodeID).isLive ||
			!r.proof.isProven.Load() {
			return nil
		}
		removedIDs, err := r.fetchRemovedStores(ctx, leader.NodeID)
		if err != nil {
			r.logger.Debug("cannot ask the leader which stores it has removed", "error", err)
		}
		for _, id := range removedIDs {
			r.moves.DiscardCopy(id)
		}
		return nil
	})
}

func (r *Replica) fetchRemovedStores(ctx context.Context, leaderID uint64) ([]uint64, error) {
	request := &clusterpb.ListRemovedStoresRequest{}
	r.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		request.StoreIds = slices.Collect(maps.Keys(current.GetLastIndexes()))
		request.Applied = &clusterpb.LogPosition{Index: appliedIndex, Term: current.GetLastTerm()}
	})
	connection, err := r.config.Pool.Get(r.peers.getAddress(leaderID), transport.ClassControl)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	response, err := clustergrpc.NewPeerClient(connection).ListRemovedStores(ctx, request)
	return response.GetStoreIds(), err
}

// ListRemovedStores answers runEarlyStoreRemoval. It lists no store of a caller whose catalog is not an earlier state of
// this one.
func (r *Replica) ListRemovedStores(
	ctx context.Context, request *clusterpb.ListRemovedStoresRequest,
) (*clusterpb.ListRemovedStoresResponse, error) {
	if err := r.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	response := &clusterpb.ListRemovedStoresResponse{}
	r.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		class := current.ClassifyPosition(request.Applied.GetIndex(), request.Applied.GetTerm(), appliedIndex)
		if class == catalog.PositionConfirmed || class == catalog.PositionUnverified {
			response.StoreIds = slices.DeleteFunc(request.StoreIds, func(id uint64) bool { return current.GetStore(id) != nil })
		}
	})
	return response, nil
}
