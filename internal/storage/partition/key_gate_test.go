package partition

import (
	"context"
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const tombstoneCount = 50_000

// newStoreWithTombstones has records at key indexes 0 and tombstoneCount+1, and tombstones between them.
// They stay in the memtable, so no compaction removes them.
func newStoreWithTombstones(t *testing.T) *testStore {
	store := newSource(t)
	mutations := []*bulkmoverpb.Mutation{newPut(formatKey(0), nil), newPut(formatKey(tombstoneCount+1), nil)}
	for keyIndex := 1; keyIndex <= tombstoneCount; keyIndex++ {
		mutations = append(mutations, newDelete(formatKey(keyIndex)))
	}
	store.write(mutations...)
	return store
}

func TestGatedScanEndsBeforeTheFirstRefusedKey(t *testing.T) {
	view := newStoreWithTombstones(t).openView()
	defer view.Close()
	expectedVisitCounts := map[int]int{0: 0, 1: 1, 100: 1, tombstoneCount + 1: 1, tombstoneCount + 2: 2}
	for admittedCount, expectedVisitCount := range expectedVisitCounts {
		offeredCount, visitCount := 0, 0
		requireNoError(t, view.ScanGated(nil, nil,
			func([]byte) bool { offeredCount++; return offeredCount <= admittedCount },
			func(_, _ []byte) bool { visitCount++; return true }))
		if offeredCount != min(admittedCount+1, tombstoneCount+2) || visitCount != expectedVisitCount {
			t.Errorf("with %d keys admitted, %d were offered and %d visited; expected %d visited",
				admittedCount, offeredCount, visitCount, expectedVisitCount)
		}
	}
}

func TestPrefetchScanStopsInTombstones(t *testing.T) {
	store := newStoreWithTombstones(t)
	const stride = tombstoneCount / minScanKeys
	var records []*trackedRecord
	var mutations []*bulkmoverpb.Mutation
	for position := range minScanKeys {
		key := formatKey(tombstoneCount + 1 - (minScanKeys-1-position)*stride)
		records, mutations = append(records, &trackedRecord{key: []byte(key)}), append(mutations, newPut(key, nil))
	}
	remaining, _, err := store.scanDenseRecords(records)
	if err != nil || len(remaining) != minScanKeys-1 {
		t.Fatalf("the scan left %d of %d keys for point reads, with error %v; expected all but the first",
			len(remaining), len(records), err)
	}
	store.write(mutations...)
	store.requireContent(store.model)
}

// refusingPacer fails once a scan has done a whole step of work.
type refusingPacer struct{ pacing.Unlimited }

func (refusingPacer) Wait(_ context.Context, byteCount int) error {
	if byteCount == pacingStepBytes {
		return context.Canceled
	}
	return nil
}

func TestBulkScansArePacedInTombstones(t *testing.T) {
	view := newStoreWithTombstones(t).openView()
	defer view.Close()
	if _, err := view.ComputeSummary(t.Context(), refusingPacer{}); !errors.Is(err, context.Canceled) {
		t.Errorf("ComputeSummary gave %v; expected the pacer's error", err)
	}
	_, _, err := view.ExportChunk(t.Context(), newRange("", ""), 1<<20, refusingPacer{})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("ExportChunk gave %v; expected the pacer's error", err)
	}
}
