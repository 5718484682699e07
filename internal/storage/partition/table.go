package partition

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

// tableBuilder writes an SSTable into a move.Buffer. Its owner must call discard, also after finish.
type tableBuilder struct {
	// writer is nil once it has been closed.
	writer *sstable.Writer
	output tableOutput
}

// tableOutput is the objstorage.Writable of a tableBuilder.
type tableOutput struct{ buffer *move.Buffer }

func (o tableOutput) Write(data []byte) error {
	_, err := o.buffer.Write(data)
	return err
}

func (tableOutput) Finish() error { return nil }
func (tableOutput) Abort()        {}

func (e *Engine) newTableBuilder() *tableBuilder {
	output := tableOutput{&move.Buffer{}}
	return &tableBuilder{writer: sstable.NewWriter(output, e.writerOptions), output: output}
}

// finish completes the table and passes the ownership of its buffer to the caller.
func (b *tableBuilder) finish() (*clusterpb.File, *move.Buffer, error) {
	writer, buffer := b.writer, b.output.buffer
	b.writer = nil
	if err := writer.Close(); err != nil {
		buffer.Release()
		return nil, nil, fmt.Errorf("finish table: %w", err)
	}
	return buffer.DescribeFile(), buffer, nil
}

// discard releases an unfinished table.
func (b *tableBuilder) discard() {
	if b.writer != nil {
		_, buffer, _ := b.finish()
		buffer.Release()
	}
}

// tableInput is an objstorage.Readable that does not own its source.
type tableInput struct {
	source io.ReaderAt
	size   int64
}

func (t tableInput) ReadAt(_ context.Context, output []byte, offset int64) error {
	if readBytes, err := t.source.ReadAt(output, offset); readBytes < len(output) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(output), offset, err)
	}
	return nil
}

// checkFormat refuses other table formats: the footer of an older one has no checksum, and Pebble
// panics if it is malformed.
func (t tableInput) checkFormat(format sstable.TableFormat) error {
	magic, version := format.AsTuple()
	expected := append(binary.LittleEndian.AppendUint32(nil, version), magic...)
	actual := make([]byte, len(expected))
	if err := t.ReadAt(context.Background(), actual, max(t.size-int64(len(actual)), 0)); err != nil {
		return err
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("table ends with %x, expected %x for format %s", actual, expected, format)
	}
	return nil
}

func (t tableInput) Close() error { return nil }
func (t tableInput) Size() int64  { return t.size }

func (t tableInput) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	handle := objstorage.MakeNoopReadHandle(t)
	return &handle
}

func (e *Engine) openTableReader(input tableInput) (*sstable.Reader, error) {
	if err := input.checkFormat(e.writerOptions.TableFormat); err != nil {
		return nil, err
	}
	return sstable.NewReader(context.Background(), input, e.readerOptions)
}

// inspectTable calls inspect with an iterator over the table. It bypasses the block cache.
func (e *Engine) inspectTable(source io.ReaderAt, size int64, inspect func(sstable.Iterator) error) error {
	reader, err := e.openTableReader(tableInput{source, size})
	if err != nil {
		return err
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	return errors.Join(inspect(iterator), iterator.Close())
}

// scanTable visits the sets and deletions of a transfer table in key order. The key and value are
// valid only during the call.
func (e *Engine) scanTable(source io.ReaderAt, size int64, visit func(key, value []byte, isDeleted bool)) error {
	return e.scanTableWithResults(source, size, nil, visit)
}

// scanTableWithResults is scanTable for a table that may have a segment of write results, unless visitSegment is nil.
func (e *Engine) scanTableWithResults(
	source io.ReaderAt, size int64, visitSegment func([]byte) error, visit func(key, value []byte, isDeleted bool),
) error {
	return e.inspectTable(source, size, func(iterator sstable.Iterator) error {
		for entry := iterator.First(); entry != nil; entry = iterator.Next() {
			value, _, err := entry.Value(nil)
			if err != nil {
				return err
			}
			key, isDeleted := entry.K.UserKey, entry.Kind() == pebble.InternalKeyKindDelete
			if visitSegment != nil && bytes.Equal(key, resultLowerBound) {
				if err := visitSegment(value); err != nil {
					return err
				}
				continue
			}
			if len(key) == 0 || key[0] != dataPrefix || !isDeleted && entry.Kind() != pebble.InternalKeyKindSet {
				return fmt.Errorf("table entry %q of kind %s is not a record or a deletion", key, entry.Kind())
			}
			visit(decodeDataKey(key), value, isDeleted)
		}
		return iterator.Error()
	})
}

// openSizedFile opens path and checks that it has the size of file.
func openSizedFile(fs vfs.FS, path string, file *clusterpb.File) (vfs.File, error) {
	input, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := input.Stat()
	if err == nil && uint64(info.Size()) != file.Size {
		err = fmt.Errorf("%s has %d bytes, expected %d", path, info.Size(), file.Size)
	}
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	return input, nil
}

// copyVerifiedFile copies path to output, and fails if its size or checksum differs from file.
func copyVerifiedFile(output io.Writer, fs vfs.FS, path string, file *clusterpb.File) error {
	input, err := openSizedFile(fs, path, file)
	if err != nil {
		return err
	}
	defer input.Close()
	block := bufferBlockPool.Get().(*bufferBlock)
	defer bufferBlockPool.Put(block)
	hasher := xxh3.New()
	if _, err := io.CopyBuffer(io.MultiWriter(hasher, output), io.LimitReader(input, int64(file.Size)),
		block[:]); err != nil {
		return err
	}
	return compareChecksum(hasher.Sum128(), file)
}

func compareChecksum(actual xxh3.Uint128, file *clusterpb.File) error {
	if actual.Hi != file.ChecksumHigh || actual.Lo != file.ChecksumLow {
		return fmt.Errorf("content has checksum %016x%016x, expected %s", actual.Hi, actual.Lo, file.FormatChecksum())
	}
	return nil
}
