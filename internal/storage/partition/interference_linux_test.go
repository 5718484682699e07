package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
)

// newReferenceDisk returns a file system with the disk limits of the reference profile.
func newReferenceDisk(b *testing.B) vfs.FS {
	injector, err := faultinject.New(faultinject.Config{NodeID: 1, Profile: "reference"})
	requireNoError(b, err)
	b.Cleanup(func() { injector.Close() })
	return injector.WrapFS(vfs.Default)
}

func newFixedPacer(bytesPerSecond uint64) pacing.Pacer {
	return pacing.NewBudget(pacing.Config{FixedBytesPerSecond: bytesPerSecond}).NewWritePacer(
		&clusterpb.StageFileRequest{})
}

// measureLatencies calls request every interval until runBulkWork returns, and times each call from
// its scheduled start.
func measureLatencies(b *testing.B, interval time.Duration, request func(index int) error, runBulkWork func()) {
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var latencies []time.Duration
	result := make(chan error, 1)
	go func() {
		var err error
		for start := time.Now(); ctx.Err() == nil && err == nil; {
			scheduledAt := start.Add(time.Duration(len(latencies)) * interval)
			if delay := time.Until(scheduledAt); delay > 0 {
				time.Sleep(delay)
				scheduledAt = time.Now()
			}
			err = request(len(latencies))
			latencies = append(latencies, time.Since(scheduledAt))
		}
		result <- err
	}()
	for b.Loop() {
		runBulkWork()
	}
	cancel()
	requireNoError(b, <-result)
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
}

// BenchmarkReadsDuringExport has point reads that miss the page cache, and one exporter's share of
// a move of 200 MB/s. Run it with -benchtime 1x.
func BenchmarkReadsDuringExport(b *testing.B) {
	var stores []*testStore
	var keys [][]byte
	disk := newReferenceDisk(b)
	for _, shape := range []workload.Shape{workload.ShapeBlobs, workload.ShapeMixed} {
		loaded := openLoadedStore(b, shape)
		if keys == nil {
			keys = loaded.sampleKeys(100_000)
		}
		requireNoError(b, loaded.Close())
		paths, err := filepath.Glob(filepath.Join(loaded.directory, "*.sst"))
		requireNoError(b, err)
		for _, path := range paths {
			file, err := os.Open(path)
			requireNoError(b, err)
			requireNoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
		stores = append(stores, openDiskStore(b, disk, loaded.directory))
	}
	readKey := func(index int) error {
		_, _, err := stores[0].Get(keys[index%len(keys)])
		return err
	}
	b.Run("idle", func(b *testing.B) {
		measureLatencies(b, 5*time.Millisecond, readKey, func() { time.Sleep(5 * time.Second) })
	})
	slices.Reverse(keys)
	b.Run("export", func(b *testing.B) {
		measureLatencies(b, 5*time.Millisecond, readKey,
			func() { stores[1].exportAllChunks(newFixedPacer(67e6), func(*clusterpb.Chunk) {}) })
	})
}

// BenchmarkLogSyncsDuringBulkWrites commits a log entry of 1 KiB every 10 ms. Run it with -benchtime 1x.
func BenchmarkLogSyncsDuringBulkWrites(b *testing.B) {
	disk := newReferenceDisk(b)
	runWithCommits := func(name string, runBulkWork func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			log, err := raftlog.Open(disk, b.TempDir())
			requireNoError(b, err)
			defer log.Close()
			measureLatencies(b, 10*time.Millisecond, func(index int) error {
				entry := &raftpb.Entry{Index: new(uint64(index + 1)), Data: make([]byte, 1<<10)}
				return errors.Join(log.Append(nil, []*raftpb.Entry{entry}), log.Sync())
			}, func() { runBulkWork(b) })
		})
	}
	runWithCommits("idle", func(*testing.B) { time.Sleep(5 * time.Second) })
	runWithCommits("load", func(b *testing.B) { openDiskStore(b, disk, b.TempDir()).loadDataset(workload.ShapeBlobs) })
	for mode, options := range map[string][]staging.Option{"direct": nil, "buffered": {staging.WithBufferedWrites()}} {
		for _, bytesPerSecond := range []uint64{200e6, 10e9} {
			runWithCommits(fmt.Sprintf("staging/%s/limit=%dMB", mode, bytesPerSecond/1e6), func(b *testing.B) {
				area, err := staging.Open(durablefs.Adapt(disk), b.TempDir(), options...)
				requireNoError(b, err)
				stageRepeatedly(b, area, newFixedPacer(bytesPerSecond))
			})
		}
	}
}

func stageRepeatedly(b *testing.B, area *staging.Area, pacer pacing.Pacer) {
	const fileCount = 32
	content := generateBytes(newRandom(1), 32<<20+123)
	checksum, start := xxh3.Hash128(content), time.Now()
	file := &clusterpb.File{ChecksumHigh: checksum.Hi, ChecksumLow: checksum.Lo, Size: uint64(len(content))}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
	initialCPUTime := getCPUTime()
	for range fileCount {
		requireNoError(b, area.Stage(b.Context(), testStoreID, file, open, pacer))
		area.Discard(testStoreID, file)
	}
	b.ReportMetric(float64(fileCount*len(content))/1e6/time.Since(start).Seconds(), "MB/s")
	b.ReportMetric(float64(getCPUTime()-initialCPUTime)/float64(fileCount*len(content)), "CPU-s/GB")
}
