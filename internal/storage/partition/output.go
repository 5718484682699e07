package partition

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

// Pebble's write categories for the tables of flushes and compactions.
const (
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

const bufferBlockBytes = 256 << 10

type bufferBlock [bufferBlockBytes]byte

var bufferBlockPool = sync.Pool{New: func() any { return new(bufferBlock) }}

// outputFS keeps flushes and compactions from filling the disk's queue ahead of the log's syncs.
type outputFS struct {
	vfs.FS
	scheduler *compactionScheduler
}

func (fs outputFS) Unwrap() vfs.FS { return fs.FS }

func (fs outputFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != flushCategory && category != compactionCategory {
		return file, err
	}
	output := &outputFile{File: file, block: bufferBlockPool.Get().(*bufferBlock)}
	if category == compactionCategory {
		output.scheduler = fs.scheduler
	}
	return output, nil
}

// outputFile writes one block at a time, and starts a block's writeback once that of the previous
// block has ended. Its content is complete only after a sync.
type outputFile struct {
	vfs.File
	// scheduler is nil for a flush, which is never paced: a late flush stalls writes.
	scheduler *compactionScheduler
	// block is nil after Close. Its first bufferedBytes follow the file's writtenBytes.
	block         *bufferBlock
	bufferedBytes int
	writtenBytes  int64
	yielder       pacing.Yielder
}

// Write also gives flushes and compactions a low priority for the CPU. Pebble calls it about once for each block of a table.
func (f *outputFile) Write(data []byte) (acceptedBytes int, err error) {
	f.yielder.YieldWithinShare()
	for acceptedBytes < len(data) && err == nil {
		copied := copy(f.block[f.bufferedBytes:], data[acceptedBytes:])
		acceptedBytes += copied
		f.bufferedBytes += copied
		if f.bufferedBytes == bufferBlockBytes {
			err = f.writeBlock()
		}
	}
	return acceptedBytes, err
}

func (f *outputFile) writeBlock() error {
	data := f.block[:f.bufferedBytes]
	if len(data) == 0 {
		return nil
	}
	if f.scheduler != nil {
		f.scheduler.paceWrite(len(data))
	}
	if _, err := f.File.Write(data); err != nil {
		return err
	}
	f.bufferedBytes, f.writtenBytes = 0, f.writtenBytes+int64(len(data))
	_, err := f.File.SyncTo(f.writtenBytes)
	return err
}

// SyncTo ignores Pebble's coarser requests for writeback.
func (f *outputFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *outputFile) Sync() error     { return f.syncFile(f.File.Sync) }
func (f *outputFile) SyncData() error { return f.syncFile(f.File.SyncData) }

func (f *outputFile) syncFile(sync func() error) error {
	if err := f.writeBlock(); err != nil {
		return err
	}
	return sync()
}

func (f *outputFile) Close() error {
	if f.block != nil {
		bufferBlockPool.Put(f.block)
		f.block = nil
	}
	return f.File.Close()
}
