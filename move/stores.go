package move

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	maxConcurrentOpens = 16
	// maxConcurrentRepairs bounds the memory and staging space that repairs use.
	maxConcurrentRepairs = 8
	maxConcurrentFlushes = 4
)

// GetCopy returns the copy of store id, or nil.
func (r *Replica) GetCopy(id uint64) *StoreReplica {
	r.copiesMutex.RLock()
	defer r.copiesMutex.RUnlock()
	return r.copies[id]
}

// ListCopies returns the copy of each store in the catalog.
func (r *Replica) ListCopies() []*StoreReplica {
	r.copiesMutex.RLock()
	defer r.copiesMutex.RUnlock()
	return slices.Collect(maps.Values(r.copies))
}

// getOrStartCopy returns the copy of store id. A new one needs no command up to lastIndex from the log.
func (r *Replica) getOrStartCopy(id, lastIndex uint64) *StoreReplica {
	if existing := r.GetCopy(id); existing != nil {
		return existing
	}
	return r.startCopy(id, lastIndex)
}

// startCopy starts a new copy of store id, and stops the existing one.
func (r *Replica) startCopy(id, lastIndex uint64) *StoreReplica {
	return r.installCopy(r.newCopy(id, lastIndex))
}

func (r *Replica) newCopy(id, lastIndex uint64) *StoreReplica {
	ctx, cancel := context.WithCancel(r.ctx)
	created := &StoreReplica{
		replica: r, id: id, logger: r.config.Logger.With("store", id), ctx: ctx, cancel: cancel,
		stopped: make(chan struct{}), wake: make(chan struct{}, 1), machine: storemachine.New(lastIndex),
	}
	created.termStart.Store(r.catalog.GetLastTermStart())
	created.mayHaveClone.Store(len(r.catalog.GetStore(id).GetSplits().GetAncestors()) > 0)
	return created
}

// installCopy runs started, a new copy, and stops the existing one. started opens the store only after that has stopped,
// and after any removal of the store has ended.
func (r *Replica) installCopy(started *StoreReplica) *StoreReplica {
	id := started.id
	r.copiesMutex.Lock()
	defer r.copiesMutex.Unlock()
	released := r.removing[getRemovalKey(id)]
	if existing := r.copies[id]; existing != nil {
		existing.cancel()
		released = existing.stopped
	}
	r.copies[id] = started
	r.running.Go(func() {
		if released != nil {
			<-released
		}
		started.run()
	})
	return started
}

// restoreCopies makes the copies match a catalog snapshot, given the last index of each of its stores. Unless the
// snapshot is known to continue the catalog's history, each copy forgets its queue and checks its store again.
// replaced is the catalog before the snapshot.
func (r *Replica) restoreCopies(replaced *catalog.Catalog, lastIndexes map[uint64]uint64, isSameHistory bool) {
	for id, lastIndex := range lastIndexes {
		if isSameHistory {
			r.getOrStartCopy(id, lastIndex).skipMissedCommands(lastIndex)
		} else {
			r.startCopy(id, lastIndex)
		}
		r.GetCopy(id).truncatedIndex.Store(lastIndex)
	}
	for _, existing := range r.ListCopies() {
		if _, isKept := lastIndexes[existing.id]; !isKept {
			var record *clusterpb.StoreRecord
			if isSameHistory {
				record = replaced.GetStore(existing.id)
			}
			r.stopCopy(existing.id, r.hasPendingSuccessorOfRecord(r.catalog, existing.id, record, 0))
		}
	}
}

// removeStore stops the copy of store id, and deletes its files in the background.
func (r *Replica) removeStore(id uint64) { r.stopCopy(id, false) }

// stopCopy is removeStore, except that with keepsFiles it leaves the deletion to removeOrphans.
func (r *Replica) stopCopy(id uint64, keepsFiles bool) {
	r.copiesMutex.Lock()
	defer r.copiesMutex.Unlock()
	removed, done := r.copies[id], make(chan struct{})
	if removed == nil && r.removing[getRemovalKey(id)] != nil {
		return
	}
	if delete(r.copies, id); removed != nil {
		removed.keepsFiles.Store(keepsFiles)
		removed.cancel()
	}
	r.removing[getRemovalKey(id)] = done
	r.running.Go(func() {
		defer close(done)
		if removed != nil {
			<-removed.stopped
		}
		if !keepsFiles {
			r.deleteFilesWithRetries(id)
		}
		r.copiesMutex.Lock()
		defer r.copiesMutex.Unlock()
		if r.removing[getRemovalKey(id)] == done {
			delete(r.removing, getRemovalKey(id))
		}
	})
}

// deleteFilesWithRetries ends its attempts only at Close, because a later copy with this ID must find no store.
func (r *Replica) deleteFilesWithRetries(id uint64) {
	for err := r.deleteFiles(id); err != nil && r.ctx.Err() == nil; err = r.deleteFiles(id) {
		r.config.Logger.Error("deleting a store failed", "store", id, "error", err)
		_ = notify.Sleep(r.ctx, errorBackoff)
	}
}

func (r *Replica) deleteFiles(id uint64) error {
	pacer := r.config.Budget.NewDeletionPacer()
	if err := r.config.Staging.RemoveStore(r.ctx, id, pacer); err != nil {
		return err
	}
	if err := errors.Join(r.removeClone(id), r.deleteSupersededFiles(r.ctx, id)); err != nil {
		return err
	}
	return r.getStorage().RemoveStore(r.ctx, id, pacer)
}

// removeOrphans deletes the stores that an interrupted or postponed removal left. It needs a current catalog: one that is
// replaying the log may not list an existing store yet.
func (r *Replica) removeOrphans() error {
	ids, err := r.config.Storage.ListStores()
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		isListed := func(id uint64) bool { return current.GetStore(id) != nil }
		isNeeded := func(id uint64) bool { return r.hasPendingSuccessor(current, id, 0) }
		for _, id := range append(ids, r.config.Staging.ListStores()...) {
			if related := listRelatedIDs(id); !slices.ContainsFunc(related, isListed) && !slices.ContainsFunc(related, isNeeded) {
				r.removeStore(id)
			}
		}
	})
	return err
}

// collectFiles releases and removes staged files, and wakes the copies that are damaged or wait for the catalog.
// Unapplied files are removed only if isCatalogCurrent, since a missed command may name them.
func (r *Replica) collectFiles(ctx context.Context, isCatalogCurrent bool) error {
	for _, existing := range r.ListCopies() {
		if store := existing.GetStore(); store == nil || store.IsDamaged() {
			notify.Wake(existing.wake)
		} else {
			existing.flushAppliedFiles(store, storemachine.UnflushedFileTimeout)
			existing.collectSuperseded(isCatalogCurrent)
		}
	}
	isIdle := func(id uint64) bool {
		existing := r.GetCopy(id)
		return isCatalogCurrent && (existing == nil || existing.isIdle())
	}
	return r.config.Staging.Collect(ctx, time.Now(), isIdle, r.config.Budget.NewDeletionPacer())
}

// Status summarizes the copies.
type Status struct {
	// Every copy has applied its commands through AppliedIndex. Those outside LaggingIDs have also
	// flushed them through DurableIndex.
	AppliedIndex, DurableIndex uint64
	LaggingIDs                 []uint64
	// TruncatedIDs holds those of LaggingIDs whose last command has been truncated from the log, or that have
	// flushed their commands through DurableIndex and only await their verification.
	TruncatedIDs []uint64
	// RepairingIDs holds those of LaggingIDs that are under repair.
	RepairingIDs []uint64
}

// GetStatus returns the status, given an index through which Apply has received every entry.
func (r *Replica) GetStatus(enqueuedIndex uint64) Status {
	status := Status{AppliedIndex: enqueuedIndex, DurableIndex: enqueuedIndex}
	for _, existing := range r.ListCopies() {
		appliedIndex, durableIndex := existing.getProgress(enqueuedIndex)
		status.AppliedIndex = min(status.AppliedIndex, appliedIndex)
		isReliable := !existing.isUnreliable()
		if !isReliable || existing.isAwaitingVerification() {
			status.LaggingIDs = append(status.LaggingIDs, existing.id)
			if isReliable || existing.areCommandsTruncated() {
				status.TruncatedIDs = append(status.TruncatedIDs, existing.id)
			}
		}
		if existing.isRepairing.Load() {
			status.RepairingIDs = append(status.RepairingIDs, existing.id)
		}
		if isReliable {
			status.DurableIndex = min(status.DurableIndex, durableIndex)
		}
	}
	slices.Sort(status.LaggingIDs)
	return status
}

// Flush makes each copy that is not lagging durable through index, given the last index that each
// store had at index, from Catalog.GetLastIndexes. The host may truncate its log at an index once a majority of
// the members holds each store through it, by their GetStatus.
func (r *Replica) Flush(ctx context.Context, index uint64, lastIndexes map[uint64]uint64) error {
	var flushes errgroup.Group
	flushes.SetLimit(maxConcurrentFlushes)
	for id, lastIndex := range lastIndexes {
		if existing := r.GetCopy(id); existing != nil {
			flushes.Go(func() error { return existing.flushThrough(ctx, index, lastIndex) })
		}
	}
	return flushes.Wait()
}

// SkipTruncatedCommands tells the copies that are behind these indexes that the log no longer holds
// their commands, so that their queues stay as bounded as the log.
func (r *Replica) SkipTruncatedCommands(lastIndexes map[uint64]uint64) {
	for id, lastIndex := range lastIndexes {
		existing := r.GetCopy(id)
		if existing == nil {
			continue
		}
		if existing.truncatedIndex.Store(lastIndex); !existing.HasApplied(lastIndex) {
			existing.dropCommands(lastIndex)
		}
		existing.withMachine(func(machine *storemachine.Machine) { machine.ForgetCommands(lastIndex) })
	}
}

// SkipCommandsUnderRepair removes the commands through lastIndexes from the queues of the copies that are under
// repair, whose repairs then end at or after those indexes if a peer has a current copy. It bounds the queues while
// the log cannot be truncated.
func (r *Replica) SkipCommandsUnderRepair(lastIndexes map[uint64]uint64) {
	for id, lastIndex := range lastIndexes {
		if existing := r.GetCopy(id); existing != nil && existing.isRepairing.Load() {
			existing.withMachine(func(machine *storemachine.Machine) { machine.RemoveAppliedCommands(lastIndex) })
		}
	}
}

// ListBehind returns the stores whose copies have not applied the log through index. enqueuedIndex is as in GetStatus.
func (r *Replica) ListBehind(index, enqueuedIndex uint64) (storeIDs []uint64) {
	for _, existing := range r.ListCopies() {
		if appliedIndex, _ := existing.getProgress(enqueuedIndex); appliedIndex < index {
			storeIDs = append(storeIDs, existing.id)
		}
	}
	return storeIDs
}

// ContainsOwnedStore reports whether one of storeIDs holds a partition that the group serves. A member whose copy
// of such a store is lagging should not lead.
func (r *Replica) ContainsOwnedStore(storeIDs []uint64) bool {
	r.catalogMutex.RLock()
	defer r.catalogMutex.RUnlock()
	return slices.ContainsFunc(storeIDs, func(id uint64) bool {
		owned, err := r.catalog.ResolveRead(r.catalog.GetStore(id).GetPartition())
		return err == nil && owned.StoreID == id
	})
}
