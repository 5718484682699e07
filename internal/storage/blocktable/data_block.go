package blocktable

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// dataBlock is a position in a decoded data block. It reuses its memory for each block.
type dataBlock struct {
	content            []byte
	rowIndex, rowCount int
	decoder            colblk.BlockDecoder
	keys               colblk.PrefixBytes
	// keyIterator.Buf is the key at rowIndex.
	keyIterator colblk.PrefixBytesIter
	values      colblk.RawBytes
	trailers    colblk.UnsafeUints
}

// load decodes stored, which is a block with its trailer, and moves to its first row.
func (b *dataBlock) load(stored []byte) (err error) {
	if b.content, err = decompressBlock(b.content, stored); err != nil {
		return err
	}
	if len(b.content) < int(colblk.HeaderSize(columnCount, dataHeaderBytes)) {
		return fmt.Errorf("a data block has only %d bytes", len(b.content))
	}
	if header := colblk.DecodeHeader(b.content[dataHeaderBytes:]); header.Columns != columnCount || header.Rows == 0 {
		return fmt.Errorf("a data block has %d columns and %d rows; expected %d columns and a row", header.Columns, header.Rows, columnCount)
	}
	b.decoder.Init(b.content, dataHeaderBytes)
	b.keys, b.trailers, b.values = b.decoder.PrefixBytes(keyColumn), b.decoder.Uints(trailerColumn), b.decoder.RawBytes(valueColumn)
	b.rowCount = b.decoder.Rows()
	b.keyIterator.Init(int(binary.LittleEndian.Uint32(b.content)), nil)
	b.seekRow(0)
	return nil
}

func (b *dataBlock) seekRow(rowIndex int) {
	b.rowIndex = rowIndex
	b.keys.SetAt(&b.keyIterator, rowIndex)
}

// advance returns false after the last row.
func (b *dataBlock) advance() bool {
	if b.rowIndex++; b.rowIndex >= b.rowCount {
		return false
	}
	b.keys.SetNext(&b.keyIterator)
	return true
}

func (b *dataBlock) getValue() []byte { return b.values.Slice(b.values.Offsets(b.rowIndex)) }

// hasSetBit reports whether any row has its bit set in a bitmap column.
func (b *dataBlock) hasSetBit(column int) bool {
	return b.decoder.Bitmap(column).SeekSetBitGE(0) < b.rowCount
}
