package storecopy

import (
	"context"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// task is a mutation that another goroutine asks the copy's own to make between two commands.
type task struct {
	store  *partition.Store
	mutate func() error
	result chan error
}

// runTask runs mutate on the copy's goroutine, provided that store is still its usable store. One goroutine at a
// time may call it. mutate has either returned or will never run when runTask returns.
func (c *StoreReplica) runTask(ctx context.Context, store *partition.Store, mutate func() error) error {
	pending := &task{store: store, mutate: mutate, result: make(chan error, 1)}
	c.pendingTask.Store(pending)
	notify.Wake(c.wake)
	_ = c.changed.WaitUntil(ctx, func() bool { return c.pendingTask.Load() != pending || c.GetStore() != store })
	if c.pendingTask.CompareAndSwap(pending, nil) {
		return c.newUnavailableError()
	}
	return <-pending.result
}

// runPendingTask reports whether there was a task.
func (c *StoreReplica) runPendingTask(store *partition.Store) bool {
	pending := c.pendingTask.Swap(nil)
	if pending == nil {
		return false
	}
	defer c.changed.Broadcast()
	if pending.store == store {
		pending.result <- pending.mutate()
	} else {
		pending.result <- c.newUnavailableError()
	}
	return true
}
