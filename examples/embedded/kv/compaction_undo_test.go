package kv

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"github.com/dgraph-io/badger/v4"
	"github.com/dgraph-io/badger/v4/table"
)

func TestCompactionThatCannotCreateATableIsUndone(t *testing.T) {
	const directoryVariable = "KV_TEST_DIRECTORY"
	// Each value fills a block. Badger ends a table by its compressed size, which omits the blocks that wait for
	// compression: up to six for each core. The other 100 fill the first output table in any schedule.
	keyCount := 100 + 6*runtime.NumCPU()
	directory := cmp.Or(os.Getenv(directoryVariable), t.TempDir())
	t.Setenv(directoryVariable, directory)
	requireExit(t, func() {
		database, err := OpenDatabase(directory)
		requireNoError(t, err)
		for key := range keyCount {
			value := make([]byte, 64<<10)
			_, _ = rand.NewChaCha8([32]byte{byte(key)}).Read(value) // It never fails.
			requireNoError(t, database.Update(func(update *badger.Txn) error { return update.Set(fmt.Append(nil, "k", key), value) }))
		}
		// The flush takes table ID 1. Of the compaction's outputs, only the second fails.
		requireNoError(t, os.Mkdir(table.NewFilename(3, directory), 0o700))
		compactLevelZero(t, database)
	}, "a compaction has failed to write")

	requireNoError(t, os.Remove(table.NewFilename(3, directory)))
	for range 2 { // The second start must not undo the compaction that follows the first.
		database, err := OpenDatabase(directory)
		requireNoError(t, err)
		recordCount := 0
		requireNoError(t, database.View(func(transaction *badger.Txn) error {
			return VisitItems(transaction, []byte("k"), nil, nil, func([]byte, *badger.Item) (bool, error) {
				recordCount++
				return true, nil
			})
		}))
		if recordCount != keyCount {
			t.Errorf("the database has %d records, expected %d", recordCount, keyCount)
		}
		compactLevelZero(t, database)
		requireNoError(t, database.Close())
	}
}
