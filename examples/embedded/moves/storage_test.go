package moves

import (
	"testing"

	"github.com/dgraph-io/badger/v4"

	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/movetest"
	"github.com/porchester-graph/bulkmover/move/pacing"

	"example.com/embedded/kv"
)

func TestStorageConforms(t *testing.T) {
	movetest.TestStorage(t, movetest.StorageHost{
		OpenStorage: func(directory string) (move.Storage, func() error, error) {
			database, err := kv.OpenDatabase(directory)
			return newStorage(database, func() pacing.Pacer { return pacing.Unlimited{} }), database.Close, err
		},
		ReadRecords: func(opened move.Store, visit func(key, value []byte)) error {
			return opened.(*store).readPartition(func(transaction *badger.Txn, prefix []byte) error {
				return kv.VisitItems(transaction, prefix, nil, nil, func(key []byte, item *badger.Item) (bool, error) {
					return true, kv.VisitValue(item, func(value []byte) { visit(key, value) })
				})
			})
		},
	})
}
