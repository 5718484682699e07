package partition

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// listPuts returns a put for each key in [startIndex, endIndex).
func listPuts(startIndex, endIndex int) (puts []*bulkmoverpb.Mutation) {
	for keyIndex := startIndex; keyIndex < endIndex; keyIndex++ {
		puts = append(puts, newPut(formatKey(keyIndex), []byte("value")))
	}
	return puts
}

// openWithUnknownDamage returns the store with empty caches, and with damage to the block of damagedKeyIndex.
func (s *testStore) openWithUnknownDamage() *testStore {
	reopened := s.reopenStore()
	reopened.flipValueBit(reopened.getRecordPath(damagedKeyIndex), s.model.records[formatKey(damagedKeyIndex)])
	return reopened
}

func TestWriteThatNeedsADamagedRecordFailsItsCheck(t *testing.T) {
	t.Parallel()
	damagedKey := formatKey(damagedKeyIndex)
	for name, write := range map[string]*clusterpb.Write{
		"put":         {Mutations: listPuts(damagedKeyIndex, damagedKeyIndex+1)},
		"delete":      {Mutations: []*bulkmoverpb.Mutation{newDelete(damagedKey)}},
		"condition":   {Mutations: listPuts(0, 1), Condition: &clusterpb.Write_Condition{Key: []byte(damagedKey)}},
		"small batch": {Mutations: append(listPuts(0, 3), newDelete(damagedKey))},
		"large batch": {Mutations: listPuts(0, scrubbedRecordCount)},
	} {
		t.Run(name, func(t *testing.T) {
			store := newReplicas(t, 1)[0].openWithUnknownDamage()
			requireError(t, store.CheckWriteInputs(t.Context(), write), ErrRangeDamaged)
			if store.GetDamagedTableCount() != 1 {
				t.Errorf("the store knows of %d damaged tables; expected 1", store.GetDamagedTableCount())
			}
			requireError(t, store.CheckWriteInputs(t.Context(), write), ErrRangeDamaged)
		})
	}
}

func TestCheckedWritesApplyBesideADamagedBlock(t *testing.T) {
	t.Parallel()
	store, writes := newReplicas(t, 1)[0].openWithUnknownDamage(), []IndexedWrite{}
	// Together the writes are dense, so their previous records are read by scans, one of which meets the damaged block.
	const recordCount, keysPerRecord = 200, 20
	for keyIndex := damagedKeyIndex - recordCount/2; keyIndex < damagedKeyIndex+recordCount/2; keyIndex++ {
		for suffix := range keysPerRecord {
			write := &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{newPut(formatKey(keyIndex)+strings.Repeat("x", suffix), nil)}}
			if store.CheckWriteInputs(t.Context(), write) == nil {
				writes = append(writes, IndexedWrite{Index: store.getIndex() + uint64(len(writes)) + 1, Write: write})
			}
		}
	}
	if refusedCount := recordCount - len(writes)/keysPerRecord; refusedCount < 10 || refusedCount > 20 {
		t.Fatalf("the writes beside %d records failed their check; expected the 16 of one block", refusedCount)
	}
	_, err := store.ApplyWrites(writes)
	requireNoError(t, err)
	for _, write := range writes {
		store.model.applyWrite(write.Write)
	}
	requireEqualMessages(t, store.GetState().Summary, store.model.computeSummary())
}

// Pebble's point read continues past a deletion into the older tables.
func TestWriteAppliesAfterADeletionAboveADamagedBlock(t *testing.T) {
	t.Parallel()
	store, key := newReplicas(t, 1)[0], formatKey(damagedKeyIndex)
	value := store.model.records[key]
	// A compaction would remove the deleted value.
	reopenWithoutCompactions := func() {
		requireNoError(t, store.Flush())
		store.closeDurably()
		model := store.model
		store = openLayeredStore(t, store.fs)
		store.model = model
	}
	reopenWithoutCompactions()
	store.write(newDelete(key))
	reopenWithoutCompactions()
	store.flipValueBit(store.getRecordPath(damagedKeyIndex), value)
	requireNoError(t, store.CheckWriteInputs(t.Context(), &clusterpb.Write{Mutations: listPuts(damagedKeyIndex, damagedKeyIndex+1)}))
	store.write(newPut(key, nil))
	requireEqualMessages(t, store.GetState().Summary, store.model.computeSummary())
}

func TestWriteThatNeedsDamagedResultsFailsItsCheck(t *testing.T) {
	t.Parallel()
	store := newSource(t)
	client := newResendingClient(store, 1, 2000)
	client.sendWrites(store, 1000, 0.5)
	store = store.damageResults()
	requireError(t, store.CheckWriteInputs(t.Context(), client.sent[0]), ErrRangeDamaged)

	id := &bulkmoverpb.WriteID{Position: store.GetState().Summary.Results.End, Nonce: client.sent[0].Id.Nonce}
	write := &clusterpb.Write{Mutations: listPuts(0, 1), Id: id, GenerationSize: client.sent[0].GenerationSize}
	requireNoError(t, store.CheckWriteInputs(t.Context(), write))
	_, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: write}})
	requireNoError(t, err)
}
