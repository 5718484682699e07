package digest

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// A Batch hashes its records once it has batchBytes of them. It hashes one over maxBatchedRecordBytes at once.
	batchBytes, maxBatchedRecordBytes = 2 << 10, 512
	keyLengthBytes                    = 4
)

// Batch sums the digests of many records. For small ones it is faster than a Hasher, which reads each record directly after
// copying it, and so waits for the CPU's stores. The zero value is ready for use. It is not safe for concurrent use.
type Batch struct {
	hasher Hasher
	// pending has the hashed form of the records that are not in sum yet, which end at pendingEnds.
	pending     []byte
	pendingEnds []int
	sum         clusterpb.Summary
}

// AddRecord retains neither argument.
func (b *Batch) AddRecord(key, value []byte) {
	if len(key)+len(value) > maxBatchedRecordBytes {
		b.hasher.HashRecord(key, value).AddTo(&b.sum)
		return
	}
	b.pending = append(append(binary.BigEndian.AppendUint32(b.pending, uint32(len(key))), key...), value...)
	if b.pendingEnds = append(b.pendingEnds, len(b.pending)); len(b.pending) >= batchBytes {
		b.hashPendingRecords()
	}
}

func (b *Batch) hashPendingRecords() {
	start := 0
	for _, end := range b.pendingEnds {
		Record{hash: xxh3.Hash128(b.pending[start:end]), keyCount: 1, logicalBytes: uint64(end - start - keyLengthBytes)}.AddTo(&b.sum)
		start = end
	}
	b.pending, b.pendingEnds = b.pending[:0], b.pendingEnds[:0]
}

// AddTo adds the records so far to the digest, key count and logical bytes of summary.
func (b *Batch) AddTo(summary *clusterpb.Summary) {
	b.hashPendingRecords()
	Record{xxh3.Uint128{Hi: b.sum.DigestHigh, Lo: b.sum.DigestLow}, b.sum.KeyCount, b.sum.LogicalBytes}.AddTo(summary)
}
