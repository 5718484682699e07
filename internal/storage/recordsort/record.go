package recordsort

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// maxInlineValueBytes bounds a block of a run, and so the memory of a merge. A longer value is written once, to the
// valueFile, and its record holds a reference.
const maxInlineValueBytes = 8 << 10

const sequenceBytes = 8

var errDamagedFile = errors.New("a temporary file of the sort is damaged")

// record is a key's value, or the reference to it, with its position in the input.
type record struct {
	key, value  []byte
	sequence    uint64
	isReference bool
	// encoded is the input of decode.
	encoded []byte
}

// getMaxSize returns an upper bound on the length of the record's encoding.
func (r *record) getMaxSize() int {
	return len(r.key) + len(r.value) + 2*binary.MaxVarintLen32 + sequenceBytes
}

func appendRecord(output []byte, r *record) []byte {
	output = append(binary.AppendUvarint(output, uint64(len(r.key))), r.key...)
	valueHeader := uint64(len(r.value)) << 1
	if r.isReference {
		valueHeader |= 1
	}
	output = append(binary.AppendUvarint(output, valueHeader), r.value...)
	return binary.LittleEndian.AppendUint64(output, r.sequence)
}

// decodeKey and decode read what appendRecord wrote. Their callers have verified it by a checksum.
func decodeKey(data []byte) (key, rest []byte) {
	keyBytes, start := binary.Uvarint(data)
	return data[start : start+int(keyBytes)], data[start+int(keyBytes):]
}

func (r *record) decode(encoded []byte) (rest []byte) {
	r.key, rest = decodeKey(encoded)
	valueHeader, start := binary.Uvarint(rest)
	end := start + int(valueHeader>>1)
	r.value, r.isReference, r.sequence = rest[start:end], valueHeader&1 != 0, binary.LittleEndian.Uint64(rest[end:])
	rest = rest[end+sequenceBytes:]
	r.encoded = encoded[:len(encoded)-len(rest)]
	return rest
}

// getLogicalBytes returns the length of the key and the value.
func (r *record) getLogicalBytes() int64 {
	if r.isReference {
		return int64(len(r.key)) + int64(binary.LittleEndian.Uint64(r.value[8:]))
	}
	return int64(len(r.key) + len(r.value))
}

// valueFile holds the long values. A reference is a value's offset, length and checksum. It is safe for concurrent use.
type valueFile struct {
	file *os.File
	size atomic.Int64
}

// storeLongValue replaces the value of r by a reference, if it is longer than maxInlineValueBytes.
func (f *valueFile) storeLongValue(r *record) error {
	value := r.value
	if len(value) <= maxInlineValueBytes {
		return nil
	}
	offset := f.size.Add(int64(len(value))) - int64(len(value))
	r.value, r.isReference = make([]byte, 0, 24), true
	for _, field := range []uint64{uint64(offset), uint64(len(value)), xxh3.Hash(value)} {
		r.value = binary.LittleEndian.AppendUint64(r.value, field)
	}
	_, err := f.file.WriteAt(value, offset)
	return err
}

// readValue reads the value of reference, into scratch if it fits.
func (f *valueFile) readValue(reference, scratch []byte) ([]byte, error) {
	length := int(binary.LittleEndian.Uint64(reference[8:]))
	value := slices.Grow(scratch[:0], length)[:length]
	if _, err := f.file.ReadAt(value, int64(binary.LittleEndian.Uint64(reference))); err != nil {
		return nil, err
	}
	if xxh3.Hash(value) != binary.LittleEndian.Uint64(reference[16:]) {
		return nil, fmt.Errorf("%w: %s", errDamagedFile, f.file.Name())
	}
	return value, nil
}
