package storecopy

import (
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// releaseDurableFiles lets staging delete the files of the commands that store has made durable.
func (c *StoreReplica) releaseDurableFiles(store *partition.Store) {
	c.withMachine(func(machine *storemachine.Machine) {
		for _, file := range machine.ReleaseDurableFiles(store.GetDurableIndex()) {
			c.set.config.Staging.MarkApplied(c.id, file)
		}
	})
}

// flushAppliedFiles flushes the store if a file that it applied more than timeout ago is not durable yet.
func (c *StoreReplica) flushAppliedFiles(store *partition.Store, timeout time.Duration) {
	c.releaseDurableFiles(store)
	var isDue bool
	c.withMachine(func(machine *storemachine.Machine) { isDue = machine.IsFlushDue(time.Now(), timeout) })
	if !isDue {
		return
	}
	if err := store.Flush(); err != nil && !errors.Is(err, partition.ErrClosed) {
		c.logger.Error("flushing the applied change batches failed", "error", err)
	}
	c.releaseDurableFiles(store)
}
