//go:build !linux

package staging

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectWrites reports false: O_DIRECT is used only on Linux.
func enableDirectWrites(vfs.File, uint64) bool { return false }

func disableDirectWrites(vfs.File) error { return nil }

func preallocateFile(file vfs.File, sizeBytes uint64) error {
	return file.Preallocate(0, int64(sizeBytes))
}
