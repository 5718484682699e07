package partition

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/blocktable"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
)

// ChunkBuilder builds the file of one chunk in memory. One goroutine uses it, and must call Discard, also after Finish.
type ChunkBuilder struct {
	// writer is nil after Discard, and buffer once the caller owns it.
	writer *blocktable.Writer
	buffer *move.Buffer
	// digests takes the records of the finished blocks, so it also covers a fault in their encoding.
	digests digest.Batch
	dataKey []byte
}

// NewChunkBuilder returns a builder without records.
func NewChunkBuilder() *ChunkBuilder { return getTableEngine().newChunkBuilder() }

func (e *Engine) newChunkBuilder() *ChunkBuilder {
	b := &ChunkBuilder{buffer: &move.Buffer{}}
	b.writer = blocktable.NewWriter(b.buffer, &e.writerOptions, func(dataKey, value []byte) {
		b.digests.AddRecord(decodeDataKey(dataKey), value)
	})
	return b
}

// AddRecord fails unless key is above every earlier one. It retains neither argument.
func (b *ChunkBuilder) AddRecord(key, value []byte) error {
	b.dataKey = appendDataKey(b.dataKey[:0], key)
	return b.writer.AddRecord(b.dataKey, value)
}

// EstimateFileBytes returns about the size that the file would have now.
func (b *ChunkBuilder) EstimateFileBytes() uint64 { return uint64(b.writer.EstimateSize()) }

// Finish returns the chunk of keyRange, which must contain every added key. The caller must release the buffer. Without
// a record, the chunk has no File and the buffer is nil.
func (b *ChunkBuilder) Finish(keyRange *clusterpb.KeyRange) (_ *clusterpb.Chunk, buffer *move.Buffer, _ error) {
	chunk := &clusterpb.Chunk{Range: keyRange, Summary: &clusterpb.Summary{}}
	if b.writer.IsEmpty() {
		return chunk, nil, nil
	}
	if err := b.writer.Finish(); err != nil {
		return nil, nil, err
	}
	b.digests.AddTo(chunk.Summary)
	b.buffer.BlockSizes = b.writer.GetDataBlockSizes()
	chunk.File, buffer, b.buffer = b.buffer.DescribeFile(), b.buffer, nil
	return chunk, buffer, nil
}

// Discard releases an unfinished file.
func (b *ChunkBuilder) Discard() {
	if b.writer != nil {
		b.writer.Close()
		b.buffer.Release()
		b.writer = nil
	}
}
