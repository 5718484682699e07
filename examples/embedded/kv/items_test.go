package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dgraph-io/badger/v4"
)

func TestVisitRecordsMatchesAModel(t *testing.T) {
	database, err := OpenDatabase(t.TempDir())
	requireNoError(t, err)
	defer database.Close()
	random, prefix, model := rand.New(rand.NewPCG(1, 2)), []byte("p/"), map[string][]byte{}
	// Many of these keys are prefixes of others.
	newKey := func() []byte { return fmt.Appendf(nil, "%o", random.IntN(1<<random.IntN(11))) }
	for round := range 30 {
		requireNoError(t, database.Update(func(update *badger.Txn) error {
			for range 20 {
				record := Record{Key: newKey(), Value: newKey(), IsDeleted: random.IntN(3) == 0}
				if model[string(record.Key)] = record.Value; record.IsDeleted {
					delete(model, string(record.Key))
				}
				requireNoError(t, WriteRecord(update, prefix, record))
			}
			return WriteRecord(update, []byte("q/"), Record{Key: newKey()})
		}))
		if round%10 == 0 {
			compactLevelZero(t, database)
		}
		keys := make([][]byte, 1+random.IntN(200))
		for index := range keys {
			keys[index] = newKey()
		}
		slices.SortFunc(keys, bytes.Compare)
		var expected, actual []byte
		for _, key := range keys {
			expected = AppendRecord(expected, Record{Key: key, Value: model[string(key)], IsDeleted: model[string(key)] == nil})
		}
		requireNoError(t, database.View(func(transaction *badger.Txn) error {
			return VisitRecords(transaction, prefix, keys, func(record Record) { actual = AppendRecord(actual, record) })
		}))
		if !bytes.Equal(actual, expected) {
			t.Fatalf("round %d visited %q, expected %q", round, actual, expected)
		}
	}
}
