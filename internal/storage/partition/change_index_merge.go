package partition

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// These bound the memory of a merge, and the time for which it delays the store's writes.
const (
	maxMergedOutputBytes = 4 << 20
	maxMergedExcessBytes = 32 << 20
)

// changeEntry is one key of a change record.
type changeEntry struct {
	index      uint64
	key        string
	valueBytes int
}

// mergeOldestChanges shrinks the change index without raising its floor, if its oldest records repeat few keys. It
// keeps only the last entry of each key among them, which no reader notices: a change batch may omit a key that is
// written again. An entry keeps its log index, because a receiver can take its next batch from another replica.
func mergeOldestChanges(
	batch *pebble.Batch, state *clusterpb.StoreState, records *pebble.Iterator, limitBytes, excessBytes uint64,
) (isMerged bool, _ error) {
	if excessBytes > maxMergedExcessBytes {
		return false, nil
	}
	// The index ends at least maxOutputBytes below its limit.
	maxOutputBytes := min(limitBytes/4, maxMergedOutputBytes)
	endBytes := state.ChangeIndexTrimmedBytes + excessBytes + 2*maxOutputBytes
	entries, last, err := listLastEntries(records, endBytes, int(maxOutputBytes))
	if len(entries) == 0 {
		return false, err
	}
	bounds := newChangeBounds(state.ChangeIndexFloor, last.index)
	if err := batch.DeleteRange(bounds.LowerBound, bounds.UpperBound, nil); err != nil {
		return false, err
	}
	// The records are written from the last to the first, so that their sizes add up to the unchanged next one.
	state.ChangeIndexTrimmedBytes = last.addedBytes
	for len(entries) > 0 {
		index, record := entries[0].index, binary.BigEndian.AppendUint64(nil, state.ChangeIndexTrimmedBytes)
		for ; len(entries) > 0 && entries[0].index == index; entries = entries[1:] {
			record = appendChangeEntry(record, []byte(entries[0].key), entries[0].valueBytes)
		}
		if err := batch.Set(encodeChangeKey(index), record, nil); err != nil {
			return false, err
		}
		state.ChangeIndexTrimmedBytes -= changeKeyBytes + uint64(len(record))
	}
	return true, nil
}

// listLastEntries reads records through the first whose addedBytes reaches endBytes, and returns that record and the last
// entry of each key, the newest first. It returns no entry if they can need more than maxBytes.
func listLastEntries(
	records *pebble.Iterator, endBytes uint64, maxBytes int,
) (entries []changeEntry, last changeRecord, err error) {
	const maxOverheadBytes = changeKeyBytes + changeHeaderBytes + 2*binary.MaxVarintLen32
	positions := map[string]int{}
	for hasRecord := records.First(); hasRecord; hasRecord = records.Next() {
		if last, err = readChangeRecord(records); err != nil {
			return nil, last, err
		}
		err = last.visitKeys(func(key []byte, valueBytes int) {
			if position, isListed := positions[string(key)]; isListed {
				entries[position].index, entries[position].valueBytes = last.index, valueBytes
			} else if maxBytes -= len(key) + maxOverheadBytes; maxBytes >= 0 {
				entry := changeEntry{last.index, string(key), valueBytes}
				positions[entry.key] = len(entries)
				entries = append(entries, entry)
			}
		})
		if err != nil || maxBytes < 0 {
			return nil, last, err
		}
		if last.addedBytes >= endBytes {
			slices.SortFunc(entries, func(a, b changeEntry) int { return cmp.Compare(b.index, a.index) })
			return entries, last, nil
		}
	}
	return nil, last, records.Error()
}
