package repository

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/recordsort"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// A chain of backups can have thousands of change batches, and each has keys in every chunk. They are therefore sorted into
// one unlinked file, which has the latest change to each key: the lengths of the key and of the tagged value as
// little-endian uint32, and then both. A tagged value is deletionTag, or recordTag and the record's value.
const (
	deletionTag, recordTag = 0, 1
	changeHeaderBytes      = 8
	changeSortBytes        = 64 << 20
	changeBufferBytes      = 256 << 10
)

// changeSorter collects change batches. Its owner must close sorter.
type changeSorter struct {
	directory string
	sorter    *recordsort.Sorter
	input     *recordsort.Appender
}

func newChangeSorter(ctx context.Context) (*changeSorter, error) {
	c := &changeSorter{directory: durablefs.GetDefaultTemporaryDirectory()}
	var err error
	if c.sorter, err = recordsort.New(ctx, recordsort.Options{Directory: c.directory, MemoryBytes: changeSortBytes}); err != nil {
		return nil, c.describeError(err)
	}
	c.input = c.sorter.NewAppender()
	return c, nil
}

func (c *changeSorter) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("sort the backup's changes in %s ($TMPDIR selects another directory): %w", c.directory, err)
}

// addBatch applies the changes in content to the keys in coverage.
func (c *changeSorter) addBatch(name string, content *move.Buffer, coverage keyrange.Set) error {
	var tagged []byte
	var sortError error
	err := partition.ScanExternalTable(content, content.Size(), func(key, value []byte, isDeleted bool) error {
		if !keyrange.ContainsKey(coverage, key) {
			return nil
		}
		if tagged = append(append(tagged[:0], recordTag), value...); isDeleted {
			tagged[0] = deletionTag
		}
		sortError = c.input.Add(key, tagged)
		return sortError
	})
	if err != nil && sortError == nil {
		return newDamageError("file %s: %w", name, err)
	}
	return c.describeError(sortError)
}

// writeFile returns the file of sorted changes, which the caller must close even after an error. It also returns chunks,
// which cover every key in order, divided so that each part has about maxChangeBytesPerChunk of changes at most.
func (c *changeSorter) writeFile(ctx context.Context, chunks []part) (file *os.File, parts []part, err error) {
	if err = cmp.Or(c.input.Flush(), c.sorter.Finish()); err == nil {
		file, err = durablefs.CreateUnlinkedFile(c.directory)
	}
	if err != nil {
		return nil, nil, c.describeError(err)
	}
	output, offset := bufio.NewWriterSize(file, changeBufferBytes), int64(0)
	err = c.sorter.GetRanges(1, 1)[0].VisitRecords(ctx, func(key, tagged []byte) error {
		for len(parts) == 0 || !keyrange.ContainsKey(keyrange.Set{parts[len(parts)-1].keyRange}, key) {
			parts, chunks = append(parts, part{keyRange: chunks[0].keyRange, base: chunks[0].base, changeOffset: offset}), chunks[1:]
		}
		if last := &parts[len(parts)-1]; last.changeBytes >= maxChangeBytesPerChunk {
			upper := &clusterpb.KeyRange{Start: bytes.Clone(key), End: last.keyRange.End}
			last.keyRange = &clusterpb.KeyRange{Start: last.keyRange.Start, End: upper.Start}
			parts = append(parts, part{keyRange: upper, base: last.base, changeOffset: offset})
		}
		changeBytes := int64(changeHeaderBytes + len(key) + len(tagged))
		parts[len(parts)-1].changeBytes += changeBytes
		offset += changeBytes
		header := binary.LittleEndian.AppendUint32(output.AvailableBuffer(), uint32(len(key)))
		_, _ = output.Write(append(binary.LittleEndian.AppendUint32(header, uint32(len(tagged))), key...)) // The next write repeats an error.
		_, err := output.Write(tagged)
		return err
	})
	return file, append(parts, chunks...), c.describeError(cmp.Or(err, output.Flush()))
}

// changeCursor reads a section of the file of sorted changes.
type changeCursor struct {
	input          *bufio.Reader
	remainingBytes int64
	// key is empty at the end of the section.
	key, tagged, buffer []byte
}

func (c *changeCursor) readNextChange() error {
	if c.key = nil; c.remainingBytes == 0 {
		return nil
	}
	header, err := c.input.Peek(changeHeaderBytes)
	if err != nil {
		return err
	}
	keyEnd := changeHeaderBytes + int64(binary.LittleEndian.Uint32(header))
	end := keyEnd + int64(binary.LittleEndian.Uint32(header[4:]))
	if c.remainingBytes -= end; c.remainingBytes < 0 || end == keyEnd {
		return fmt.Errorf("the temporary file of sorted changes is damaged: a change has %d bytes", end)
	}
	c.buffer = slices.Grow(c.buffer[:0], int(end))[:end]
	c.key, c.tagged = c.buffer[changeHeaderBytes:keyEnd], c.buffer[keyEnd:]
	_, err = io.ReadFull(c.input, c.buffer)
	return err
}

// mergeRecords visits the records that result from those of scanBase and the changes in section, in key order.
func mergeRecords(section *io.SectionReader, scanBase func(recordVisitor) error, visit recordVisitor) error {
	changes := &changeCursor{input: bufio.NewReaderSize(section, changeBufferBytes), remainingBytes: section.Size()}
	// visitChanges visits the changes through lastKey, or all if that is nil.
	visitChanges := func(lastKey []byte) (isReplaced bool, err error) {
		for err == nil && len(changes.key) > 0 && (lastKey == nil || bytes.Compare(changes.key, lastKey) <= 0) {
			if isReplaced = bytes.Equal(changes.key, lastKey); changes.tagged[0] == recordTag {
				err = visit(changes.key, changes.tagged[1:])
			}
			if err == nil {
				err = changes.readNextChange()
			}
		}
		return isReplaced, err
	}
	if err := changes.readNextChange(); err != nil {
		return err
	}
	err := scanBase(func(key, value []byte) error {
		if isReplaced, err := visitChanges(key); isReplaced || err != nil {
			return err
		}
		return visit(key, value)
	})
	if err == nil {
		_, err = visitChanges(nil)
	}
	return err
}
