package blocktable

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// cursor iterates over the visible entries of tables whose key ranges are disjoint. It returns the versions of one key
// newest first.
type cursor struct {
	merger *Merger
	// key is nil after the last entry or a failure. It is valid until the next advance.
	key     []byte
	trailer uint64

	block dataBlock
	// stored is the current block as it is in its file.
	stored []byte
	// endRow is the first row of the block that is past the end of its table, or the block's row count.
	endRow int
	// isPlain means that each of the block's entries is visible, has a known kind and an inline value, and has setTrailer.
	isPlain, hasExternalValues bool

	// tables[0] is the current table, if handles is not nil. handles has its unread blocks.
	tables  []Table
	handles []block.Handle
	// window has the blocks that follow the current one, as far as they have been read. Both are part of memory.
	window, memory []byte
	// readBytes is the size of all windows so far.
	readBytes int
}

func (c *cursor) getSequenceNumber() pebble.SeqNum {
	if number := c.tables[0].SequenceNumber; number != 0 {
		return number
	}
	return pebble.InternalKeyTrailer(c.trailer).SeqNum()
}

// advance moves to the next visible entry.
func (c *cursor) advance() {
	if b := &c.block; c.isPlain && b.rowIndex+1 < c.endRow {
		b.rowIndex++
		b.keys.SetNext(&b.keyIterator)
		c.key = b.keyIterator.Buf
		return
	}
	for c.block.rowIndex+1 < c.endRow && c.block.advance() || c.loadNextBlock() {
		if c.trailer = c.block.trailers.At(c.block.rowIndex); c.getSequenceNumber() < c.merger.config.SnapshotNumber {
			c.key = c.block.keyIterator.Buf
			return
		}
	}
	c.key = nil
}

// getValue returns the value of the current entry, which is the newest visible one of its key.
func (c *cursor) getValue() (value []byte, isDeleted bool, _ error) {
	switch kind := pebble.InternalKeyTrailer(c.trailer).Kind(); kind {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		if c.hasExternalValues && c.block.decoder.Bitmap(externalValueColumn).At(c.block.rowIndex) {
			return nil, false, errors.New("a value is outside its data block")
		}
		return c.block.getValue(), false, nil
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
		return nil, true, nil
	default:
		return nil, false, fmt.Errorf("an entry has the kind %s", kind)
	}
}

// loadNextBlock moves to the first row in bounds of the next block that has one. It returns false at the end, and after a failure.
func (c *cursor) loadNextBlock() bool {
	c.endRow, c.isPlain = 0, false
	for c.merger.err == nil {
		if c.handles != nil && len(c.handles) == 0 {
			c.tables, c.handles = c.tables[1:], nil
		}
		if len(c.tables) == 0 {
			return false
		}
		if c.handles == nil {
			handles, err := c.tables[0].ListDataBlocks(&c.memory)
			c.handles, c.window, c.merger.err = append([]block.Handle{}, handles...), nil, err
		} else if c.merger.err = c.readBlock(); c.merger.err == nil && c.clipBlock() {
			return true
		}
	}
	return false
}

// readBlock decodes handles[0], and removes it.
func (c *cursor) readBlock() (err error) {
	if len(c.window) == 0 {
		sizeBytes, blockCount := c.measureWindow(c.handles)
		c.readBytes += sizeBytes
		nextBytes, _ := c.measureWindow(c.handles[blockCount:])
		if c.window, err = c.tables[0].File.ReadRange(&c.memory, int64(c.handles[0].Offset), sizeBytes, nextBytes); err != nil {
			return err
		}
	}
	storedBytes := int(c.handles[0].Length) + block.TrailerLen
	c.stored, c.window, c.handles = c.window[:storedBytes], c.window[storedBytes:], c.handles[1:]
	if err := c.block.load(c.stored); err != nil {
		return err
	}
	return c.merger.config.OnBlock(len(c.block.content))
}

// measureWindow returns the size and the number of the adjacent blocks at the start of handles that one read covers.
// The reads grow gradually, because the merge can end at any key.
func (c *cursor) measureWindow(handles []block.Handle) (sizeBytes, blockCount int) {
	maxBytes := min(c.merger.windowBytes, c.readBytes/4)
	for index, handle := range handles {
		storedBytes := int(handle.Length) + block.TrailerLen
		if index > 0 && (handle.Offset != getEndOffset(handles[index-1]) || sizeBytes+storedBytes > maxBytes) {
			break
		}
		sizeBytes, blockCount = sizeBytes+storedBytes, blockCount+1
	}
	return sizeBytes, blockCount
}

// clipBlock restricts the loaded block to the bounds of its table, and reports whether any row remains.
func (c *cursor) clipBlock() bool {
	b, table := &c.block, &c.tables[0]
	startRow, _ := b.keys.Search(table.Start)
	endRow, _ := b.keys.Search(table.End)
	if startRow >= endRow {
		return false
	}
	b.seekRow(startRow)
	c.endRow, c.hasExternalValues = endRow, b.hasSetBit(externalValueColumn)
	c.isPlain = !c.hasExternalValues && table.SequenceNumber < c.merger.config.SnapshotNumber
	for row := 0; row < b.rowCount && c.isPlain; row++ {
		c.isPlain = b.trailers.At(row) == setTrailer
	}
	return true
}

// canCopyBlock reports whether the cursor is at the start of a block that a Writer could have written, and whose keys
// are all below limit.
func (c *cursor) canCopyBlock(limit []byte) bool {
	b := &c.block
	if !c.isPlain || b.rowIndex != 0 || c.endRow != b.rowCount || b.hasSetBit(obsoleteColumn) ||
		b.decoder.Bitmap(keyChangeColumn).SeekUnsetBitGE(0) < b.rowCount {
		return false
	}
	b.seekRow(b.rowCount - 1)
	isBelowLimit := bytes.Compare(b.keyIterator.Buf, limit) < 0
	b.seekRow(0)
	return isBelowLimit
}
