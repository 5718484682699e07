package benchmark

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// evictFile drops a file from the page cache. It syncs first, because the kernel keeps dirty pages.
func evictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
		return fmt.Errorf("evict %s from the page cache: %w", path, err)
	}
	return nil
}

// isInMemory reports whether directory is on tmpfs.
func isInMemory(directory string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(directory, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
}

// createDirectFile creates a preallocated file that bypasses the page cache.
func createDirectFile(path string, size int64) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL|unix.O_DIRECT, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Fallocate(int(file.Fd()), 0, 0, size); err != nil {
		return nil, errors.Join(fmt.Errorf("allocate %d bytes for %s: %w", size, path, err), file.Close())
	}
	return file, nil
}
