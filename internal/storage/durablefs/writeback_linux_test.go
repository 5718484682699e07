package durablefs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestSyncToIsNoFullSyncOutsideExt4(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "bulkmover-test-")
	if err != nil {
		t.Skipf("no tmpfs is available: %v", err)
	}
	defer os.RemoveAll(directory)
	file, err := NewSystemFS().Create(filepath.Join(directory, "table"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := unix.SyncFileRange(int(file.Fd()), 0, 1,
		unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE); err != nil {
		t.Skipf("the kernel does not support sync_file_range: %v", err)
	}
	if isFullSync, err := file.SyncTo(1); isFullSync || err != nil {
		t.Errorf("SyncTo returned %t and error %v; expected false and nil", isFullSync, err)
	}
}
