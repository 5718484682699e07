package storecopy

import (
	"context"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	// queueTimeout is how long a stopped copy waits for the commands that a peer has applied already.
	queueTimeout      = 5 * time.Second
	queuePollInterval = 10 * time.Millisecond
)

// waitForEntries returns the store's commands in (after, through], or false if the queue does not hold them all
// within queueTimeout.
func (c *StoreReplica) waitForEntries(
	ctx context.Context, after, through uint64,
) (entries []storemachine.Entry, isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	for {
		c.withMachine(func(machine *storemachine.Machine) { entries, isComplete = machine.ListEntries(after, through) })
		if isComplete || notify.Sleep(ctx, queuePollInterval) != nil {
			return entries, isComplete
		}
	}
}

// replayEntries ends the repair that restore has begun, from this replica's own log.
func (c *StoreReplica) replayEntries(store *partition.Store, restore *partition.Restore) error {
	entries, isComplete := c.waitForEntries(c.ctx, store.GetState().AppliedIndex, restore.GetMaxIndex())
	if !isComplete {
		return fmt.Errorf("the log lacks commands through index %d", restore.GetMaxIndex())
	}
	for _, entry := range entries {
		command := entry.Command
		if command == nil {
			var err error
			if command, err = c.set.group.ReadCommand(entry.Index); err != nil {
				return err
			}
		}
		if command.GetVerifyPartition() != nil {
			continue
		}
		if command.GetWrite() == nil {
			return fmt.Errorf("the command at index %d is no write", entry.Index)
		}
		if err := restore.ReplayWrite(
			partition.IndexedWrite{Index: entry.Index, Write: command.GetWrite()},
		); err != nil {
			return err
		}
	}
	return restore.FinishReplay()
}
