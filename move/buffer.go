package move

import (
	"fmt"
	"io"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	bufferBlockBytes = 256 << 10
	// MaxInlineBytes is the largest change batch that travels in its log entry, and so needs no download.
	MaxInlineBytes = 256 << 10
)

type bufferBlock [bufferBlockBytes]byte

var bufferBlockPool = sync.Pool{New: func() any { return new(bufferBlock) }}

// Content is the bytes of a file. *Buffer implements it.
type Content interface {
	io.ReaderAt
	Size() int64
}

// Buffer is an exported file in pooled memory. The zero value is empty. ReadAt is safe for concurrent use, but not
// with Write or Release.
type Buffer struct {
	// BlockSizes may be set by the exporter of a chunk. It divides the start of the file into blocks that can be decoded without
	// the later bytes, and the rest must be small. Receivers then check the chunk while it arrives; see bulk.ChunkSummarizer.
	BlockSizes []uint32

	// Every block but the last is full.
	blocks []*bufferBlock
	size   int64
	hasher xxh3.Hasher
}

// Size returns the length of the file in bytes.
func (b *Buffer) Size() int64 { return b.size }

// ReadAt implements io.ReaderAt.
func (b *Buffer) ReadAt(output []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("buffer offset %d is negative", offset)
	}
	if b.blocks == nil && b.size > 0 {
		return 0, fmt.Errorf("buffer of %d bytes was released", b.size)
	}
	readBytes := 0
	for readBytes < len(output) && offset < b.size {
		block := b.blocks[offset/bufferBlockBytes][offset%bufferBlockBytes:]
		copied := copy(output[readBytes:], block[:min(int64(len(block)), b.size-offset)])
		readBytes += copied
		offset += int64(copied)
	}
	if readBytes < len(output) {
		return readBytes, io.EOF
	}
	return readBytes, nil
}

// Release returns the memory to the pool. It does nothing on a nil or released buffer.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	for _, block := range b.blocks {
		bufferBlockPool.Put(block)
	}
	b.blocks = nil
}

// TakeBytes returns a copy of the content, and releases the buffer.
func (b *Buffer) TakeBytes() []byte {
	defer b.Release()
	content := make([]byte, 0, b.size)
	for _, block := range b.blocks {
		content = append(content, block[:min(len(block), int(b.size)-len(content))]...)
	}
	return content
}

// Write appends data. It never fails.
func (b *Buffer) Write(data []byte) (int, error) {
	writtenBytes, err := b.hasher.Write(data)
	for len(data) > 0 {
		if b.size%bufferBlockBytes == 0 {
			b.blocks = append(b.blocks, bufferBlockPool.Get().(*bufferBlock))
		}
		copied := copy(b.blocks[len(b.blocks)-1][b.size%bufferBlockBytes:], data)
		data = data[copied:]
		b.size += int64(copied)
	}
	return writtenBytes, err
}

// DescribeFile returns the checksum and the size by which a transfer names the content.
func (b *Buffer) DescribeFile() *clusterpb.File {
	checksum := b.hasher.Sum128()
	return &clusterpb.File{ChecksumHigh: checksum.Hi, ChecksumLow: checksum.Lo, Size: uint64(b.size)}
}
