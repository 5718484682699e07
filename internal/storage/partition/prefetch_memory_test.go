package partition

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// See journal/bugs/memory.md#prefetch-iterators-exceed-memory-limit.
func TestPrefetchWorkersHoldABoundedNumberOfBlocks(t *testing.T) {
	t.Parallel()
	const readCount = 4
	store := openSourceWithConfig(t, EngineConfig{FS: vfs.NewMem(), CacheBytes: 1 << 30, ReadCount: readCount})
	random := newRandom(1)
	// Each worker gets absent keys, then a key whose block is cached, then one whose block is not.
	var records []*trackedRecord
	for index := range maxPrefetchWorkers * minKeysPerPrefetchWorker {
		records = append(records, &trackedRecord{key: fmt.Appendf(nil, "key%04d", index)})
		if index%minKeysPerPrefetchWorker >= minKeysPerPrefetchWorker-2 {
			store.write(newPut(string(records[index].key), generateBytes(random, 128<<10)))
			// This record keeps the search for a later key out of that block.
			store.write(newPut(string(records[index].key)+"z", generateBytes(random, 128<<10)))
		}
	}
	store.compactAll()
	for start := 0; start < len(records); start += minKeysPerPrefetchWorker {
		requireNoError(t, store.readRecords(records[start:start+minKeysPerPrefetchWorker-1], true))
	}

	waitCount := store.engine.blockReads.Stats().NumHadToWait
	resume := store.engine.PauseBlockReads()
	var reader errgroup.Group
	reader.Go(func() error {
		_, err := store.readRecordsInParallel(records, maxPrefetchWorkers)
		return err
	})
	waitUntil(t, "every worker waits for a block", func() bool {
		return store.engine.blockReads.Stats().NumHadToWait >= waitCount+maxPrefetchWorkers
	})
	// Each waiting point read has a table iterator too, but no block.
	if count := store.database.Metrics().TableIters - maxPrefetchWorkers; count > readCount {
		t.Errorf("%d iterators hold a block; expected at most %d", count, readCount)
	}
	resume()
	requireNoError(t, reader.Wait())
	for index, record := range records {
		if _, exists := store.model.records[string(record.key)]; exists == record.digest.IsAbsent() {
			t.Errorf("record %d was read as absent=%t", index, exists)
		}
	}
}
