package scrub

import (
	"context"
	"errors"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// reconstructDamage replaces the ranges that no copy can export, if unverified records of the copies match the digest.
func (s *Scrubber) reconstructDamage(ctx context.Context, local storeCopy, store *partition.Store) error {
	rangeRepairs, err := store.ReconstructDamage(ctx, local.listCandidateSources(ctx, s.findPartition(local.GetID())), s.newReadPacer(local))
	for _, rangeRepair := range rangeRepairs {
		applyErr := local.RunTask(ctx, store, func(func()) error { return rangeRepair.Apply() })
		if rangeRepair.Close(); applyErr == nil {
			s.repairedRangeCount.Add(1)
			local.getLogger().Warn("no copy could export a damaged key range; it was replaced by records that match the digest")
		}
		err = errors.Join(err, applyErr)
	}
	return err
}

// listCandidateSources returns the current and the superseded store of each member that answers, this one included,
// and the copies that the source of the move in record has kept.
func (c storeCopy) listCandidateSources(
	ctx context.Context, record *clusterpb.PartitionRecord,
) (sources []partition.CandidateSource) {
	addSource := func(address clusterpb.PeerAddress, storeID uint64, isSuperseded bool) {
		from := exporter{address: address, storeID: storeID, isUnverified: true, isSuperseded: isSuperseded}
		sources = append(sources, func(rangeRepair *partition.RangeRepair) error {
			return c.fetchChunkFrom(ctx, rangeRepair, rangeRepair.ListMissingRanges()[0], from)
		})
	}
	var members []clusterpb.PeerAddress
	for _, address := range append(c.config.Copies.GetPeers().ListAddresses(), c.config.Address) {
		_, err := transfer.CallOnce[*clusterpb.StoreReport](ctx, c.config.CallPeer, address,
			&clusterpb.WatchStoreRequest{StoreId: c.GetID()}, peerCallTimeout)
		if err != nil {
			continue
		}
		members = append(members, address)
		addSource(address, c.GetID(), false)
	}
	for _, address := range members {
		addSource(address, c.GetID(), true)
	}
	for _, source := range c.listSourceExporters(ctx, record) {
		addSource(source.address, source.storeID, false)
	}
	return sources
}
