package partition

import (
	"math"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble doubles a database's memtable each time that it fills, and has no function that makes it smaller again, short
// of closing the database. This file does that through private fields. TestIdleMemtablesAreFreedAboveTheLimit fails if
// another version of Pebble changes them. journal/memtable-shrinking.md has the alternatives.

// getMemtableCounter returns the counter of the bytes that database has allocated for memtables. Metrics reports
// the same value, but takes the database's mutex and can visit every table.
func getMemtableCounter(database *pebble.DB) *atomic.Int64 {
	return getPrivateField(reflect.ValueOf(database).Elem(), "memTableReserved").Addr().Interface().(*atomic.Int64)
}

// newQueueReallocator returns a function that moves the database's queue of memtables to a new array. The caller of
// that function must hold the database's mutex.
func newQueueReallocator(database *pebble.DB) func() {
	queue := getPrivateField(getPrivateField(getPrivateField(reflect.ValueOf(database).Elem(), "mu"), "mem"), "queue")
	return func() { queue.Set(reflect.AppendSlice(reflect.Zero(queue.Type()), queue)) }
}

// rotateMemtable queues the current memtable of database for a flush, and replaces it by one of sizeBytes. It changes
// no key, and is safe beside any other use of the database. A concurrent flush can make it keep the current size.
func rotateMemtable(database *pebble.DB, sizeBytes uint64) error {
	guardedState := getPrivateField(reflect.ValueOf(database).Elem(), "mu")
	mutex := guardedState.FieldByName("Mutex").Addr().Interface().(*sync.Mutex)
	nextSize := getPrivateField(getPrivateField(guardedState, "mem"), "nextSize")
	mutex.Lock()
	nextSize.SetUint(sizeBytes)
	mutex.Unlock()

	// Flush would set nextSize back to the current memtable's size. A batch that is too large for any memtable
	// causes a rotation that does not, so this commits one that has no key and declares such a size.
	batch := database.NewBatch()
	defer batch.Close()
	if err := batch.LogData(nil, nil); err != nil {
		return err
	}
	getPrivateField(reflect.ValueOf(batch).Elem(), "memTableSize").SetUint(math.MaxUint32)
	return batch.Commit(pebble.NoSync)
}
