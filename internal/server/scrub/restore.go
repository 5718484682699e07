package scrub

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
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
	if len(damage.Ranges) > 0 && s.mustPostponeRestore(ctx, local) {
		damage.Ranges, errs = nil, append(errs, errRestorePostponed)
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

// restoreRange replaces the pieces of keyRange that lie between keys which no copy can export, or else its first piece.
// ListDamage then returns the rest.
//
// A restore stops the copy from serving until its rescan has ended. So nothing is replaced while keyRange has failed
// blocks and no copy can export a key of any: the copy can read the other records of keyRange without a restore.
func (s *Scrubber) restoreRange(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange,
) error {
	failedRanges, err := store.ListFailedRanges(keyRange)
	if err != nil {
		return err
	}
	// A write can also fail on a key next to a failed block. It has then stopped the copy already.
	report := &clusterpb.StoreReport{}
	if local.FillReport(nil, report); len(failedRanges) == 0 || report.WaitingForFile {
		failedRanges = keyrange.Set{keyRange}
	}
	var firstErr error
	var start []byte
	followsUnreadableKey := false
	for _, failed := range failedRanges {
		for start = selectHigherKey(start, failed.Start); bytes.Compare(start, failed.End) < 0; {
			piece, err := &clusterpb.KeyRange{Start: start, End: keyRange.End}, error(nil)
			if firstErr == nil && !bytes.Equal(start, keyRange.Start) {
				// If the first failed block can be replaced, one piece replaces the keys before it too.
				piece, err = keyRange, s.checkRangeIsExportable(ctx, local, store, failed)
			}
			var end []byte
			if err == nil {
				end, err = s.restorePieceFromAnyCopy(ctx, local, store, piece)
			}
			unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err)
			if isUnreadable {
				end, firstErr = unreadable.NextKey, cmp.Or(firstErr, err)
			} else if err != nil || !followsUnreadableKey {
				return err
			}
			start, followsUnreadableKey = selectHigherKey(start, end), isUnreadable
		}
	}
	return firstErr
}

func selectHigherKey(a, b []byte) []byte { return slices.MaxFunc([][]byte{a, b}, bytes.Compare) }

// checkRangeIsExportable returns nil if some copy can export the start of keyRange.
func (s *Scrubber) checkRangeIsExportable(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange,
) error {
	restore := store.NewRestore(keyRange)
	defer restore.Close()
	return s.fetchMissingRanges(ctx, local, restore, &olderCopies{isAllowed: true})
}

// restorePieceFromAnyCopy is restorePiece, which it repeats without the older copies if their chunks do not apply.
func (s *Scrubber) restorePieceFromAnyCopy(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange,
) (end []byte, _ error) {
	older := &olderCopies{isAllowed: true}
	end, err := s.restorePiece(ctx, local, store, keyRange, older)
	if err != nil && older.isUsed {
		end, err = s.restorePiece(ctx, local, store, keyRange, &olderCopies{})
	}
	if err == nil {
		s.restoredRangeCount.Add(1)
		local.getLogger().Info("a damaged key range was replaced")
		notify.Wake(s.wakeRestores) // The next piece follows at once.
	}
	return end, err
}

// restorePiece replaces the start of keyRange, and returns the end of that piece.
func (s *Scrubber) restorePiece(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange, older *olderCopies,
) (end []byte, _ error) {
	restore := store.NewRestore(keyRange)
	defer restore.Close()
	if err := s.fetchMissingRanges(ctx, local, restore, older); err != nil {
		return nil, err
	}
	// This returns early if the damage keeps the copy from applying a write. A replay then brings it to that index.
	_ = local.Read(ctx, restore.GetMaxIndex(), func(move.Store) error { return nil })
	return restore.GetEnd(), local.RunTask(ctx, store, func(stopServing func()) error {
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
