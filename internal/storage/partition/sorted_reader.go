package partition

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// A point read opens a table in each level again. The changes of a load are runs of neighboring keys, which one iterator
// reads several times as fast. For scattered keys it would read a block of every level. See journal/move-overhead.md.
const (
	// minSortedReadKeys keeps the attempt out of a small batch, which a cutover may wait for.
	minSortedReadKeys = 1024
	// An iterator may load seekAllowanceBytes of blocks, and seekBytesFactor times its records, each of up to
	// maxCreditedRecordBytes. Beyond that, pointReadRunKeys point reads follow.
	seekAllowanceBytes, seekBytesFactor, maxCreditedRecordBytes = 256 << 10, 3, 2 << 10
	pointReadRunKeys                                            = 512
	// A seek loads its blocks again, so it follows only maxNextCount steps.
	maxNextCount = 16
)

// sortedReader reads keys of a view in ascending order.
type sortedReader struct {
	view *View
	// iterator is nil if only point reads are used.
	iterator *pebble.Iterator
	// position is the result of its latest move, and IterExhausted until hasSought.
	position  pebble.IterValidityState
	hasSought bool
	limit     []byte
	// maxBlockBytes is the total that iterator may have loaded.
	maxBlockBytes       uint64
	remainingPointReads int
}

// newSortedReader returns a reader for keyCount keys, which the caller must close.
func (v *View) newSortedReader(keyCount int) *sortedReader {
	reader := &sortedReader{view: v, maxBlockBytes: seekAllowanceBytes}
	if keyCount >= minSortedReadKeys && v.iterator != nil {
		reader.iterator, _ = v.iterator.Clone(pebble.CloneOptions{IterOptions: newDataBounds(nil, nil)}) // It is nil after an error.
	}
	return reader
}

// readRecord is View.seekRecord.
func (r *sortedReader) readRecord(key []byte) (value []byte, found bool, err error) {
	if r.remainingPointReads--; r.iterator == nil || r.remainingPointReads >= 0 {
		return r.view.seekRecord(key)
	}
	r.view.dataKey = appendDataKey(r.view.dataKey[:0], key)
	if r.advanceTo(r.view.dataKey) {
		value, err = r.iterator.ValueAndErr()
		found = true
	}
	if err != nil || r.iterator.Error() != nil {
		// The damage can be in a block that this key does not need.
		r.close()
		return r.view.seekRecord(key)
	}
	r.maxBlockBytes += seekBytesFactor * uint64(min(len(key)+len(value), maxCreditedRecordBytes))
	if blockBytes := r.iterator.Stats().InternalStats.BlockBytes; blockBytes > r.maxBlockBytes {
		r.maxBlockBytes, r.remainingPointReads = blockBytes+seekAllowanceBytes, pointReadRunKeys
	}
	return value, found, nil
}

// advanceTo reports whether the iterator has reached dataKey.
func (r *sortedReader) advanceTo(dataKey []byte) bool {
	// The limit keeps the search for a deleted key from passing all the tombstones after it.
	r.limit = append(append(r.limit[:0], dataKey...), 0)
	isBefore := func() bool { return r.position == pebble.IterValid && bytes.Compare(r.iterator.Key(), dataKey) < 0 }
	if r.position == pebble.IterAtLimit {
		r.position = r.iterator.NextWithLimit(r.limit)
	}
	for stepCount := 0; stepCount < maxNextCount && isBefore(); stepCount++ {
		r.position = r.iterator.NextWithLimit(r.limit)
	}
	if !r.hasSought || isBefore() {
		r.position, r.hasSought = r.iterator.SeekGEWithLimit(dataKey, r.limit), true
	}
	return r.position == pebble.IterValid && bytes.Equal(r.iterator.Key(), dataKey)
}

func (r *sortedReader) close() {
	if r.iterator != nil {
		_ = r.iterator.Close() // Its error repeats that of the last seek.
		r.iterator = nil
	}
}
