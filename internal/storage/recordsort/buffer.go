package recordsort

import (
	"encoding/binary"
	"slices"
)

// An entry of a sortBuffer is one integer, so that a sort neither calls a function nor reads a key. From its highest
// bits: fragmentBytes of the key, padded with zeros; the number of bytes that the key has from there on, up to
// fragmentBytes+1; and the record's offset.
const (
	fragmentBytes  = 4
	offsetBits     = 29
	lengthMask     = 7
	maxBufferBytes = 1 << offsetBits
	entryBytes     = 8
)

// sortBuffer holds encoded records until they are sorted.
type sortBuffer struct {
	capacity int
	data     []byte
	entries  []uint64
}

func (b *sortBuffer) hasRoom(r record) bool {
	return len(b.data)+r.getMaxSize()+entryBytes*(len(b.entries)+1) <= b.capacity
}

func (b *sortBuffer) add(r record) {
	if b.data == nil {
		b.data = make([]byte, 0, b.capacity)
	}
	b.entries = append(b.entries, newEntry(r.key, uint64(len(b.data))))
	b.data = appendRecord(b.data, r)
}

func newEntry(keySuffix []byte, offset uint64) uint64 {
	var fragment [fragmentBytes]byte
	copy(fragment[:], keySuffix)
	return uint64(binary.BigEndian.Uint32(fragment[:]))<<32 | uint64(min(len(keySuffix), fragmentBytes+1))<<offsetBits | offset
}

func (b *sortBuffer) getEncodedRecord(entry uint64) []byte { return b.data[entry%maxBufferBytes:] }

// drainSorted visits the latest record of each key in key order, and empties the buffer.
func (b *sortBuffer) drainSorted(visit func(record) error) error {
	err := b.visitSorted(b.entries, 0, visit)
	b.data, b.entries = b.data[:0], b.entries[:0]
	return err
}

// visitSorted sorts entries, whose keys share their first depth bytes, by their fragments at depth. It then descends into
// each group of equal fragments.
func (b *sortBuffer) visitSorted(entries []uint64, depth int, visit func(record) error) error {
	slices.Sort(entries)
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && entries[count]>>offsetBits == entries[0]>>offsetBits {
			count++
		}
		group := entries[:count]
		entries = entries[count:]
		var err error
		if count > 1 && group[0]>>offsetBits&lengthMask > fragmentBytes {
			for index, entry := range group {
				key, _ := decodeKey(b.getEncodedRecord(entry))
				group[index] = newEntry(key[depth+fragmentBytes:], entry%maxBufferBytes)
			}
			err = b.visitSorted(group, depth+fragmentBytes, visit)
		} else {
			err = visit(b.getLatestRecord(group))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getLatestRecord chooses among entries of one key.
func (b *sortBuffer) getLatestRecord(entries []uint64) (latest record) {
	for _, entry := range entries {
		if candidate, _ := decodeRecord(b.getEncodedRecord(entry)); candidate.sequence >= latest.sequence {
			latest = candidate
		}
	}
	return latest
}
