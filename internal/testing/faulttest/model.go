package faulttest

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

const (
	columnCount   = 6
	maxValueBytes = 1000
)

// rowContent is the value of each key of a row; an empty value is an absent key.
type rowContent [columnCount]string

// row models adjacent keys that one batch at a time changes. Every batch stores a value that no other
// does, so a content identifies one write, and a partial batch matches none.
type row struct {
	mutex sync.Mutex
	// confirmed holds the hash of each content that was acknowledged or read, oldest first. content is
	// the last of them.
	confirmed []uint64
	content   rowContent
	// pending is the content after a batch that is in flight or whose outcome is unknown. The latter can
	// apply at any later time, so the row takes no other batch until a read has returned pending.
	pending    *rowContent
	isInFlight bool
}

// model is the expected content of one partition. It is safe for concurrent use.
type model struct {
	rows       []row
	writeCount atomic.Uint64
}

func newModel(rowCount int) *model {
	m := &model{rows: make([]row, rowCount)}
	for index := range m.rows {
		m.rows[index].confirm(rowContent{})
	}
	return m
}

func hashStrings(texts ...string) uint64 {
	hash := fnv.New64a()
	for _, text := range texts {
		_, _ = hash.Write([]byte(text + "\x00"))
	}
	return hash.Sum64()
}

func formatKey(rowIndex, column int) []byte { return fmt.Appendf(nil, "row/%05d/%d", rowIndex, column) }

func (r *row) confirm(content rowContent) {
	r.confirmed, r.content, r.pending = append(r.confirmed, hashStrings(content[:]...)), content, nil
}

// beginWrite returns the row's next batch, or nil if the row has an unresolved one.
func (m *model) beginWrite(random *rand.Rand, rowIndex int) []*bulkmoverpb.Mutation {
	r := &m.rows[rowIndex]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isInFlight || r.pending != nil {
		return nil
	}
	next, writeID := r.content, m.writeCount.Add(1)
	var mutations []*bulkmoverpb.Mutation
	for position, column := range random.Perm(columnCount)[:2+random.IntN(columnCount-1)] {
		var value []byte
		if position == 0 || random.IntN(4) > 0 {
			value = fmt.Appendf(nil, "%d:", writeID)
			for limit := random.IntN(maxValueBytes); len(value) < limit; {
				value = strconv.AppendUint(value, random.Uint64(), 36)
			}
		}
		next[column] = string(value)
		mutations = append(mutations,
			&bulkmoverpb.Mutation{Key: formatKey(rowIndex, column), Value: value, Delete: value == nil})
	}
	r.pending, r.isInFlight = &next, true
	return mutations
}

// loadRow returns the batch that gives an empty row the content that writeCount writes would. Nothing may read the row yet.
func (m *model) loadRow(random *rand.Rand, rowIndex, writeCount int) (mutations []*bulkmoverpb.Mutation) {
	for range writeCount {
		for _, mutation := range m.beginWrite(random, rowIndex) {
			mutations = slices.DeleteFunc(mutations, func(earlier *bulkmoverpb.Mutation) bool { return slices.Equal(earlier.Key, mutation.Key) })
			mutations = append(mutations, mutation)
		}
		_ = m.endWrite(rowIndex, history.OutcomeOK) // It fails only for a refusal.
	}
	return mutations
}

// endWrite records the outcome of the batch that beginWrite returned.
func (m *model) endWrite(rowIndex int, outcome history.Outcome) error {
	r := &m.rows[rowIndex]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isInFlight = false
	switch {
	case outcome == history.OutcomeUnknown:
	case outcome == history.OutcomeOK && r.pending != nil:
		r.confirm(*r.pending)
	case outcome == history.OutcomeOK:
	case r.pending == nil:
		return fmt.Errorf("row %d: a read returned a write that was then refused", rowIndex)
	default:
		r.pending = nil
	}
	return nil
}

// beginRead precedes a read of the rows in [start, end). It returns the check of that read's records.
func (m *model) beginRead(start, end int) (checkRecords func([]*bulkmoverpb.Record) error) {
	oldestAllowed := make([]int, end-start)
	for offset := range oldestAllowed {
		r := &m.rows[start+offset]
		r.mutex.Lock()
		oldestAllowed[offset] = len(r.confirmed) - 1
		r.mutex.Unlock()
	}
	return func(records []*bulkmoverpb.Record) error {
		for offset, oldest := range oldestAllowed {
			var content rowContent
			for column := range content {
				if len(records) > 0 && len(records[0].Value) > 0 &&
					slices.Equal(records[0].Key, formatKey(start+offset, column)) {
					content[column], records = string(records[0].Value), records[1:]
				}
			}
			if err := m.rows[start+offset].checkContent(content, oldest); err != nil {
				return fmt.Errorf("row %d: %w", start+offset, err)
			}
		}
		if len(records) > 0 {
			return fmt.Errorf("key %q is unexpected, out of order or empty in rows [%d, %d)",
				records[0].Key, start, end)
		}
		return nil
	}
}

func (r *row) checkContent(content rowContent, oldestAllowed int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pending != nil && content == *r.pending {
		r.confirm(content)
		return nil
	}
	switch position := slices.Index(r.confirmed, hashStrings(content[:]...)); {
	case position < 0:
		return fmt.Errorf("read %.12q, which no sequence of whole, unrefused batches produces; expected %.12q",
			content, r.content)
	case position < oldestAllowed:
		return fmt.Errorf("read the content after write %d, but write %d was confirmed before the read began",
			position, oldestAllowed)
	}
	return nil
}
