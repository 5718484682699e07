package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/porchester-graph/bulkmover/move/filesystem"
)

// recordDirectories are the subdirectories of a data directory that hold keys and values. Each can be a symbolic link
// to another device.
var recordDirectories = []string{"log", "stores", "staging"}

// restrictDataDirectory makes the records in an existing data directory unreadable for other users. The directory itself
// can be a volume that belongs to another user; the mode of recordDirectories then protects them.
func restrictDataDirectory(directory string) error {
	restrictionError := os.Chmod(directory, filesystem.PrivateDirectoryMode)
	if restrictionError != nil && !errors.Is(restrictionError, syscall.EPERM) {
		return fmt.Errorf("--data-directory: %w", restrictionError)
	}
	for _, name := range recordDirectories {
		err := os.Chmod(filepath.Join(directory, name), filesystem.PrivateDirectoryMode)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && restrictionError != nil {
			return fmt.Errorf("--data-directory: other users could read the records; make the node's user their owner: %w", err)
		}
	}
	return nil
}
