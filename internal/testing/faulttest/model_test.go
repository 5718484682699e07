package faulttest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

type records = []*bulkmoverpb.Record

func applyMutations(before records, mutations []*bulkmoverpb.Mutation) records {
	after := slices.Clone(before)
	for _, mutation := range mutations {
		after = slices.DeleteFunc(after,
			func(record *bulkmoverpb.Record) bool { return bytes.Equal(record.Key, mutation.Key) })
		if !mutation.Delete {
			after = append(after, &bulkmoverpb.Record{Key: mutation.Key, Value: mutation.Value})
		}
	}
	slices.SortFunc(after, func(a, b *bulkmoverpb.Record) int { return bytes.Compare(a.Key, b.Key) })
	return after
}

// pendingRow is a model of one row with one acknowledged batch and one in flight.
type pendingRow struct {
	*model
	before, partial, after records
}

func newPendingRow(t *testing.T) pendingRow {
	t.Helper()
	random, m := rand.New(rand.NewPCG(1, 1)), newModel(1)
	before := applyMutations(nil, m.beginWrite(random, 0))
	if err := m.endWrite(0, history.OutcomeOK); err != nil {
		t.Fatal(err)
	}
	mutations := m.beginWrite(random, 0)
	return pendingRow{m, before, applyMutations(before, mutations[:1]), applyMutations(before, mutations)}
}

func TestWritesKeepTheSizeOfRowsThatWereLoadedInTheirSteadyState(t *testing.T) {
	const rowCount = 5000
	random, m := rand.New(rand.NewPCG(1, 1)), newModel(rowCount)
	loadedCount, finalCount := 0, 0
	for rowIndex := range rowCount {
		content := applyMutations(nil, m.loadRow(random, rowIndex, steadyWritesPerRow))
		if err := m.beginRead(rowIndex, rowIndex+1)(content); err != nil {
			t.Fatal(err)
		}
		loadedCount += len(content)
		finalCount += len(applyMutations(content, m.loadRow(random, rowIndex, 3)))
	}
	if finalCount < loadedCount*98/100 || finalCount > loadedCount*102/100 {
		t.Errorf("further writes changed the record count from %d to %d", loadedCount, finalCount)
	}
}

func TestModelAcceptsOnlyPossibleContents(t *testing.T) {
	for outcome, expected := range map[history.Outcome][2]bool{
		history.OutcomeOK: {false, true}, history.OutcomeRefusedRetryable: {true, false},
		history.OutcomeUnknown: {true, true},
	} {
		r := newPendingRow(t)
		if err := r.endWrite(0, outcome); err != nil {
			t.Fatal(err)
		}
		isAccepted := func(read records) bool { return r.beginRead(0, 1)(read) == nil }
		if isAccepted(r.partial) || isAccepted(nil) {
			t.Errorf("outcome %s: a partial batch or an empty row is accepted", outcome)
		}
		if actual := [2]bool{isAccepted(r.before), isAccepted(r.after)}; actual != expected {
			t.Errorf("outcome %s: the contents before and after are accepted: %v; expected %v",
				outcome, actual, expected)
		}
		if isAccepted(append(r.after, &bulkmoverpb.Record{Key: []byte("z"), Value: []byte("v")})) {
			t.Errorf("outcome %s: an extra key is accepted", outcome)
		}
	}
}

func TestModelOrdersReadsOfPendingBatch(t *testing.T) {
	r := newPendingRow(t)
	checkConcurrentRead := r.beginRead(0, 1)
	if err := r.beginRead(0, 1)(r.after); err != nil {
		t.Fatal(err)
	}
	if err := checkConcurrentRead(r.before); err != nil {
		t.Errorf("a concurrent read of the earlier content is rejected: %v", err)
	}
	if r.beginRead(0, 1)(r.before) == nil {
		t.Error("a later read of the earlier content is accepted")
	}
	if r.endWrite(0, history.OutcomeRefusedRetryable) == nil {
		t.Error("the refusal of a batch that was read is accepted")
	}
}
