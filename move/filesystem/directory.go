package filesystem

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return fmt.Errorf("open directory %s: %w", directory, err)
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("sync directory %s: %w", directory, err)
	}
	return nil
}

// PrivateDirectoryMode lets only the owner reach a directory's files.
const PrivateDirectoryMode os.FileMode = 0o700

// CreateDirectory durably creates directory, with PrivateDirectoryMode, and its missing ancestors. It syncs the
// parent even if directory exists, because its creator may have crashed before doing so.
func CreateDirectory(fs FS, directory string) error {
	return createDirectory(fs, directory, PrivateDirectoryMode)
}

func createDirectory(fs FS, directory string, mode os.FileMode) error {
	directory = filepath.Clean(directory) // removes a trailing separator
	parent := filepath.Dir(directory)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != directory {
		// Another user's node can share an ancestor.
		if err := createDirectory(fs, parent, 0o755); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, mode); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	return SyncDirectory(fs, parent)
}
