package blocktable

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// File is a table's file.
type File interface {
	// GetSize returns the size of the file in bytes.
	GetSize() (int64, error)
	// ReadRange returns sizeBytes from offset on. It may return them in memory, which it may replace by a larger allocation.
	// The caller will next read the following nextBytes.
	ReadRange(memory *[]byte, offset int64, sizeBytes, nextBytes int) ([]byte, error)
}

// Table is the part of a file that a store uses.
type Table struct {
	File File
	// The table has only the file's keys in [Start, End).
	Start, End []byte
	// SequenceNumber, unless it is 0, replaces that of each entry, as for an ingested table.
	SequenceNumber pebble.SeqNum
}

const supportedAttributes = sstable.AttributePointKeys | sstable.AttributeTwoLevelIndex | sstable.AttributeValueBlocks

// indexReader finds the data blocks of one table that can have keys in its bounds.
type indexReader struct {
	Table
	sizeBytes int64
	memory    *[]byte
	handles   []block.Handle
}

// ListDataBlocks returns the blocks that can have keys of t, in order. It reads the footer and the index into memory.
// If t.Start and t.End are nil, it returns every block.
func (t Table) ListDataBlocks(memory *[]byte) ([]block.Handle, error) {
	sizeBytes, err := t.File.GetSize()
	if err != nil {
		return nil, err
	}
	if sizeBytes < footerBytes {
		return nil, fmt.Errorf("the table has only %d bytes", sizeBytes)
	}
	encoded, err := t.File.ReadRange(memory, sizeBytes-footerBytes, footerBytes, 0)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeFooter(encoded)
	if err != nil {
		return nil, err
	}
	if decoded.attributes&^supportedAttributes != 0 {
		return nil, fmt.Errorf("the table has the attributes %s", decoded.attributes)
	}
	reader := &indexReader{Table: t, sizeBytes: sizeBytes, memory: memory}
	err = reader.readIndex(decoded.rootIndex, decoded.attributes.Has(sstable.AttributeTwoLevelIndex))
	return reader.handles, err
}

func getEndOffset(handle block.Handle) uint64 {
	return handle.Offset + handle.Length + block.TrailerLen
}

func (r *indexReader) checkHandle(handle block.Handle) error {
	if size := uint64(r.sizeBytes); handle.Offset > size || handle.Length > size || getEndOffset(handle) > size {
		return fmt.Errorf("a block of %d bytes at offset %d exceeds its table of %d bytes", handle.Length, handle.Offset, size)
	}
	return nil
}

func (r *indexReader) readIndex(handle block.Handle, listsIndexBlocks bool) error {
	if err := r.checkHandle(handle); err != nil {
		return err
	}
	stored, err := r.File.ReadRange(r.memory, int64(handle.Offset), int(handle.Length)+block.TrailerLen, 0)
	if err != nil {
		return err
	}
	content, err := decompressBlock(nil, stored)
	if err != nil {
		return err
	}
	var entries colblk.IndexIter
	if err := entries.Init(pebble.DefaultComparer, content, sstable.NoTransforms); err != nil {
		return err
	}
	// A separator is at or above the last key of its block, and at or below the first key of the next.
	for hasEntry := entries.SeekGE(r.Start); hasEntry; hasEntry = (r.End == nil || bytes.Compare(entries.Separator(), r.End) < 0) && entries.Next() {
		child, err := entries.BlockHandleWithProperties()
		if err == nil && listsIndexBlocks {
			err = r.readIndex(child.Handle, false)
		} else if err == nil {
			r.handles, err = append(r.handles, child.Handle), r.checkHandle(child.Handle)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
