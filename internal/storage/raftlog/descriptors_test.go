package raftlog

import (
	"bytes"
	"math"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// countingFS counts the files that are open.
type countingFS struct {
	vfs.FS
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (f countedFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

func (fs *countingFS) countFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	fs.openCount.Add(1)
	return countedFile{file, fs}, nil
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.countFile(fs.FS.Create(name, category))
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.countFile(fs.FS.Open(name, options...))
}

func (fs *countingFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return fs.countFile(fs.FS.OpenReadWrite(name, category, options...))
}

func TestLongLogHoldsFewDescriptors(t *testing.T) {
	// The entries fill about 100 segments. The limit allows for the last one and for a spare being prepared.
	const entryCount, maxOpenCount = 300, 2
	fs, data := &countingFS{FS: vfs.NewMem()}, bytes.Repeat([]byte("x"), 10_000)
	for range 2 {
		l := openTestLog(t, fs)
		_, lastIndex := getBounds(l)
		for index := lastIndex + 1; index <= lastIndex+entryCount; index++ {
			requireNoError(t, l.Append(nil, []*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: data}}))
			requireNoError(t, l.Sync())
		}
		entries, err := l.Entries(1, lastIndex+entryCount+1, math.MaxUint64)
		if requireNoError(t, err); uint64(len(entries)) != lastIndex+entryCount || !bytes.Equal(entries[0].Data, data) {
			t.Fatalf("read %d entries; expected %d", len(entries), lastIndex+entryCount)
		}
		if count := fs.openCount.Load(); count > maxOpenCount {
			t.Fatalf("the log holds %d descriptors; expected at most %d", count, maxOpenCount)
		}
		if requireNoError(t, l.Close()); fs.openCount.Load() != 0 {
			t.Fatalf("the closed log holds %d descriptors", fs.openCount.Load())
		}
	}
}
