package syncmarker

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// createPrivateDirectory creates the directory at path, or checks the one that exists.
func createPrivateDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	switch err := errors.Join(unix.Lstat(path, &status), unix.Statfs(path, &fileSystem)); {
	case err != nil:
		return fmt.Errorf("inspect %s: %w", path, err)
	case status.Mode&unix.S_IFMT != unix.S_IFDIR || status.Mode&0o077 != 0 || int(status.Uid) != os.Geteuid():
		return fmt.Errorf("%s has mode %#o and owner %d; expected a directory that only user %d can access",
			path, status.Mode, status.Uid, os.Geteuid())
	case fileSystem.Type != unix.TMPFS_MAGIC:
		return fmt.Errorf("%s is not on tmpfs", path)
	}
	return nil
}
