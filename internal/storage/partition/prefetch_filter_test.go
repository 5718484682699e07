package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestInsertsBetweenCompactedRecordsUseFilters(t *testing.T) {
	const keyCount, existingStride = 4000, 100
	store, random := newSource(t), newRandom(1)
	// Two overlapping tables make the compaction rewrite the records. They are too far apart for one scan.
	for range 2 {
		for keyIndex := 0; keyIndex < keyCount; keyIndex += 2 {
			store.write(newPut(formatKey(keyIndex), generateBytes(random, 2*scanBytesPerKey)))
		}
		requireNoError(t, store.Flush())
	}
	store.compactAll()

	// Runs of absent keys alternate with single keys that exist.
	var mutations []*bulkmoverpb.Mutation
	for keyIndex := range keyCount {
		if keyIndex%2 == 1 || keyIndex%existingStride == 0 {
			mutations = append(mutations, newPut(formatKey(keyIndex), []byte("value")))
		}
	}
	store.write(mutations...)
	if avoidedCount := store.database.Metrics().Filter.Hits; avoidedCount < keyCount/4 {
		t.Errorf("filters avoided %d reads of %d absent keys; expected at least half", avoidedCount, keyCount/2)
	}
	store.requireContent(store.model)
}
