package partition

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestManyStoresLeaveBlockCacheItsSize(t *testing.T) {
	const cacheBytes, memtableBytes = 16 << 20, 8 << 20
	store := openSourceWithConfig(t,
		EngineConfig{FS: vfs.NewMem(), CacheBytes: cacheBytes, MemtableBytes: memtableBytes})
	for storeIndex := range 100 {
		idle, err := store.engine.Open(fmt.Sprint("/", storeIndex))
		requireNoError(t, err)
		requireNoError(t, idle.shrinkMemtables())
	}
	random := newRandom(1)
	for keyIndex := range 8000 {
		store.write(newPut(formatKey(keyIndex), generateBytes(random, 10<<10)))
	}
	store.waitForCompactions()
	store.requireContent(store.model)
	if usedBytes := store.engine.blockCache.Metrics().Size; usedBytes < cacheBytes/2 ||
		usedBytes > 2*(cacheBytes+memtableBytes) {
		t.Errorf("the block cache holds %d bytes; CacheBytes is %d and MemtableBytes is %d",
			usedBytes, cacheBytes, memtableBytes)
	}
}

func readResidentMegabytes(b *testing.B) float64 {
	debug.FreeOSMemory()
	content, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		b.Skip(err)
	}
	var totalPages, residentPages int
	_, err = fmt.Sscan(string(content), &totalPages, &residentPages)
	requireNoError(b, err)
	return float64(residentPages*os.Getpagesize()) / 1e6
}

// BenchmarkThousandStores opens 1,000 stores, 16 at a time, and writes 1 MB to each. Run it twice
// with -store-directory: the second run reopens them.
func BenchmarkThousandStores(b *testing.B) {
	directory := getBenchmarkDirectory(b, "small")
	stores := make([]*Store, 1000)
	runForEachStore := func(run func(storeIndex int) error) {
		var workers errgroup.Group
		workers.SetLimit(16)
		for storeIndex := range stores {
			workers.Go(func() error { return run(storeIndex) })
		}
		requireNoError(b, workers.Wait())
	}
	for b.Loop() {
		b.ReportMetric(readResidentMegabytes(b), "initial-RSS-MB")
		engine, start := NewEngine(EngineConfig{}), time.Now()
		runForEachStore(func(storeIndex int) (err error) {
			stores[storeIndex], err = engine.Open(filepath.Join(directory, fmt.Sprint(storeIndex)))
			return err
		})
		b.ReportMetric(time.Since(start).Seconds(), "open-s")
		time.Sleep(reclaimInterval)
		descriptors, err := os.ReadDir("/proc/self/fd")
		requireNoError(b, err)
		b.ReportMetric(float64(len(descriptors)), "descriptors")
		b.ReportMetric(float64(runtime.NumGoroutine()), "goroutines")
		b.ReportMetric(readResidentMegabytes(b), "open-RSS-MB")
		runForEachStore(func(storeIndex int) (err error) {
			store, random := stores[storeIndex], newRandom(1)
			if store.GetState().AppliedIndex == 0 {
				err = store.Create(1)
			}
			for keyIndex := 0; keyIndex < 100 && err == nil; keyIndex++ {
				write := &clusterpb.Write{
					Mutations: []*bulkmoverpb.Mutation{newPut(formatKey(keyIndex), generateBytes(random, 10_000))},
				}
				_, err = store.ApplyWrites([]IndexedWrite{{Index: store.GetState().AppliedIndex + 1, Write: write}})
			}
			return err
		})
		b.ReportMetric(readResidentMegabytes(b), "written-RSS-MB")
		time.Sleep(15 * reclaimInterval)
		b.ReportMetric(readResidentMegabytes(b), "idle-RSS-MB")
		engine.Close()
	}
}

func TestManyChunksAreNeitherRewrittenNorLeftInL0(t *testing.T) {
	const stripeCount, stripeLength = 3, 100
	source, random := newSource(t), newRandom(1)
	for keyIndex := range stripeCount * stripeLength {
		source.write(newPut(formatKey(keyIndex), generateBytes(random, 64<<10)))
	}
	destination := newDestination(source)
	for step := range stripeCount * stripeLength {
		keyIndex := step%stripeCount*stripeLength + step/stripeCount
		destination.receive(source.exportChunk(newRange(formatKey(keyIndex), formatKey(keyIndex+1)), 1<<20))
	}
	destination.waitForCompactions()
	waitUntil(t, "L0 is compacted", func() bool { return destination.database.Metrics().Levels[0].Sublevels <= 4 })
	if rewrittenBytes, storedBytes :=
		destination.getRewrittenBytes(), destination.GetStoredBytes(); rewrittenBytes > storedBytes/10 {
		t.Errorf("flushes and compactions wrote %d bytes for a store of %d", rewrittenBytes, storedBytes)
	}
}
