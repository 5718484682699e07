package move

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/division"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

var errDigestChanged = errors.New("the store's provisional digest has changed")

// runDivider returns once no store has a provisional digest, or ctx has ended.
func (r *Replica) runDivider(ctx context.Context) {
	calls := transfer.NewCalls(time.Now())
	divider := division.New(calls, r.config.Address)
	getState := func(id uint64) *clusterpb.StoreState { return r.GetCopy(id).getState() }
	_ = transfer.Run(ctx, calls, r.CallPeer, func() (isDone bool) {
		group := r.config.Group.GetGroupAddress()
		r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { isDone = divider.Step(current, group, getState) })
		return isDone
	})
}

// getDigestCorrection returns the result of the period's scan, or nil unless that is of state.
func (p *usablePeriod) getDigestCorrection(state *clusterpb.StoreState) *clusterpb.DigestCorrection {
	if correction := p.digestCorrection.Load(); correction.GetProvisionalIndex() == state.GetSummary().GetProvisionalIndex() {
		return correction
	}
	return nil
}

// isDigestScanDue reports whether the leader has requested the correction of the copy's present provisional digest.
func (c *StoreReplica) isDigestScanDue() bool {
	period := c.usable.Load()
	if period == nil {
		return false
	}
	state := period.store.GetState()
	return state.Summary.IsProvisional() && state.Summary.ProvisionalIndex == c.requestedScanIndex.Load() &&
		period.getDigestCorrection(state) == nil
}

// runDigestScan makes one attempt. It takes no slot of the rescans, which can run for hours, because a cutover waits for it.
func (c *StoreReplica) runDigestScan(ctx context.Context) {
	if c.replica.digestScanSlots.Acquire(ctx, 1) != nil {
		return
	}
	err := c.scanDigestCorrection(ctx)
	if c.replica.digestScanSlots.Release(1); err != nil && ctx.Err() == nil && c.ctx.Err() == nil {
		c.logger.Warn("scanning a split store for its digest failed, and will be retried", "error", err)
		_ = notify.Sleep(ctx, rescanBackoff)
	}
}

func (c *StoreReplica) scanDigestCorrection(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	period, startedAt := c.usable.Load(), time.Now()
	if period == nil || !c.isDigestScanDue() {
		return nil
	}
	splittable, canSplit := period.store.(SplittableStore)
	if !canSplit {
		return errCannotSplit
	}
	runMutation := func(mutate func() error) error {
		return c.RunTask(ctx, period.store, func(func()) error { return mutate() })
	}
	pacer := digestScanPacer{c.newScanPacer(), c, period, period.store.GetState().Summary.ProvisionalIndex}
	correction, err := splittable.ScanDigestCorrection(ctx, runMutation, pacer)
	if !pacer.isCurrent() {
		return nil
	}
	if c.recordDamage(period, err); err == nil {
		period.digestCorrection.Store(correction)
		c.logger.Info("the records of a split store were scanned for its digest", "duration", time.Since(startedAt))
	}
	return err
}

// digestScanPacer ends a scan once its result would be outdated. A repair waits for the store's open views.
type digestScanPacer struct {
	pacing.Pacer
	local            *StoreReplica
	period           *usablePeriod
	provisionalIndex uint64
}

func (p digestScanPacer) isCurrent() bool {
	return p.local.usable.Load() == p.period && p.period.store.GetState().Summary.ProvisionalIndex == p.provisionalIndex
}

func (p digestScanPacer) Wait(ctx context.Context, byteCount int) error {
	if !p.isCurrent() {
		return errDigestChanged
	}
	return p.Pacer.Wait(ctx, byteCount)
}

// applyAdjustDigest also requests a rescan if this copy's own scan has had another result than its peers'.
func (c *StoreReplica) applyAdjustDigest(store Store, index uint64, command *clusterpb.AdjustDigest) error {
	own := c.usable.Load().getDigestCorrection(store.GetState())
	return store.UpdateState(func(state *clusterpb.StoreState) error {
		if own != nil && c.id == command.StoreId && !proto.Equal(own, command.Correction) {
			state.PendingRescanCount++
		}
		return storemachine.ApplyAdjustDigest(state, c.id, index, command)
	})
}
