package partition

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// A paced pass can need longer for one table than compactions need to replace the next.
func TestScrubEndsWhileCompactionsReplaceItsNextTable(t *testing.T) {
	t.Parallel()
	const maxStepCount = 40
	source := newScrubbedSource(t)
	store := newDestination(source).receiveTables(source)
	store.deferral.renewedAt.Store(nil)
	hotKey := encodeDataKey([]byte(formatKey(scrubbedRecordCount / 2)))
	for range maxStepCount {
		var counter byteCounter
		requireNoError(t, store.AdvanceScrub(t.Context(), 0, testRecordCheck, &counter))
		if store.GetScrubProgress().Completed.StartIndex != 0 {
			return
		}
		if counter.byteCount > 0 {
			requireNoError(t, store.database.Set(hotKey, nil, pebble.NoSync))
			requireNoError(t, store.database.Compact(t.Context(), hotKey, getNextKey(hotKey), false))
			waitUntil(t, "the compacted tables are deleted", func() bool {
				tables := store.database.Metrics().Table
				return tables.ObsoleteCount == 0 && tables.ZombieCount == 0
			})
			store.database.TestOnlyWaitForCleaning()
		}
	}
	t.Errorf("the pass is still at %q after %d steps", store.GetScrubProgress().Cursor, maxStepCount)
}
