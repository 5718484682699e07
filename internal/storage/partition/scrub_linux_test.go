package partition

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// newDiskStore returns a store on the real file system, with byteCount bytes of random records in its bottom level.
func newDiskStore(t testing.TB, byteCount int) *testStore {
	directory := t.TempDir()
	opened, err := newTestEngine(t, vfs.Default).Open(directory)
	requireNoError(t, err)
	store, random := &testStore{Store: opened, t: t, fs: vfs.Default, model: newModel()}, newRandom(1)
	requireNoError(t, store.Create(1))
	for keyIndex := 0; keyIndex*scrubbedValueBytes < byteCount; {
		mutations := make([]*bulkmoverpb.Mutation, 1000)
		for position := range mutations {
			mutations[position] = newPut(formatKey(keyIndex), generateBytes(random, scrubbedValueBytes))
			keyIndex++
		}
		store.write(mutations...)
	}
	store.compactAll()
	store.waitForCompactions()
	return store
}

func getDiskReadBytes(t testing.TB) int64 {
	var usage unix.Rusage
	requireNoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return int64(usage.Inblock) * 512 //nolint:unconvert // The type depends on the architecture.
}

// The tables were just written, so the page cache holds them.
func TestScrubReadsFromTheDiskAndFillsNoCache(t *testing.T) {
	store := newDiskStore(t, 4<<20)
	var fileSystem unix.Statfs_t
	requireNoError(t, unix.Statfs(store.directory, &fileSystem))
	if fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		t.Skipf("file system type %#x may not count its disk reads", fileSystem.Type)
	}
	cachedBytes, readBytes := store.engine.GetCacheMetrics().Size, getDiskReadBytes(t)
	requireNoError(t, store.runScrubPass(unpaced))
	if readBytes = getDiskReadBytes(t) - readBytes; uint64(readBytes) < store.GetStoredBytes() {
		t.Errorf("the scrub read %d bytes from the disk; the store has %d", readBytes, store.GetStoredBytes())
	}
	if addedBytes := store.engine.GetCacheMetrics().Size - cachedBytes; addedBytes > 1<<20 {
		t.Errorf("the block cache grew by %d bytes", addedBytes)
	}
}

// BenchmarkScrub reports the CPU time of a pass, and of the record scan of `partition verify` for comparison.
func BenchmarkScrub(b *testing.B) {
	store := newDiskStore(b, 256<<20)
	getCPUSeconds := func() float64 {
		var usage unix.Rusage
		requireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
	}
	for name, read := range map[string]func() error{
		"checksums": func() error { return store.runScrubPass(unpaced) },
		"records": func() error {
			view := store.openView()
			defer view.Close()
			_, err := view.ComputeSummary(b.Context(), unpaced)
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(store.GetStoredBytes()))
			startSeconds := getCPUSeconds()
			for b.Loop() {
				requireNoError(b, read())
			}
			b.ReportMetric((getCPUSeconds()-startSeconds)/float64(b.N)/float64(store.GetStoredBytes())*1e9, "CPU-s/GB")
		})
	}
}
