package location

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// statHookFS calls beforeStat before each stat, and returns its error instead of the result.
type statHookFS struct {
	fs.FS
	beforeStat func(name string) error
}

func (f statHookFS) Stat(name string) (fs.FileInfo, error) {
	if err := f.beforeStat(name); err != nil {
		return nil, err
	}
	return fs.Stat(f.FS, name)
}

func TestListingHasSuccessorOfVanishedEntry(t *testing.T) {
	root := t.TempDir()
	putAndRead(t, mustOpen(t, root), "a/first", newContent(1))
	successors := map[string]string{"a/first": "a/second", "a/second": "a/third"}
	objects, err := listDirectory(t.Context(), statHookFS{os.DirFS(root), func(name string) error {
		if successor := successors[name]; successor != "" {
			return os.Rename(filepath.Join(root, name), filepath.Join(root, successor))
		}
		return nil
	}}, "a")
	if err != nil || len(objects) != 1 || objects[0].Name != "a/third" {
		t.Errorf("the listing is %v, expected only a/third: %v", objects, err)
	}
}

func TestListingDoesNotOmitEntryAfterFalseNotExist(t *testing.T) {
	root := t.TempDir()
	putAndRead(t, mustOpen(t, root), "a/b/object", newContent(1))
	for failureCount := 1; failureCount <= maxMissingCount+1; failureCount++ {
		statCount := 0
		objects, err := listDirectory(t.Context(), statHookFS{os.DirFS(root), func(name string) error {
			if statCount++; statCount <= failureCount {
				return &fs.PathError{Op: "stat", Path: name, Err: fs.ErrNotExist}
			}
			return nil
		}}, "a")
		if failureCount <= maxMissingCount && (err != nil || len(objects) != 1) ||
			failureCount > maxMissingCount && (err == nil || !strings.Contains(err.Error(), "a/b/object")) {
			t.Errorf("after %d failed stats the listing is %v: %v", failureCount, objects, err)
		}
	}
}
