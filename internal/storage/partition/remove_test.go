package partition

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sizeObserver records the sizes that a file has at the calls of a pacer.
type sizeObserver struct {
	path  string
	sizes map[int64]bool
}

func (o sizeObserver) Wait(context.Context, int) error {
	if info, err := os.Stat(o.path); err == nil {
		o.sizes[info.Size()] = true
	}
	return nil
}

func TestRemoveTruncatesInStepsAndKeepsLinkedContent(t *testing.T) {
	const stepCount = 4
	directory, staged := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "staged")
	content := make([]byte, stepCount*truncationStepBytes)
	err := errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(filepath.Join(directory, "1.sst"), content, 0o600),
		os.WriteFile(staged, content, 0o600), os.Link(staged, filepath.Join(directory, "2.sst")),
		os.WriteFile(staged+".target", content, 0o600), os.Symlink(staged+".target", filepath.Join(directory, "3.sst")))
	if err != nil {
		t.Fatal(err)
	}
	observer := sizeObserver{filepath.Join(directory+RemovedSuffix, "1.sst"), map[int64]bool{}}
	if err := newTestEngine(t, vfs.Default).Remove(t.Context(), directory, observer); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(directory + RemovedSuffix); !errors.Is(err, fs.ErrNotExist) ||
		len(observer.sizes) != stepCount {
		t.Errorf("the directory's status is %v after file sizes %v; expected no directory after %d sizes",
			err, observer.sizes, stepCount)
	}
	for _, path := range []string{staged, staged + ".target"} {
		if kept, err := os.ReadFile(path); err != nil || len(kept) != len(content) {
			t.Errorf("%s has %d bytes and error %v; expected %d bytes", path, len(kept), err, len(content))
		}
	}
}
