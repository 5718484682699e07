// Package digest maintains the summary of a set of records: their count, their size and the sum of their hashes.
// A sum does not depend on the order of writes, so two stores with the same records have the same summary.
package digest

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// maxCopiedRecordBytes is the largest record that is concatenated for hashing instead of streamed.
const maxCopiedRecordBytes = 8 << 10

// Record is one record's contribution to a summary. The zero value is an absent record.
type Record struct {
	hash         xxh3.Uint128
	keyCount     uint64
	logicalBytes uint64
}

// Hasher computes record digests without allocating. It is not safe for concurrent use.
type Hasher struct {
	scratch []byte
	// stream is allocated for the first record above maxCopiedRecordBytes.
	stream *xxh3.Hasher
}

var hasherPool = sync.Pool{New: func() any { return new(Hasher) }}

// HashRecord hashes the big-endian 32-bit key length, the key and the value with XXH3-128.
func (h *Hasher) HashRecord(key, value []byte) Record {
	digest := Record{keyCount: 1, logicalBytes: uint64(len(key) + len(value))}
	h.scratch = append(binary.BigEndian.AppendUint32(h.scratch[:0], uint32(len(key))), key...)
	if digest.logicalBytes <= maxCopiedRecordBytes {
		h.scratch = append(h.scratch, value...)
		digest.hash = xxh3.Hash128(h.scratch)
		return digest
	}
	if h.stream == nil {
		h.stream = xxh3.New()
	}
	h.stream.Reset()
	_, _ = h.stream.Write(h.scratch) // A hash.Hash never returns an error.
	_, _ = h.stream.Write(value)
	digest.hash = h.stream.Sum128()
	return digest
}

// IsAbsent reports whether d is the zero value.
func (d Record) IsAbsent() bool { return d.keyCount == 0 }

// AddTo adds the record to the digest, key count and logical bytes of summary.
func (d Record) AddTo(summary *clusterpb.Summary) {
	var carry uint64
	summary.DigestLow, carry = bits.Add64(summary.DigestLow, d.hash.Lo, 0)
	summary.DigestHigh += d.hash.Hi + carry
	summary.KeyCount += d.keyCount
	summary.LogicalBytes += d.logicalBytes
}

// SubtractFrom is the inverse of AddTo.
func (d Record) SubtractFrom(summary *clusterpb.Summary) {
	var borrow uint64
	summary.DigestLow, borrow = bits.Sub64(summary.DigestLow, d.hash.Lo, 0)
	summary.DigestHigh -= d.hash.Hi + borrow
	summary.KeyCount -= d.keyCount
	summary.LogicalBytes -= d.logicalBytes
}

// HashRecord is Hasher.HashRecord with a pooled Hasher.
func HashRecord(key, value []byte) Record {
	hasher := hasherPool.Get().(*Hasher)
	defer hasherPool.Put(hasher)
	return hasher.HashRecord(key, value)
}
