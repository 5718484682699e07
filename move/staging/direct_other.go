//go:build !linux

package staging

import (
	"github.com/porchester-graph/bulkmover/move/filesystem"
)

// enableDirectWrites reports false: O_DIRECT is used only on Linux.
func enableDirectWrites(filesystem.File, uint64) bool { return false }

func disableDirectWrites(filesystem.File) error { return nil }

func preallocateFile(file filesystem.File, sizeBytes uint64) error {
	return file.Preallocate(0, int64(sizeBytes))
}
