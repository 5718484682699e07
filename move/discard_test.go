package move_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/move"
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
