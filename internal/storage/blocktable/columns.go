package blocktable

import (
	"encoding/binary"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// Pebble's column builders keep the exact encoded size after every row, which costs a fifth of an export of small records.
// These produce the same bytes, and compute the layout once for each block.

// keyBundleSize is that of Pebble's default key schema.
const keyBundleSize = 16

// singleColumn has the methods of a colblk.ColumnWriter that a block's encoder does not use, or that are constant.
type singleColumn struct{}

func (singleColumn) Reset()                    {}
func (singleColumn) WriteDebug(io.Writer, int) {}
func (singleColumn) NumColumns() int           { return 1 }

// constantColumn is a column whose encoding does not depend on its row count.
type constantColumn struct {
	singleColumn
	dataType colblk.DataType
	encoded  []byte
}

var (
	// An encoding byte of 0 means that all offsets are 0, and 0x80 that all numbers equal the 8 bytes after it.
	emptySuffixes = &constantColumn{dataType: colblk.DataTypeBytes, encoded: []byte{0}}
	setTrailers   = &constantColumn{dataType: colblk.DataTypeUint, encoded: binary.LittleEndian.AppendUint64([]byte{0x80}, setTrailer)}
)

func (c *constantColumn) DataType(int) colblk.DataType     { return c.dataType }
func (c *constantColumn) Size(_ int, offset uint32) uint32 { return offset + uint32(len(c.encoded)) }
func (c *constantColumn) Finish(_, _ int, offset uint32, output []byte) uint32 {
	return offset + uint32(copy(output[offset:], c.encoded))
}

// bytesColumn is encoded as the width of an offset, the offsets, and the data. With a first offset of 0, that is colblk.RawBytes.
type bytesColumn struct {
	singleColumn
	data    []byte
	offsets []uint32
}

// startSlices empties the column. Slice i then spans offsets i and i+1.
func (c *bytesColumn) startSlices() { c.data, c.offsets = c.data[:0], append(c.offsets[:0], 0) }

func (c *bytesColumn) appendSlice(content []byte) {
	c.data = append(c.data, content...)
	c.offsets = append(c.offsets, uint32(len(c.data)))
}

func (c *bytesColumn) getSlice(index int) []byte { return c.data[c.offsets[index]:c.offsets[index+1]] }

// locateOffsets returns the width of an offset, and where the first is if the column begins at start.
func (c *bytesColumn) locateOffsets(start uint32) (width, first uint32) {
	width = uint32(colblk.DetermineUintEncodingNoDelta(uint64(len(c.data))).Width())
	alignment := max(width, 1)
	return width, (start + alignment) / alignment * alignment
}

func (c *bytesColumn) DataType(int) colblk.DataType { return colblk.DataTypeBytes }

func (c *bytesColumn) Size(_ int, start uint32) uint32 {
	width, first := c.locateOffsets(start)
	return first + width*uint32(len(c.offsets)) + uint32(len(c.data))
}

func (c *bytesColumn) Finish(_, _ int, start uint32, output []byte) uint32 {
	width, first := c.locateOffsets(start)
	output[start] = byte(width)
	clear(output[start+1 : first])
	table := output[first:]
	for index, offset := range c.offsets {
		switch width {
		case 1:
			table[index] = byte(offset)
		case 2:
			binary.LittleEndian.PutUint16(table[2*index:], uint16(offset))
		case 4:
			binary.LittleEndian.PutUint32(table[4*index:], offset)
		}
	}
	dataStart := first + width*uint32(len(c.offsets))
	return dataStart + uint32(copy(output[dataStart:], c.data))
}

// prefixColumn is colblk.PrefixBytes for distinct keys: the prefix of all keys, and for each bundle its further prefix and
// the suffixes of its keys.
type prefixColumn struct {
	singleColumn
	keys bytesColumn
	// These are the lengths of the common prefixes.
	blockPrefixBytes  int
	bundlePrefixBytes []int
	// packed is the result of packKeys.
	packed bytesColumn
}

func (c *prefixColumn) startKeys() {
	c.keys.startSlices()
	c.bundlePrefixBytes = c.bundlePrefixBytes[:0]
}

func (c *prefixColumn) countKeys() int { return len(c.keys.offsets) - 1 }

// appendKey takes a key above the previous one, with which it has sharedBytes in common.
func (c *prefixColumn) appendKey(key []byte, sharedBytes int) {
	keyCount := c.countKeys()
	if c.blockPrefixBytes = min(c.blockPrefixBytes, sharedBytes); keyCount == 0 {
		c.blockPrefixBytes = len(key)
	}
	if keyCount%keyBundleSize == 0 {
		c.bundlePrefixBytes = append(c.bundlePrefixBytes, len(key))
	} else {
		c.bundlePrefixBytes[keyCount/keyBundleSize] = min(c.bundlePrefixBytes[keyCount/keyBundleSize], sharedBytes)
	}
	c.keys.appendSlice(key)
}

// packKeys must precede Size and Finish, and needs a key.
func (c *prefixColumn) packKeys() {
	packed := &c.packed
	packed.data, packed.offsets = packed.data[:0], packed.offsets[:0]
	packed.appendSlice(c.keys.getSlice(0)[:c.blockPrefixBytes])
	for index := range c.countKeys() {
		key, prefixBytes := c.keys.getSlice(index), c.bundlePrefixBytes[index/keyBundleSize]
		if index%keyBundleSize == 0 {
			packed.appendSlice(key[c.blockPrefixBytes:prefixBytes])
		}
		packed.appendSlice(key[prefixBytes:])
	}
}

func (c *prefixColumn) DataType(int) colblk.DataType { return colblk.DataTypePrefixBytes }

func (c *prefixColumn) Size(rowCount int, start uint32) uint32 {
	return c.packed.Size(rowCount, start+1)
}

func (c *prefixColumn) Finish(column, rowCount int, start uint32, output []byte) uint32 {
	output[start] = byte(bits.TrailingZeros(keyBundleSize))
	return c.packed.Finish(column, rowCount, start+1, output)
}
