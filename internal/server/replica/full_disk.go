package replica

import (
	"context"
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
		if r.disk.Load().freeBytes >= r.getMinFreeBytes().forAppends || !r.peers.getPeer(leader.NodeID).isLive {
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

// fetchRemovedStores returns the stores to delete. A full follower cannot prove its log, so one with an unproven log
// needs this evidence instead: the catalog has applied all of the store's data, and the leader has applied all of the
// catalog's entries and then the removal. The store then holds nothing that the committed log has not removed.
func (r *Replica) fetchRemovedStores(ctx context.Context, leaderID uint64) ([]uint64, error) {
	request, isProven := &clusterpb.ListRemovedStoresRequest{}, r.isLogProven()
	r.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		for id := range current.GetLastIndexes() {
			if isProven || r.moves.GetCopy(id).IsWithinHistory(current, appliedIndex) {
				request.StoreIds = append(request.StoreIds, id)
			}
		}
		request.Applied = &clusterpb.LogPosition{Index: appliedIndex, Term: current.GetLastTerm()}
	})
	connection, err := r.config.Pool.Get(r.peers.getAddress(leaderID), transport.ClassControl)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	response, err := clustergrpc.NewPeerClient(connection).ListRemovedStores(ctx, request)
	if err != nil || !isProven && !response.IsHistoryConfirmed {
		return nil, err
	}
	return response.StoreIds, nil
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
		response.IsHistoryConfirmed = class == catalog.PositionConfirmed
		if response.IsHistoryConfirmed || class == catalog.PositionUnverified {
			response.StoreIds = slices.DeleteFunc(request.StoreIds, func(id uint64) bool { return current.GetStore(id) != nil })
		}
	})
	return response, nil
}
