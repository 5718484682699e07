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
	peerCallTimeout         = time.Second
	rangeRepairPollInterval = 100 * time.Millisecond
	// rangeRepairExportTimeout covers the export of one chunk at the lowest pacing rate.
	rangeRepairExportTimeout = time.Minute
	// The delay after a failed range repair doubles up to maxRangeRepairBackoff.
	maxRangeRepairBackoff = 10 * time.Second
	// A store's range repairs count as failing once that delay has reached failingRangeRepairBackoff.
	failingRangeRepairBackoff = 5 * time.Second
	// maxRangeRepairChunkCount bounds the temporary files of a range repair, and the rewriting that delays the store's queue. A
	// table of an upper level can span the whole partition, so its range is replaced in pieces of this many chunks.
	maxRangeRepairChunkCount = 16
)

// RunRangeRepairs replaces the damaged key ranges of each copy until ctx ends, whichever read has found them.
func (s *Scrubber) RunRangeRepairs(ctx context.Context) error {
	type retry struct {
		at      time.Time
		backoff time.Duration
	}
	retries := map[uint64]retry{}
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { s.runObsoleteChecks(ctx) })
	for ; ctx.Err() == nil; _ = notify.WaitForNextPoll(ctx, s.wakeRangeRepairs, rangeRepairPollInterval) {
		previousRetries := retries
		retries = map[uint64]retry{}
		for _, local := range s.listCopies() {
			store := partition.GetUsable(local.StoreReplica)
			if store == nil || local.IsDisputed() {
				continue
			}
			previous := previousRetries[local.GetID()]
			store.SetRangeRepairFailing(previous.backoff >= failingRangeRepairBackoff)
			if store.GetDamagedTableCount() == 0 {
				local.removeUnlistedFiles(store)
				local.trimChangeIndex(ctx, store)
				continue
			}
			if time.Now().Before(previous.at) {
				retries[local.GetID()] = previous
			} else if err := s.repairStore(ctx, local, store); err != nil && ctx.Err() == nil {
				backoff := min(max(2*previous.backoff, rangeRepairPollInterval), maxRangeRepairBackoff)
				retries[local.GetID()] = retry{at: time.Now().Add(backoff), backoff: backoff}
				local.getLogger().Error("restoring a damaged key range failed, and will be retried", "error", err)
			}
		}
	}
	return nil
}

// repairStore tries once to replace each damaged part of store.
func (s *Scrubber) repairStore(ctx context.Context, local storeCopy, store *partition.Store) error {
	damage, err := store.ListDamage()
	if err != nil {
		return err
	}
	var errs []error
	initialCount := s.repairedRangeCount.Load()
	if damage.IncludesMetadata {
		if err := s.repairMetadata(ctx, local, store); err != nil {
			errs = append(errs, err)
		} else {
			s.repairedRangeCount.Add(1)
		}
	}
	if len(damage.Ranges) > 0 && s.mustPostponeRangeRepair(ctx, local) {
		damage.Ranges, errs = nil, append(errs, errRangeRepairPostponed)
	}
	for _, keyRange := range damage.Ranges {
		if partition.GetUsable(local.StoreReplica) != store {
			break // A repair follows the previous restore.
		}
		if err := s.repairRange(ctx, local, store, keyRange); err != nil {
			errs = append(errs, fmt.Errorf("key range [%q, %q): %w", keyRange.Start, keyRange.End, err))
		}
	}
	_, err = store.ListDamage() // It forgets the tables that were replaced.
	notify.Wake(s.wakeScrub)
	if s.repairedRangeCount.Load() != initialCount {
		return nil // The parts that failed must not delay the next piece of the others.
	}
	err = errors.Join(append(errs, err)...)
	if _, isUnreadable := errors.AsType[*move.UnreadableKeyError](err); isUnreadable {
		s.requestObsoleteCheck(local)
	}
	return err
}

// repairRange replaces the pieces of keyRange that lie between keys which no copy can export, or else its first piece.
// ListDamage then returns the rest.
//
// A range repair stops the copy from serving until its rescan has ended. So nothing is replaced while keyRange has failed
// blocks and no copy can export a key of any: the copy can read the other records of keyRange without a range repair.
func (s *Scrubber) repairRange(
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
				end, err = s.repairPieceFromAnyCopy(ctx, local, store, piece)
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
	rangeRepair := store.NewRangeRepair(keyRange)
	defer rangeRepair.Close()
	return s.fetchMissingRanges(ctx, local, rangeRepair, &olderCopies{isAllowed: true})
}

// repairPieceFromAnyCopy is repairPiece, which it repeats without the older copies if their chunks do not apply.
func (s *Scrubber) repairPieceFromAnyCopy(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange,
) (end []byte, _ error) {
	older := &olderCopies{isAllowed: true}
	end, err := s.repairPiece(ctx, local, store, keyRange, older)
	if err != nil && older.isUsed {
		end, err = s.repairPiece(ctx, local, store, keyRange, &olderCopies{})
	}
	if err == nil {
		s.repairedRangeCount.Add(1)
		local.getLogger().Info("a damaged key range was replaced")
		notify.Wake(s.wakeRangeRepairs) // The next piece follows at once.
	}
	return end, err
}

// repairPiece replaces the start of keyRange, and returns the end of that piece.
func (s *Scrubber) repairPiece(
	ctx context.Context, local storeCopy, store *partition.Store, keyRange *clusterpb.KeyRange, older *olderCopies,
) (end []byte, _ error) {
	rangeRepair := store.NewRangeRepair(keyRange)
	defer rangeRepair.Close()
	if err := s.fetchMissingRanges(ctx, local, rangeRepair, older); err != nil {
		return nil, err
	}
	// This returns early if the damage keeps the copy from applying a write. A replay then brings it to that index.
	_ = local.Read(ctx, rangeRepair.GetMaxIndex(), func(move.Store) error { return nil })
	return rangeRepair.GetEnd(), local.RunTask(ctx, store, func(stopServing func()) error {
		if !rangeRepair.NeedsRepair() {
			return rangeRepair.Apply()
		}
		stopServing()
		if err := rangeRepair.Apply(); err != nil {
			return err
		}
		if err := local.replayEntries(store, rangeRepair); err != nil {
			local.getLogger().Info("the log cannot bring the copy to its restored range; a repair does", "error", err)
		}
		return nil
	})
}
