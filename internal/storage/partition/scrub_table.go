package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// scrubReadBytes is the size of one disk read. A foreground read can queue behind it: 1 ms at 250 MB/s.
	scrubReadBytes = 256 << 10
	// directAlignmentBytes is the alignment that O_DIRECT needs for offsets, lengths and buffers.
	directAlignmentBytes = 4 << 10
)

// errCheckInterrupted marks a failure that says nothing about the content of a table.
var errCheckInterrupted = errors.New("the check of a table was interrupted")

// directReader is an io.ReaderAt that reads a file from the disk, in large, aligned and paced reads.
type directReader struct {
	ctx       context.Context
	pacer     pacing.Pacer
	file      vfs.File
	sizeBytes int64
	// window holds the file's content from windowOffset on. Its capacity is scrubReadBytes, and Go aligns an
	// allocation of that size to a page.
	window       []byte
	windowOffset int64
}

func (r *directReader) ReadAt(output []byte, offset int64) (byteCount int, err error) {
	for byteCount < len(output) {
		position := offset + int64(byteCount)
		if position < 0 || position >= r.sizeBytes {
			return byteCount, io.EOF
		}
		if position < r.windowOffset || position >= r.windowOffset+int64(len(r.window)) {
			if err := r.fillWindow(position - position%directAlignmentBytes); err != nil {
				return byteCount, err
			}
		}
		byteCount += copy(output[byteCount:], r.window[position-r.windowOffset:])
	}
	return byteCount, nil
}

func (r *directReader) fillWindow(offset int64) error {
	expectedBytes := int(min(scrubReadBytes, r.sizeBytes-offset))
	if err := r.pacer.Wait(r.ctx, expectedBytes); err != nil {
		return fmt.Errorf("%w: %w", errCheckInterrupted, err)
	}
	// A read that reaches the end of the file returns an error together with the last bytes.
	byteCount, err := r.file.ReadAt(r.window[:scrubReadBytes], offset)
	r.window, r.windowOffset = r.window[:byteCount], offset
	if byteCount >= expectedBytes {
		return nil
	}
	return markResourceError(err)
}

// markResourceError makes a resource error match errCheckInterrupted.
func markResourceError(err error) error {
	if isResourceError(err) {
		return fmt.Errorf("%w: %w", errCheckInterrupted, err)
	}
	return err
}

// checkTableFile reads a table from the disk and verifies the checksum of each block. It decompresses no data block,
// and adds nothing to the block cache or the page cache. window is a buffer of scrubReadBytes. Every error but
// errCheckInterrupted means that the file is damaged or missing.
func (e *Engine) checkTableFile(ctx context.Context, path string, window []byte, pacer pacing.Pacer) error {
	return e.checkTableBlocks(ctx, path, false, window, pacer)
}

// checkTableBlocks is checkTableFile, which can skip the data blocks.
func (e *Engine) checkTableBlocks(ctx context.Context, path string, skipsDataBlocks bool, window []byte, pacer pacing.Pacer) error {
	file, err := e.fs.Open(path)
	if err != nil {
		return markResourceError(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return markResourceError(err)
	}
	_ = filesystem.SetDirectIO(file, true) // It fails on a file system in memory, which has no disk to read.
	input := tableInput{
		&directReader{ctx: ctx, pacer: pacer, file: file, sizeBytes: info.Size(), window: window[:0]},
		info.Size(),
	}
	handles, err := e.listBlocks(input, skipsDataBlocks)
	if err != nil {
		return err
	}
	var content []byte
	for _, handle := range handles {
		blockBytes := int(handle.Length) + block.TrailerLen
		content = slices.Grow(content[:0], blockBytes)[:blockBytes]
		if err := input.ReadAt(ctx, content, int64(handle.Offset)); err != nil {
			return err
		}
		if err := checkBlock(content, int64(handle.Offset)); err != nil {
			return &tableReadError{err, blockLocation{path, int64(handle.Offset)}}
		}
	}
	return nil
}

// listBlocks verifies the footer, the properties and the indexes of a table, and returns its other blocks in the
// order of the file.
func (e *Engine) listBlocks(input tableInput, omitsDataBlocks bool) ([]block.Handle, error) {
	reader, err := e.openTableReader(input)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	// A store has no range keys or blob references. Tables of earlier releases can have value blocks.
	handles := append([]block.Handle{layout.RangeDel}, layout.ValueBlock...)
	if omitsDataBlocks {
		layout.Data = nil
	}
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	slices.SortFunc(handles, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) })
	return slices.DeleteFunc(handles, func(handle block.Handle) bool { return handle.Length == 0 }), nil
}
