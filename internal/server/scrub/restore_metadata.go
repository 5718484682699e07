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
)

// evictionDelay is how long a leader with damaged write results waits for a peer that has them.
const evictionDelay = 5 * time.Second

// restoreMetadata replaces the damaged tables that hold no records. Damaged write results need a repair. Without an
// intact peer the copy stays as it is, so that one replica can still export, until the leader evicts those results.
func (s *Scrubber) restoreMetadata(ctx context.Context, local storeCopy, store *partition.Store) error {
	err := local.RunTask(ctx, store, func(func()) error { return store.ResetMetadata() })
	if !errors.Is(err, partition.ErrRangeDamaged) {
		return err
	}
	if !slices.ContainsFunc(local.listPeerExporters(ctx), func(peer exporter) bool { return peer.isIntact }) {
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
