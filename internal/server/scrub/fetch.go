package scrub

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// exporter is a copy of the partition from which a range repair can request chunks.
type exporter struct {
	address clusterpb.PeerAddress
	storeID uint64
	// isIntact is true for a peer that knows of no damage of its own.
	isIntact bool
	// isComplete is true for a peer that has every key range.
	isComplete bool
	// isUnverified requests a partition.CandidateSource's chunk, from the superseded store if isSuperseded.
	isUnverified, isSuperseded bool
	// activatedIndex is set for the copy that the source of a move has kept. The records that the source committed,
	// which committedSummary describes, are those of this group's store at that index.
	activatedIndex   uint64
	committedSummary *clusterpb.Summary
}

// fetchMissingRanges adds chunks until repair lacks nothing. A chunk ends before its exporter's first damaged block,
// and another copy continues there. If none can, the range repair's range ends before that key.
func (s *Scrubber) fetchMissingRanges(
	ctx context.Context, local storeCopy, rangeRepair *partition.RangeRepair, older *olderCopies,
) error {
	peers := local.listPeerExporters(ctx)
	exporters := append(slices.Clip(peers), exporter{address: s.config.Address, storeID: local.GetID()})
	for chunkCount := 1; len(rangeRepair.ListMissingRanges()) > 0; chunkCount++ {
		err := s.fetchNextChunk(ctx, local, rangeRepair, exporters, older)
		if _, isUnreadable := errors.AsType[*move.UnreadableKeyError](err); isUnreadable {
			if hasRange, err := rangeRepair.TruncateToFetchedRange(); err != nil {
				return err
			} else if hasRange {
				break
			}
		}
		if err != nil {
			return err
		}
		if chunkCount >= maxRangeRepairChunkCount {
			rangeRepair.TruncateRange()
		}
	}
	// The copy's own chunks add no record. They would stop it from serving until a peer can confirm its rescan.
	if !older.isUsed && local.isOnlyServingCopy(peers) {
		return fmt.Errorf("no replica has the records apart from this one: %w", &move.UnreadableKeyError{NextKey: rangeRepair.GetEnd()})
	}
	return nil
}

// isOnlyServingCopy reports whether the copy is complete and not lagging, in a group of several, and none of peers is complete.
func (c storeCopy) isOnlyServingCopy(peers []exporter) bool {
	report := &clusterpb.StoreReport{}
	c.FillReport(nil, report)
	return report.HasFullCoverage && !report.IsLagging && catalog.CountVoters(c.config.Copies.GetMembers()) > 1 &&
		!slices.ContainsFunc(peers, func(peer exporter) bool { return peer.isComplete })
}

// olderCopies is one range repair's use of the peers that await a repair, and of the source of the last move. Their chunks
// fail to apply if the change index does not reach back to them, or if a key written since is damaged.
type olderCopies struct{ isAllowed, isUsed bool }

// fetchNextChunk adds the first missing chunk from one of exporters, or else from an older copy.
func (s *Scrubber) fetchNextChunk(
	ctx context.Context, local storeCopy, rangeRepair *partition.RangeRepair, exporters []exporter, older *olderCopies,
) error {
	missing := rangeRepair.ListMissingRanges()[0]
	err := local.fetchChunk(ctx, rangeRepair, missing, exporters)
	if err == nil || !older.isAllowed {
		return err
	}
	if local.fetchChunk(ctx, rangeRepair, missing, local.listRepairingExporters(ctx)) == nil {
		older.isUsed = true
		return nil
	}
	sources := local.listSourceExporters(ctx, s.findPartition(local.GetID()))
	if sourceErr := local.fetchChunk(ctx, rangeRepair, missing, sources); sourceErr != nil {
		return fmt.Errorf("no replica has the records from key %q on: %w; the source of the last move: %w",
			missing.Start, err, sourceErr)
	}
	older.isUsed = true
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
		peer := exporter{address: address, storeID: c.GetID(), isIntact: !report.HasDamagedTable, isComplete: report.HasFullCoverage}
		if peer.isIntact {
			peers = slices.Insert(peers, 0, peer)
		} else {
			peers = append(peers, peer)
		}
	}
	return peers
}

// listRepairingExporters returns the other members whose copy is not usable. It exports until its repair changes it.
func (c storeCopy) listRepairingExporters(ctx context.Context) (peers []exporter) {
	for _, address := range c.config.Copies.GetPeers().ListAddresses() {
		report, _ := transfer.CallOnce[*clusterpb.StoreReport](ctx, c.config.CallPeer, address,
			&clusterpb.WatchStoreRequest{StoreId: c.GetID()}, peerCallTimeout)
		if report.GetIsLagging() && report.State == nil {
			peers = append(peers, exporter{address: address, storeID: c.GetID()})
		}
	}
	return peers
}

// listSourceExporters returns the nodes that still keep the source's copy of the move that record names.
func (c storeCopy) listSourceExporters(ctx context.Context, record *clusterpb.PartitionRecord) []exporter {
	incoming := record.GetIncoming()
	if incoming.GetActivatedIndex() == 0 || incoming.Source == nil {
		return nil
	}
	sources := c.listKeptCopies(ctx, incoming, incoming.Source)
	if len(sources) == 0 {
		// The source's nodes can have been replaced since the activation.
		if current := c.config.fetchGroupAddress(ctx, incoming.Source.GetId()); current != nil {
			return c.listKeptCopies(ctx, incoming, current)
		}
	}
	return sources
}

func (c storeCopy) listKeptCopies(
	ctx context.Context, incoming *clusterpb.IncomingMove, source *clusterpb.GroupAddress,
) (sources []exporter) {
	for _, address := range source.ListAddresses() {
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

// fetchChunk adds the start of keyRange to repair, from the first of exporters that can read it. If none can, and
// some have damage there, the error includes the *move.UnreadableKeyError with the lowest next key.
func (c storeCopy) fetchChunk(
	ctx context.Context, rangeRepair *partition.RangeRepair, keyRange *clusterpb.KeyRange, exporters []exporter,
) error {
	if len(exporters) == 0 {
		return errors.New("no copy is reachable")
	}
	var errs []error
	var nearest *move.UnreadableKeyError
	for _, from := range exporters {
		err := c.fetchChunkFrom(ctx, rangeRepair, keyRange, from)
		switch unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err); {
		case err == nil:
			return nil
		case !isUnreadable:
			errs = append(errs, fmt.Errorf("%v: %w", from.address, err))
		case nearest == nil || bytes.Compare(unreadable.NextKey, nearest.NextKey) < 0:
			nearest = unreadable
		}
	}
	if nearest != nil {
		errs = append(errs, nearest)
	}
	return errors.Join(errs...)
}

func (c storeCopy) fetchChunkFrom(
	ctx context.Context, rangeRepair *partition.RangeRepair, keyRange *clusterpb.KeyRange, from exporter,
) error {
	request := &clusterpb.ExportRequest{
		StoreId: from.storeID, Kind: &clusterpb.ExportRequest_Range{Range: keyRange},
		Priority: clusterpb.Priority_PRIORITY_REPAIR, MaxChunkBytes: c.config.Mover.MaxChunkBytes,
		ReportsDamage: !from.isUnverified, OmitsDamage: from.isUnverified, FromSuperseded: from.isSuperseded,
	}
	if from.activatedIndex == 0 && !from.isUnverified {
		request.MinIndex = rangeRepair.GetMinIndex()
	}
	response, err := transfer.CallOnce[*clusterpb.ExportResponse](ctx, c.config.CallPeer, from.address, request,
		rangeRepairExportTimeout)
	if err != nil {
		return err
	}
	if response.Transfer == nil {
		if from.activatedIndex == 0 {
			if isAdded, err := rangeRepair.AddOverlay(response.NewerRecords, response.State); isAdded || err != nil {
				return err
			}
		}
		return &move.UnreadableKeyError{NextKey: response.NextReadableKey}
	}
	chunk := response.Transfer.Chunks[0]
	if chunk.File != nil {
		defer c.releaseChunkFile(ctx, from.address, chunk.File)
		if err := c.stageFile(ctx, from.address, chunk.File); err != nil {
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
	return c.UseStagedFiles(func(getPath move.PathFunc) error { return rangeRepair.AddChunk(chunk, state, getPath) })
}

func (c storeCopy) stageFile(ctx context.Context, holder clusterpb.PeerAddress, file *clusterpb.File) error {
	return c.config.Bulk.StageFile(ctx, &clusterpb.StageFileRequest{
		StoreId: c.GetID(), File: file, Holder: holder.Encode(), Priority: clusterpb.Priority_PRIORITY_REPAIR,
	}, new(atomic.Uint64))
}

// releaseChunkFile frees a range repair's file in staging and at its exporter, which otherwise frees it after a timeout.
func (c storeCopy) releaseChunkFile(ctx context.Context, address clusterpb.PeerAddress, file *clusterpb.File) {
	c.config.Staging.MarkApplied(c.GetID(), file)
	_, _ = transfer.CallOnce[*bulkmoverpb.Empty](ctx, c.config.CallPeer, address,
		&clusterpb.ReleaseExportRequest{File: file}, peerCallTimeout)
}
