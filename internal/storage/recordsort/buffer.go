package recordsort

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/cockroachdb/crlib/crbytes"
)

// An entry of a sortBuffer is one integer, so that a sort neither calls a function nor reads a key. From its highest
// bits: fragmentBytes of the key, padded with zeros; the number of bytes that the key has from there on, up to
// fragmentBytes+1; and the record's offset.
const (
	fragmentBytes  = 4
	offsetBits     = 29
	lengthMask     = 7
	maxBufferBytes = 1 << offsetBits
	// entryBytes includes the entry's copy in a radix sort.
	entryBytes = 2 * 8
)

const (
	// minRadixSortCount is the number of entries from which a radix sort is faster than comparisons.
	minRadixSortCount = 96
	// prefetchCount is the number of records whose cache misses overlap.
	prefetchCount = 64
)

// sortBuffer holds encoded records until they are sorted.
type sortBuffer struct {
	capacity int
	// memory begins with data, and ends with the entries. A radix sort uses the words between them.
	memory     []uint64
	data       []byte
	entryCount int
	// prefetchedSum keeps the compiler from omitting the reads of prefetchRecords.
	prefetchedSum byte
}

func (b *sortBuffer) getRequiredBytes(r *record) int {
	return len(b.data) + r.getMaxSize() + entryBytes*(b.entryCount+1)
}

func (b *sortBuffer) hasRoom(r *record) bool { return b.getRequiredBytes(r) <= b.capacity }

// add requires hasRoom, or an empty buffer.
func (b *sortBuffer) add(r *record) {
	if requiredBytes := b.getRequiredBytes(r); requiredBytes > cap(b.data) {
		b.memory = make([]uint64, max(b.capacity, requiredBytes)/8+1)
		b.data = unsafe.Slice((*byte)(unsafe.Pointer(&b.memory[0])), 8*len(b.memory))[:0]
	}
	b.entryCount++
	b.memory[len(b.memory)-b.entryCount] = newEntry(r.key, uint64(len(b.data)))
	b.data = appendRecord(b.data, r)
}

func newEntry(keySuffix []byte, offset uint64) uint64 {
	if len(keySuffix) > fragmentBytes {
		return uint64(binary.BigEndian.Uint32(keySuffix))<<32 | (fragmentBytes+1)<<offsetBits | offset
	}
	var fragment [fragmentBytes]byte
	copy(fragment[:], keySuffix)
	return uint64(binary.BigEndian.Uint32(fragment[:]))<<32 | uint64(len(keySuffix))<<offsetBits | offset
}

func (b *sortBuffer) getEncodedRecord(entry uint64) []byte { return b.data[entry%maxBufferBytes:] }

// drainSorted visits the latest record of each key in key order, and empties the buffer.
func (b *sortBuffer) drainSorted(visit func(*record) error) error {
	words := b.memory[len(b.memory)-2*b.entryCount:]
	visitor := &sortedVisitor{sortBuffer: b, scratch: words[:b.entryCount], visit: visit}
	err := visitor.visitSorted(words[b.entryCount:], 0)
	b.data, b.entryCount = b.data[:0], 0
	return err
}

// sortedVisitor is one call of drainSorted.
type sortedVisitor struct {
	*sortBuffer
	scratch           []uint64
	visit             func(*record) error
	latest, candidate record
}

// visitSorted sorts entries, whose keys share their first depth bytes, by their fragments at depth. It then descends into
// each group of equal fragments.
func (v *sortedVisitor) visitSorted(entries []uint64, depth int) error {
	sortEntries(entries, v.scratch)
	// The caller has just read the records of a small group.
	prefetchedEnd := 0
	if len(entries) <= prefetchCount {
		prefetchedEnd = len(entries)
	}
	for start, end := 0, 1; start < len(entries); start, end = end, end+1 {
		for end < len(entries) && entries[end]>>offsetBits == entries[start]>>offsetBits {
			end++
		}
		if end > prefetchedEnd && end-start <= prefetchCount {
			prefetchedEnd = min(start+prefetchCount, len(entries))
			v.prefetchRecords(entries[start:prefetchedEnd])
		}
		var err error
		if group := entries[start:end]; len(group) > 1 && group[0]>>offsetBits&lengthMask > fragmentBytes {
			err = v.visitSorted(group, v.advanceFragments(group, depth+fragmentBytes))
		} else {
			err = v.visitLatestRecord(group)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// prefetchRecords reads the first two cache lines of each record. No read depends on another, so their misses overlap.
func (b *sortBuffer) prefetchRecords(entries []uint64) {
	const cacheLineBytes = 64
	data, sum := b.data, b.prefetchedSum
	for _, entry := range entries {
		offset := int(entry % maxBufferBytes)
		sum += data[offset] + data[min(offset+cacheLineBytes, len(data)-1)]
	}
	b.prefetchedSum = sum
}

// advanceFragments sets the fragments of entries, whose keys share their first depth bytes, and returns their depth.
// That is higher if the fragments at depth are all equal.
func (b *sortBuffer) advanceFragments(entries []uint64, depth int) int {
	shared, _ := decodeKey(b.getEncodedRecord(entries[0]))
	shared = shared[depth:]
	for batch := range slices.Chunk(entries, prefetchCount) {
		if len(entries) > prefetchCount {
			b.prefetchRecords(batch)
		}
		for index, entry := range batch {
			key, _ := decodeKey(b.getEncodedRecord(entry))
			batch[index] = newEntry(key[depth:], entry%maxBufferBytes)
			if len(shared) >= fragmentBytes {
				shared = shared[:crbytes.CommonPrefix(shared, key[depth:])]
			}
		}
	}
	if len(shared) >= fragmentBytes {
		return b.advanceFragments(entries, depth+len(shared))
	}
	return depth
}

// visitLatestRecord chooses among entries of one key.
func (v *sortedVisitor) visitLatestRecord(entries []uint64) error {
	v.latest.decode(v.getEncodedRecord(entries[0]))
	for _, entry := range entries[1:] {
		if v.candidate.decode(v.getEncodedRecord(entry)); v.candidate.sequence > v.latest.sequence {
			v.latest = v.candidate
		}
	}
	return v.visit(&v.latest)
}

// sortEntries orders entries by their bits above the offset. scratch must be at least as long.
func sortEntries(entries, scratch []uint64) {
	if len(entries) < minRadixSortCount {
		slices.Sort(entries)
		return
	}
	var differingBits uint64
	for _, entry := range entries {
		differingBits |= entry ^ entries[0]
	}
	input, output := entries, scratch[:len(entries)]
	for _, shift := range [...]uint{offsetBits, 32, 40, 48, 56} {
		if digitBits := 8 - shift%8; differingBits>>shift%(1<<digitBits) != 0 {
			distributeEntries(input, output, shift)
			input, output = output, input
		}
	}
	if &input[0] != &entries[0] {
		copy(entries, input)
	}
}

// distributeEntries is a stable counting sort by the eight bits from shift on.
func distributeEntries(input, output []uint64, shift uint) {
	var starts [256]uint32
	for _, entry := range input {
		starts[byte(entry>>(shift%64))]++
	}
	var total uint32
	for digit, count := range &starts {
		starts[digit], total = total, total+count
	}
	for _, entry := range input {
		start := &starts[byte(entry>>(shift%64))]
		output[*start] = entry
		*start++
	}
}
