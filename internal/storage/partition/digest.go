package partition

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// maxCopiedRecordBytes is the largest record that is concatenated for hashing instead of streamed.
const maxCopiedRecordBytes = 8 << 10

// recordDigest is one record's contribution to a summary. The zero value is an absent record.
type recordDigest struct {
	hash         xxh3.Uint128
	keyCount     uint64
	logicalBytes uint64
}

// recordHasher computes record digests without allocating. It is not safe for concurrent use.
type recordHasher struct {
	scratch []byte
	// stream is allocated for the first record above maxCopiedRecordBytes.
	stream *xxh3.Hasher
}

var hasherPool = sync.Pool{New: func() any { return new(recordHasher) }}

// computeDigest hashes the big-endian 32-bit key length, the key and the value with XXH3-128.
func (h *recordHasher) computeDigest(key, value []byte) recordDigest {
	digest := recordDigest{keyCount: 1, logicalBytes: uint64(len(key) + len(value))}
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

func (d recordDigest) addTo(summary *clusterpb.Summary) {
	var carry uint64
	summary.DigestLow, carry = bits.Add64(summary.DigestLow, d.hash.Lo, 0)
	summary.DigestHigh += d.hash.Hi + carry
	summary.KeyCount += d.keyCount
	summary.LogicalBytes += d.logicalBytes
}

func (d recordDigest) subtractFrom(summary *clusterpb.Summary) {
	var borrow uint64
	summary.DigestLow, borrow = bits.Sub64(summary.DigestLow, d.hash.Lo, 0)
	summary.DigestHigh -= d.hash.Hi + borrow
	summary.KeyCount -= d.keyCount
	summary.LogicalBytes -= d.logicalBytes
}

func computeRecordDigest(key, value []byte) recordDigest {
	hasher := hasherPool.Get().(*recordHasher)
	defer hasherPool.Put(hasher)
	return hasher.computeDigest(key, value)
}

// AddRecord adds a record to the digest, key count and logical bytes of summary.
func AddRecord(summary *clusterpb.Summary, key, value []byte) {
	computeRecordDigest(key, value).addTo(summary)
}

// RemoveRecord is the inverse of AddRecord.
func RemoveRecord(summary *clusterpb.Summary, key, value []byte) {
	computeRecordDigest(key, value).subtractFrom(summary)
}
