package scrub

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
)

const (
	peerCallTimeout     = time.Second
	restorePollInterval = 100 * time.Millisecond
	// restoreExportTimeout covers the export of one chunk at the lowest pacing rate.
	restoreExportTimeout = time.Minute
	// The delay after a failed restore doubles up to maxRestoreBackoff.
	maxRestoreBackoff = 10 * time.Second
	// A store's restores count as failing once that delay has reached failingRestoreBackoff.
	failingRestoreBackoff = 5 * time.Second
	// maxRestoreChunkCount bounds the temporary files of a restore, and the rewriting that delays the store's queue. A
	// table of an upper level can span the whole partition, so its range is replaced in pieces of this many chunks.
	maxRestoreChunkCount = 16
)

// RunRestores replaces the damaged key ranges of each copy until ctx ends, whichever read has found them.
func (s *Scrubber) RunRestores(ctx context.Context) error {
	type retry struct {
		at      time.Time
		backoff time.Duration
	}
	retries := map[uint64]retry{}
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { s.runObsoleteChecks(ctx) })
	for ; ctx.Err() == nil; _ = notify.WaitForWakeup(ctx, s.wakeRestores, restorePollInterval) {
		previousRetries := retries
		retries = map[uint64]retry{}
		for _, local := range s.listCopies() {
			store := partition.GetUsable(local.StoreReplica)
			if store == nil || local.IsDisputed() {
				continue
			}
			previous := previousRetries[local.GetID()]
			store.SetRestoreFailing(previous.backoff >= failingRestoreBackoff)
			if store.GetDamagedTableCount() == 0 {
				local.removeUnlistedFiles(store)
				local.trimChangeIndex(ctx, store)
				continue
			}
			if time.Now().Before(previous.at) {
				retries[local.GetID()] = previous
			} else if err := s.restoreStore(ctx, local, store); err != nil && ctx.Err() == nil {
				backoff := min(max(2*previous.backoff, restorePollInterval), maxRestoreBackoff)
				retries[local.GetID()] = retry{at: time.Now().Add(backoff), backoff: backoff}
				local.getLogger().Error("restoring a damaged key range failed, and will be retried", "error", err)
			}
		}
	}
	return nil
}

// restoreStore tries once to replace each damaged part of store.
func (s *Scrubber) restoreStore(ctx context.Context, local storeCopy, store *partition.Store) error {
	damage, err := store.ListDamage()
	if err != nil {
		return err
	}
	var errs []error
	initialCount := s.restoredRangeCount.Load()
	if damage.IncludesMetadata {
		if err := s.restoreMetadata(ctx, local, store); err != nil {
			errs = append(errs, err)
		} else {
			s.restoredRangeCount.Add(1)
		}
	}
	for _, keyRange := range damage.Ranges {
		if partition.GetUsable(local.StoreReplica) != store {
			break // A repair follows the previous restore.
		}
		if err := s.restoreRange(ctx, local, store, keyRange); err != nil {
			errs = append(errs, fmt.Errorf("key range [%q, %q): %w", keyRange.Start, keyRange.End, err))
		}
	}
	_, err = store.ListDamage() // It forgets the tables that were replaced.
	notify.Wake(s.wakeScrub)
	if s.restoredRangeCount.Load() != initialCount {
		return nil // The parts that failed must not delay the next piece of the others.
	}
	err = errors.Join(append(errs, err)...)
	if _, isUnreadable := errors.AsType[*move.UnreadableKeyError](err); isUnreadable {
		s.requestObsoleteCheck(local)
	}
	return err
}

// restoreRange replaces the first piece of keyRange that some copy can export. ListDamage then returns the rest.
func (s *Scrubber) restoreRange(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange,
) error {
	var firstErr error
	for start := keyRange.Start; bytes.Compare(start, keyRange.End) < 0; {
		piece, older := &clusterpb.KeyRange{Start: start, End: keyRange.End}, &olderCopies{isAllowed: true}
		err := s.restorePiece(ctx, local, store, piece, older)
		if err != nil && older.isUsed {
			err = s.restorePiece(ctx, local, store, piece, &olderCopies{})
		}
		if err == nil {
			s.restoredRangeCount.Add(1)
			local.getLogger().Info("a damaged key range was replaced")
			notify.Wake(s.wakeRestores) // The next piece follows at once.
			return nil
		}
		unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err)
		if !isUnreadable {
			return err
		}
		start, firstErr = unreadable.NextKey, cmp.Or(firstErr, err)
	}
	return firstErr
}

// restorePiece replaces the start of keyRange.
func (s *Scrubber) restorePiece(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange, older *olderCopies,
) error {
	restore := store.NewRestore(keyRange)
	defer restore.Close()
	if err := s.fetchMissingRanges(ctx, local, restore, older); err != nil {
		return err
	}
	// This returns early if the damage keeps the copy from applying a write. A replay then brings it to that index.
	_ = local.Read(ctx, restore.GetMaxIndex(), func(move.Store) error { return nil })
	return local.RunTask(ctx, store, func(stopServing func()) error {
		if !restore.NeedsRepair() {
			return restore.Apply()
		}
		stopServing()
		if err := restore.Apply(); err != nil {
			return err
		}
		if err := local.replayEntries(store, restore); err != nil {
			local.getLogger().Info("the log cannot bring the copy to its restored range; a repair does", "error", err)
		}
		return nil
	})
}
