package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// damageResults returns the store with empty caches, and without the table of its write results.
func (s *testStore) damageResults() *testStore {
	s.compactAll()
	damaged := s.cloneAfterPowerLoss()
	damageFile(s.t.(*testing.T), damaged.fs, damaged.getTablePath(damaged.findOldestTable(stateKey)), damages["zeroed"])
	return damaged
}

func TestEvictionReplacesDamagedResults(t *testing.T) {
	store := newSource(t)
	client := newResendingClient(store, 1, 2000)
	client.sendWrites(store, 1000, 0.5)
	store = store.damageResults()
	requireError(t, store.ResetMetadata(), ErrRangeDamaged)

	requireNoError(t, store.ApplyCommand(store.getIndex()+1, &clusterpb.Command{
		Kind: &clusterpb.Command_VerifyPartition{VerifyPartition: &clusterpb.VerifyPartition{EvictsResults: true}},
	}, nil))
	later := client.generateWrite(0)
	later = &clusterpb.Write{Mutations: later.Mutations, GenerationSize: later.GenerationSize,
		Id: &bulkmoverpb.WriteID{Position: store.GetState().Summary.Results.End, Nonce: later.Id.Nonce}}
	_, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: later}})
	requireNoError(t, err)
	requireNoError(t, store.ResetMetadata())
	requireNoError(t, store.runScrubPass(unpaced))
	results, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: client.sent[len(client.sent)-2]}})
	if err != nil || !results[0].IsStale {
		t.Fatalf("a repeated write has the results %v and error %v; expected a stale one", results, err)
	}
	destination := newDestination(store)
	destination.catchUp(store)
	requireEqualMessages(t, destination.GetState().Summary, store.GetState().Summary)
}
