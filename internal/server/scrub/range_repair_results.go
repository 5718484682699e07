package scrub

import (
	"context"
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// repairResults replaces the store's write results with the intact parts of every copy of the partition.
func (s *Scrubber) repairResults(ctx context.Context, local storeCopy, store *partition.Store, peers []exporter) error {
	exporters := append([]exporter{{address: s.config.Address, storeID: local.GetID()}}, peers...)
	exporters = append(exporters, local.listSourceExporters(ctx, s.findPartition(local.GetID()))...)
	exporters = append(exporters, local.listDestinationExporters(ctx)...)
	for _, address := range s.config.Copies.GetPeers().ListAddresses() {
		// A peer that is not usable has a store under repair, or a superseded one, as after a failure to open it.
		exporters = append(exporters, exporter{address: address, storeID: local.GetID()},
			exporter{address: address, storeID: local.GetID(), isSuperseded: true})
	}
	var results []storemachine.StoredResult
	table := store.GetState().Summary.Results
	for position := table.GetFloor(); position < table.GetEnd(); position = results[len(results)-1].Position {
		fetched, err := local.fetchResults(ctx, store, position, exporters)
		if err != nil {
			return err
		}
		results = append(results, fetched...)
	}
	if len(results) == 0 {
		return errors.New("the write results have been evicted")
	}
	return local.RunTask(ctx, store, func(func()) error { return store.RepairResults(results) })
}

// listDestinationExporters returns, for a kept copy, the nodes to which its partition has moved.
func (c storeCopy) listDestinationExporters(ctx context.Context) (destinations []exporter) {
	var spec *clusterpb.MoveSpec
	c.config.Copies.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		for _, id := range current.ListUnfinishedMoves() {
			if move := current.GetMove(id); move.Decision == catalog.Committed && move.StoreId == c.GetID() {
				spec = move.Spec
			}
		}
	})
	if spec == nil {
		return nil
	}
	for _, address := range spec.Destination.ListAddresses() {
		report, _ := transfer.CallOnce[*clusterpb.StoreReport](ctx, c.config.CallPeer, address,
			&clusterpb.WatchStoreRequest{Partition: spec.Partition}, peerCallTimeout)
		if report.GetState() != nil {
			destinations = append(destinations, exporter{address: address, storeID: report.Partition.GetStoreId()})
		}
	}
	return destinations
}

// fetchResults returns at least one of the results that directly follow position, from the first exporter that can.
func (c storeCopy) fetchResults(
	ctx context.Context, store *partition.Store, position uint64, exporters []exporter,
) ([]storemachine.StoredResult, error) {
	errs := []error{fmt.Errorf("no copy has the write result at position %d", position+1)}
	for _, from := range exporters {
		results, err := c.fetchResultsFrom(ctx, store, position, from)
		if err == nil && len(results) > 0 && results[0].Position == position+1 {
			return results, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

func (c storeCopy) fetchResultsFrom(
	ctx context.Context, store *partition.Store, position uint64, from exporter,
) (results []storemachine.StoredResult, _ error) {
	// This finds a paused node sooner than the export would.
	if _, err := transfer.CallOnce[*clusterpb.StoreReport](ctx, c.config.CallPeer, from.address,
		&clusterpb.WatchStoreRequest{StoreId: from.storeID}, peerCallTimeout); err != nil {
		return nil, err
	}
	// A change batch that omits damage holds only results.
	changes := &clusterpb.ExportRequest_Changes{ResultsFrom: position}
	response, err := transfer.CallOnce[*clusterpb.ExportResponse](ctx, c.config.CallPeer, from.address, &clusterpb.ExportRequest{
		StoreId: from.storeID, Kind: &clusterpb.ExportRequest_Changes_{Changes: changes},
		Priority: clusterpb.Priority_PRIORITY_REPAIR, OmitsDamage: true, FromSuperseded: from.isSuperseded,
	}, rangeRepairExportTimeout)
	file := response.GetTransfer().GetChanges().GetFile()
	if file == nil {
		return nil, err
	}
	if file.NeedsStaging() {
		defer c.releaseChunkFile(ctx, from.address, file)
		if err := c.stageFile(ctx, from.address, file); err != nil {
			return nil, err
		}
	}
	err = c.UseStagedFiles(func(getPath move.PathFunc) (err error) {
		results, err = store.ReadResultFile(file, getPath)
		return err
	})
	return results, err
}
