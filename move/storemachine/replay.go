package storemachine

import (
	"encoding/binary"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A store that is exact at an index, together with a log that continues from that index, is a complete copy. The
// machine therefore remembers the commands that have left its queue for as long as the log holds them, and queues them
// again for a store that a repair has left at an earlier index. See journal/outdated-copies.md.

// maxReplayListBytes bounds a replayList whose log is not truncated. It holds about 5 million commands.
const maxReplayListBytes = 16 << 20

// replayList lists consecutive commands of a store, in about 3 bytes each.
type replayList struct {
	// encoded has two varints for each command in (startIndex, endIndex]: its distance from the previous one, and its size.
	encoded              []byte
	startIndex, endIndex uint64
}

func (l *replayList) appendEntry(entry *Entry) {
	if len(l.encoded) >= maxReplayListBytes {
		l.removeThrough(l.startIndex + (l.endIndex-l.startIndex)/2)
	}
	l.encoded = binary.AppendUvarint(l.encoded, entry.Index-l.endIndex)
	l.encoded = binary.AppendUvarint(l.encoded, uint64(entry.SizeBytes))
	l.endIndex = entry.Index
}

// removeFirst removes and returns the first command, unless there is none through index.
func (l *replayList) removeFirst(index uint64) (entry Entry, isRemoved bool) {
	distance, distanceLength := binary.Uvarint(l.encoded)
	if distanceLength == 0 || l.startIndex+distance > index {
		return Entry{}, false
	}
	sizeBytes, sizeLength := binary.Uvarint(l.encoded[distanceLength:])
	l.encoded, l.startIndex = l.encoded[distanceLength+sizeLength:], l.startIndex+distance
	return Entry{Index: l.startIndex, SizeBytes: int32(sizeBytes)}, true
}

func (l *replayList) removeThrough(index uint64) {
	if index >= l.endIndex {
		l.encoded, l.startIndex = nil, l.endIndex
	}
	for isRemoved := true; isRemoved; {
		_, isRemoved = l.removeFirst(index)
	}
}

// GetDataIndex returns the highest log index that a store in state has data from, or that its repair has skipped to.
func GetDataIndex(state *clusterpb.StoreState) uint64 {
	return max(state.GetAppliedIndex(), state.GetRepair().GetMaxExportIndex(), state.GetRepair().GetChangesThrough())
}

// GetReplayIndex returns the lowest applied index from which a store can continue with the log. It is at most
// GetRequiredIndex.
func (m *Machine) GetReplayIndex() uint64 { return m.removed.startIndex }

// ForgetCommands records that the log has been truncated through lastIndex. It leaves the queue unchanged.
func (m *Machine) ForgetCommands(lastIndex uint64) { m.removed.removeThrough(lastIndex) }

// IsOutdatedCopy reports whether a store in state needs a repair only because the log does not reach back to it. It
// is then exact at its applied index, and can export to a peer whose log does.
func (m *Machine) IsOutdatedCopy(state *clusterpb.StoreState) bool {
	return state.AppliedIndex > 0 && state.AppliedIndex < m.GetReplayIndex() && state.Repair == nil &&
		!m.isDigestRefuted && !state.IsDisputed && !state.HasWrongRecords
}

// requeueCommands queues the removed commands after appliedIndex again, which is at least GetReplayIndex.
func (m *Machine) requeueCommands(appliedIndex uint64) {
	later := m.removed
	later.removeThrough(appliedIndex)
	m.removed.encoded, m.removed.endIndex = m.removed.encoded[:len(m.removed.encoded)-len(later.encoded)], later.startIndex
	var entries []Entry
	for entry, isRemoved := later.removeFirst(later.endIndex); isRemoved; entry, isRemoved = later.removeFirst(later.endIndex) {
		entry.RetainChanges = true // The peers' repairs need these changes.
		entries = append(entries, entry)
	}
	m.queue, m.requiredIndex = slices.Concat(entries, m.queue), m.removed.endIndex
}
