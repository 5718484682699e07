package move

import (
	"cmp"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	// Past these limits a queue keeps only a command's index, and reads it from the log again.
	defaultMaxQueuedBytes = 128 << 20
	maxLaggingQueuedBytes = 8 << 20
)

// withMachine calls use with the copy's machine locked, and publishes what others read without the lock.
func (c *StoreReplica) withMachine(use func(machine *storemachine.Machine)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousBytes := c.machine.GetQueuedBytes()
	use(c.machine)
	if addedBytes := c.machine.GetQueuedBytes() - previousBytes; addedBytes != 0 {
		c.replica.queuedBytes.Add(addedBytes)
	}
	c.isDisputed.Store(c.machine.IsDisputed())
}

func (c *StoreReplica) enqueueEntry(entry storemachine.Entry) {
	c.withMachine(func(machine *storemachine.Machine) {
		if c.replica.queuedBytes.Load() > cmp.Or(c.replica.config.MaxQueuedBytes, defaultMaxQueuedBytes) ||
			c.isUnreliable() && machine.GetQueuedBytes() > maxLaggingQueuedBytes {
			entry.Command = nil
		}
		var durableIndex uint64
		if store := c.GetStore(); store != nil {
			durableIndex = store.GetDurableIndex()
		}
		machine.Enqueue(entry, durableIndex)
	})
	notify.Wake(c.wake)
}

// dropCommands removes the commands through lastIndex unapplied. If the store lacks one, it is repaired.
func (c *StoreReplica) dropCommands(lastIndex uint64) {
	c.withMachine(func(machine *storemachine.Machine) { machine.DropCommands(lastIndex) })
	notify.Wake(c.wake)
}

func (c *StoreReplica) skipMissedCommands(lastIndex uint64) {
	c.withMachine(func(machine *storemachine.Machine) { machine.SkipMissedCommands(lastIndex) })
	notify.Wake(c.wake)
}

func (c *StoreReplica) getRequiredIndex() (index uint64) {
	c.withMachine(func(machine *storemachine.Machine) { index = machine.GetRequiredIndex() })
	return index
}

// areCommandsTruncated reports whether the log holds none of the store's commands.
func (c *StoreReplica) areCommandsTruncated() (areTruncated bool) {
	c.withMachine(func(machine *storemachine.Machine) { areTruncated = machine.GetLastIndex() <= c.truncatedIndex.Load() })
	return areTruncated
}

// isIdle reports whether no known command can need an old staged file. A repair replaces the queued
// commands, and could not stage its own files if theirs filled the staging area.
func (c *StoreReplica) isIdle() (isIdle bool) {
	c.withMachine(func(machine *storemachine.Machine) {
		isIdle = c.isRepairing.Load() || machine.IsIdle() && c.GetStore() != nil
	})
	return isIdle
}

// getProgress returns the log indexes, at most enqueuedIndex, through which the copy has applied
// and has flushed its commands.
func (c *StoreReplica) getProgress(enqueuedIndex uint64) (appliedIndex, durableIndex uint64) {
	c.withMachine(func(machine *storemachine.Machine) {
		if store := c.GetStore(); store != nil {
			state := store.GetState()
			appliedIndex, durableIndex = machine.GetProgress(state.AppliedIndex, store.GetDurableIndex(), enqueuedIndex)
		}
	})
	return appliedIndex, durableIndex
}
