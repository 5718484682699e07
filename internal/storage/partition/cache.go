package partition

import "github.com/cockroachdb/crlib/fifo"

// WithholdCache lowers the capacity of the block cache by byteCount until release is called.
func (e *Engine) WithholdCache(byteCount int64) (release func()) {
	return e.blockCache.Reserve(int(byteCount))
}

// YieldCache keeps blocks out of byteCount of the block cache, and replaces any previous call. Key filters may still
// use those bytes, and take them first.
func (e *Engine) YieldCache(byteCount int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.yieldedCacheBytes = byteCount
	e.reserveFilterCacheLocked()
}

// reserveFilterCacheLocked must follow each change of filterBytes or yieldedCacheBytes.
func (e *Engine) reserveFilterCacheLocked() {
	e.releaseFilterCache()
	e.releaseFilterCache = e.WithholdCache(max(e.filterBytes, e.yieldedCacheBytes))
}

// reservedBlockReadUnits are never released. A semaphore's capacity cannot be 0, so PauseBlockReads sets it to this. They also
// keep the count from falling below 0 if runBlockRead is called for a read that Pebble makes without a unit.
const reservedBlockReadUnits = 1 + maxSmallReadCount

func newBlockReadSemaphore(readCount int) *fifo.Semaphore {
	semaphore := fifo.NewSemaphore(int64(readCount) + reservedBlockReadUnits)
	semaphore.TryAcquire(reservedBlockReadUnits)
	return semaphore
}

// PauseBlockReads makes every read of an uncached block wait until resume is called, including those that are queued
// already. It does not wait for the reads in progress. Pauses must not overlap.
func (e *Engine) PauseBlockReads() (resume func()) {
	capacity := e.blockReads.Stats().Capacity
	e.blockReads.UpdateCapacity(reservedBlockReadUnits)
	return func() { e.blockReads.UpdateCapacity(capacity) }
}

// CountBlockReads returns the number of blocks that are being read from their files with a unit of blockReads. It omits
// those that are being allocated or decompressed, which occupies a core.
func (e *Engine) CountBlockReads() int { return int(e.fileReadCount.Load()) }
