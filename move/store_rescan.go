package move

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// A store maintains its digest from its mutations, so the digest stays equal to its peers' if records are lost in
// another way. A rescan recomputes it from the records. One follows each event that can lose records.

const (
	rescanPollInterval = 100 * time.Millisecond
	// rescanBackoff is the time between two rescans of one copy.
	rescanBackoff = time.Second
)

// isVerifiedCopy reports whether report is of a usable copy without known damage, a dispute or a pending rescan.
func isVerifiedCopy(report *clusterpb.StoreReport) bool {
	return report.GetState() != nil && report.State.PendingRescanCount == 0 && !report.HasDamagedTable && !report.IsDisputed
}

// runRescans rescans the stores that need it. Several run at once, so that a small store does not wait for a large one.
func (r *Replica) runRescans(ctx context.Context) {
	var rescans sync.WaitGroup
	defer rescans.Wait()
	slots := semaphore.NewWeighted(maxConcurrentVerifications)
	for notify.WaitForNextPoll(ctx, nil, rescanPollInterval) == nil {
		for _, existing := range r.ListCopies() {
			isDigestScan := existing.isDigestScanDue()
			if !isDigestScan && !existing.isRescanDue() || existing.isRescanning.Swap(true) {
				continue
			}
			rescans.Go(func() {
				defer existing.isRescanning.Store(false)
				if isDigestScan {
					existing.runDigestScan(ctx)
					return
				}
				if slots.Acquire(ctx, 1) != nil {
					return
				}
				if err := existing.rescanStore(ctx); err != nil && ctx.Err() == nil && existing.ctx.Err() == nil {
					existing.logger.Warn("recomputing the digest failed, and will be retried", "error", err)
				}
				slots.Release(1)
				_ = notify.Sleep(ctx, rescanBackoff)
			})
		}
	}
}

func (c *StoreReplica) isRescanDue() bool {
	period := c.usable.Load()
	if period == nil || period.store.GetState().PendingRescanCount == 0 && !c.isRescanRequested.Load() {
		return false
	}
	if period.store.GetState().Summary.IsProvisional() {
		return false // There is no digest to compare the records with yet.
	}
	report := &clusterpb.StoreReport{}
	c.FillReport(nil, report)
	return report.HasFullCoverage && (!report.HasDamagedTable || period.isAwaitingRescan() || c.isRescanRequested.Load())
}

func (c *StoreReplica) rescanStore(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	period, report := c.usable.Load(), &clusterpb.StoreReport{}
	if period == nil || c.confirmRescan(ctx, period) {
		return nil
	}
	view, err := c.openView(ctx, 0)
	if err != nil {
		return err
	}
	if view.GetState().Summary.IsProvisional() {
		view.Close()
		return nil
	}
	state, isRequested, startedAt := view.GetState(), c.isRescanRequested.Load(), time.Now()
	var scanned *clusterpb.Summary
	c.FillReport(nil, report)
	omitter, canOmit := view.(DamageOmitter)
	skipsDamage := canOmit && report.HasDamagedTable
	pacer, stopPacer := c.startRescanPacer(ctx, period)
	defer stopPacer()
	if skipsDamage {
		scanned, err = omitter.ComputeReadableSummary(ctx, pacer)
	} else if scanned, err = c.scanView(ctx, period, view, pacer); err == nil && isRequested && scanned.HasSameRecords(state.Summary) {
		err = c.checkFiles(ctx, view)
	}
	if view.Close(); err != nil || c.usable.Load() != period {
		return err
	}
	if isRequested {
		c.isRescanRequested.Store(false)
	}
	if !scanned.HasSameRecords(state.Summary) {
		if skipsDamage {
			period.recordIncompleteRescan(state, scanned, time.Since(startedAt))
			c.confirmRescan(ctx, period)
		}
		return nil
	}
	c.logger.Info("the records match the store's digest", "index", state.AppliedIndex)
	return c.RunTask(ctx, period.store, func(func()) error {
		defer period.incompleteRescan.Store(nil)
		return period.store.UpdateState(func(current *clusterpb.StoreState) error {
			current.PendingRescanCount -= state.PendingRescanCount
			return nil
		})
	})
}

func (c *StoreReplica) newScanPacer() pacing.Pacer {
	return c.replica.config.Budget.NewReadPacer(&clusterpb.ExportRequest{StoreId: c.id})
}

// scanView returns the summary of the records in view, which is of the store of period. If they differ from the
// view's own exact summary, the store stops serving, also after a restart, and is replaced.
func (c *StoreReplica) scanView(
	ctx context.Context, period *usablePeriod, view View, pacer pacing.Pacer,
) (*clusterpb.Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	scanned, err := view.ComputeSummary(ctx, pacer)
	if err != nil {
		c.recordDamage(period, err)
		return nil, err
	}
	if maintained := view.GetState().Summary; !maintained.IsProvisional() && !scanned.HasSameRecords(maintained) {
		// The replicas compare only maintained digests, and an incremental repair would keep these records.
		c.logger.Error("the records differ from the store's digest, and will be copied again",
			"digest", scanned.FormatDigest(), "expected_digest", maintained.FormatDigest())
		c.storeWithWrongRecords.Store(&period.store)
		notify.Wake(c.wake)
	}
	return scanned, nil
}

// checkRecords sets isDamaged, and HasWrongRecords durably, if a scan has found that store has wrong records.
func (c *StoreReplica) checkRecords(store Store) {
	if store.GetState().HasWrongRecords {
		c.isDamaged.Store(true)
	} else if wrong := c.storeWithWrongRecords.Load(); wrong != nil && *wrong == store {
		c.isDamaged.Store(true)
		c.stopServing()
		if err := updateDurably(store, func(state *clusterpb.StoreState) { state.HasWrongRecords = true }); err != nil {
			c.logger.Error("marking the store's records as wrong failed", "error", err)
		}
	}
}

// updateDurably edits the state of store, and flushes it.
func updateDurably(store Store, update func(*clusterpb.StoreState)) error {
	if err := store.UpdateState(func(state *clusterpb.StoreState) error { update(state); return nil }); err != nil {
		return err
	}
	return store.Flush()
}
