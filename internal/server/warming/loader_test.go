package warming

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const testRecordCount, testValueBytes = 16_000, 1000

func formatTestKey(index int) []byte { return fmt.Appendf(nil, "%08d", index) }

// openColdStore returns a store whose records are in tables, and an engine that has cached none of them.
func openColdStore(t *testing.T) (*partition.Engine, *partition.Store) {
	return openColdStoreIn(t, vfs.NewMem())
}

func openColdStoreIn(t *testing.T, fs vfs.FS) (*partition.Engine, *partition.Store) {
	engine := partition.NewEngine(partition.EngineConfig{FS: fs})
	t.Cleanup(engine.Close)
	store, err := engine.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	write, random := &clusterpb.Write{}, rand.NewChaCha8([32]byte{})
	for index := range testRecordCount {
		value := make([]byte, testValueBytes)
		_, _ = random.Read(value)
		write.Mutations = append(write.Mutations, &bulkmoverpb.Mutation{Key: formatTestKey(index), Value: value})
	}
	if err := store.Create(1); err != nil {
		t.Fatal(err)
	}
	_, err = store.ApplyWrites([]partition.IndexedWrite{{Index: 2, Write: write}})
	if err := errors.Join(err, store.Flush()); err != nil {
		t.Fatal(err)
	}
	return engine, store
}

// listReads returns reads of the keys [start, end) in descending order.
func listReads(start, end, stride int, scannedBytes uint32) *clusterpb.WarmCacheRequest_Reads {
	reads := &clusterpb.WarmCacheRequest_Reads{}
	for index := end - 1; index >= start; index -= stride {
		reads.Keys, reads.ScannedBytes = append(
			reads.Keys,
			formatTestKey(index),
		), append(
			reads.ScannedBytes,
			scannedBytes,
		)
	}
	return reads
}

// measureChargedBytes repeats reads, which are all of the sender's, and returns what the pacer has admitted.
func measureChargedBytes(
	t *testing.T,
	loader *Loader,
	store *partition.Store,
	reads *clusterpb.WarmCacheRequest_Reads,
) int {
	t.Helper()
	var chargedBytes atomic.Uint64
	pacer := pacing.Counting{Pacer: pacing.Unlimited{}, AdmittedBytes: &chargedBytes}
	if err := loader.RepeatReads(t.Context(), store, reads, uint64(len(reads.Keys)), pacer); err != nil {
		t.Fatal(err)
	}
	return int(chargedBytes.Load())
}

func TestAHotRangeIsLoadedAndChargedOnce(t *testing.T) {
	engine, store := openColdStore(t)
	const hotBytes = 2000 * testValueBytes
	loader, reads := NewLoader(4<<20, 4), listReads(3000, 5000, 1, 0)
	if chargedBytes := measureChargedBytes(
		t,
		loader,
		store,
		reads,
	); chargedBytes < hotBytes ||
		chargedBytes > hotBytes*11/10 {
		t.Errorf("the pacer admitted %d bytes; expected about %d", chargedBytes, hotBytes)
	}
	missCount := engine.GetCacheMetrics().Misses
	for _, key := range reads.Keys {
		if _, found, err := store.Get(key); !found || err != nil {
			t.Fatalf("get %s: found %v, error %v", key, found, err)
		}
	}
	if addedCount := engine.GetCacheMetrics().Misses - missCount; addedCount != 0 {
		t.Errorf("the reads missed the cache %d times", addedCount)
	}
	if chargedBytes := measureChargedBytes(t, loader, store, reads); chargedBytes != 0 {
		t.Errorf("the pacer admitted %d bytes for cached blocks", chargedBytes)
	}
}

// repeatEachRead returns reads that make each key hot.
func repeatEachRead(reads *clusterpb.WarmCacheRequest_Reads) *clusterpb.WarmCacheRequest_Reads {
	return &clusterpb.WarmCacheRequest_Reads{
		Keys: slices.Repeat(reads.Keys, hotReadCount), ScannedBytes: slices.Repeat(reads.ScannedBytes, hotReadCount),
	}
}

func TestScatteredKeysAreLoadedOnlyIfHotAndWithLittleReadahead(t *testing.T) {
	const blockBytes, stride = 16 << 10, 40
	fs := &countingFS{FS: vfs.NewMem()}
	_, store := openColdStoreIn(t, fs)
	loader, reads := NewLoader(1<<30, 1), listReads(0, testRecordCount, stride, 0)
	if chargedBytes := measureChargedBytes(t, loader, store, reads); chargedBytes > len(reads.Keys)*blockBytes/15 {
		t.Errorf("%d keys that were read once loaded %d bytes", len(reads.Keys), chargedBytes)
	}
	measureChargedBytes(t, loader, store, repeatEachRead(reads))
	if loadedBytes := int(loader.GetLoadedBytes()); loadedBytes < len(reads.Keys)*blockBytes*9/10 {
		t.Errorf("%d hot keys loaded only %d bytes", len(reads.Keys), loadedBytes)
	}
	// A miss that follows hits on cached blocks still looks sequential to Pebble.
	if prefetchedBytes := fs.prefetchedBytes.Swap(0); prefetchedBytes > int64(loader.GetLoadedBytes()/10) {
		t.Errorf("Pebble read %d bytes ahead of scattered keys", prefetchedBytes)
	}
	_, store = openColdStoreIn(t, fs)
	if measureChargedBytes(t, loader, store, listReads(0, 2000, 1, 0)); fs.prefetchedBytes.Load() == 0 {
		t.Error("Pebble did not read ahead in a hot range")
	}
}

// countingFS counts the bytes that are read ahead.
type countingFS struct {
	vfs.FS
	prefetchedBytes atomic.Int64
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (c *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return countingFile{file, c}, nil
}

func (c countingFile) Prefetch(_, length int64) error {
	c.fs.prefetchedBytes.Add(length)
	return nil
}

func TestHotKeysLoadAtMostTheLimit(t *testing.T) {
	_, store := openColdStore(t)
	const limitBytes = 2 << 20
	chargedBytes := measureChargedBytes(
		t,
		NewLoader(limitBytes, 2),
		store,
		repeatEachRead(listReads(0, testRecordCount, 20, 0)),
	)
	if chargedBytes < limitBytes*9/10 || chargedBytes > limitBytes*11/10 {
		t.Errorf("the pacer admitted %d bytes; expected about the limit of %d", chargedBytes, limitBytes)
	}
}

func TestAScanLoadsItsLengthUpToTheMaximum(t *testing.T) {
	_, store := openColdStore(t)
	chargedBytes := measureChargedBytes(
		t,
		NewLoader(1<<30, 1),
		store,
		repeatEachRead(listReads(0, 10_000, 1000, 1<<30)),
	)
	if chargedBytes < 10*maxScannedBytes || chargedBytes > 20*maxScannedBytes {
		t.Errorf("the pacer admitted %d bytes for 10 scans of at most %d", chargedBytes, maxScannedBytes)
	}
}

func TestLoaderRefusesAnInconsistentRequestAndObeysItsContext(t *testing.T) {
	_, store := openColdStore(t)
	loader, reads := NewLoader(1<<30, 1), listReads(0, 100, 1, 0)
	for _, invalid := range []*clusterpb.WarmCacheRequest{
		{Reads: []*clusterpb.WarmCacheRequest_Reads{{Keys: reads.Keys}}, TotalReadCount: 100},
		{Reads: []*clusterpb.WarmCacheRequest_Reads{reads}},
	} {
		err := loader.RepeatReads(t.Context(), store, invalid.Reads[0], invalid.TotalReadCount, pacing.Unlimited{})
		if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_INVALID {
			t.Errorf("the error is %v; expected a refusal as invalid", err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := loader.RepeatReads(
		ctx,
		store,
		reads,
		100,
		pacing.Unlimited{},
	); !errors.Is(err, context.Canceled) ||
		loader.GetLoadedBytes() != 0 {
		t.Errorf("the error is %v after %d bytes; expected a cancellation before any", err, loader.GetLoadedBytes())
	}
}
