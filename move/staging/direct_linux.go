package staging

import (
	"golang.org/x/sys/unix"

	"github.com/porchester-graph/bulkmover/move/filesystem"
)

// preallocateFile skips tmpfs, where the call allocates every page and holds a processor for tens of milliseconds.
func preallocateFile(file filesystem.File, sizeBytes uint64) error {
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC {
		return nil
	}
	return file.Preallocate(0, int64(sizeBytes))
}

// enableDirectWrites reports whether it set O_DIRECT on file. It also sets the file's final size,
// because ext4 and XFS serialize direct writes that extend a file.
func enableDirectWrites(file filesystem.File, sizeBytes uint64) bool {
	return unix.Ftruncate(int(file.Fd()), int64(sizeBytes)) == nil &&
		filesystem.SetDirectIO(file, true) == nil
}

func disableDirectWrites(file filesystem.File) error {
	return filesystem.SetDirectIO(file, false)
}
