package partition

import "context"

// WithholdCache lowers the capacity of the block cache by byteCount until release is called.
func (e *Engine) WithholdCache(byteCount int64) (release func()) {
	return e.blockCache.Reserve(int(byteCount))
}

// PauseBlockReads makes every read of an uncached block wait until resume is called. If ctx ends before the reads
// in progress do, it pauses nothing.
func (e *Engine) PauseBlockReads(ctx context.Context) (resume func()) {
	capacity := e.blockReads.Stats().Capacity
	if e.blockReads.Acquire(ctx, capacity) != nil {
		return func() {}
	}
	return func() { e.blockReads.Release(capacity) }
}

// CountBlockReads returns the number of uncached blocks that are being read.
func (e *Engine) CountBlockReads() int { return int(e.blockReads.Stats().Outstanding) }
