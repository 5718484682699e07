package scrub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	peerCallTimeout     = time.Second
	restorePollInterval = 100 * time.Millisecond
	// restoreExportTimeout covers the export of one chunk at the lowest pacing rate.
	restoreExportTimeout = time.Minute
	// The delay after a failed restore doubles up to maxRestoreBackoff.
	maxRestoreBackoff = 10 * time.Second
	// maxRestoreChunkCount bounds the temporary files of a restore, and the rewriting that delays the store's queue. A
	// table of an upper level can span the whole partition, so its range is replaced in pieces of this many chunks.
	maxRestoreChunkCount = 16
)

// RunRestores replaces the damaged key ranges of each copy until ctx ends, whichever read has found them.
func (s *Scrubber) RunRestores(ctx context.Context) error {
	type retry struct {
		at      time.Time
		backoff time.Duration
	}
	retries := map[uint64]retry{}
	for ; ctx.Err() == nil; _ = notify.WaitForWakeup(ctx, s.wakeRestores, restorePollInterval) {
		previousRetries := retries
		retries = map[uint64]retry{}
		for _, local := range s.listCopies() {
			store := partition.GetUsable(local.StoreReplica)
			if store == nil || local.IsDisputed() {
				continue
			}
			if store.GetDamagedTableCount() == 0 {
				local.removeUnlistedFiles(store)
				continue
			}
			previous := previousRetries[local.GetID()]
			if time.Now().Before(previous.at) {
				retries[local.GetID()] = previous
			} else if err := s.restoreStore(ctx, local, store); err != nil && ctx.Err() == nil {
				backoff := min(max(2*previous.backoff, restorePollInterval), maxRestoreBackoff)
				retries[local.GetID()] = retry{at: time.Now().Add(backoff), backoff: backoff}
				local.getLogger().Error("restoring a damaged key range failed, and will be retried", "error", err)
			}
		}
	}
	return nil
}

// removeUnlistedFiles frees what a crash has left in a usable store. Until the catalog is current, the store can
// look usable although it lacks commands that those files hold.
func (c storeCopy) removeUnlistedFiles(store *partition.Store) {
	if !c.config.Group.IsCatalogCurrent() || c.IsLagging() {
		return
	}
	if err := store.RemoveUnlistedFiles(); err != nil && !errors.Is(err, partition.ErrClosed) {
		c.getLogger().Warn("removing obsolete files failed; the next start tries again", "error", err)
	}
}

// restoreStore tries once to replace each damaged part of store.
func (s *Scrubber) restoreStore(ctx context.Context, local storeCopy, store *partition.Store) error {
	damage, err := store.ListDamage()
	if err != nil {
		return err
	}
	var errs []error
	if damage.IncludesMetadata {
		if err := local.restoreMetadata(ctx, store); err != nil {
			errs = append(errs, err)
		} else {
			s.restoredRangeCount.Add(1)
		}
	}
	for _, keyRange := range damage.Ranges {
		if partition.GetUsable(local.StoreReplica) != store {
			break // A repair follows the previous restore.
		}
		if err := s.restoreRange(ctx, local, store, keyRange); err != nil {
			errs = append(errs, fmt.Errorf("key range [%q, %q): %w", keyRange.Start, keyRange.End, err))
			continue
		}
		s.restoredRangeCount.Add(1)
		local.getLogger().Info("a damaged key range was replaced")
		notify.Wake(s.wakeRestores) // The next piece follows at once.
	}
	_, err = store.ListDamage() // It forgets the tables that were replaced.
	notify.Wake(s.wakeScrub)
	return errors.Join(append(errs, err)...)
}

// restoreMetadata replaces the damaged tables that hold no records. Damaged write results need a repair. Without an
// intact peer the copy stays as it is, so that one replica can still export; later writes then evict those results.
func (c storeCopy) restoreMetadata(ctx context.Context, store *partition.Store) error {
	err := c.RunTask(ctx, store, func(func()) error { return store.ResetMetadata() })
	if !errors.Is(err, partition.ErrRangeDamaged) {
		return err
	}
	if !slices.ContainsFunc(c.listPeerExporters(ctx), func(peer exporter) bool { return peer.isIntact }) {
		return fmt.Errorf("the write results are damaged, and no replica is intact: %w", err)
	}
	return c.RunTask(ctx, store, func(stopServing func()) error {
		stopServing()
		return store.DiscardMetadata()
	})
}

// restoreRange replaces the first piece of keyRange. ListDamage then returns the rest.
func (s *Scrubber) restoreRange(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange,
) error {
	restore := store.NewRestore(keyRange)
	defer restore.Close()
	if err := s.fetchMissingRanges(ctx, local, restore); err != nil {
		return err
	}
	// This returns early if the damage keeps the copy from applying a write. A replay then brings it to that index.
	_ = local.Read(ctx, restore.GetMaxIndex(), func(move.Store) error { return nil })
	return local.RunTask(ctx, store, func(stopServing func()) error {
		if !restore.NeedsRepair() {
			return restore.Apply()
		}
		stopServing()
		if err := restore.Apply(); err != nil {
			return err
		}
		if err := local.replayEntries(store, restore); err != nil {
			local.getLogger().Info("the log cannot bring the copy to its restored range; a repair does", "error", err)
		}
		return nil
	})
}

// exporter is a copy of the partition from which a restore can request chunks.
type exporter struct {
	address clusterpb.PeerAddress
	storeID uint64
	// isIntact is true for a peer that knows of no damage of its own.
	isIntact bool
	// activatedIndex is set for the copy that the source of a move has kept. The records that the source committed,
	// which committedSummary describes, are those of this group's store at that index.
	activatedIndex   uint64
	committedSummary *clusterpb.Summary
}

// fetchMissingRanges adds chunks until restore lacks nothing. A chunk ends before its exporter's first damaged block,
// so the range is complete if each block is intact in some copy.
func (s *Scrubber) fetchMissingRanges(ctx context.Context, local storeCopy, restore *partition.Restore) error {
	exporters := append(local.listPeerExporters(ctx), exporter{address: s.config.Address, storeID: local.GetID()})
	for chunkCount := 1; len(restore.ListMissingRanges()) > 0; chunkCount++ {
		if err := s.fetchNextChunk(ctx, local, restore, exporters); err != nil {
			return err
		}
		if chunkCount >= maxRestoreChunkCount {
			restore.TruncateRange()
		}
	}
	return nil
}

// fetchNextChunk adds the first missing chunk from one of exporters, or else from the source of the last move.
func (s *Scrubber) fetchNextChunk(
	ctx context.Context, local storeCopy, restore *partition.Restore, exporters []exporter,
) error {
	missing := restore.ListMissingRanges()[0]
	err := local.fetchChunk(ctx, restore, missing, exporters)
	if err == nil {
		return nil
	}
	sources := local.listSourceExporters(ctx, s.findPartition(local.GetID()))
	if sourceErr := local.fetchChunk(ctx, restore, missing, sources); sourceErr != nil {
		return fmt.Errorf("no replica has the records from key %q on: %w; the source of the last move: %w",
			missing.Start, err, sourceErr)
	}
	local.getLogger().Warn("no replica has a key range intact; it was fetched from the source of the last move")
	return nil
}

// listPeerExporters returns the other members that have a usable and undisputed copy, the intact ones first.
func (c storeCopy) listPeerExporters(ctx context.Context) (peers []exporter) {
	for _, address := range c.config.Copies.GetPeers().ListAddresses() {
		report, err := transfer.CallOnce[*clusterpb.StoreReport](ctx, c.config.CallPeer, address,
			&clusterpb.WatchStoreRequest{StoreId: c.GetID()}, peerCallTimeout)
		if err != nil || report.State == nil || report.IsDisputed {
			continue
		}
		if peer := (exporter{address: address, storeID: c.GetID(), isIntact: !report.HasDamagedTable}); peer.isIntact {
			peers = slices.Insert(peers, 0, peer)
		} else {
			peers = append(peers, peer)
		}
	}
	return peers
}

// listSourceExporters returns the nodes that still keep the source's copy of the move that record names.
func (c storeCopy) listSourceExporters(ctx context.Context, record *clusterpb.PartitionRecord) (sources []exporter) {
	incoming := record.GetIncoming()
	if incoming.GetActivatedIndex() == 0 {
		return nil
	}
	for _, address := range incoming.Source.ListAddresses() {
		request := &clusterpb.GetOutgoingMoveRequest{MoveId: incoming.Id}
		response, _ := transfer.CallOnce[*clusterpb.GetOutgoingMoveResponse](ctx, c.config.CallPeer, address,
			request, peerCallTimeout)
		if move := response.GetMove(); move.GetSummary() != nil && !move.Finished {
			sources = append(sources, exporter{
				address:          address,
				storeID:          move.StoreId,
				activatedIndex:   incoming.ActivatedIndex,
				committedSummary: move.Summary,
			})
		}
	}
	return sources
}

// fetchChunk adds the start of keyRange to restore, from the first of exporters that can read it.
func (c storeCopy) fetchChunk(
	ctx context.Context, restore *partition.Restore, keyRange *clusterpb.KeyRange, exporters []exporter,
) error {
	if len(exporters) == 0 {
		return errors.New("no copy is reachable")
	}
	var errs []error
	for _, from := range exporters {
		err := c.fetchChunkFrom(ctx, restore, keyRange, from)
		if err == nil {
			return nil
		}
		errs = append(errs, fmt.Errorf("%v: %w", from.address, err))
	}
	return errors.Join(errs...)
}

func (c storeCopy) fetchChunkFrom(
	ctx context.Context, restore *partition.Restore, keyRange *clusterpb.KeyRange, from exporter,
) error {
	request := &clusterpb.ExportRequest{
		StoreId: from.storeID, Kind: &clusterpb.ExportRequest_Range{Range: keyRange},
		Priority: clusterpb.Priority_PRIORITY_REPAIR, MaxChunkBytes: c.config.Mover.MaxChunkBytes,
	}
	if from.activatedIndex == 0 {
		request.MinIndex = restore.GetMinIndex()
	}
	response, err := transfer.CallOnce[*clusterpb.ExportResponse](ctx, c.config.CallPeer, from.address, request,
		restoreExportTimeout)
	if err != nil {
		return err
	}
	chunk := response.Transfer.Chunks[0]
	if chunk.File != nil {
		defer c.releaseChunkFile(ctx, from.address, chunk.File)
		staged := &clusterpb.StageFileRequest{
			StoreId:  c.GetID(),
			File:     chunk.File,
			Holder:   from.address.Encode(),
			Priority: request.Priority,
		}
		if err := c.config.Bulk.StageFile(ctx, staged, new(atomic.Uint64)); err != nil {
			return err
		}
	}
	state := response.State
	if from.activatedIndex != 0 {
		// A reverse move changes the kept copy in place, and a lagging source replica has not reached the commit.
		if summary := response.State.Summary; !summary.HasSameRecords(from.committedSummary) {
			return fmt.Errorf("the copy has digest %s, and the move committed %s",
				summary.FormatDigest(), from.committedSummary.FormatDigest())
		}
		state = &clusterpb.StoreState{AppliedIndex: from.activatedIndex}
	}
	return c.UseStagedFiles(func(getPath move.PathFunc) error { return restore.AddChunk(chunk, state, getPath) })
}

// releaseChunkFile frees a restore's file in staging and at its exporter, which otherwise frees it after a timeout.
func (c storeCopy) releaseChunkFile(ctx context.Context, address clusterpb.PeerAddress, file *clusterpb.File) {
	c.config.Staging.MarkApplied(c.GetID(), file)
	_, _ = transfer.CallOnce[*bulkmoverpb.Empty](ctx, c.config.CallPeer, address,
		&clusterpb.ReleaseExportRequest{File: file}, peerCallTimeout)
}
