package storecopy

import (
	"errors"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/notify"
	"github.com/porchester-graph/bulkmover/internal/partition"
)

const (
	// Past these limits a queue keeps only a command's index, and reads it from the log again.
	maxQueuedBytes        = 128 << 20
	maxLaggingQueuedBytes = 8 << 20
	// entryOverheadBytes approximates the memory of a decoded command beyond its encoding.
	entryOverheadBytes = 256

	maxApplyBatchEntries = 1024
	maxApplyBatchBytes   = 4 << 20
)

// ErrResultUnavailable means that a write is committed, but this replica does not apply it.
var ErrResultUnavailable = errors.New("the write is committed, but this replica's copy was repaired or removed before it applied")

// Entry is a committed command for one store.
type Entry struct {
	Index     uint64
	Command   *clusterpb.Command
	SizeBytes int32
	// RetainChanges selects the larger change index limit.
	RetainChanges bool
	// Done, if set, receives the result of a write. It must not block.
	Done func(partition.WriteResult, error)
}

func (e *Entry) getMemoryBytes() int64 {
	if e.Command == nil {
		return 0
	}
	return int64(e.SizeBytes) + entryOverheadBytes
}

func (c *Copy) enqueueEntry(entry Entry) {
	c.mutex.Lock()
	if c.set.queuedBytes.Load() > maxQueuedBytes || c.IsLagging() && c.queuedBytes > maxLaggingQueuedBytes {
		entry.Command = nil
	}
	if store := c.GetStore(); store != nil && store.GetDurableIndex() >= c.lastIndex {
		c.flushedIndex = entry.Index - 1
	}
	c.queue, c.lastIndex = append(c.queue, entry), entry.Index
	c.addQueuedBytesLocked(entry.getMemoryBytes())
	c.mutex.Unlock()
	notify.Wake(c.wake)
}

func (c *Copy) addQueuedBytesLocked(byteCount int64) {
	c.queuedBytes += byteCount
	c.set.queuedBytes.Add(byteCount)
}

// peekEntries returns a copy of the first entries after appliedIndex. It returns none if the queue
// does not continue from appliedIndex.
func (c *Copy) peekEntries(appliedIndex uint64) []Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if appliedIndex < c.requiredIndex {
		return nil
	}
	c.removeEntriesLocked(appliedIndex, nil)
	c.takeSampleLocked()
	count, sizeBytes := 0, 0
	for ; count < len(c.queue) && count < maxApplyBatchEntries && sizeBytes < maxApplyBatchBytes; count++ {
		if count > 0 && c.queue[count-1].Index == c.sampleIndex {
			break
		}
		sizeBytes += int(c.queue[count].SizeBytes)
	}
	return slices.Clone(c.queue[:count])
}

// removeEntriesLocked removes the entries through index and completes their writes. results maps
// an index to the result of its write.
func (c *Copy) removeEntriesLocked(index uint64, results map[uint64]partition.WriteResult) {
	count := 0
	for ; count < len(c.queue) && c.queue[count].Index <= index; count++ {
		entry := &c.queue[count]
		c.requiredIndex = max(c.requiredIndex, entry.Index)
		c.addQueuedBytesLocked(-entry.getMemoryBytes())
		if result, isApplied := results[entry.Index]; entry.Done != nil && isApplied {
			entry.Done(result, nil)
		} else if entry.Done != nil {
			entry.Done(result, ErrResultUnavailable)
		}
	}
	clear(c.queue[:count])
	c.queue = c.queue[count:]
}

// dropCommands removes the commands through lastIndex unapplied. If the store lacks one, it is
// repaired.
func (c *Copy) dropCommands(lastIndex uint64) {
	c.mutex.Lock()
	c.removeEntriesLocked(lastIndex, nil)
	c.requiredIndex, c.lastIndex = max(c.requiredIndex, lastIndex), max(c.lastIndex, lastIndex)
	c.mutex.Unlock()
	notify.Wake(c.wake)
}

// skipMissedCommands records that the store has commands through lastIndex. If the queue did not
// receive them all, none of its entries is of use.
func (c *Copy) skipMissedCommands(lastIndex uint64) {
	c.mutex.Lock()
	hasMissed := lastIndex > c.lastIndex
	c.mutex.Unlock()
	if hasMissed {
		c.dropCommands(lastIndex)
	}
}

// releaseWriters ends the wait of every queued write, because a repair may replace its application.
func (c *Copy) releaseWriters() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.queue {
		if entry := &c.queue[index]; entry.Done != nil {
			entry.Done(partition.WriteResult{}, ErrResultUnavailable)
			entry.Done = nil
		}
	}
}

func (c *Copy) getRequiredIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requiredIndex
}

// isIdle reports whether no known command can need an old staged file. A repair replaces the queued
// commands, and could not stage its own files if theirs filled the staging area.
func (c *Copy) isIdle() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isRepairing.Load() || len(c.queue) == 0 && len(c.unflushedFiles) == 0 && c.GetStore() != nil
}

// getProgress returns the log indexes, at most enqueuedIndex, through which the copy has applied
// and has flushed its commands.
func (c *Copy) getProgress(enqueuedIndex uint64) (appliedIndex, durableIndex uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	store := c.GetStore()
	if store == nil {
		return 0, 0
	}
	appliedIndex, durableIndex = store.GetState().AppliedIndex, store.GetDurableIndex()
	switch {
	case appliedIndex >= c.lastIndex:
		appliedIndex = enqueuedIndex
	case appliedIndex >= c.requiredIndex:
		appliedIndex = max(appliedIndex, c.queue[0].Index-1)
	}
	if durableIndex >= c.lastIndex {
		durableIndex = enqueuedIndex
	}
	return min(appliedIndex, enqueuedIndex), min(max(durableIndex, c.flushedIndex), enqueuedIndex)
}
