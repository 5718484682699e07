package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A store gives up keys only after it has left a durable clone of itself for each store that has been split off from it.
// The goroutine of that store's copy then installs the clone, unless it has a store that is past the split. The clone
// applies the split from the log, or is repaired like any store that is behind. See journal/split.md.

// laggingParentTimeout is how long a copy waits for the clone of a lagging parent before it starts to copy its peers'.
const laggingParentTimeout = 5 * time.Second

var errCannotSplit = errors.New("the host's storage cannot split a store")

// SplittingStorage is a Storage whose stores can be split. A host that proposes no SplitPartition does not need it. Each ID
// has at most one clone, which OpenStore and RemoveStore ignore, and ListStores includes.
type SplittingStorage interface {
	// CloneStore durably makes a copy of source, with every mutation so far, the clone of id. It runs as a mutation of source.
	CloneStore(source Store, id uint64) error
	// HasStore reports whether store id exists.
	HasStore(id uint64) (bool, error)
	// HasClone reports whether CloneStore has completed for id.
	HasClone(id uint64) (bool, error)
	// InstallClone atomically and durably makes the clone of id store id, which does not exist.
	InstallClone(id uint64) error
	// RemoveClone deletes the clone of id, which may be absent or incomplete.
	RemoveClone(ctx context.Context, id uint64, pacer pacing.Pacer) error
}

// SplittableStore is a Store of a SplittingStorage.
type SplittableStore interface {
	// Narrow is UpdateState for an update that narrows Bounds. It also removes the records outside them, and is durable.
	Narrow(update func(state *clusterpb.StoreState) error) error
	// ScanDigestCorrection reads every record, and returns their storemachine.NewDigestCorrection. It may call
	// runMutation to store its progress.
	ScanDigestCorrection(
		ctx context.Context, runMutation func(mutate func() error) error, pacer pacing.Pacer,
	) (*clusterpb.DigestCorrection, error)
}

// getCloneMutex returns the mutex that is held while the clone of store id is created, installed or removed.
func (r *Replica) getCloneMutex(id uint64) *sync.Mutex {
	return &r.cloneMutexes[id%uint64(len(r.cloneMutexes))]
}

func (r *Replica) removeClone(id uint64) error {
	storage, canSplit := r.getSplittingStorage()
	if !canSplit {
		return nil
	}
	mutex := r.getCloneMutex(id)
	mutex.Lock()
	defer mutex.Unlock()
	// A clone shares its files with a store, so its removal frees nearly nothing.
	return storage.RemoveClone(r.ctx, id, pacing.Unlimited{})
}

// narrowStore applies update, which narrows store by the splits through splitIndex. upperID is as in cloneForSplitOffStores.
func (c *StoreReplica) narrowStore(store Store, splitIndex, upperID uint64, update func(*clusterpb.StoreState) error) error {
	splittable, canSplit := store.(SplittableStore)
	if !canSplit {
		return errCannotSplit
	}
	if err := c.cloneForSplitOffStores(store, splitIndex, upperID); err != nil {
		return err
	}
	return splittable.Narrow(update)
}

func (c *StoreReplica) applySplit(store Store, index uint64, split *clusterpb.SplitPartition) error {
	startedAt := time.Now()
	if prepared := c.takePreparation(clusterpb.Preparation_PREPARATION_SPLIT, c.usable.Load()); prepared != nil {
		defer prepared.Close()
	}
	upperID := split.Id
	if split.IsReplay {
		upperID = clusterpb.DeriveStoreID(index)
	}
	err := c.narrowStore(store, index, upperID, func(state *clusterpb.StoreState) error {
		return storemachine.ApplySplit(state, c.id, index, split)
	})
	if err == nil {
		c.logger.Info("split applied", "index", index, "duration", time.Since(startedAt))
	}
	return err
}

// cloneForSplitOffStores leaves a clone of store for each store that a split through splitIndex has taken from it. upperID
// is the new store of the split at splitIndex, or 0 if that is unknown.
func (c *StoreReplica) cloneForSplitOffStores(store Store, splitIndex, upperID uint64) error {
	var ids []uint64
	state := store.GetState()
	c.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		ids = current.ListSplitOffStores(c.id, state.SplitIndex, splitIndex)
		// A merge can have ended the upper store already. The clone then has the only records here of that merge's upper range.
		if upperID != 0 && upperID != c.id && current.GetStore(upperID) == nil && c.replica.hasPendingSuccessor(current, upperID, 0) {
			ids = append(ids, upperID)
		}
	})
	if len(ids) == 0 || len(state.Coverage) == 0 {
		return nil
	}
	storage, canSplit := c.replica.getSplittingStorage()
	if !canSplit {
		return errCannotSplit
	}
	for _, id := range ids {
		mutex := c.replica.getCloneMutex(id)
		mutex.Lock()
		err := storage.CloneStore(store, id)
		mutex.Unlock()
		if err != nil {
			return fmt.Errorf("clone the store for store %d: %w", id, err)
		}
		if heir := c.replica.GetCopy(id); heir != nil {
			heir.mayHaveClone.Store(true)
			notify.Wake(heir.wake)
		}
	}
	return nil
}

// cloneIfRemoved saves the stores that were split off from a removed one a full copy, if it has not applied those splits.
func (c *StoreReplica) cloneIfRemoved() {
	store := c.getOpenStore()
	if store == nil || c.isDamaged.Load() || c.replica.ctx.Err() != nil || c.replica.GetCopy(c.id) != nil {
		return
	}
	if err := c.cloneForSplitOffStores(store, math.MaxUint64, 0); err != nil {
		c.logger.Warn("cloning a removed store failed; its parts are copied from the peers", "error", err)
	}
}

// listAncestors returns the SplitHistory.Ancestors of the copy's store.
func (c *StoreReplica) listAncestors() (ancestors []*clusterpb.SplitHistory_Ancestor) {
	c.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		ancestors = current.GetStore(c.id).GetSplits().GetAncestors()
	})
	return ancestors
}

// useClone installs the copy's clone, if there is one, or removes it if the copy has a better store.
func (c *StoreReplica) useClone() (err error) {
	storage, canSplit := c.replica.getSplittingStorage()
	ancestors, mutex := c.listAncestors(), c.replica.getCloneMutex(c.id)
	mutex.Lock()
	defer mutex.Unlock()
	defer func() { c.mayHaveClone.Store(err != nil) }()
	if !canSplit || len(ancestors) == 0 {
		return nil
	}
	if hasClone, err := storage.HasClone(c.id); err != nil || !hasClone {
		return err
	}
	isSlotTaken, err := c.isCloneSlotTaken()
	if err = errors.Join(err, c.findSuperseded()); err != nil {
		return err
	}
	store := c.getOpenStore()
	if isSlotTaken || store != nil && !c.isDamaged.Load() && !storemachine.NeedsClone(store.GetState(), ancestors[0]) {
		return storage.RemoveClone(c.ctx, c.id, pacing.Unlimited{})
	}
	if err := c.flushKeptStore(); err != nil {
		return err
	}
	c.usable.Store(nil)
	c.isHistoryChecked.Store(false)
	c.isDamaged.Store(false)
	if err := c.supersedeStore(); err != nil {
		return err
	}
	return storage.InstallClone(c.id)
}

// stepSplitOffStore installs or waits for the clone of a store that has been split off and does not exist here yet. It
// returns false if the copy must open its store instead.
func (c *StoreReplica) stepSplitOffStore() (isHandled bool, _ error) {
	storage, canSplit := c.replica.getSplittingStorage()
	ancestors := c.listAncestors()
	if !canSplit || len(ancestors) == 0 {
		return false, nil
	}
	if hasStore, err := storage.HasStore(c.id); hasStore || err != nil {
		return false, err
	}
	// A parent announces its clone before it is narrowed, so it is checked first.
	isExpected := c.isCloneExpected(ancestors)
	if c.mayHaveClone.Load() {
		return true, c.useClone()
	}
	if isExpected {
		c.waitForWake()
	}
	return isExpected, nil
}

// isCloneExpected reports whether the nearest of ancestors in the catalog has yet to apply its split. The copy lags if that does.
func (c *StoreReplica) isCloneExpected(ancestors []*clusterpb.SplitHistory_Ancestor) bool {
	for _, ancestor := range ancestors {
		parent := c.replica.GetCopy(ancestor.StoreId)
		if parent == nil {
			continue
		}
		if store := parent.getOpenStore(); store != nil && store.GetState().SplitIndex >= ancestor.SplitIndex {
			break
		}
		if !parent.isUnreliable() {
			return true
		}
		c.stopServing()
		c.changed.Broadcast()
		c.withMachine((*storemachine.Machine).ReleaseWriters)
		c.parentLaggingSince = cmp.Or(c.parentLaggingSince, time.Now())
		return time.Since(c.parentLaggingSince) < laggingParentTimeout
	}
	return false
}

// fillDerivedStores sets the fields of report about the stores that splits have made of the records of move moveID.
func (r *Replica) fillDerivedStores(moveID uint64, report *clusterpb.StoreReport) {
	if moveID == 0 {
		return
	}
	var activatedIndexes map[uint64]uint64
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { activatedIndexes = current.ListDerivedStores(moveID) })
	for id, activatedIndex := range activatedIndexes {
		// A host starts a read-back for the move that it finds in the report.
		derived := &clusterpb.StoreReport{Store: &clusterpb.StoreRecord{OriginMove: &clusterpb.IncomingMove{Id: moveID, ActivatedIndex: activatedIndex}}}
		r.GetCopy(id).FillReport(nil, derived)
		if report.DerivedStoreCount++; derived.ReadBackIndex >= activatedIndex {
			report.ReadBackDerivedStoreCount++
		}
	}
}
