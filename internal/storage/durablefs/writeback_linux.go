package durablefs

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// NewSystemFS returns the operating system's file system. The SyncTo of a file that it creates only starts
// writeback. That of vfs.Default is a full sync except on ext4, and a flush calls it for every block.
func NewSystemFS() vfs.FS { return writebackFS{vfs.Default} }

type writebackFS struct{ vfs.FS }

func (fs writebackFS) Unwrap() vfs.FS { return fs.FS }

func (fs writebackFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return writebackFile{file}, nil
}

type writebackFile struct{ vfs.File }

func (f writebackFile) SyncTo(length int64) (fullSync bool, err error) {
	err = unix.SyncFileRange(int(f.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, errors.ErrUnsupported) {
		return f.File.SyncTo(length)
	}
	return false, err
}
