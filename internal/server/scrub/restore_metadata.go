package scrub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// evictionDelay is how long a leader with damaged write results lets the restores of its peers run first.
const evictionDelay = 5 * time.Second

// restoreMetadata replaces the damaged tables that hold no records. Damaged write results need a repair. Without an
// intact peer they are collected from the damaged copies. If that fails too, the leader evicts them.
func (s *Scrubber) restoreMetadata(ctx context.Context, local storeCopy, store *partition.Store) error {
	err := local.RunTask(ctx, store, func(func()) error { return store.ResetMetadata() })
	if !errors.Is(err, partition.ErrRangeDamaged) {
		return err
	}
	peers := local.listPeerExporters(ctx)
	if !slices.ContainsFunc(peers, func(peer exporter) bool { return peer.isIntact }) {
		if err = s.restoreResults(ctx, local, store, peers); err == nil {
			return nil
		}
		return errors.Join(fmt.Errorf("the write results are damaged, and no replica is intact: %w", err),
			s.evictResults(ctx, local, store))
	}
	return local.RunTask(ctx, store, func(stopServing func()) error {
		stopServing()
		return store.DiscardMetadata()
	})
}

// evictResults makes every replica forget its write results, if this one leads and can apply that command. A write that
// is repeated afterwards is refused as stale, so none applies twice.
func (s *Scrubber) evictResults(ctx context.Context, local storeCopy, store *partition.Store) error {
	if !s.config.Group.GetLeadership().IsLeader || local.IsLagging() || time.Since(store.GetDamageTime()) < evictionDelay {
		return nil
	}
	var name string
	s.config.Copies.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		name = current.GetStore(local.GetID()).GetPartition()
	})
	if s.findPartition(local.GetID()).GetState() != catalog.Serving || local.mayPeerHaveResults(ctx) {
		return nil
	}
	local.getLogger().Warn("no replica has the write results intact; they are evicted")
	ctx, cancel := context.WithTimeout(ctx, evictionDelay)
	defer cancel()
	_, err := s.config.Group.Propose(ctx, &clusterpb.Command{Kind: &clusterpb.Command_VerifyPartition{
		VerifyPartition: &clusterpb.VerifyPartition{Partition: name, EvictsResults: true},
	}})
	return err
}

// mayPeerHaveResults is false only if every peer answers, and none can export its write results.
func (c storeCopy) mayPeerHaveResults(ctx context.Context) bool {
	return slices.ContainsFunc(c.config.Copies.GetPeers().ListAddresses(), func(address clusterpb.PeerAddress) bool {
		report, err := transfer.CallOnce[*clusterpb.StoreReport](ctx, c.config.CallPeer, address,
			&clusterpb.WatchStoreRequest{StoreId: c.GetID()}, peerCallTimeout)
		if err != nil || report.State == nil {
			return err != nil
		}
		// The batch has every result. Its exporter frees the file after a timeout.
		changes := &clusterpb.ExportRequest_Changes{From: report.State.AppliedIndex}
		_, err = transfer.CallOnce[*clusterpb.ExportResponse](ctx, c.config.CallPeer, address, &clusterpb.ExportRequest{
			StoreId: c.GetID(), Kind: &clusterpb.ExportRequest_Changes_{Changes: changes},
			Priority: clusterpb.Priority_PRIORITY_REPAIR,
		}, restoreExportTimeout)
		return err == nil
	})
}
