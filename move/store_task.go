package move

import (
	"context"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	// queueTimeout is how long ListCommands waits for the commands that a peer has applied already.
	queueTimeout      = 5 * time.Second
	queuePollInterval = 10 * time.Millisecond
)

// task is a mutation that another goroutine asks the copy's own to make between two commands.
type task struct {
	store  Store
	mutate func(stopServing func()) error
	result chan error
}

// RunTask runs mutate on the copy's goroutine, provided that store is still its usable store. mutate has either
// returned or will never run when RunTask returns.
//
// It lets a host restore damaged records. mutate must call stopServing before it changes what a read would return.
// The copy serves again if the store is then not under repair, and otherwise once a repair has ended.
func (c *StoreReplica) RunTask(ctx context.Context, store Store, mutate func(stopServing func()) error) error {
	c.taskMutex.Lock()
	defer c.taskMutex.Unlock()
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
func (c *StoreReplica) runPendingTask(store Store) bool {
	pending := c.pendingTask.Swap(nil)
	if pending == nil {
		return false
	}
	defer c.changed.Broadcast()
	if pending.store != store {
		pending.result <- c.newUnavailableError()
	} else if err := c.recordTerm(store); err != nil {
		pending.result <- err
	} else {
		pending.result <- pending.mutate(c.stopServing)
	}
	return true
}

// ListCommands returns the store's commands in (after, through], for a task that replays them itself.
func (c *StoreReplica) ListCommands(after, through uint64) (entries []storemachine.Entry, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, queueTimeout)
	defer cancel()
	for {
		var isComplete bool
		c.withMachine(func(machine *storemachine.Machine) { entries, isComplete = machine.ListEntries(after, through) })
		if isComplete {
			return entries, nil
		}
		if notify.Sleep(ctx, queuePollInterval) != nil {
			return nil, fmt.Errorf("the log lacks commands through index %d", through)
		}
	}
}
