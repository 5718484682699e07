package move_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func TestDiscardedCopyStaysDeletedUntilTheNextTerm(t *testing.T) {
	t.Parallel()
	replica, closeReplica := openReplica(t, vfs.Default, createStore(t))
	defer closeReplica()
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	waitUntil(t, "a usable copy", func() bool { return replica.GetCopy(testStoreID).HasApplied(testLastIndex) })
	hasStore := func() bool {
		ids, err := replica.GetConfig().Storage.ListStores()
		requireNoError(t, err)
		return len(ids) > 0
	}

	replica.DiscardCopy(testStoreID)
	discarded := replica.GetCopy(testStoreID)
	if !discarded.IsLagging() {
		t.Error("the discarded copy is not lagging")
	}
	waitUntil(t, "the deletion of the store", func() bool { return !hasStore() })
	// Each of these wakes the copy.
	replica.Enqueue(testStoreID, newWriteEntry(testLastIndex+1))
	requireNoError(t, replica.CollectFiles(context.Background()))
	replica.DiscardCopy(testStoreID)
	if time.Sleep(200 * time.Millisecond); hasStore() || replica.GetCopy(testStoreID) != discarded {
		t.Fatal("the discarded copy has restarted, or has created its store again")
	}

	// A forced recovery can discard the entry that removes the store.
	replica.Apply(move.Entry{Index: testLastIndex + 2, Term: 2})
	waitUntil(t, "a new store for the repair", hasStore)
}

func TestCopyIsWithinHistoryOnlyIfTheCatalogHasAppliedItsData(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		storeTerms, catalogTerms []uint64
		isExpected               bool
	}{
		"the same log":     {[]uint64{1, 1, 2}, []uint64{1, 1, 2}, true},
		"a shorter log":    {[]uint64{1, 1, 2}, []uint64{1, 1}, false},
		"another history":  {[]uint64{1, 1, 2}, []uint64{1, 1, 3}, false},
		"an unknown term":  {[]uint64{0, 0, 0}, []uint64{1, 1, 2}, false},
		"a longer history": {[]uint64{1, 1, 2}, []uint64{1, 1, 2, 3}, true},
	} {
		t.Run(name, func(t *testing.T) {
			replica := openWithHistory(t, newHistory(test.storeTerms...), true)
			restoreHistory(t, replica, newHistory(test.catalogTerms...))
			local := replica.GetCopy(testStoreID)
			waitUntil(t, "an open store", local.IsOpen)
			replica.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
				if actual := local.IsWithinHistory(current, appliedIndex); actual != test.isExpected {
					t.Errorf("IsWithinHistory returned %t; expected %t", actual, test.isExpected)
				}
			})
		})
	}
}
