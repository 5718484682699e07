package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func requirePrivateDirectory(t *testing.T, path string) {
	t.Helper()
	if info, err := os.Stat(path); err != nil {
		t.Fatal(err)
	} else if info.Mode().Perm() != 0o700 {
		t.Errorf("%s has mode %v, expected 0700", path, info.Mode().Perm())
	}
}

func TestNewDataDirectoryIsPrivate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "data")
	lock, err := lockDataDirectory(vfs.Default, Config{DataDirectory: directory, ClusterID: "graph", ID: 4, Group: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	requirePrivateDirectory(t, directory)
}

func TestExistingDataDirectoryBecomesPrivate(t *testing.T) {
	directory, logDirectory := t.TempDir(), t.TempDir()
	if err := errors.Join(os.Chmod(directory, 0o755), os.Chmod(logDirectory, 0o755),
		os.Mkdir(filepath.Join(directory, "stores"), 0o755), os.Symlink(logDirectory, filepath.Join(directory, "log")),
		restrictDataDirectory(directory)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{directory, logDirectory, filepath.Join(directory, "stores")} {
		requirePrivateDirectory(t, path)
	}
}
