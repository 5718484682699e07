package blocktable

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxCursorCount bounds the tables that can have one key, and so a merge's memory.
	maxCursorCount = 64
	// The cursors share windowBudgetBytes for their reads. One read is larger only for a larger block.
	windowBudgetBytes, maxWindowBytes = 2 << 20, 252 << 10
	// maxPooledBytes keeps unusually large buffers out of the pools. It admits those for a value of 1 MiB.
	maxPooledBytes = 2 << 20
)

var cursorPool = sync.Pool{New: func() any { return new(cursor) }}

// Visitor receives the live records of a merge in key order. Its arguments are valid only during a call.
type Visitor struct {
	// VisitRecord returns false to end the merge.
	VisitRecord func(key, value []byte) (bool, error)
	// TakeBlock, if set, is offered each block whose entries are all live, and returns true if it has passed the block to
	// Writer.AddBlock. Otherwise the block's records are visited.
	TakeBlock func(*Block) (bool, error)
}

// Block is a data block that can be copied into another table.
type Block struct {
	stored  []byte
	decoded *dataBlock
}

// GetSizes returns the size of the block in its file, and after decompression.
func (b *Block) GetSizes() (storedBytes, contentBytes int) {
	return len(b.stored), len(b.decoded.content)
}

// MergeConfig describes one merge.
type MergeConfig struct {
	// Tables may be in any order.
	Tables []Table
	// The merge ignores the entries from SnapshotNumber on.
	SnapshotNumber pebble.SeqNum
	Visitor
	// OnBlock is called for each decoded block, also if it has no live record. Its error ends the merge.
	OnBlock func(contentBytes int) error
}

// Merger yields the newest version of each key of a set of tables. One goroutine uses it, and must call Close.
type Merger struct {
	config      MergeConfig
	windowBytes int
	cursors     []*cursor
	// queue has the cursors that have an entry, ordered by key and then newest first.
	queue []*cursor
	// passedKey is the highest key that has been visited, or found to be deleted or superseded. Its versions are skipped.
	passedKey []byte
	// err is the first failure to read the tables.
	err error
}

// NewMerger reads the first block of each sequence of disjoint tables.
func NewMerger(config MergeConfig) *Merger {
	m := &Merger{config: config}
	for _, table := range slices.SortedFunc(slices.Values(config.Tables), func(a, b Table) int { return bytes.Compare(a.Start, b.Start) }) {
		index := slices.IndexFunc(m.cursors, func(c *cursor) bool { return bytes.Compare(c.tables[len(c.tables)-1].End, table.Start) <= 0 })
		if index < 0 && len(m.cursors) == maxCursorCount {
			m.err = fmt.Errorf("more than %d tables overlap", maxCursorCount)
			return m
		}
		if index < 0 {
			index, m.cursors = len(m.cursors), append(m.cursors, cursorPool.Get().(*cursor))
			m.cursors[index].merger = m
		}
		m.cursors[index].tables = append(m.cursors[index].tables, table)
	}
	m.windowBytes = min(windowBudgetBytes/max(len(m.cursors), 1), maxWindowBytes)
	for _, c := range m.cursors {
		c.advance()
		m.queue = slices.Insert(m.queue, 0, c)
		m.reorderFirst()
	}
	return m
}

// Close releases the merger's memory.
func (m *Merger) Close() {
	for _, c := range m.cursors {
		releaseCursor(c)
	}
	m.cursors, m.queue = nil, nil
}

// releaseCursor returns the buffers of c to cursorPool.
func releaseCursor(c *cursor) {
	if max(cap(c.memory), cap(c.block.content)) <= maxPooledBytes {
		*c = cursor{memory: c.memory, block: dataBlock{content: c.block.content, keyIterator: c.block.keyIterator}}
		cursorPool.Put(c)
	}
}

// GetReadError returns the failure that has ended the merge, if it is not the visitor's.
func (m *Merger) GetReadError() error { return m.err }

// GetPassedKey returns the key through which the merge is complete, also after a failure. It is empty at first.
func (m *Merger) GetPassedKey() []byte { return m.passedKey }

// SupersedeKey makes the merge skip key, of which the caller has a newer version. It must follow MergeUntil(key).
func (m *Merger) SupersedeKey(key []byte) { m.passedKey = append(m.passedKey[:0], key...) }

// MergeUntil visits the remaining records below end. It returns false if the visitor or a failure has ended the merge.
// Its error is the visitor's.
func (m *Merger) MergeUntil(end []byte) (canContinue bool, _ error) {
	for m.err == nil && len(m.queue) > 0 && bytes.Compare(m.queue[0].key, end) < 0 {
		limit := end
		if len(m.queue) > 1 && bytes.Compare(m.queue[1].key, end) < 0 {
			limit = m.queue[1].key
		}
		if canContinue, err := m.visitRun(m.queue[0], limit); !canContinue {
			return false, err
		}
		m.reorderFirst()
	}
	return m.err == nil, nil
}

// visitRun passes the current entry of c, which is the first of the merge, and its further ones below limit.
func (m *Merger) visitRun(c *cursor, limit []byte) (canContinue bool, err error) {
	for {
		if string(c.key) != string(m.passedKey) {
			if canContinue, err = m.visitEntry(c, limit); !canContinue || err != nil {
				return false, err
			}
			m.passedKey = append(m.passedKey[:0], c.block.keyIterator.Buf...)
		}
		if c.advance(); c.key == nil || bytes.Compare(c.key, limit) >= 0 {
			return m.err == nil, nil
		}
	}
}

// visitEntry visits the entry of c. If it passes the whole block instead, c is then at that block's last key.
func (m *Merger) visitEntry(c *cursor, limit []byte) (canContinue bool, _ error) {
	if c.block.rowIndex == 0 && m.config.TakeBlock != nil && c.canCopyBlock(limit) {
		if isTaken, err := m.config.TakeBlock(&Block{c.stored, &c.block}); isTaken || err != nil {
			return true, err
		}
	}
	value, isDeleted, err := c.getValue()
	if err != nil {
		m.err = err
		return false, nil
	}
	if isDeleted {
		return true, nil
	}
	return m.config.VisitRecord(c.key, value)
}

// reorderFirst moves queue[0], which has advanced, to its position.
func (m *Merger) reorderFirst() {
	queue, first := m.queue, m.queue[0]
	if first.key == nil {
		m.queue = queue[1:]
		return
	}
	index := 0
	for ; index+1 < len(queue); index++ {
		next := queue[index+1]
		if order := bytes.Compare(first.key, next.key); order < 0 || order == 0 && first.getSequenceNumber() > next.getSequenceNumber() {
			break
		}
		queue[index] = next
	}
	queue[index] = first
}
