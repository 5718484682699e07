package moves

import (
	"slices"
	"testing"
	"time"

	"github.com/dgraph-io/badger/v4"

	"github.com/porchester-graph/bulkmover/move/pacing"

	"example.com/embedded/kv"
)

func TestRemovalWaitsForAFlush(t *testing.T) {
	stores := openTestStorage(t)
	writeRawRecord(t, stores, kv.Record{Key: newPrefix(2, stateTag)})
	requireNoError(t, stores.database.Update(func(update *badger.Txn) error {
		for index := range uint64(10000) { // More than one batch of deleteKeys.
			requireNoError(t, kv.WriteRecord(update, newPrefix(1, recordTag), kv.Record{Key: encodeIndex(index)}))
		}
		return update.Set(newPrefix(1, stateTag), nil)
	}))
	versionBeforeFlush, result := stores.database.MaxVersion(), make(chan error)
	stores.flushMutex.Lock()
	go func() { result <- stores.RemoveStore(t.Context(), 1, pacing.Unlimited{}) }()
	time.Sleep(200 * time.Millisecond)
	snapshot := stores.database.NewTransaction(false)
	if snapshot.Discard(); snapshot.ReadTs() != versionBeforeFlush {
		t.Error("RemoveStore committed a transaction during the flush")
	}
	stores.flushMutex.Unlock()
	requireNoError(t, <-result)
	if ids, err := stores.ListStores(); err != nil || !slices.Equal(ids, []uint64{2}) {
		t.Errorf("ListStores returned %v and %v, expected only store 2", ids, err)
	}
}
