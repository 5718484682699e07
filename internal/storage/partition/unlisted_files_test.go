package partition

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// occupiedDiskFS has freeBytes free for as long as the file at occupyingPath exists.
type occupiedDiskFS struct {
	vfs.FS
	occupyingPath string
	freeBytes     uint64
}

func (f occupiedDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}
	if _, err := f.Stat(f.occupyingPath); err == nil {
		usage.AvailBytes = f.freeBytes
	}
	return usage, nil
}

func TestOpenRemovesTheOutputOfAnInterruptedCompaction(t *testing.T) {
	t.Parallel()
	for name, freeBytes := range map[string]uint64{"nearly full disk": 16 << 20, "full disk": 0} {
		t.Run(name, func(t *testing.T) {
			original := newSource(t)
			original.write(newPut("key", []byte("value")))
			original.closeDurably()
			requireNoError(t, original.fs.Rename(original.directory, "/1"))
			fs := occupiedDiskFS{FS: original.fs, occupyingPath: "/1/000999" + tableSuffix, freeBytes: freeBytes}
			// The first flush after each open adds a manifest.
			for range 4 {
				writeDurableFile(t, fs, fs.occupyingPath, []byte("partial"))
				opened, err := Directory{Engine: newTestEngine(t, fs), Path: "/"}.OpenStore(1)
				requireNoError(t, err)
				waitUntil(t, "the unfinished table is removed", func() bool {
					_, err := fs.Stat(fs.occupyingPath)
					return os.IsNotExist(err)
				})
				store := &testStore{Store: opened.(*Store), t: t, fs: fs, model: original.model}
				store.requireContent(original.model)
				store.write(newPut("other", []byte("value")))
				store.closeDurably()
			}
		})
	}
}
