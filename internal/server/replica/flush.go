package replica

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	flushRetryDelay = time.Second
	// stalledFlushTimeout is the age at which an unfinished flush counts as a fault of the replica. Pebble
	// blocks every write to a store whose memtables are full.
	stalledFlushTimeout = 20 * time.Second
)

// flushRequest is a truncation point whose flush has not succeeded yet. requestedAt can be much later than the
// truncation point, because a store that is created after the point lowers the durable index.
type flushRequest struct {
	index       uint64
	requestedAt time.Time
}

// flushStores starts to flush the stores through the latest truncation point, unless a flush is running. It
// waits for truncationInterval at most, because Pebble can neither cancel a flush nor time it out.
func (t *truncator) flushStores(ctx context.Context) {
	r, latest := t.replica, t.latest
	if t.flushDone == nil {
		r.unflushed.CompareAndSwap(nil, &flushRequest{index: latest.index, requestedAt: time.Now()})
		done := make(chan struct{})
		t.flushDone = done
		go func() {
			defer close(done)
			if err := r.moves.Flush(ctx, latest.index, latest.lastIndexes); err == nil {
				// The durable index stays below the point while a later store has not been flushed, which is no fault.
				r.unflushed.Store(nil)
			} else if ctx.Err() == nil {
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
