package multiplex

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The server encodes results in pooled buffers, so a response's value is never garbage. See journal/request-garbage.md.

// These are the one-byte tags of ResultBatch.results, of the fields of a Result, and of GetResponse.value.
const (
	resultsTag                                      = 1<<3 | 2
	idTag, responseTag, statusTag, requiresUnaryTag = 1 << 3, 2<<3 | 2, 3<<3 | 2, 4 << 3
	getValueTag                                     = 2<<3 | 2
)

var responseBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// wireFields holds the encoded fields of a response that its message omits.
type wireFields struct{ encoded *[]byte }

func newWireFields() wireFields { return wireFields{responseBufferPool.Get().(*[]byte)} }

// getBytes returns nil for the zero value.
func (f wireFields) getBytes() []byte {
	if f.encoded == nil {
		return nil
	}
	return *f.encoded
}

// release ends the use of f. It does nothing for the zero value.
func (f wireFields) release() {
	if f.encoded != nil {
		*f.encoded = (*f.encoded)[:0]
		responseBufferPool.Put(f.encoded)
	}
}

// EncodedGetResponse is a GetResponse whose value is encoded when it is set. A Handler may return it in place of one.
type EncodedGetResponse struct {
	bulkmoverpb.GetResponse
	value wireFields
}

// SetValue copies value. It may be called once.
func (r *EncodedGetResponse) SetValue(value []byte) {
	if len(value) > 0 {
		r.value = newWireFields()
		*r.value.encoded = protowire.AppendBytes(append(*r.value.encoded, getValueTag), value)
	}
}

// encodeResponse is proto.Marshal. A ScanPage or an EncodedGetResponse must not be used afterwards.
func encodeResponse(response proto.Message) (fields wireFields, err error) {
	switch partial := response.(type) {
	case ScanPage:
		fields, response = partial.records, partial.ScanResponse
	case *EncodedGetResponse:
		fields, response = partial.value, &partial.GetResponse
	}
	if fields.encoded == nil {
		fields = newWireFields()
	}
	if *fields.encoded, err = (proto.MarshalOptions{}).MarshalAppend(*fields.encoded, response); err != nil {
		return wireFields{}, err
	}
	return fields, nil
}

// callResult is a ResultBatch_Result without its ID.
type callResult struct {
	response      wireFields
	status        []byte
	requiresUnary bool
}

func encodeResult(response proto.Message, err error) (result callResult) {
	if err == nil {
		result.response, err = encodeResponse(response)
	}
	result.requiresUnary = errors.Is(err, ErrRequiresUnary)
	if err != nil && !result.requiresUnary {
		result.status = encodeStatus(err)
	}
	return result
}

// appendResult appends one element of ResultBatch.results in wire format. At most one field of result is set.
func appendResult(encoded []byte, id uint64, result callResult) []byte {
	idBytes := 1 + protowire.SizeVarint(id)
	appendHeader := func(fieldBytes int) []byte {
		return protowire.AppendVarint(append(protowire.AppendVarint(append(encoded, resultsTag), uint64(idBytes+fieldBytes)), idTag), id)
	}
	tag, payload := byte(responseTag), result.response.getBytes()
	switch {
	case result.requiresUnary:
		return append(appendHeader(2), requiresUnaryTag, 1)
	case len(result.status) > 0:
		tag, payload = statusTag, result.status
	}
	return protowire.AppendBytes(append(appendHeader(1+protowire.SizeBytes(len(payload))), tag), payload)
}

// resultMessage is a ResultBatch whose results are encoded as they are added.
type resultMessage struct {
	encoded []byte
	// byteCount is the payloads, and itemOverheadBytes for each result.
	byteCount int
	next      *resultMessage
	batch     bulkmoverpb.ResultBatch
}

var resultMessagePool = sync.Pool{New: func() any { return new(resultMessage) }}

// send ends the use of m.
func (m *resultMessage) send(stream bulkmoverpb.KV_MultiplexServer, sentAtUs uint64) error {
	m.batch.SentAtUs = sentAtUs
	// Every codec copies a message's unknown fields to its output, and has done so when Send returns.
	m.batch.ProtoReflect().SetUnknown(m.encoded)
	err := stream.Send(&m.batch)
	m.encoded, m.byteCount, m.next = m.encoded[:0], 0, nil
	resultMessagePool.Put(m)
	return err
}

// resultQueue holds the results that wait to be sent, in order. Its owner provides the locking.
type resultQueue struct {
	first, last *resultMessage
	byteCount   int
}

// pushResult copies result.
func (q *resultQueue) pushResult(id uint64, result callResult) {
	if q.first == nil {
		q.first = resultMessagePool.Get().(*resultMessage)
		q.last = q.first
	} else if q.last.byteCount >= targetBatchBytes {
		q.last.next = resultMessagePool.Get().(*resultMessage)
		q.last = q.last.next
	}
	byteCount := len(result.response.getBytes()) + len(result.status) + itemOverheadBytes
	q.last.encoded = appendResult(q.last.encoded, id, result)
	q.last.byteCount += byteCount
	q.byteCount += byteCount
}

// popMessage returns nil if the queue is empty.
func (q *resultQueue) popMessage() *resultMessage {
	message := q.first
	if message != nil {
		q.first, q.byteCount = message.next, q.byteCount-message.byteCount
	}
	if q.first == nil {
		q.last = nil
	}
	return message
}
