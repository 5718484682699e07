package partition

import (
	"bytes"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func formatTableValue(keyIndex int) []byte { return generateBytes(newRandom(uint64(keyIndex)), 1<<10) }

// ingestTables adds tableCount tables of keysPerTable consecutive keys each. It does not maintain the summary.
func (s *testStore) ingestTables(tableCount, keysPerTable int) {
	var paths []string
	for tableIndex := range tableCount {
		path := s.getIngestPath(len(paths))
		file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(s.t, err)
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.engine.writerOptions)
		for keyIndex := tableIndex * keysPerTable; keyIndex < (tableIndex+1)*keysPerTable; keyIndex++ {
			requireNoError(s.t, writer.Set(encodeDataKey([]byte(formatKey(keyIndex))), formatTableValue(keyIndex)))
		}
		requireNoError(s.t, writer.Close())
		if paths = append(paths, path); len(paths) == 256 || tableIndex == tableCount-1 {
			requireNoError(s.t, s.database.Ingest(s.t.Context(), paths))
			paths = nil
		}
	}
}

// tableCountingFS counts the opening and closing of table files for reading.
type tableCountingFS struct {
	vfs.FS
	openCount, closeCount atomic.Int64
}

type countedTable struct {
	vfs.File
	fs *tableCountingFS
}

func (fs *tableCountingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	fs.openCount.Add(1)
	return countedTable{file, fs}, nil
}

func (t countedTable) Close() error {
	t.fs.closeCount.Add(1)
	return t.File.Close()
}

func TestCachedReadsOfManyTablesNeedNoDescriptor(t *testing.T) {
	const tableCount, descriptorLimit = 300, 4
	fs := &tableCountingFS{FS: vfs.NewMem()}
	store := openSourceWithConfig(t, EngineConfig{FS: fs, CacheBytes: 32 << 20, OpenTableCount: descriptorLimit})
	store.ingestTables(tableCount, 1)
	readEveryTable := func() {
		for keyIndex := range tableCount {
			value, _, err := store.Get([]byte(formatKey(keyIndex)))
			if err != nil || !bytes.Equal(value, formatTableValue(keyIndex)) {
				t.Errorf("key %d has a wrong value of %d bytes, with error %v", keyIndex, len(value), err)
			}
		}
	}
	var readers sync.WaitGroup
	for range 2 * descriptorLimit {
		readers.Go(readEveryTable)
	}
	readers.Wait()
	initialOpenCount := fs.openCount.Load()
	if descriptorCount := initialOpenCount - fs.closeCount.Load(); descriptorCount > descriptorLimit {
		t.Errorf("the tables hold %d descriptors; the limit is %d", descriptorCount, descriptorLimit)
	}
	readEveryTable()
	if addedCount := fs.openCount.Load() - initialOpenCount; addedCount > 0 {
		t.Errorf("reading cached blocks opened %d files, expected 0", addedCount)
	}
	store.engine.Close()
	if descriptorCount := fs.openCount.Load() - fs.closeCount.Load(); descriptorCount != 0 {
		t.Errorf("a closed engine holds %d descriptors", descriptorCount)
	}
}

func readHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkManyTables reads uniform keys from tables of 16 KiB, with 2,800 descriptors as under an open file limit of
// 20,000. The smaller table cache has one entry for each descriptor.
func BenchmarkManyTables(b *testing.B) {
	const keysPerTable, descriptorLimit = 15, 2800
	for _, tableCount := range []int{100, 6500, 65536} {
		directory := getBenchmarkDirectory(b, fmt.Sprint("tables-", tableCount))
		for _, config := range []EngineConfig{
			{CacheBytes: 64 << 20, CachedTableCount: descriptorLimit},
			{CacheBytes: 64 << 20, CachedTableCount: 1 << 17},
			{CacheBytes: 2 << 30, CachedTableCount: descriptorLimit}, {CacheBytes: 2 << 30, CachedTableCount: 1 << 17},
		} {
			name := fmt.Sprintf("tables=%d/MiB=%d/cached=%d",
				tableCount, config.CacheBytes>>20, config.CachedTableCount)
			b.Run(name, func(b *testing.B) {
				config.OpenTableCount, config.MemtableBytes, config.Logger =
					descriptorLimit, 8<<20, slog.New(slog.DiscardHandler)
				engine, start, initialHeapBytes := NewEngine(config), time.Now(), readHeapBytes()
				defer engine.Close()
				opened, err := engine.Open(directory)
				requireNoError(b, err)
				openTime := time.Since(start)
				store, random := &testStore{Store: opened, t: b, fs: vfs.Default}, newRandom(1)
				if store.GetStoredBytes() == 0 {
					store.ingestTables(tableCount, keysPerTable)
				}
				waitUntil(b, "the table statistics are loaded", func() bool {
					time.Sleep(50 * time.Millisecond)
					return store.database.Metrics().Table.InitialStatsCollectionComplete
				})
				statisticsTime := time.Since(start)
				readKey := func(keyIndex int) {
					requireNoError(b, visitValue(store.database,
						encodeDataKey([]byte(formatKey(keyIndex))), func([]byte) {}))
				}
				for tableIndex := range tableCount {
					readKey(tableIndex * keysPerTable)
				}
				heapBytes := readHeapBytes() - initialHeapBytes
				for b.Loop() {
					readKey(random.IntN(tableCount * keysPerTable))
				}
				b.ReportMetric(openTime.Seconds(), "open-s")
				b.ReportMetric(statisticsTime.Seconds(), "statistics-s")
				b.ReportMetric(heapBytes/float64(tableCount), "heap-B/table")
			})
		}
	}
}
