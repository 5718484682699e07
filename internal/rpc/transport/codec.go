package transport

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// codec is gRPC's protobuf codec with three changes that do not affect the wire format: its buffers
// come from bufferPool, it passes on a message that is already encoded, and it decodes a raftBatch.
type codec struct{ discardsUnknown bool }

func (codec) Name() string { return "proto" }

var sentMessageBytes, receivedMessageBytes atomic.Uint64

// GetMessageBytes returns the total size of the messages of this process's servers and pools.
func GetMessageBytes() (sent, received uint64) {
	return sentMessageBytes.Load(), receivedMessageBytes.Load()
}

func (codec) Marshal(value any) (data mem.BufferSlice, _ error) {
	defer func() { sentMessageBytes.Add(uint64(data.Len())) }()
	switch value := value.(type) {
	case mem.BufferSlice:
		return value, nil
	case proto.Message:
		return encodeMessage(value, buffers)
	}
	return nil, fmt.Errorf("cannot encode %T: it is not a protobuf message", value)
}

func encodeMessage(message proto.Message, pool mem.BufferPool) (mem.BufferSlice, error) {
	buffer := pool.Get(proto.Size(message))
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], message)
	if err != nil {
		return nil, err
	}
	*buffer = encoded
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, nil
}

func (c codec) Unmarshal(data mem.BufferSlice, value any) error {
	receivedMessageBytes.Add(uint64(data.Len()))
	buffer := data.MaterializeToBuffer(buffers)
	defer buffer.Free()
	switch value := value.(type) {
	case *raftBatch:
		return value.decodeMessages(buffer.ReadOnlyData())
	case proto.Message:
		return proto.UnmarshalOptions{DiscardUnknown: c.discardsUnknown}.Unmarshal(
			bulkmoverpb.TruncateExcessElements(buffer.ReadOnlyData(), value), value)
	}
	return fmt.Errorf("cannot decode into %T: it is not a protobuf message", value)
}

// Pooled capacities are the powers of two from 2^minPoolExponent to 2^maxPoolExponent. gRPC never
// returns a buffer of 1 KiB or less.
const (
	minPoolExponent = 11
	maxPoolExponent = 22
	// A length below minPooledBytes is allocated, so that a buffer takes at most eight times its length.
	minPooledBytes = 1 << minPoolExponent / 8
)

// bufferPool is a mem.BufferPool that does not zero its buffers; every user overwrites the length
// that it requests. gRPC's default pool zeroes 1 MiB for each message over 32 KiB.
type bufferPool [maxPoolExponent + 1]sync.Pool

var buffers = new(bufferPool)

func (p *bufferPool) Get(length int) *[]byte {
	exponent := max(bits.Len(uint(length-1)), minPoolExponent)
	if length < minPooledBytes || exponent > maxPoolExponent {
		return new(make([]byte, length))
	}
	if buffer, ok := p[exponent].Get().(*[]byte); ok {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<exponent))
}

func (p *bufferPool) Put(buffer *[]byte) {
	exponent := bits.Len(uint(cap(*buffer))) - 1
	if exponent >= minPoolExponent && exponent <= maxPoolExponent {
		p[exponent].Put(buffer)
	}
}
