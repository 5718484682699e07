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

// evictionDelay is how long a leader with damaged write results lets the range repairs of its peers run first.
const evictionDelay = 5 * time.Second

// repairMetadata replaces the damaged tables that hold no records. Damaged write results are collected from every copy.
// If that fails, a repair fetches those of a peer that has just exported all of its own. Without one, the leader evicts them.
func (s *Scrubber) repairMetadata(ctx context.Context, local storeCopy, store *partition.Store) error {
	err := local.RunTask(ctx, store, func(func()) error { return store.ResetMetadata() })
	if !errors.Is(err, partition.ErrRangeDamaged) {
		return err
	}
	if err = s.repairResults(ctx, local, store, local.listPeerExporters(ctx)); err == nil {
		return nil
	}
	if hasResults, haveAllAnswered := local.checkPeerResults(ctx, store.GetState().AppliedIndex); !hasResults {
		err = fmt.Errorf("the write results are damaged, and no replica is intact: %w", err)
		if haveAllAnswered {
			err = errors.Join(err, s.evictResults(ctx, local, store))
		}
		return err
	}
	// That peer is at a later log index, and has evicted results that this copy still has.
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
	if s.findPartition(local.GetID()).GetState() != catalog.Serving {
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

// checkPeerResults reports whether an undisputed peer that has applied minIndex can export all of its write results. A report of
// no damage does not show that, because the peer may not have read them yet. haveAllAnswered is false if a peer may do so later.
func (c storeCopy) checkPeerResults(ctx context.Context, minIndex uint64) (hasResults, haveAllAnswered bool) {
	haveAllAnswered = true
	for _, address := range c.config.Copies.GetPeers().ListAddresses() {
		// A node that is only announced has no store.
		if slices.ContainsFunc(c.config.Copies.GetMembers(), func(member *clusterpb.Member) bool {
			return member.NodeId == address.GetNodeID() && member.ReplicaId == 0
		}) {
			continue
		}
		report, err := transfer.CallOnce[*clusterpb.StoreReport](ctx, c.config.CallPeer, address,
			&clusterpb.WatchStoreRequest{StoreId: c.GetID()}, peerCallTimeout)
		if err != nil || report.State == nil || report.IsDisputed {
			haveAllAnswered = haveAllAnswered && err == nil && !report.IsDisputed
			continue
		}
		// The batch has every result. Its exporter frees the file after a timeout.
		changes := &clusterpb.ExportRequest_Changes{From: report.State.AppliedIndex, MaxThrough: report.State.AppliedIndex}
		response, err := transfer.CallOnce[*clusterpb.ExportResponse](ctx, c.config.CallPeer, address, &clusterpb.ExportRequest{
			StoreId: c.GetID(), Kind: &clusterpb.ExportRequest_Changes_{Changes: changes},
			Priority: clusterpb.Priority_PRIORITY_REPAIR,
		}, rangeRepairExportTimeout)
		if response.GetTransfer() != nil && report.State.AppliedIndex >= minIndex {
			return true, haveAllAnswered
		}
		// Without an error, the peer is behind, or has trimmed its change index since the report. Without damage, the
		// error has another cause, such as a timeout.
		haveAllAnswered = haveAllAnswered && err != nil && report.HasDamagedTable
	}
	return false, haveAllAnswered
}
