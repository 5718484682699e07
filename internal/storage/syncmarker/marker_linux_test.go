package syncmarker

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// useRuntimeDirectory returns the path of the markers' directory, which does not exist yet.
func useRuntimeDirectory(t *testing.T) string {
	parent, err := os.MkdirTemp("/dev/shm", "bulkmover-test-") //nolint:usetesting // It must be on tmpfs.
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(parent)) })
	t.Setenv("RUNTIME_DIRECTORY", parent)
	prefix, err := getPathPrefix("/data")
	requireNoError(t, err)
	return filepath.Dir(prefix)
}

func TestMarkerBelongsToOneNodeAndDirectory(t *testing.T) {
	useRuntimeDirectory(t)
	requirePosition := func(dataDirectory, clusterID string, nodeID uint64, expected Position) *Marker {
		t.Helper()
		marker, err := Open(dataDirectory, clusterID, nodeID)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, marker.Close()) })
		if actual, err := marker.ReadPosition(); actual != expected || err != nil {
			t.Fatalf("the position is %v with error %v; expected %v", actual, err, expected)
		}
		return marker
	}
	written := Position{Generation: 7, Offset: 9}
	requireNoError(t, requirePosition("/data", "graph", 1, Position{}).WritePosition(written))
	requirePosition("/data/", "graph", 1, written)
	requirePosition("/other", "graph", 1, Position{})
	requirePosition("/data", "other", 1, Position{})
	requirePosition("/data", "graph", 2, Position{})
	requireNoError(t, Remove("/other"))
	requirePosition("/data", "graph", 1, written)
	requireNoError(t, Remove("/data"))
	requirePosition("/data", "graph", 1, Position{})
}

func TestDirectoryThatOtherUsersCanChangeIsRefused(t *testing.T) {
	for name, replace := range map[string]func(directory string) error{
		"writable": func(directory string) error { return os.Chmod(directory, 0o777) },
		"symbolic link": func(directory string) error {
			requireNoError(t, os.Rename(directory, directory+".target"))
			return os.Symlink(directory+".target", directory)
		},
	} {
		directory := useRuntimeDirectory(t)
		requireNoError(t, createPrivateDirectory(directory))
		requireNoError(t, replace(directory))
		if _, err := Open("/data", "graph", 1); err == nil {
			t.Errorf("%s: Open succeeded; expected an error", name)
		}
	}
}

func TestOpenFailsIfTheMarkerCannotBeWritten(t *testing.T) {
	useRuntimeDirectory(t)
	marker, err := Open("/data", "cluster", 1)
	if err != nil {
		t.Fatal(err)
	}
	path := marker.file.Name()
	if err := errors.Join(marker.Close(), os.Remove(path), os.Symlink("/dev/full", path)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open("/data", "cluster", 1); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Open returned %v; expected ENOSPC", err)
	}
}
