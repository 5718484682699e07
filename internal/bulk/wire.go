package bulk

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

const (
	maxBlockBytes = 256 << 10
	// maxMessageBytes bounds a ReadFileRequest or ReadFileResponse.
	maxMessageBytes = 16 << 10
	// A grant is a block's size and a queueing delay in microseconds, as big-endian uint32 values.
	grantBytes = 8
	// A block begins with the sender's clock in nanoseconds, as a big-endian uint64.
	blockHeaderBytes = 8
	// unknownDelay is the queueing delay in a grant that has no new measurement.
	unknownDelay = -1
)

// clockOrigin is the zero of this process's clock in block headers. That clock is monotonic.
var clockOrigin = time.Now()

// grant permits the sender to send the next block.
type grant struct {
	sizeBytes int
	// queueingDelay is the receiver's latest measurement on this connection, or unknownDelay.
	queueingDelay time.Duration
}

func (g grant) encode() []byte {
	microseconds := uint32(math.MaxUint32)
	if g.queueingDelay != unknownDelay {
		microseconds = uint32(min(g.queueingDelay.Microseconds(), math.MaxUint32-1))
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(g.sizeBytes)), microseconds)
}

// readGrant refuses a block that is empty, or larger than maxBlockBytes or remainingBytes.
func readGrant(reader io.Reader, remainingBytes uint64) (grant, error) {
	var encoded [grantBytes]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return grant{}, err
	}
	sizeBytes, microseconds := binary.BigEndian.Uint32(encoded[:4]), binary.BigEndian.Uint32(encoded[4:])
	if limit := min(maxBlockBytes, remainingBytes); sizeBytes == 0 || uint64(sizeBytes) > limit {
		return grant{}, fmt.Errorf("a grant is for %d bytes; expected 1 to %d", sizeBytes, limit)
	}
	if microseconds == math.MaxUint32 {
		return grant{int(sizeBytes), unknownDelay}, nil
	}
	return grant{int(sizeBytes), time.Duration(microseconds) * time.Microsecond}, nil
}

// stream is either end of a connection. One goroutine at a time may read, and one may write.
type stream struct {
	net.Conn
	// reader has a small buffer, which reads of blocks bypass.
	reader *bufio.Reader
}

func newStream(connection net.Conn) stream {
	return stream{connection, bufio.NewReaderSize(connection, 256)}
}

func (s stream) writeMessage(message proto.Message) error {
	buffered := bufio.NewWriter(s.Conn)
	if _, err := protodelim.MarshalTo(buffered, message); err != nil {
		return err
	}
	return buffered.Flush()
}

func (s stream) readMessage(message proto.Message) error {
	return protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}.UnmarshalFrom(s.reader, message)
}

// blockPools holds buffers by the base-2 logarithm of their capacity, rounded up.
var blockPools [19]sync.Pool

// block is a pooled buffer of at most maxBlockBytes.
type block struct{ data []byte }

func newBlock(sizeBytes int) *block {
	class := bits.Len(uint(sizeBytes - 1))
	b, isPooled := blockPools[class].Get().(*block)
	if !isPooled {
		b = &block{make([]byte, 1<<class)}
	}
	b.data = b.data[:sizeBytes]
	return b
}

func (b *block) release() { blockPools[bits.Len(uint(cap(b.data)-1))].Put(b) }
