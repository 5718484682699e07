package bulk

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

const (
	maxBlockBytes = 256 << 10
	// maxMessageBytes bounds a ReadFileRequest or ReadFileResponse.
	maxMessageBytes = 16 << 10
	// A grant is a big-endian uint32. Its low grantSizeBits are a block's size. If the sender accepts delays, the others
	// may hold 1 plus the queueing delay of the latest block, in units of grantDelayUnit.
	grantBytes, grantSizeBits = 4, 20
	grantDelayUnit            = 50 * time.Microsecond
	// noDelay stands for a grant without a delay.
	noDelay = -grantDelayUnit
	// A block begins with the sender's clock in nanoseconds, as a big-endian uint64.
	blockHeaderBytes = 8
)

// clockOrigin is the zero of this process's clock in block headers. That clock is monotonic.
var clockOrigin = time.Now()

// encodeGrant returns the message that permits the sender to send the next block.
func encodeGrant(blockBytes int, delay time.Duration) []byte {
	delayUnits := min(delay/grantDelayUnit+1, 1<<(32-grantSizeBits)-1)
	return binary.BigEndian.AppendUint32(nil, uint32(delayUnits)<<grantSizeBits|uint32(blockBytes))
}

// readGrant refuses a block that is empty, or larger than maxBlockBytes or remainingBytes.
func readGrant(reader io.Reader, remainingBytes uint64) (blockBytes int, delay time.Duration, err error) {
	var encoded [grantBytes]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return 0, noDelay, err
	}
	grant := binary.BigEndian.Uint32(encoded[:])
	sizeBytes := grant & (1<<grantSizeBits - 1)
	if limit := min(maxBlockBytes, remainingBytes); sizeBytes == 0 || uint64(sizeBytes) > limit {
		return 0, noDelay, fmt.Errorf("a grant is for %d bytes; expected 1 to %d", sizeBytes, limit)
	}
	return int(sizeBytes), time.Duration(grant>>grantSizeBits)*grantDelayUnit + noDelay, nil
}

// stream is either end of a connection. One goroutine at a time may read, and one may write.
type stream struct {
	io.ReadWriteCloser
	// reader has a small buffer, which reads of blocks bypass.
	reader *bufio.Reader
}

func newStream(connection io.ReadWriteCloser) stream {
	return stream{connection, bufio.NewReaderSize(connection, 256)}
}

func (s stream) writeMessage(message proto.Message) error {
	buffered := bufio.NewWriter(s)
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
