package partition

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// observedFS calls onOpen before it opens a file for reading.
type observedFS struct {
	vfs.FS
	onOpen func(name string)
}

func (fs observedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	fs.onOpen(name)
	return fs.FS.Open(name, options...)
}

// openStores returns first and storeCount-1 more empty stores of its engine.
func openStores(first *testStore, storeCount int) []*testStore {
	stores := []*testStore{first}
	for len(stores) < storeCount {
		store, err := first.engine.Open(fmt.Sprint("/", len(stores)))
		requireNoError(first.t, err)
		requireNoError(first.t, store.Create(1))
		stores = append(stores, &testStore{Store: store, t: first.t, model: newModel()})
	}
	return stores
}

// measureMemtableBytes returns Pebble's own report, less the base memtables.
func measureMemtableBytes(stores []*testStore) (totalBytes int64) {
	for _, store := range stores {
		memtables := store.database.Metrics().MemTable
		totalBytes += int64(memtables.Size+memtables.ZombieSize) - baseMemtableBytes
	}
	return totalBytes
}

func TestIdleMemtablesAreFreedAboveTheLimit(t *testing.T) {
	const limitBytes = 8 << 20
	var manifestReadCount atomic.Int64
	fs := observedFS{vfs.NewMem(), func(name string) {
		if strings.Contains(name, "MANIFEST") {
			manifestReadCount.Add(1)
		}
	}}
	stores := openStores(openSourceWithConfig(t, EngineConfig{FS: fs, MemtableBytes: limitBytes}), 13)
	random := newRandom(1)
	for _, store := range stores {
		for keyIndex := range 200 {
			store.write(newPut(formatKey(keyIndex), generateBytes(random, 10<<10)))
		}
	}
	waitUntil(t, "the memtables are within the limit", func() bool {
		return measureMemtableBytes(stores) <= limitBytes
	})
	for _, store := range stores {
		store.requireContent(store.model)
	}
	if count := manifestReadCount.Load(); count > 0 {
		t.Errorf("stores were reopened %d times", count)
	}
}

// The reclaimer is stopped, so the writers alone enforce the bound.
func TestWritesCannotOutrunTheMemtableLimit(t *testing.T) {
	const limitBytes, storeCount = 8 << 20, 64
	stores := openStores(openSourceWithConfig(t, EngineConfig{FS: vfs.NewMem(), MemtableBytes: limitBytes}), storeCount)
	engine := stores[0].engine
	engine.stopWorkers()
	engine.workers.Wait()
	value := generateBytes(newRandom(1), 32<<10)
	for keyIndex := range 32 {
		for _, store := range stores {
			store.write(newPut(formatKey(keyIndex), value))
			if actual := measureMemtableBytes(stores); actual > 2*limitBytes {
				t.Fatalf("the memtables take %d bytes; the bound is %d", actual, 2*limitBytes)
			}
		}
	}
	for _, store := range stores {
		store.requireContent(store.model)
	}
}

func TestReclaimerKeepsTheMemtablesOfTheLastWrittenStore(t *testing.T) {
	stores := openStores(openSourceWithConfig(t, EngineConfig{FS: vfs.NewMem(), MemtableBytes: 64 << 20}), 3)
	engine := stores[0].engine
	engine.stopWorkers()
	engine.workers.Wait()
	for _, store := range []*testStore{stores[1], stores[0], stores[2]} {
		store.write(newPut("key", make([]byte, 1<<20)))
	}
	engine.memtableLimitBytes = stores[2].memtables.getExcessBytes()
	selected := engine.selectStoresToShrink()
	if len(selected) != 2 || selected[0] != stores[1].Store || selected[1] != stores[0].Store {
		t.Fatalf("%d stores are selected; expected stores 1 and 0, in that order", len(selected))
	}
}

func TestShrinkBesideWritesAndOpenViewLosesNothing(t *testing.T) {
	store, random := newSource(t), newRandom(1)
	store.write(newPut("large", generateBytes(random, 1<<20)))
	view, expected := store.openView(), store.model.computeSummary()
	var shrinker sync.WaitGroup
	var isDone atomic.Bool
	shrinker.Go(func() {
		for !isDone.Load() {
			if err := store.shrinkMemtables(); err != nil {
				t.Error(err)
			}
		}
	})
	store.writeRandom(random, 2000)
	isDone.Store(true)
	shrinker.Wait()

	actual, err := view.ComputeSummary(t.Context(), unpaced)
	requireNoError(t, err)
	requireEqualMessages(t, actual, expected)
	view.Close()
	requireNoError(t, store.shrinkMemtables())
	store.cloneAfterPowerLoss().requireContent(store.model)
	// Pebble's background work can pin an old memtable during one shrink.
	waitUntil(t, "the memtables have their base size", func() bool {
		requireNoError(t, store.shrinkMemtables())
		return measureMemtableBytes([]*testStore{store}) <= 0
	})
}

// Pebble loads the statistics of each table in the background, and its Close waits for that.
func TestExitDoesNotWaitForTableStatistics(t *testing.T) {
	var isLoading, isClosed atomic.Bool
	resume := make(chan struct{})
	defer close(resume)
	store := openTestStore(t, observedFS{vfs.NewMem(), func(name string) {
		if strings.HasSuffix(name, ".sst") {
			isLoading.Store(true)
			<-resume
		}
	}})
	requireNoError(t, store.Create(1))
	store.write(newDelete("key")) // The statistics of a new table without deletions are known without loading.
	requireNoError(t, store.Flush())
	waitUntil(t, "the flushed table is opened", isLoading.Load)
	store.engine.PrepareExit()
	go func() {
		store.engine.Close()
		isClosed.Store(true)
	}()
	waitUntil(t, "the engine is closed", isClosed.Load)
}
