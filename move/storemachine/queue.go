package storemachine

import (
	"cmp"
	"errors"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// entryOverheadBytes approximates the memory of a decoded command beyond its encoding.
const entryOverheadBytes = 256

// ErrResultUnavailable means that a write is committed, but this replica cannot tell its result.
var ErrResultUnavailable = errors.New("the write is committed, but this replica's copy is lagging or removed")

// WriteResult is the outcome of a write.
type WriteResult struct {
	// Applied is false if the write's condition was not met.
	Applied bool
	// Version is the partition's version after the write.
	Version uint64
	// Position is the end of the result table, for the ID of a later write.
	Position uint64
	// IsStale is true if the write did not apply because its ID's position is outside the result table.
	IsStale bool
	// Bounds is that of the store, to whose keys Position belongs. Nobody may modify it.
	Bounds *messagepb.RangeBounds
}

// Entry is a committed command for one store.
type Entry struct {
	Index uint64
	// Command is nil if the host saves its memory, and reads it from the log again.
	Command   *clusterpb.Command
	SizeBytes int32
	// RetainChanges selects the larger change index limit for a move, and HoldsChanges for a backup.
	RetainChanges, HoldsChanges bool
	// Done, if set, receives the result of a write once. It must not block or call the machine.
	Done func(WriteResult, error)
}

func (e *Entry) getMemoryBytes() int64 {
	if e.Command == nil {
		return 0
	}
	elementCount := len(e.Command.GetWrite().GetMutations()) + len(e.Command.GetWrite().GetBatchConditions())
	return int64(e.SizeBytes) + entryOverheadBytes + int64(elementCount)*messagepb.DecodedElementBytes
}

// Enqueue appends the store's next command. durableIndex is the store's, or 0 if it is not usable.
func (m *Machine) Enqueue(entry Entry, durableIndex uint64) {
	if durableIndex > 0 && durableIndex >= m.lastIndex {
		m.flushedIndex = entry.Index - 1
	}
	m.queue, m.lastIndex = append(m.queue, entry), entry.Index
	m.queuedBytes += entry.getMemoryBytes()
}

// SetCommand supplies the command at index, for a LoadCommands step.
func (m *Machine) SetCommand(index uint64, command *clusterpb.Command) {
	if position, isQueued := findEntry(m.queue, index); isQueued && m.queue[position].Command == nil {
		m.queue[position].Command = command
		m.queuedBytes += m.queue[position].getMemoryBytes()
	}
}

func findEntry(entries []Entry, index uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(entries, index, func(entry Entry, index uint64) int {
		return cmp.Compare(entry.Index, index)
	})
}

// CompleteWrites ends an ApplyWrites step with one result for each of its entries. A disputed copy withholds
// them, because a result is a read: it tells whether a condition was met.
func (m *Machine) CompleteWrites(entries []Entry, results []WriteResult) {
	m.removeEntries(entries[len(entries)-1].Index, func(index uint64) (WriteResult, error) {
		if position, isApplied := findEntry(entries, index); isApplied && !m.IsDisputed() {
			return results[position], nil
		}
		return WriteResult{}, ErrResultUnavailable
	})
}

// removeEntries removes the entries through index and completes their writes. Without getResult, none has a result.
func (m *Machine) removeEntries(index uint64, getResult func(index uint64) (WriteResult, error)) {
	count := 0
	for ; count < len(m.queue) && m.queue[count].Index <= index; count++ {
		entry := &m.queue[count]
		if entry.Index > m.requiredIndex {
			m.requiredIndex = entry.Index
			m.removed.appendEntry(entry)
		}
		m.queuedBytes -= entry.getMemoryBytes()
		if entry.Done != nil && getResult != nil {
			entry.Done(getResult(entry.Index))
		} else if entry.Done != nil {
			entry.Done(WriteResult{}, ErrResultUnavailable)
		}
	}
	clear(m.queue[:count])
	m.queue = m.queue[count:]
}

// RemoveAppliedCommands removes the queued commands through appliedIndex, which the store has applied or its repair
// is expected to reach. GetNextStep does so too, and queues them again if the store turns out to lack them.
func (m *Machine) RemoveAppliedCommands(appliedIndex uint64) { m.removeEntries(appliedIndex, nil) }

// DropCommands removes the commands through lastIndex unapplied. If the store lacks one, it is repaired.
func (m *Machine) DropCommands(lastIndex uint64) {
	m.removeEntries(lastIndex, nil)
	m.requiredIndex, m.lastIndex = max(m.requiredIndex, lastIndex), max(m.lastIndex, lastIndex)
	m.removed.endIndex = m.requiredIndex
	m.ForgetCommands(lastIndex)
}

// SkipMissedCommands records that the store has commands through lastIndex. If the queue did not receive them
// all, none of its entries is of use.
func (m *Machine) SkipMissedCommands(lastIndex uint64) {
	if lastIndex > m.lastIndex {
		m.DropCommands(lastIndex)
	}
	m.ForgetCommands(lastIndex)
}

// ReleaseWriters ends the wait of every queued write, because a repair may replace its application.
func (m *Machine) ReleaseWriters() {
	for position := range m.queue {
		if entry := &m.queue[position]; entry.Done != nil {
			entry.Done(WriteResult{}, ErrResultUnavailable)
			entry.Done = nil
		}
	}
}

// ListFirstEntries returns a copy of the first maxCount queued entries.
func (m *Machine) ListFirstEntries(maxCount int) []Entry {
	return slices.Clone(m.queue[:min(len(m.queue), maxCount)])
}

// GetRequiredIndex returns the applied index from which the queue can continue.
func (m *Machine) GetRequiredIndex() uint64 { return m.requiredIndex }

// GetLastIndex returns the index of the store's last known command.
func (m *Machine) GetLastIndex() uint64 { return m.lastIndex }

// GetQueuedBytes returns the memory of the queued commands.
func (m *Machine) GetQueuedBytes() int64 { return m.queuedBytes }
