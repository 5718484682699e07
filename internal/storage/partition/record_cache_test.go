package partition

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/VictoriaMetrics/fastcache"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// openCachingStore returns a store whose engine is large enough for a record cache.
func openCachingStore(t testing.TB) *testStore {
	fs := vfs.NewMem()
	engine := NewEngine(EngineConfig{FS: fs, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(engine.Close)
	store, err := engine.Open("/store")
	requireNoError(t, err)
	return &testStore{Store: store, t: t, fs: fs, model: newModel()}
}

func newCachingSource(t testing.TB) *testStore {
	source := openCachingStore(t)
	requireNoError(t, source.Create(1))
	return source
}

func (s *testStore) countRecordCacheMisses() uint64 {
	var statistics fastcache.Stats
	s.engine.recordCache.entries.UpdateStats(&statistics)
	return statistics.Misses
}

// requireValue takes nil for an absent key.
func (s *testStore) requireValue(key string, expected []byte) {
	s.t.Helper()
	value, found, err := s.Get([]byte(key))
	requireNoError(s.t, err)
	if found != (expected != nil) || !bytes.Equal(value, expected) {
		s.t.Fatalf("key %q has %q, found %t; expected %q", key, value, found, expected)
	}
}

func TestRecordCacheFollowsEveryKindOfWrite(t *testing.T) {
	store := newCachingSource(t)
	store.requireValue("key", nil)
	missCount := store.countRecordCacheMisses()
	store.write(newPut("key", []byte("first")), newPut("key", []byte("second")))
	store.requireValue("key", []byte("second"))
	store.write(newDelete("key"))
	store.requireValue("key", nil)
	store.write(newPut("key", []byte{}))
	store.requireValue("key", []byte{})
	if addedCount := store.countRecordCacheMisses() - missCount; addedCount != 0 {
		t.Errorf("reads and writes of a cached key missed %d times", addedCount)
	}

	largeValue := make([]byte, maxCachedRecordBytes)
	store.write(newPut("key", []byte("small")), newPut("key", largeValue))
	store.requireValue("key", largeValue)
	store.write(newPut("key", []byte("small")))
	largeBatch := []*bulkmoverpb.Mutation{newPut("key", []byte("loaded"))}
	for keyIndex := range maxCachedBatchKeys {
		largeBatch = append(largeBatch, newPut(formatKey(keyIndex), nil))
	}
	store.write(largeBatch...)
	store.requireValue("key", []byte("loaded"))
}

func TestIngestDiscardsCachedRecords(t *testing.T) {
	source := newCachingSource(t)
	// The chunk is too large to be inline.
	source.write(newPut("key", []byte("value")), newPut("large", generateBytes(newRandom(1), 1<<20)))
	destination := openCachingStore(t)
	requireNoError(t, destination.BeginMove(1, source.getIndex()))
	destination.requireValue("key", nil)
	destination.receive(source.exportChunk(keyrange.NewFull()[0], 32<<20))
	destination.requireValue("key", []byte("value"))
}

func TestStoresOfOneEngineShareNoCachedRecord(t *testing.T) {
	first := newCachingSource(t)
	first.write(newPut("key", []byte("value")))
	second, err := first.engine.Open("/second")
	requireNoError(t, err)
	if _, found, err := second.Get([]byte("key")); found || err != nil {
		t.Errorf("an empty store found the key: %t, error %v", found, err)
	}
}

func TestReadThatOverlapsAWriteCachesNothing(t *testing.T) {
	store := newCachingSource(t)
	store.write(newPut("key", []byte("old")))
	store.records.resume() // Empties the cache.
	requireNoError(t, store.VisitValue([]byte("key"), func([]byte) { store.write(newPut("key", []byte("new"))) }))
	store.requireValue("key", []byte("new"))
}

func TestCachedReadIsNeverOlderThanAView(t *testing.T) {
	store, key := newCachingSource(t), []byte("key")
	store.write(newPut("key", make([]byte, 8)))
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for !isDone.Load() {
				view, err := store.NewView()
				if err != nil {
					t.Error(err)
					return
				}
				earlier, _, _ := view.Get(key)
				view.Close()
				if later, _, _ := store.Get(key); bytes.Compare(later, earlier) < 0 {
					t.Errorf("Get returned %x after a view returned %x", later, earlier)
					return
				}
			}
		})
	}
	for counter := range uint64(5000) {
		store.write(newPut("key", binary.BigEndian.AppendUint64(nil, counter)))
	}
	isDone.Store(true)
	readers.Wait()
}

// BenchmarkZipfianRequests makes seven reads for each write, with and without the record cache.
func BenchmarkZipfianRequests(b *testing.B) {
	store := openLoadedStore(b, workload.ShapeSmall)
	keys, value := store.sampleKeys(5_000_000), make([]byte, 184)
	for _, name := range []string{"uncached", "cached", "uncached", "cached", "uncached", "cached"} {
		b.Run(name, func(b *testing.B) {
			store.records.cache = &recordCache{}
			if name == "cached" {
				store.records.cache, _ = newRecordCache(1 << 30)
				defer store.records.cache.close()
			}
			store.records.suspend()
			store.records.resume()
			ranks, initialCPUTime := rand.NewZipf(newRandom(1), 1.001, 1, uint64(len(keys)-1)), getCPUTime()
			for index := 0; b.Loop(); index++ {
				key := keys[ranks.Uint64()]
				if index%8 == 0 {
					write := &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{{Key: key, Value: value}}}
					_, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: write}})
					requireNoError(b, err)
				} else {
					requireNoError(b, store.VisitValue(key, func([]byte) {}))
				}
			}
			b.ReportMetric(float64(getCPUTime()-initialCPUTime)/float64(b.N), "CPU-ns/op")
		})
	}
}
