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

func TestSupersedeDeletesOnlyAnotherMarker(t *testing.T) {
	directory := useRuntimeDirectory(t)
	former, formerError := Open("/former", "graph", 1)
	marker, err := Open("/data", "graph", 1)
	requireNoError(t, errors.Join(formerError, err))
	t.Cleanup(func() { requireNoError(t, errors.Join(former.Close(), marker.Close())) })
	otherFile, link := filepath.Join(directory, "other"), filepath.Join(t.TempDir(), "link")
	requireNoError(t, errors.Join(os.WriteFile(otherFile, nil, 0o600), os.Symlink(filepath.Dir(directory), link)))
	for _, test := range []struct {
		path           string
		isSame, exists bool
	}{
		{"", true, false}, {marker.GetPath(), true, true}, {otherFile, false, true},
		{filepath.Join(link, filepath.Base(directory), filepath.Base(marker.GetPath())), true, true},
		{former.GetPath(), false, false}, {former.GetPath(), false, false},
	} {
		isSame, err := marker.Supersede(test.path)
		if _, statError := os.Stat(test.path); err != nil || isSame != test.isSame || (statError == nil) != test.exists {
			t.Errorf("Supersede returned %t and %v, and Stat %v; expected %+v", isSame, err, statError, test)
		}
	}
	// A marker that cannot be deleted would stay stale.
	requireNoError(t, os.MkdirAll(filepath.Join(former.GetPath(), "content"), 0o700))
	if _, err := marker.Supersede(former.GetPath()); err == nil {
		t.Error("Supersede succeeded although the former marker remains")
	}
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
