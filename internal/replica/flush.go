package replica

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/internal/notify"
)

const (
	flushRetryDelay = time.Second
	// stalledFlushTimeout is how long a leader waits for a flush that another voter has completed. Pebble
	// blocks every write to a store whose memtables are full.
	stalledFlushTimeout = 20 * time.Second
)

// flushStores starts to flush the stores through the latest checkpoint, unless a flush is running. It
// waits for truncationInterval at most, because Pebble can neither cancel a flush nor time it out.
func (t *truncator) flushStores(ctx context.Context) {
	r, latest := t.replica, t.latest
	r.unflushed.CompareAndSwap(nil, &latest)
	if t.flushDone == nil {
		done := make(chan struct{})
		t.flushDone = done
		go func() {
			defer close(done)
			if err := r.copies.Flush(ctx, latest.index, latest.lastIndexes); err != nil && ctx.Err() == nil {
				r.logger.Error("flushing the stores failed, and will be retried", "error", err)
				_ = notify.Sleep(ctx, flushRetryDelay)
			}
		}()
	}
	select {
	case <-t.flushDone:
		t.flushDone = nil
	case <-time.After(truncationInterval):
	}
}
