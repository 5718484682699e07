package moves

import (
	"errors"
	"testing"

	"github.com/dgraph-io/badger/v4"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"

	"example.com/embedded/kv"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestStorage(t *testing.T) storage {
	database, err := kv.OpenDatabase(t.TempDir())
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, database.Close()) })
	return newStorage(database, nil)
}

// writeRawRecord writes to the database without updating any store's state.
func writeRawRecord(t *testing.T, stores storage, record kv.Record) {
	requireNoError(t, stores.database.Update(func(update *badger.Txn) error { return kv.WriteRecord(update, nil, record) }))
}

func TestOnlyTheSurplusOfAnEarlierReleaseIsAccepted(t *testing.T) {
	stores := openTestStorage(t)
	for index, test := range []struct {
		version uint32
		// The digest covers the key "a". laterKeys appear after the first check.
		initialKeys, laterKeys             string
		isDamagedInitially, isDamagedLater bool
	}{
		{1, "abc", "", false, false},
		{1, "abc", "d", false, true},
		{1, "a", "d", false, true},
		{1, "", "", true, true},
		{1, "b", "", true, true},
		{formatVersion, "abc", "", true, true},
	} {
		id := uint64(index + 1)
		state := &clusterpb.StoreState{FormatVersion: test.version, Summary: &clusterpb.Summary{}, Coverage: keyrange.NewFull()}
		hashRecord(kv.Record{Key: []byte("a")}).AddTo(state.Summary)
		encoded, err := proto.Marshal(state)
		requireNoError(t, err)
		writeRawRecord(t, stores, kv.Record{Key: newPrefix(id, stateTag), Value: encoded})
		addKeysAndOpen := func(keys string, isDamaged bool) move.Store {
			for _, key := range []byte(keys) {
				writeRawRecord(t, stores, kv.Record{Key: newPrefix(id, recordTag, key)})
			}
			opened, err := stores.OpenStore(id)
			if isDamaged && !errors.Is(err, move.ErrDamaged) || !isDamaged && err != nil {
				t.Fatalf("with %+v, OpenStore returned %v", test, err)
			}
			return opened
		}
		addKeysAndOpen(test.initialKeys, test.isDamagedInitially)
		if opened := addKeysAndOpen(test.laterKeys, test.isDamagedLater); !test.isDamagedLater {
			// The library rescans a store after a digest mismatch, and stops serving it if this differs.
			snapshot, err := opened.OpenView()
			requireNoError(t, err)
			scanned, err := snapshot.ComputeSummary(t.Context(), pacing.Unlimited{})
			if snapshot.Close(); err != nil || !scanned.HasSameRecords(state.Summary) {
				t.Errorf("the rescan returned {%v}, error %v; expected {%v}", scanned, err, state.Summary)
			}
			// The deletions make the digest's key count wrap around.
			records := []kv.Record{{Key: []byte("a"), IsDeleted: true}, {Key: []byte("b"), IsDeleted: true}}
			writeRecords := func(m mutation) error { return m.writeRecords(records) }
			requireNoError(t, opened.(*store).runMutation(storemachine.CopyState(opened.GetState()), writeRecords))
			addKeysAndOpen("", false)
		}
	}
}
