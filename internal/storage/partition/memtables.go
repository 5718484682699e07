package partition

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// The memtables of all stores share one limit. Above it, the reclaimer shrinks those of the stores that were written
// least recently. Above twice the limit, a store whose memtables grow shrinks them before its write returns, so that
// writes cannot outrun the reclaimer. Reads wait for neither. See journal/memtable-shrinking.md.
const (
	reclaimInterval = time.Second
	// maxConcurrentShrinks is a disk queue depth: each shrink mostly waits for the syncs of its flush.
	maxConcurrentShrinks = 8
	// baseMemtableBytes is what a store holds once it is opened or shrunk. It counts against no limit.
	baseMemtableBytes = 256 << 10
	// maxStoreCount is the number of stores above which their base memtables shrink the block cache.
	maxStoreCount = 4096
)

// memtableUsage describes the memtables of one store.
type memtableUsage struct {
	// allocatedBytes is the database's own counter.
	allocatedBytes *atomic.Int64
	// Pebble keeps a batch that is too large for a memtable in the Go heap, outside that counter. largeBatchBytes is
	// the size of those batches. It includes those of the running flush, and of the last one; see recordFlushEnd.
	largeBatchBytes, flushingBatchBytes, flushedBatchBytes atomic.Int64
	// reallocateQueue is the database's newQueueReallocator.
	reallocateQueue func()
	// bytesAfterLastWrite is what getExcessBytes returned then. Only the mutator accesses it.
	bytesAfterLastWrite int64
	lastWriteUnixNano   atomic.Int64
	// isReclaiming is set while the reclaimer shrinks the memtables.
	isReclaiming atomic.Bool
}

// getExcessBytes returns the bytes that count against the limit.
func (u *memtableUsage) getExcessBytes() int64 {
	return max(u.allocatedBytes.Load()-baseMemtableBytes, 0) + u.largeBatchBytes.Load()
}

// countLargeBatch calls commit, and counts batch if Pebble then keeps its memory, which leaves the batch empty.
func (u *memtableUsage) countLargeBatch(batch *pebble.Batch, commit func(*pebble.Batch) error) error {
	const indexBytesPerKey = 16
	sizeBytes := int64(cap(batch.Repr())) + indexBytesPerKey*int64(batch.Count())
	err := commit(batch)
	if batch.Empty() {
		u.largeBatchBytes.Add(sizeBytes)
	}
	return err
}

// recordFlushEnd must run under the database's mutex. The array of Pebble's queue keeps flushed batches reachable, and
// readers share that array. A new one replaces it now, and the next flush gives the readers that one.
func (u *memtableUsage) recordFlushEnd() {
	flushedBytes := u.flushingBatchBytes.Swap(0)
	u.largeBatchBytes.Add(-u.flushedBatchBytes.Swap(flushedBytes))
	if flushedBytes > 0 {
		u.reallocateQueue()
	}
}

func (u *memtableUsage) recordFlushBegin(pebble.FlushInfo) {
	u.flushingBatchBytes.Store(u.largeBatchBytes.Load() - u.flushedBatchBytes.Load())
}

// reserveUnusedCacheLocked withholds the cache capacity that is meant for the base memtables of
// stores that are not open.
func (e *Engine) reserveUnusedCacheLocked() {
	e.releaseUnusedCache()
	e.releaseUnusedCache = e.blockCache.Reserve(max(maxStoreCount-len(e.stores), 0) * baseMemtableBytes)
}

func (e *Engine) sumExcessMemtableBytes() (totalBytes int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for store := range e.stores {
		totalBytes += store.memtables.getExcessBytes()
	}
	return totalBytes
}

// limitMemtables applies the engine's limit if this store's memtables have grown. The mutator calls it after each
// mutation.
func (s *Store) limitMemtables() {
	usage, engine := &s.memtables, s.engine
	usage.lastWriteUnixNano.Store(time.Now().UnixNano())
	if usage.getExcessBytes() > usage.bytesAfterLastWrite {
		totalBytes := engine.sumExcessMemtableBytes()
		if totalBytes > engine.memtableLimitBytes {
			notify.Wake(engine.reclaimerWakeup)
		}
		if totalBytes > 2*engine.memtableLimitBytes {
			s.freeMemtables()
		}
	}
	usage.bytesAfterLastWrite = usage.getExcessBytes()
}

// runMemtableReclaimer also runs periodically, because a flush allocates too, and a view delays the end of a shrink.
func (e *Engine) runMemtableReclaimer(ctx context.Context) {
	ticker := time.NewTicker(reclaimInterval)
	defer ticker.Stop()
	// A round does not wait for the previous round's shrinks, so a store whose flush hangs delays no other.
	var shrinks errgroup.Group
	shrinks.SetLimit(maxConcurrentShrinks)
	for {
		select {
		case <-ctx.Done():
			_ = shrinks.Wait() // No shrink returns an error.
			return
		case <-ticker.C:
		case <-e.reclaimerWakeup:
		}
		for _, store := range e.selectStoresToShrink() {
			store.memtables.isReclaiming.Store(true)
			shrinks.Go(func() error {
				defer store.memtables.isReclaiming.Store(false)
				store.freeMemtables()
				return nil
			})
		}
	}
}

// selectStoresToShrink returns the least recently written stores without whose memtables the rest are within the limit.
func (e *Engine) selectStoresToShrink() (selected []*Store) {
	type candidate struct {
		store                          *Store
		excessBytes, lastWriteUnixNano int64
	}
	var candidates []candidate
	var totalBytes int64
	for _, store := range e.listStores() {
		usage := &store.memtables
		if excessBytes := usage.getExcessBytes(); excessBytes > 0 && !usage.isReclaiming.Load() {
			candidates = append(candidates, candidate{store, excessBytes, usage.lastWriteUnixNano.Load()})
			totalBytes += excessBytes
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Compare(a.lastWriteUnixNano, b.lastWriteUnixNano)
	})
	for ; totalBytes > e.memtableLimitBytes; candidates = candidates[1:] {
		selected = append(selected, candidates[0].store)
		totalBytes -= candidates[0].excessBytes
	}
	return selected
}

// freeMemtables only logs a failure, because the store then keeps its data and retries the flush by itself.
func (s *Store) freeMemtables() {
	if err := s.shrinkMemtables(); err != nil && !errors.Is(err, ErrClosed) {
		s.logger.Warn("freeing memtables failed", "error", err)
	}
}

// shrinkMemtables flushes the store and reduces its memtables to baseMemtableBytes. They grow again as it is written.
// If a view pins an old memtable, that one is freed by the first flush after the view's end.
func (s *Store) shrinkMemtables() error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	// A database keeps its last flushed memtable for reuse, so it holds two.
	return s.flushLocked(func() error { return rotateMemtable(s.database, baseMemtableBytes/2) })
}
