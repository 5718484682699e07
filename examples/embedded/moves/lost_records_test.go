package moves

import (
	"errors"
	"testing"

	"github.com/dgraph-io/badger/v4"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"

	"example.com/embedded/kv"
)

func TestStoreThatHasLostARecordOpensAsDamaged(t *testing.T) {
	database, err := kv.OpenDatabase(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	stores := newStorage(database, nil)
	opened, err := stores.OpenStore(1)
	if err != nil {
		t.Fatal(err)
	}
	state := &clusterpb.StoreState{AppliedIndex: 1, Summary: &clusterpb.Summary{}, Coverage: keyrange.NewFull()}
	writeRecord := func(m mutation) error { return m.writeRecords([]kv.Record{{Key: []byte("k")}}) }
	loseRecord := func(update *badger.Txn) error { return update.Delete(newPrefix(1, recordTag, 'k')) }
	if err := errors.Join(opened.(*store).runMutation(state, writeRecord), database.Update(loseRecord)); err != nil {
		t.Fatal(err)
	}
	if _, err := stores.OpenStore(1); !errors.Is(err, move.ErrDamaged) {
		t.Errorf("OpenStore returned %v, expected ErrDamaged", err)
	}
}
