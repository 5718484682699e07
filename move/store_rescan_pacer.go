package move

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// outageMinBytesPerSecond is the highest minimum rate that a job gets. The budget doubles it for reads.
	outageMinBytesPerSecond = 64 << 20
	outageCheckInterval     = time.Second
)

// rescanPacer paces a rescan like any scan, but with a minimum rate while no copy of its store serves all of its keys.
type rescanPacer struct {
	regular, urgent pacing.Pacer
	isUrgent        atomic.Bool
}

// startRescanPacer returns the pacer for a rescan of the store of period. It follows the peers' state until stop is called.
func (c *StoreReplica) startRescanPacer(ctx context.Context, period *usablePeriod) (_ pacing.Pacer, stop func()) {
	pacer := &rescanPacer{
		regular: c.newScanPacer(),
		urgent: c.replica.config.Budget.NewReadPacer(
			&clusterpb.ExportRequest{StoreId: c.id, MinBytesPerSecond: outageMinBytesPerSecond}),
	}
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for notify.Sleep(ctx, outageCheckInterval) == nil {
			pacer.isUrgent.Store(period.isAwaitingRescan() && !c.hasServingPeer(ctx))
		}
	})
	return pacer, func() { cancel(); watcher.Wait() }
}

func (c *StoreReplica) hasServingPeer(ctx context.Context) bool {
	reports := callPeers[*clusterpb.StoreReport](ctx, c.replica, c.replica.GetPeers().ListAddresses(),
		&clusterpb.WatchStoreRequest{StoreId: c.id}, confirmationCallTimeout)
	return slices.ContainsFunc(reports, func(report *clusterpb.StoreReport) bool {
		return report.GetState() != nil && report.HasFullCoverage && !report.IsLagging && !report.HasDamagedTable
	})
}

func (p *rescanPacer) Wait(ctx context.Context, byteCount int) error {
	if p.isUrgent.Load() {
		return p.urgent.Wait(ctx, byteCount)
	}
	return p.regular.Wait(ctx, byteCount)
}
