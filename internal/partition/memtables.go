package partition

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

const (
	reclaimInterval = time.Second
	// idleIntervalCount is the number of intervals without a mutation that make a store idle.
	idleIntervalCount = 3
	// baseMemtableBytes is what Pebble allocates for a store that it has just opened. It cannot be
	// freed, so it counts against no limit.
	baseMemtableBytes = 256 << 10
	// maxStoreCount is the number of stores above which their base memtables shrink the block cache.
	maxStoreCount = 4096
)

// memtableUsage is the reclaimer's record of one store. Only the reclaimer accesses it.
type memtableUsage struct {
	// sizeBytes excludes baseMemtableBytes.
	sizeBytes         int64
	sequence          uint64
	idleIntervalCount int
}

// reserveUnusedCacheLocked withholds the cache capacity that is meant for the base memtables of
// stores that are not open.
func (e *Engine) reserveUnusedCacheLocked() {
	e.releaseUnusedCache()
	e.releaseUnusedCache = e.blockCache.Reserve(max(maxStoreCount-len(e.stores), 0) * baseMemtableBytes)
}

func (e *Engine) runMemtableReclaimer(ctx context.Context) {
	ticker := time.NewTicker(reclaimInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			e.reclaimMemtables()
		}
	}
}

// reclaimMemtables enforces the node-wide memtable limit. Pebble never shrinks the memtables of a
// database, even when they are empty, so the only way to free them is to reopen it. Idle stores
// are reopened above the limit; a store that is being written only above twice the limit.
func (e *Engine) reclaimMemtables() {
	stores := e.listStores()
	var totalBytes int64
	for _, store := range stores {
		store.updateMemtableUsage()
		totalBytes += store.memtables.sizeBytes
	}
	slices.SortFunc(stores, func(a, b *Store) int {
		return cmp.Or(cmp.Compare(b.memtables.idleIntervalCount, a.memtables.idleIntervalCount),
			cmp.Compare(b.memtables.sizeBytes, a.memtables.sizeBytes))
	})
	for _, store := range stores {
		usage, limitBytes := &store.memtables, e.memtableLimitBytes
		if usage.idleIntervalCount < idleIntervalCount {
			limitBytes *= 2
		}
		if totalBytes <= limitBytes || usage.sizeBytes == 0 {
			continue
		}
		isReopened, err := store.tryReopen()
		if err != nil && !errors.Is(err, ErrClosed) {
			store.logger.Warn("freeing memtables failed", "error", err)
		}
		if isReopened {
			totalBytes -= usage.sizeBytes
			usage.sizeBytes = 0
		}
	}
}

func (s *Store) updateMemtableUsage() {
	usage := &s.memtables
	if sequence := s.sequence.Load(); sequence != usage.sequence {
		usage.sequence, usage.idleIntervalCount = sequence, 0
	} else {
		usage.idleIntervalCount++
	}
	// Metrics takes the database mutex, so it is not called for stores that cannot have grown.
	if usage.idleIntervalCount > idleIntervalCount || usage.sequence == 0 || s.acquire() != nil {
		return
	}
	defer s.release()
	memtables := s.database.Metrics().MemTable
	usage.sizeBytes = max(int64(memtables.Size+memtables.ZombieSize)-baseMemtableBytes, 0)
}

// tryReopen flushes, closes and opens the database, unless it is in use or compacting.
func (s *Store) tryReopen() (isReopened bool, err error) {
	if err := s.Flush(); err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.database == nil || s.referenceCount > 0 || s.database.Metrics().Compact.NumInProgress > 0 {
		return false, nil
	}
	if err := s.flushDatabase(); err != nil {
		return false, err
	}
	closeErr := s.database.Close()
	s.database = nil // If openDatabase fails, the next acquire retries it.
	return true, errors.Join(closeErr, s.openDatabase())
}
