package partition

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/blocktable"
)

// minTableBytes is above the size of a footer. Pebble refuses a shorter file without reading it.
const minTableBytes = 128

var errChecksumMismatch = errors.New("the content does not match its checksum")

// isResourceError reports whether a file operation failed for lack of a resource, which says nothing about the file.
// Every other failure to read a table is damage: the error numbers of failing disks and file systems have no fixed list.
func isResourceError(err error) bool {
	number, _ := errors.AsType[syscall.Errno](err)
	switch number {
	case syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, syscall.EAGAIN, syscall.EINTR:
		return true
	}
	return false
}

// checkedFS records damage at the read that meets it, before Pebble sees the error. Pebble drops some errors, and
// returns others without the name of their file.
type checkedFS struct {
	vfs.FS
	store *Store
	// isPebble means that the reader is Pebble, which holds a unit of Engine.blockReads while it reads a block.
	isPebble bool
}

func (fs checkedFS) Unwrap() vfs.FS { return fs.FS }

func (fs checkedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !isTableName(path) {
		return fs.FS.Open(path, options...)
	}
	table, err := &checkedTable{store: fs.store, path: path, isPebble: fs.isPebble}, fs.store.rejectedTables[path]
	if err == nil {
		table.File, err = fs.FS.Open(path, options...)
	}
	if err != nil {
		return nil, table.recordFailure(wholeFileOffset, err)
	}
	return table, nil
}

// checkedTable is a table file that Pebble reads.
type checkedTable struct {
	vfs.File
	store    *Store
	path     string
	isPebble bool
}

// blockLocation identifies a block. Its offset is wholeFileOffset if the file cannot be opened.
type blockLocation struct {
	path   string
	offset int64
}

const wholeFileOffset = -1

// tableReadError is a failure to read a table that counts as damage.
type tableReadError struct {
	error
	location blockLocation
}

func (e *tableReadError) Unwrap() error { return e.error }

// recordFailure makes err a *tableReadError that matches ErrRangeDamaged, unless it is nil or a resource error.
func (t *checkedTable) recordFailure(offset int64, err error) error {
	if err == nil || isResourceError(err) {
		return err
	}
	location := blockLocation{t.path, offset}
	kind := t.store.markFileDamaged(t.path, &tableReadError{err, location})
	return &tableReadError{fmt.Errorf("%w: %s: %w", kind, t.path, err), location}
}

// ReadAt verifies what it reads, which is always one block or the footer. After a mismatch of its own, Pebble computes
// up to 327,680 checksums of the block to name the flipped bit. For a value of 16 MiB that takes minutes.
func (t *checkedTable) ReadAt(output []byte, offset int64) (byteCount int, err error) {
	if read := func() { byteCount, err = t.File.ReadAt(output, offset) }; t.isPebble {
		t.store.runBlockRead(len(output), read)
	} else {
		read()
	}
	if err == nil && !isTableFooter(output) {
		err = checkBlock(output, offset)
	}
	return byteCount, t.recordFailure(offset, err)
}

func (t *checkedTable) Stat() (vfs.FileInfo, error) {
	info, err := t.File.Stat()
	if err == nil && info.Size() < minTableBytes {
		err = fmt.Errorf("the file has only %d bytes", info.Size())
	}
	return info, t.recordFailure(wholeFileOffset, err)
}

// isTableFooter reports whether content ends with the magic number of a table. Pebble verifies the rest of a footer.
func isTableFooter(content []byte) bool {
	magic, _ := pebbleFormat.MaxTableFormat().AsTuple()
	return bytes.HasSuffix(content, []byte(magic))
}

// checkBlock verifies the checksum of content, which is the block at offset with its trailer.
func checkBlock(content []byte, offset int64) error {
	if blocktable.HasValidChecksum(content) {
		return nil
	}
	return fmt.Errorf("block of %d bytes at offset %d: %w", len(content), offset, errChecksumMismatch)
}
