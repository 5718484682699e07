package partition

import (
	"bytes"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func (s *testStore) exportReadableResults(position uint64) []storemachine.StoredResult {
	view, err := s.NewExportView()
	requireNoError(s.t, err)
	defer view.Close()
	view.OmitDamage()
	batch, buffer, err := view.ExportChanges(s.t.Context(),
		&clusterpb.ExportRequest_Changes{From: s.getIndex(), ResultsFrom: position}, 1<<20, unpaced)
	if requireNoError(s.t, err); buffer == nil {
		return nil
	}
	batch.File.InlineData = buffer.TakeBytes()
	results, err := s.ReadResultFile(batch.File, nil)
	requireNoError(s.t, err)
	return results
}

func TestResultsAreRestoredFromReplicasWithDifferentDamage(t *testing.T) {
	t.Parallel()
	original := newSource(t)
	client := newResendingClient(original, 1, 1<<16)
	client.sendWrites(original, 1400, 0)
	original.compactAll()
	var replicas []*testStore
	for _, writeIndex := range []int{1200, 100} {
		replica := original.cloneAfterPowerLoss()
		damageFile(t, replica.fs, replica.getTablePath(replica.findOldestTable(stateKey)), func(content []byte) []byte {
			return flipBit(content, bytes.Index(content, client.sent[writeIndex].Id.Nonce))
		})
		requireError(t, replica.ResetMetadata(), ErrRangeDamaged)
		replicas = append(replicas, replica)
	}
	store := replicas[0]
	repeated := []IndexedWrite{{Index: store.getIndex() + 1, Write: client.sent[1200]}}
	_, err := store.ApplyWrites(repeated)
	requireError(t, err, ErrRangeDamaged)

	results := store.exportReadableResults(0)
	if store.RepairResults(results) == nil {
		t.Fatalf("the store accepted only %d results", len(results))
	}
	results = append(results, replicas[1].exportReadableResults(results[len(results)-1].Position)...)
	altered := slices.Clone(results)
	if altered[1200].Version++; store.RepairResults(altered) == nil {
		t.Fatal("the store accepted an altered result")
	}
	requireNoError(t, store.RepairResults(results[:len(results)-1]))
	actual, err := store.ApplyWrites(repeated)
	requireNoError(t, err)
	expected, err := original.ApplyWrites(repeated)
	if requireNoError(t, err); !slices.Equal(actual, expected) {
		t.Errorf("the repeated write has the result %v, expected %v", actual, expected)
	}
	checkStore := func() {
		requireNoError(t, store.runScrubPass(unpaced))
		destination := newDestination(store)
		destination.catchUp(store)
		requireEqualMessages(t, destination.GetState().Summary, original.GetState().Summary)
	}
	checkStore()

	laterResult := storemachine.StoredResult{Position: results[len(results)-1].Position + 1}
	requireNoError(t, store.RepairResults(append(results, laterResult)))
	checkStore()
}
