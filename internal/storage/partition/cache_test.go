package partition

import "testing"

// The test takes the units as Pebble does for each block that it reads.
func TestPauseStopsQueuedBlockReadsWithoutWaitingForRunningOnes(t *testing.T) {
	engine := &Engine{blockReads: newBlockReadSemaphore(1)}
	requireReadCount := func(expected int) {
		t.Helper()
		if count := int(engine.blockReads.Stats().Outstanding) - reservedBlockReadUnits; count != expected {
			t.Errorf("%d blocks are being read; expected %d", count, expected)
		}
	}
	for range 2 {
		go func() { _ = engine.blockReads.Acquire(t.Context(), 1) }()
	}
	waitUntil(t, "one read is queued", func() bool { return engine.blockReads.Stats().NumHadToWait == 1 })
	requireReadCount(1)
	resume := engine.PauseBlockReads()
	engine.blockReads.Release(1)
	requireReadCount(0)
	resume()
	requireReadCount(1)
}

// newCompactedSource returns a source whose keyCount records are all in tables, so that reading them loads blocks.
func newCompactedSource(t *testing.T, keyCount, valueBytes int) *testStore {
	t.Helper()
	store, random := newSource(t), newRandom(1)
	for keyIndex := range keyCount {
		store.write(newPut(formatKey(keyIndex), generateBytes(random, valueBytes)))
	}
	store.compactAll()
	return store
}

func TestYieldedCacheHoldsFiltersButNoBlocks(t *testing.T) {
	const keyCount, valueBytes = 1000, 4 << 10
	store := newCompactedSource(t, keyCount, valueBytes)
	view := store.openView()
	defer view.Close()
	engine, capacityBytes := store.engine, store.engine.blockCache.MaxSize()
	requireScanIsCached := func(expected bool) {
		t.Helper()
		requireNoError(t, view.Scan(nil, nil, func(_, _ []byte) bool { return true }))
		if cachedBytes := engine.blockCache.Size(); cachedBytes >= keyCount*valueBytes*3/4 != expected {
			t.Fatalf("with %d bytes yielded and %d in filters, a scan of %d bytes leaves %d cached",
				engine.yieldedCacheBytes, engine.filterBytes, keyCount*valueBytes, cachedBytes)
		}
	}
	engine.YieldCache(capacityBytes)
	requireScanIsCached(false)
	engine.newKeyFilter(1<<20, 1<<20).free()
	requireScanIsCached(false)

	// The sum of the filter and the yielded bytes exceeds the cache, and the larger of them does not.
	engine.YieldCache(engine.filterLimitBytes * 5 / 4)
	defer engine.newKeyFilter(1, engine.filterLimitBytes).free()
	requireScanIsCached(true)
}
