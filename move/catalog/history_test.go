package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestPositionsAreClassifiedByIndexAndTerm(t *testing.T) {
	const catalogIndex = 39
	recorded := New(nil)
	// Indexes 10 to 19 have term 2, 20 to 29 have term 4, and 30 to 39 have term 6.
	for index := uint64(10); index <= catalogIndex; index++ {
		recorded.RecordTerm(index, index/10*2)
	}
	encoded, err := recorded.Encode()
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		index, term uint64
		expected    PositionClass
	}{
		{0, 0, PositionConfirmed}, {10, 2, PositionConfirmed}, {19, 2, PositionConfirmed}, {39, 6, PositionConfirmed},
		{9, 1, PositionUnverified}, {9, 2, PositionUnverified}, {25, 0, PositionUnverified},
		{40, 0, PositionPending}, {40, 6, PositionPending}, {40, 7, PositionPending},
		{9, 3, PositionForeign}, {20, 2, PositionForeign}, {19, 4, PositionForeign}, {25, 3, PositionForeign},
		{39, 7, PositionForeign}, {40, 5, PositionForeign},
	} {
		if class := decoded.ClassifyPosition(test.index, test.term, catalogIndex); class != test.expected {
			t.Errorf("index %d with term %d has class %d, expected %d", test.index, test.term, class, test.expected)
		}
	}
}

func TestTableOfTermsIsBounded(t *testing.T) {
	const lastIndex = 2 * maxTermCount
	recorded := New(nil)
	for index := uint64(1); index <= lastIndex; index++ {
		recorded.RecordTerm(index, index)
	}
	if rowCount := len(recorded.state.TermStarts); rowCount != maxTermCount {
		t.Errorf("the table has %d rows, expected %d", rowCount, maxTermCount)
	}
	if class := recorded.ClassifyPosition(maxTermCount, maxTermCount, lastIndex); class != PositionUnverified {
		t.Errorf("a position in an evicted term has class %d, expected PositionUnverified", class)
	}
}

func TestUnorderedTermsAreNotDecoded(t *testing.T) {
	unordered := New(nil)
	unordered.state.TermStarts = []*clusterpb.LogPosition{{Index: 1, Term: 2}, {Index: 2, Term: 1}}
	encoded, err := unordered.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Decode(encoded); err == nil {
		t.Error("Decode accepted descending terms")
	}
}
