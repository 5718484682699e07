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
// needs other evidence that a store holds nothing which the committed log has not removed. Either the leader has applied
// this whole log, or it has applied this catalog's entries, and the catalog all of the store's data.
func (r *Replica) fetchRemovedStores(ctx context.Context, leaderID uint64) ([]uint64, error) {
	all, withinCatalog := &clusterpb.ListRemovedStoresRequest{}, &clusterpb.ListRemovedStoresRequest{}
	r.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		for id := range current.GetLastIndexes() {
			if all.StoreIds = append(all.StoreIds, id); r.moves.GetCopy(id).IsWithinHistory(current, appliedIndex) {
				withinCatalog.StoreIds = append(withinCatalog.StoreIds, id)
			}
		}
		all.Applied = &clusterpb.LogPosition{Index: appliedIndex, Term: current.GetLastTerm()}
		withinCatalog.Applied = all.Applied
	})
	if r.isLogProven() {
		response, err := r.callListRemovedStores(ctx, leaderID, all)
		return response.GetStoreIds(), err
	}
	lastIndex, lastTerm := r.log.GetLastPosition()
	all.Applied = &clusterpb.LogPosition{Index: lastIndex, Term: lastTerm}
	for _, request := range []*clusterpb.ListRemovedStoresRequest{all, withinCatalog} {
		if response, err := r.callListRemovedStores(ctx, leaderID, request); err != nil || response.IsHistoryConfirmed {
			return response.GetStoreIds(), err
		}
	}
	return nil, nil
}

func (r *Replica) callListRemovedStores(
	ctx context.Context, leaderID uint64, request *clusterpb.ListRemovedStoresRequest,
) (*clusterpb.ListRemovedStoresResponse, error) {
	connection, err := r.config.Pool.Get(r.peers.getAddress(leaderID), transport.ClassControl)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return clustergrpc.NewPeerClient(connection).ListRemovedStores(ctx, request)
}

// ListRemovedStores answers runEarlyStoreRemoval. It lists no store of a caller whose catalog is not an earlier state of
// this one, and none whose records the group still serves after a split or a merge that the caller lacks.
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
			response.StoreIds = slices.DeleteFunc(request.StoreIds, func(id uint64) bool {
				return current.GetStore(id) != nil || current.HasSuccessorAfter(id, request.Applied.GetIndex())
			})
		}
	})
	return response, nil
}
