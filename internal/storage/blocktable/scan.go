package blocktable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// deleteTrailer is that of a deletion with sequence number 0.
const deleteTrailer = uint64(pebble.InternalKeyKindDelete)

// readerFile is a File without readahead.
type readerFile struct {
	source    io.ReaderAt
	sizeBytes int64
}

func (f readerFile) GetSize() (int64, error) { return f.sizeBytes, nil }

func (f readerFile) ReadRange(memory *[]byte, offset int64, sizeBytes, _ int) ([]byte, error) {
	*memory = slices.Grow((*memory)[:0], sizeBytes)[:sizeBytes]
	if readBytes, err := f.source.ReadAt(*memory, offset); readBytes < sizeBytes {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", sizeBytes, offset, err)
	}
	return *memory, nil
}

// Scanner visits the entries of a table that is to be ingested. It fails unless their keys ascend within its bounds, and
// each is a set or a deletion that has sequence number 0, and that Pebble's reader would return unchanged. It does not read
// the table's properties. One goroutine uses it, and must call Close.
type Scanner struct {
	file       readerFile
	start, end []byte
	visit      func(key, value []byte, isDeleted bool) error
	// buffers provides only its memory and its block. It is nil after Close.
	buffers *cursor
	// leadingBlocks have been scanned before the index was read.
	leadingBlocks []block.Handle
	// previousKey is that of the latest visited entry.
	previousKey []byte
}

// NewScanner returns a scanner for keys in [start, end). The arguments of visit are valid only during its call.
func NewScanner(source io.ReaderAt, sizeBytes int64, start, end []byte, visit func(key, value []byte, isDeleted bool) error) *Scanner {
	return &Scanner{file: readerFile{source, sizeBytes}, start: start, end: end, visit: visit, buffers: cursorPool.Get().(*cursor)}
}

// Close releases the scanner's memory.
func (s *Scanner) Close() {
	releaseCursor(s.buffers)
	s.buffers = nil
}

// ScanLeadingBlocks scans consecutive blocks from offset 0, and reads nothing else. It may precede ScanRemainingBlocks once.
func (s *Scanner) ScanLeadingBlocks(blockSizes []uint32) error {
	s.leadingBlocks = make([]block.Handle, 0, len(blockSizes))
	var offset uint64
	for _, sizeBytes := range blockSizes {
		if sizeBytes < block.TrailerLen || offset+uint64(sizeBytes) > uint64(s.file.sizeBytes) {
			return fmt.Errorf("a table of %d bytes has no block of %d bytes at offset %d", s.file.sizeBytes, sizeBytes, offset)
		}
		s.leadingBlocks = append(s.leadingBlocks, block.Handle{Offset: offset, Length: uint64(sizeBytes - block.TrailerLen)})
		offset += uint64(sizeBytes)
	}
	return s.scanBlocks(s.leadingBlocks)
}

// ScanRemainingBlocks reads the index, and scans its blocks after the leading ones. It fails unless the index starts with those.
func (s *Scanner) ScanRemainingBlocks() error {
	handles, err := Table{File: s.file}.ListDataBlocks(&s.buffers.memory)
	if err != nil {
		return err
	}
	if !slices.Equal(handles[:min(len(handles), len(s.leadingBlocks))], s.leadingBlocks) {
		return fmt.Errorf("the index of %d blocks does not start with the %d scanned ones", len(handles), len(s.leadingBlocks))
	}
	return s.scanBlocks(handles[len(s.leadingBlocks):])
}

func (s *Scanner) scanBlocks(handles []block.Handle) error {
	for _, handle := range handles {
		stored, err := s.file.ReadRange(&s.buffers.memory, int64(handle.Offset), int(handle.Length)+block.TrailerLen, 0)
		if err != nil {
			return err
		}
		if err := s.loadBlock(stored); err != nil {
			return err
		}
		if err := s.visitEntries(); err != nil {
			return err
		}
	}
	return nil
}

// loadBlock checks the bounds of a block, and the columns that visitEntries does not read.
func (s *Scanner) loadBlock(stored []byte) error {
	b := &s.buffers.block
	if err := b.load(stored); err != nil {
		return err
	}
	suffixes := b.decoder.RawBytes(suffixColumn)
	for row := range b.rowCount {
		if start, end := suffixes.Offsets(row); start != end {
			return errors.New("a data block has a key with a suffix")
		}
	}
	if b.hasSetBit(externalValueColumn) || b.hasSetBit(obsoleteColumn) {
		return errors.New("a data block has an external value or an obsolete entry")
	}
	for _, row := range [...]int{b.rowCount - 1, 0} {
		b.seekRow(row)
		if key := b.keyIterator.Buf; bytes.Compare(key, s.start) < 0 || bytes.Compare(key, s.end) >= 0 {
			return fmt.Errorf("table entry %.64q is not in [%.64q, %.64q)", key, s.start, s.end)
		}
	}
	return nil
}

func (s *Scanner) visitEntries() error {
	b := &s.buffers.block
	for hasRow := true; hasRow; hasRow = b.advance() {
		key, trailer := b.keyIterator.Buf, b.trailers.At(b.rowIndex)
		switch {
		case trailer != setTrailer && trailer != deleteTrailer:
			return fmt.Errorf("table entry %.64q with the trailer %s is not a record or a deletion", key, pebble.InternalKeyTrailer(trailer))
		case bytes.Compare(key, s.previousKey) <= 0:
			return fmt.Errorf("table entry %.64q follows %.64q", key, s.previousKey)
		}
		if err := s.visit(key, b.getValue(), trailer == deleteTrailer); err != nil {
			return err
		}
		s.previousKey = append(s.previousKey[:0], key...)
	}
	return nil
}
