package storemachine

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// UnflushedFileTimeout lets the change batches of this long share one flush.
const UnflushedFileTimeout = time.Second

// appliedFile is a staged file that the command at index has used.
type appliedFile struct {
	index     uint64
	file      *clusterpb.File
	appliedAt time.Time
}

// RecordIngest keeps the staged files of the Ingest that the store has applied at index, until it is durable.
// It returns true for a Prepare, which must be flushed at once: the loss of a staged file only aborts a move,
// but the source may commit from now on.
func (m *Machine) RecordIngest(index uint64, ingest *clusterpb.Ingest, now time.Time) (needsFlush bool) {
	for _, file := range ingest.Transfer.ListStagedFiles() {
		m.unflushedFiles = append(m.unflushedFiles, appliedFile{index, file, now})
	}
	return ingest.PrepareAttempt != 0
}

// ReleaseDurableFiles returns the staged files that no command after the store's durableIndex has used. An
// ingest of chunks is durable by itself; a change batch is in memory until the next flush.
func (m *Machine) ReleaseDurableFiles(durableIndex uint64) (released []*clusterpb.File) {
	for len(m.unflushedFiles) > 0 && m.unflushedFiles[0].index <= durableIndex {
		file := m.unflushedFiles[0].file
		m.unflushedFiles = m.unflushedFiles[1:]
		if !slices.ContainsFunc(m.unflushedFiles, func(later appliedFile) bool { return proto.Equal(later.file, file) }) {
			released = append(released, file)
		}
	}
	return released
}

// IsFlushDue reports whether a staged file has waited timeout for a flush.
func (m *Machine) IsFlushDue(now time.Time, timeout time.Duration) bool {
	return len(m.unflushedFiles) > 0 && now.Sub(m.unflushedFiles[0].appliedAt) >= timeout
}

// RecordFlush records that the store's commands through the log's index are durable.
func (m *Machine) RecordFlush(index uint64) { m.flushedIndex = max(m.flushedIndex, index) }

// IsIdle reports whether no known command can need a staged file.
func (m *Machine) IsIdle() bool { return len(m.queue) == 0 && len(m.unflushedFiles) == 0 }

// GetProgress converts a usable store's applied and durable indexes, which count only its own commands, to the
// log indexes through which it has applied and flushed them. Every command through enqueuedIndex is enqueued.
func (m *Machine) GetProgress(appliedIndex, durableIndex, enqueuedIndex uint64) (applied, durable uint64) {
	switch {
	case appliedIndex >= m.lastIndex:
		appliedIndex = enqueuedIndex
	case appliedIndex >= m.requiredIndex:
		appliedIndex = max(appliedIndex, m.queue[0].Index-1)
	}
	if durableIndex >= m.lastIndex {
		durableIndex = enqueuedIndex
	}
	return min(appliedIndex, enqueuedIndex), min(max(durableIndex, m.flushedIndex), enqueuedIndex)
}
