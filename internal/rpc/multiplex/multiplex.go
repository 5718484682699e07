// Package multiplex implements both ends of KV.Multiplex, which carries many small calls on one
// gRPC stream. Each end sends whatever is waiting as one message. Only a busy client waits for more.
// See journal/request-path.md.
package multiplex

import (
	"errors"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Method identifies a method of the KV service on the stream.
type Method = bulkmoverpb.CallBatch_Call_Method

const (
	// MaxPayloadBytes bounds a request, and the records in a response. A larger one would delay the calls behind it.
	MaxPayloadBytes = 64 << 10
	// MaxCallKeys bounds the keys of a Batch or a MultiGet, so that its decoded request fits in workerBytes.
	MaxCallKeys = 64
	// A response over maxSmallResponseBytes is left to a unary call while maxLargeQueueBytes wait to be sent. Large
	// values therefore neither fill the queue nor delay small calls for long.
	maxSmallResponseBytes = 4 << 10
	maxLargeQueueBytes    = 2 << 20
	// targetBatchBytes ends a message, so that the receiver can start on it while the next is in transit.
	targetBatchBytes = 256 << 10
	// itemOverheadBytes approximates the memory of a queued call or result beyond its payload. It also
	// keeps a message within bulkmoverpb.MaxMultiplexedCalls.
	itemOverheadBytes = targetBatchBytes / bulkmoverpb.MaxMultiplexedCalls
	// These bound what waits to be sent on one stream.
	maxQueuedCallBytes   = 64 << 20
	maxQueuedResultBytes = 8 << 20
)

// ErrRequiresUnary means that a call had no effect, and must be made as a unary call.
var ErrRequiresUnary = errors.New("the call cannot be multiplexed")

// queue holds the items that wait to be sent, in order. Its owner provides the locking.
type queue[T any] struct {
	items     []queuedItem[T]
	byteCount int
}

type queuedItem[T any] struct {
	value     T
	byteCount int
}

func (q *queue[T]) push(value T, payloadBytes int) {
	q.items = append(q.items, queuedItem[T]{value, payloadBytes + itemOverheadBytes})
	q.byteCount += payloadBytes + itemOverheadBytes
}

// popBatch removes items until they amount to targetBytes, and appends them to batch.
func (q *queue[T]) popBatch(batch []T, targetBytes int) (_ []T, batchBytes int) {
	count := 0
	for ; count < len(q.items) && batchBytes < targetBytes; count++ {
		batch = append(batch, q.items[count].value)
		batchBytes += q.items[count].byteCount
		q.byteCount -= q.items[count].byteCount
	}
	clear(q.items[:count])
	if count == len(q.items) {
		q.items = q.items[:0]
	} else {
		q.items = q.items[count:]
	}
	return batch, batchBytes
}
