package partition

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// recordMerger builds one chunk from the records of several tables, which it takes in any order.
type recordMerger struct {
	// keyRange is that of the chunk. Its end is lowered whenever sizeBytes exceeds twice maxBytes.
	keyRange            *clusterpb.KeyRange
	records             map[string]mergedRecord
	sizeBytes, maxBytes int
}

type mergedRecord struct {
	value     []byte
	isDeleted bool
	// Of the records of one key, the merger keeps the first with the highest version.
	version uint64
}

func (r mergedRecord) getSizeBytes(key string) int {
	return len(key) + len(r.value) + skippedRecordOverheadBytes
}

func newRecordMerger(keyRange *clusterpb.KeyRange, maxBytes int) *recordMerger {
	return &recordMerger{
		keyRange: &clusterpb.KeyRange{Start: keyRange.Start, End: keyRange.End},
		records:  map[string]mergedRecord{}, maxBytes: maxBytes,
	}
}

// addRecord copies key and record, unless it returns false because key is outside the range.
func (m *recordMerger) addRecord(key []byte, record mergedRecord) (isInRange bool) {
	if !keyrange.ContainsKey(keyrange.Set{m.keyRange}, key) {
		return false
	}
	if previous, isFound := m.records[string(key)]; isFound && previous.version >= record.version {
		return true
	}
	record.value = bytes.Clone(record.value)
	m.records[string(key)] = record
	if m.sizeBytes += record.getSizeBytes(string(key)); m.sizeBytes > 2*m.maxBytes {
		m.truncateRange()
	}
	return true
}

// truncateRange keeps the first maxBytes of records, or else the first record, and returns their keys in order.
func (m *recordMerger) truncateRange() []string {
	keys := slices.Sorted(maps.Keys(m.records))
	m.sizeBytes = 0
	for position, key := range keys {
		recordBytes := m.records[key].getSizeBytes(key)
		if position > 0 && m.sizeBytes+recordBytes > m.maxBytes {
			m.keyRange.End = []byte(key)
			maps.DeleteFunc(m.records, func(other string, _ mergedRecord) bool { return other >= key })
			return keys[:position]
		}
		m.sizeBytes += recordBytes
	}
	return keys
}

// writeRecords completes keyRange, writes its records and returns their summary.
func (m *recordMerger) writeRecords(writer *sstable.Writer) (*clusterpb.Summary, error) {
	summary := &clusterpb.Summary{}
	for _, key := range m.truncateRange() {
		if record := m.records[key]; !record.isDeleted {
			if err := writer.Set(encodeDataKey([]byte(key)), record.value); err != nil {
				return nil, err
			}
			digest.HashRecord([]byte(key), record.value).AddTo(summary)
		}
	}
	return summary, nil
}
