package partition

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

var (
	benchmarkStoreBytes = flag.Uint64("store-bytes", 1e9, "logical size of the stores that benchmarks load")
	benchmarkDirectory  = flag.String("store-directory", "",
		"directory that keeps the loaded stores between benchmark runs")
)

func runForShapes(b *testing.B, run func(b *testing.B, shape workload.Shape)) {
	for _, shape := range []workload.Shape{workload.ShapeBlobs, workload.ShapeEdges, workload.ShapeGraph, workload.ShapeMixed} {
		b.Run(string(shape), func(b *testing.B) { run(b, shape) })
	}
}

func openDiskStore(b *testing.B, fs vfs.FS, directory string) *testStore {
	engine := NewEngine(EngineConfig{
		FS: fs, CacheBytes: 64 << 20, MemtableBytes: 256 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	b.Cleanup(engine.Close)
	store, err := engine.Open(directory)
	requireNoError(b, err)
	return &testStore{Store: store, t: b, fs: fs}
}

// loadTarget is the part of a workload.Store that a load uses.
type loadTarget struct {
	workload.Store
	mutex sync.Mutex
	store *testStore
	// lastInsertAt is when a batch last raised the key count.
	lastInsertAt time.Time
}

func (l *loadTarget) Batch(_ context.Context, _ string, mutations []*bulkmoverpb.Mutation) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keyCount := l.store.GetState().Summary.KeyCount
	_, err := l.store.ApplyWrites([]IndexedWrite{
		{Index: l.store.getIndex() + 1, Write: &clusterpb.Write{Mutations: mutations}},
	})
	if l.store.GetState().Summary.KeyCount > keyCount {
		l.lastInsertAt = time.Now()
	}
	return err
}

// loadDataset writes a dataset, then overwrites 10% and deletes 2% of its keys.
// It returns the duration of the first pass.
func (s *testStore) loadDataset(shape workload.Shape) time.Duration {
	dataset, err := workload.NewDataset("benchmark", shape, 1, *benchmarkStoreBytes)
	requireNoError(s.t, err)
	requireNoError(s.t, s.Create(1))
	target, start := &loadTarget{store: s}, time.Now()
	requireNoError(s.t, workload.NewModel(dataset).Load(s.t.Context(), target, new(atomic.Uint64)))
	return target.lastInsertAt.Sub(start)
}

func getBenchmarkDirectory(b *testing.B, name string) string {
	if *benchmarkDirectory == "" {
		return b.TempDir()
	}
	return filepath.Join(*benchmarkDirectory, name)
}

func openLoadedStore(b *testing.B, shape workload.Shape) *testStore {
	store := openDiskStore(b, vfs.Default, getBenchmarkDirectory(b, fmt.Sprint(shape, "-", *benchmarkStoreBytes)))
	if store.getIndex() == 0 {
		store.loadDataset(shape)
	}
	store.waitForCompactions()
	return store
}

// sampleKeys returns about sampleCount keys that are spread evenly, in random order.
func (s *testStore) sampleKeys(sampleCount uint64) (keys [][]byte) {
	view, random := s.openView(), newRandom(1)
	defer view.Close()
	requireNoError(s.t, view.Scan(nil, nil, func(key, _ []byte) bool {
		if random.Uint64N(view.state.Summary.KeyCount) < sampleCount {
			keys = append(keys, append([]byte(nil), key...))
		}
		return true
	}))
	random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportThroughput(b *testing.B, logicalBytes uint64, initialCPUTime time.Duration) {
	b.ReportMetric(float64(logicalBytes)/1e6/b.Elapsed().Seconds(), "MB/s")
	b.ReportMetric(float64(getCPUTime()-initialCPUTime)/float64(logicalBytes), "CPU-s/GB")
}

// getRewrittenBytes returns the bytes that flushes and compactions have written.
func (s *testStore) getRewrittenBytes() (totalBytes uint64) {
	for _, level := range s.database.Metrics().Levels {
		totalBytes += level.TableBytesFlushed + level.TableBytesCompacted
	}
	return totalBytes
}

func BenchmarkLoad(b *testing.B) {
	runForShapes(b, func(b *testing.B, shape workload.Shape) {
		var logicalBytes, rewrittenBytes uint64
		initialCPUTime := getCPUTime()
		for b.Loop() {
			store := openDiskStore(b, vfs.Default, b.TempDir())
			b.ReportMetric(float64(*benchmarkStoreBytes)/1e6/store.loadDataset(shape).Seconds(), "insert-MB/s")
			store.waitForCompactions()
			logicalBytes += store.GetState().Summary.LogicalBytes
			rewrittenBytes += store.getRewrittenBytes()
		}
		reportThroughput(b, logicalBytes, initialCPUTime)
		b.ReportMetric(float64(rewrittenBytes)/float64(logicalBytes), "disk/logical")
	})
}

// exportAllChunks exports the whole store, and calls visit after each chunk.
func (s *testStore) exportAllChunks(pacer pacing.Pacer, visit func(*clusterpb.Chunk)) {
	for missing := keyrange.NewFull(); len(missing) > 0; {
		view := s.openView()
		chunk, buffer, err := view.ExportChunk(s.t.Context(), missing[0], 32<<20, pacer)
		requireNoError(s.t, err)
		view.Close()
		buffer.Release()
		missing = keyrange.Subtract(missing, chunk.Range)
		visit(chunk)
	}
}

func BenchmarkExportChunk(b *testing.B) {
	runForShapes(b, func(b *testing.B, shape workload.Shape) {
		store := openLoadedStore(b, shape)
		var logicalBytes, fileBytes uint64
		initialCPUTime := getCPUTime()
		b.ReportAllocs()
		for b.Loop() {
			store.exportAllChunks(unpaced, func(chunk *clusterpb.Chunk) {
				logicalBytes, fileBytes = logicalBytes+chunk.Summary.LogicalBytes, fileBytes+chunk.File.GetSize()
			})
		}
		reportThroughput(b, logicalBytes, initialCPUTime)
		b.ReportMetric(float64(fileBytes)/float64(logicalBytes), "file/logical")
	})
}

// BenchmarkComputeChunkSummary measures what a receiver adds to a download: a copy of the file, and the check of its records.
func BenchmarkComputeChunkSummary(b *testing.B) {
	runForShapes(b, func(b *testing.B, shape workload.Shape) {
		view := openLoadedStore(b, shape).openView()
		defer view.Close()
		chunk, exported, err := view.ExportChunk(b.Context(), &clusterpb.KeyRange{}, 32<<20, unpaced)
		requireNoError(b, err)
		encoded, initialCPUTime := exported.TakeBytes(), getCPUTime()
		for b.Loop() {
			content := &move.Buffer{}
			_, _ = content.Write(encoded)
			summary, err := ComputeChunkSummary(b.Context(), content, exported.BlockSizes, chunk.Range, unpaced)
			content.Release()
			if requireNoError(b, err); !summary.HasSameRecords(chunk.Summary) {
				b.Fatalf("the summary is {%v}, expected {%v}", summary, chunk.Summary)
			}
		}
		reportThroughput(b, uint64(b.N)*chunk.Summary.LogicalBytes, initialCPUTime)
	})
}

func BenchmarkComputeSummary(b *testing.B) {
	runForShapes(b, func(b *testing.B, shape workload.Shape) {
		store := openLoadedStore(b, shape)
		var logicalBytes uint64
		initialCPUTime := getCPUTime()
		for b.Loop() {
			view := store.openView()
			summary, err := view.ComputeSummary(b.Context(), unpaced)
			view.Close()
			requireNoError(b, err)
			if expected := store.GetState().Summary; !summary.HasSameRecords(expected) {
				b.Fatalf("the summary is {%v}, expected {%v}", summary, expected)
			}
			logicalBytes += summary.LogicalBytes
		}
		reportThroughput(b, logicalBytes, initialCPUTime)
	})
}

// BenchmarkCacheHitsDuringExport reports the block cache's hit rate for 2,500 Zipfian reads per
// chunk, which is 5,000 reads/s at one exporter's share of a move of 200 MB/s.
func BenchmarkCacheHitsDuringExport(b *testing.B) {
	store := openLoadedStore(b, workload.ShapeBlobs)
	keys := store.sampleKeys(1 << 20)
	ranks := rand.NewZipf(newRandom(2), 1.01, 1, uint64(len(keys)-1))
	var readCount, missCount int64
	readKeys := func(*clusterpb.Chunk) {
		initialMissCount := store.engine.blockCache.Metrics().Misses
		for range 2500 {
			_, _, err := store.Get(keys[ranks.Uint64()])
			requireNoError(b, err)
		}
		readCount, missCount = readCount+2500, missCount+store.engine.blockCache.Metrics().Misses-initialMissCount
	}
	for round := range 200 {
		if round == 170 {
			readCount, missCount = 0, 0
		}
		readKeys(nil)
	}
	baseline := float64(missCount) / float64(readCount)
	readCount, missCount = 0, 0
	for b.Loop() {
		store.exportAllChunks(unpaced, readKeys)
	}
	b.ReportMetric(baseline, "idle-misses/read")
	b.ReportMetric(float64(missCount)/float64(readCount), "misses/read")
}

func BenchmarkGet(b *testing.B) {
	runForShapes(b, func(b *testing.B, shape workload.Shape) {
		store := openLoadedStore(b, shape)
		keys := store.sampleKeys(500_000)
		for name, keys := range map[string][][]byte{"cached": keys[:1000], "uniform": keys} {
			b.Run(name, func(b *testing.B) {
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					if _, found, err := store.Get(keys[index%len(keys)]); err != nil || !found {
						b.Fatalf("found %t, error %v", found, err)
					}
				}
			})
		}
	})
}

// BenchmarkOverwrite applies 16 single-record writes per call to uniformly chosen keys that exist.
func BenchmarkOverwrite(b *testing.B) {
	store := openLoadedStore(b, workload.ShapeEdges)
	keys := store.sampleKeys(500_000)
	for _, hasIDs := range []bool{false, true} {
		b.Run(fmt.Sprint("cached/hasIDs=", hasIDs),
			func(b *testing.B) { measureOverwrites(b, store, keys[:1000], hasIDs) })
		b.Run(fmt.Sprint("uniform/hasIDs=", hasIDs), func(b *testing.B) { measureOverwrites(b, store, keys, hasIDs) })
	}
}

func measureOverwrites(b *testing.B, store *testStore, keys [][]byte, hasIDs bool) {
	random, writes := newRandom(store.getIndex()), make([]IndexedWrite, 16)
	initialCPUTime := getCPUTime()
	for b.Loop() {
		for index := range writes {
			put := &bulkmoverpb.Mutation{Key: keys[random.IntN(len(keys))], Value: generateBytes(random, 44)}
			writes[index] = IndexedWrite{
				Index: store.getIndex() + 1 + uint64(index),
				Write: &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{put}},
			}
			if write, table := writes[index].Write, store.GetState().Summary.Results; hasIDs {
				// The position lags by the writes that a busy client has in flight.
				position := table.GetEnd() - min(table.GetEnd(), 100)
				write.Id = &bulkmoverpb.WriteID{
					Position: position, Nonce: generateBytes(random, bulkmoverpb.NonceBytes),
				}
				write.GenerationSize = storemachine.GenerationSize
			}
		}
		_, err := store.ApplyWrites(writes)
		requireNoError(b, err)
	}
	b.ReportMetric(float64(b.N*len(writes))/b.Elapsed().Seconds(), "writes/s")
	b.ReportMetric(float64(getCPUTime()-initialCPUTime)/float64(b.N*len(writes)), "CPU-ns/write")
}

// BenchmarkIncomingStore reports the disk bytes written per stored byte during a move in three
// stripes. At 200 MB/s, 750 writes/s and a change batch every 2 s are 1,500 keys per 12 chunks.
func BenchmarkIncomingStore(b *testing.B) {
	source := openLoadedStore(b, workload.ShapeBlobs)
	source.SetRetainChanges(true)
	keys := source.sampleKeys(200_000)
	for _, changedKeyCount := range []int{0, 1500, 15000} {
		b.Run(fmt.Sprint("changed-keys=", changedKeyCount), func(b *testing.B) {
			for b.Loop() {
				measureIncomingStore(b, source, keys, changedKeyCount)
			}
		})
	}
}

func measureIncomingStore(b *testing.B, source *testStore, keys [][]byte, changedKeyCount int) {
	const stripeCount, chunksPerChangeBatch = 3, 12
	destination, random, stagingDirectory := openDiskStore(b, vfs.Default, b.TempDir()), newRandom(4), b.TempDir()
	getPath := func(file *clusterpb.File) string { return filepath.Join(stagingDirectory, file.FormatChecksum()) }
	requireNoError(b, destination.BeginMove(1, source.getIndex()))
	var stagedBytes uint64
	var longestIngest time.Duration
	applyTransfer := func(part exported) {
		for _, file := range part.transfer.ListStagedFiles() {
			writeDurableFile(b, vfs.Default, getPath(file), part.files[file.FormatChecksum()])
			defer func() { requireNoError(b, vfs.Default.Remove(getPath(file))) }()
			stagedBytes += file.Size
		}
		start := time.Now()
		requireNoError(b, destination.ApplyTransfer(destination.getIndex()+1, part.transfer, getPath))
		if len(part.transfer.Chunks) > 0 {
			longestIngest = max(longestIngest, time.Since(start))
		}
	}
	ranges, err := source.SplitRange(&clusterpb.KeyRange{}, 32<<20, math.MaxInt)
	requireNoError(b, err)
	stripeLength := (len(ranges) + stripeCount - 1) / stripeCount
	for step := range stripeCount * stripeLength {
		if index := step%stripeCount*stripeLength + step/stripeCount; index < len(ranges) {
			applyTransfer(source.exportChunk(ranges[index], math.MaxInt32))
		}
		if changedKeyCount > 0 && step%chunksPerChangeBatch == chunksPerChangeBatch-1 {
			mutations := make([]*bulkmoverpb.Mutation, changedKeyCount)
			for index := range mutations {
				mutations[index] = &bulkmoverpb.Mutation{
					Key: keys[random.IntN(len(keys))], Value: generateBytes(random, 1<<10),
				}
			}
			requireNoError(b, (&loadTarget{store: source}).Batch(b.Context(), "", mutations))
			applyTransfer(source.exportChanges(destination.GetState().Move.ChangesThrough, 0, 64<<20))
		}
	}
	destination.waitForCompactions()
	b.ReportMetric(float64(stagedBytes+destination.getRewrittenBytes())/float64(destination.GetStoredBytes()),
		"disk/stored")
	b.ReportMetric(longestIngest.Seconds()*1e3, "longest-ingest-ms")
}
