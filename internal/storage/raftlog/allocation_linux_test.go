package raftlog

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// See journal/bugs/disk-space.md#burst-leaves-log-without-spare-space.
func TestSegmentThatABurstAddsIsAllocatedInFull(t *testing.T) {
	t.Parallel()
	withoutZeroFill := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, zeroFillName) {
			return syscall.EIO
		}
		return nil
	}))
	directory := t.TempDir()
	l, err := Open(vfs.Default, directory)
	requireNoError(t, err)
	requireNoError(t, l.Close())
	l, err = Open(withoutZeroFill, directory)
	requireNoError(t, err)
	appendSyncedEntry(t, l, make([]byte, 1<<20))
	last := l.segments.segments[len(l.segments.segments)-1]
	requireNoError(t, l.Close())

	info, err := os.Stat(l.segments.getPath(last.start, last.end))
	requireNoError(t, err)
	if allocatedBytes := uint64(info.Sys().(*syscall.Stat_t).Blocks) * 512; allocatedBytes < last.end-last.start {
		t.Fatalf("%d bytes of the last segment are allocated; expected %d", allocatedBytes, last.end-last.start)
	}
}
