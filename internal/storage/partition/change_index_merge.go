package partition

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// These bound the memory of a trim, and the time for which it delays the store's writes.
	maxTrimStepBytes, maxMergedBytes = 32 << 20, 2 << 20
	// mergedKeyOverheadBytes is at least what a record with one key adds to that key.
	mergedKeyOverheadBytes = 32
)

// changeMerge holds what a trim keeps of the records that it removes: the last entry of the most recently written
// keys. Overwrites of a few keys then never raise the floor. No reader misses the other entries, because a change batch
// may omit a key that is written again. An entry keeps its log index, because a receiver can take its next batch from
// another replica.
type changeMerge struct {
	// entries is in descending order of index, and positions has the position of each key in it.
	entries   []changeEntry
	positions map[string]int
	// remainingBytes is what further entries may take. It is negative once a record has not fitted.
	remainingBytes int
}

type changeEntry struct {
	index      uint64
	key        string
	valueBytes int
}

// addRecord adds the new keys of record, which is older than those before it, unless they do not all fit.
func (m *changeMerge) addRecord(record changeRecord) error {
	previousCount := len(m.entries)
	err := record.visitKeys(func(key []byte, valueBytes int) {
		if position, isListed := m.positions[string(key)]; isListed {
			if position >= previousCount {
				m.entries[position].valueBytes = valueBytes // This record writes the key again.
			}
		} else if m.remainingBytes -= len(key) + mergedKeyOverheadBytes; m.remainingBytes >= 0 {
			entry := changeEntry{record.index, string(key), valueBytes}
			m.positions[entry.key] = len(m.entries)
			m.entries = append(m.entries, entry)
		}
	})
	if m.remainingBytes < 0 {
		m.entries = m.entries[:previousCount]
	}
	return err
}

// writeRecords puts the entries before the records that state counts. It goes from the last record to the first, so
// that their sizes add up to the addedBytes of the unchanged next one.
func (m *changeMerge) writeRecords(batch *pebble.Batch, state *clusterpb.StoreState) error {
	for entries := m.entries; len(entries) > 0; {
		index, record := entries[0].index, binary.BigEndian.AppendUint64(nil, state.ChangeIndexTrimmedBytes)
		for ; len(entries) > 0 && entries[0].index == index; entries = entries[1:] {
			record = appendChangeEntry(record, []byte(entries[0].key), entries[0].valueBytes)
		}
		if err := batch.Set(encodeChangeKey(index), record, nil); err != nil {
			return err
		}
		state.ChangeIndexTrimmedBytes -= changeKeyBytes + uint64(len(record))
	}
	return nil
}

// mergeChangeRecords replaces the change records through last.index with at most maxBytes of merged ones, and raises
// the floor past those that do not fit. records is an iterator over the change index.
func mergeChangeRecords(
	batch *pebble.Batch, state *clusterpb.StoreState, records *pebble.Iterator, last changeRecord, maxBytes int,
) error {
	merge, floor := changeMerge{positions: map[string]int{}, remainingBytes: maxBytes}, state.ChangeIndexFloor
	for hasRecord := records.SeekLT(encodeChangeKey(last.index + 1)); hasRecord; hasRecord = records.Prev() {
		record, err := readChangeRecord(records)
		// The end of a move can lower the limit by gigabytes.
		isTooOld := last.addedBytes-record.addedBytes > 2*maxTrimStepBytes
		if err == nil && !isTooOld {
			err = merge.addRecord(record)
		}
		if err != nil {
			return err
		}
		if isTooOld || merge.remainingBytes < 0 {
			floor = record.index
			break
		}
	}
	if err := records.Error(); err != nil {
		return err
	}
	if err := raiseChangeIndexFloor(batch, state, last.index, last.addedBytes); err != nil {
		return err
	}
	state.ChangeIndexFloor = floor
	return merge.writeRecords(batch, state)
}
