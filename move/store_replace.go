package move

import (
	"context"
	"errors"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// restartRepair supersedes the store with an empty one whose repair starts at index.
func (c *StoreReplica) restartRepair(ctx context.Context, index uint64) error {
	if err := c.replica.waitForHistory(ctx, &clusterpb.StoreState{AppliedIndex: index}); err != nil {
		return err
	}
	if err := c.flushKeptStore(); err != nil {
		return err
	}
	if isCompleteStore(c.getOpenStore()) {
		c.supersededIndex.Store(c.getIntactIndex())
	}
	c.isDamaged.Store(true)
	if err := c.supersedeStore(); err != nil {
		return err
	}
	if err := c.openStore(); err != nil {
		return err
	}
	c.isHistoryChecked.Store(true)
	if err := c.recordTerm(c.getOpenStore()); err != nil {
		return err
	}
	if err := beginRepair(c.getOpenStore(), index); err != nil {
		return err
	}
	c.isDamaged.Store(false)
	return nil
}

// flushKeptStore flushes a complete store whose files outlast it, because the log may no longer have its unflushed records.
// It ignores the failure of a damaged store, which must be replaced regardless.
func (c *StoreReplica) flushKeptStore() error {
	store := c.getOpenStore()
	if !isCompleteStore(store) {
		return nil
	}
	err := store.Flush()
	if err != nil && (c.isDamaged.Load() || c.isFoundDamaged(store) || errors.Is(err, ErrDamaged)) {
		c.logger.Warn("flushing the damaged store failed", "error", err)
		return nil
	}
	return err
}

// supersedeStore closes the store, after flushKeptStore, and makes the next OpenStore find an empty one. At most one store
// is superseded at a time: the latest that was complete. One that is damaged, and opens as empty or not at all, replaces none.
func (c *StoreReplica) supersedeStore() error {
	c.supersededMutex.Lock()
	defer c.supersededMutex.Unlock()
	config, store := &c.replica.config, c.getOpenStore()
	isPartial := isPartialStore(store)
	if isCompleteStore(store) {
		if err := c.removeSupersededLocked(); err != nil {
			return err
		}
	}
	c.closeStore()
	storage := c.replica.getStorage()
	if isPartial || c.hasSuperseded.Load() {
		return storage.RemoveStore(c.ctx, c.id, config.Budget.NewDeletionPacer())
	}
	// A call that fails may have taken effect.
	return errors.Join(storage.SupersedeStore(c.id), c.findSuperseded())
}

// isCompleteStore reports whether store, which may be nil, has been exact at a log index.
func isCompleteStore(store Store) bool { return store != nil && store.GetState().AppliedIndex > 0 }

// isPartialStore reports whether store, which may be nil, is an unfinished full copy.
func isPartialStore(store Store) bool {
	return store != nil && !isCompleteStore(store) && store.GetState().Repair != nil
}

// findSuperseded sets hasSuperseded from the storage.
func (c *StoreReplica) findSuperseded() error {
	hasSuperseded, err := c.replica.getStorage().HasSupersededStore(c.id)
	if err == nil {
		c.hasSuperseded.Store(hasSuperseded)
	}
	return err
}

func (c *StoreReplica) removeSupersededLocked() error {
	err := c.replica.deleteSupersededFiles(c.ctx, c.id)
	if err == nil {
		c.hasSuperseded.Store(false)
	}
	return err
}

func (r *Replica) deleteSupersededFiles(ctx context.Context, id uint64) error {
	return r.getStorage().RemoveSupersededStore(ctx, id, r.config.Budget.NewDeletionPacer())
}

// collectSuperseded starts to delete the superseded store, if its replacement is usable, durable and verified. A
// replacement from an outdated copy must also have replayed the log past the superseded store, which is at or before a
// current catalog. The stores that were split off from it since are replacements too.
func (c *StoreReplica) collectSuperseded(isCatalogCurrent bool) {
	if !isCatalogCurrent || !c.hasSuperseded.Load() || !c.supersededMutex.TryLock() {
		return
	}
	c.replica.running.Go(func() {
		defer c.supersededMutex.Unlock()
		report := &clusterpb.StoreReport{}
		c.FillReport(nil, report)
		period := c.usable.Load()
		if period == nil || period.store.GetDurableIndex() == 0 || !isVerifiedCopy(report) {
			return
		}
		if period.catchUpIndex == 0 {
			c.withMachine(func(machine *storemachine.Machine) { period.catchUpIndex = machine.GetLastIndex() })
		}
		if period.store.GetState().AppliedIndex < period.catchUpIndex || c.isSupersededStoreNeeded() {
			return
		}
		if err := c.removeSupersededLocked(); err != nil && c.ctx.Err() == nil {
			c.logger.Error("deleting the superseded store failed", "error", err)
		}
	})
}
