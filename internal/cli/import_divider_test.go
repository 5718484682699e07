package cli

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// suggestingWriter suggests the next of suggestions after each batch.
type suggestingWriter struct {
	suggestions []int
	batches     [][]*bulkmoverpb.Mutation
}

func (w *suggestingWriter) BatchByRange(_ context.Context, mutations []*bulkmoverpb.Mutation) error {
	w.batches = append(w.batches, mutations)
	return nil
}

func (w *suggestingWriter) GetSuggestedBatchBytes() int { return w.suggestions[len(w.batches)-1] }

func TestImportDividesItsBatchesAsTheGroupSuggests(t *testing.T) {
	const recordBytes = 1 << 10
	var mutations []*bulkmoverpb.Mutation
	for index := range 100 {
		mutations = append(mutations, &bulkmoverpb.Mutation{Key: []byte{byte(index)}, Value: bytes.Repeat([]byte("v"), recordBytes-1)})
	}
	writer := &suggestingWriter{suggestions: []int{4 * recordBytes, recordBytes / 2, 0}}
	if err := (&batchDivider{writer: writer}).writeBatch(t.Context(), mutations); err != nil {
		t.Fatal(err)
	}
	var lengths []int
	for _, batch := range writer.batches {
		lengths = append(lengths, len(batch))
	}
	if expected := []int{16, 4, 1, 79}; !slices.Equal(lengths, expected) || !slices.Equal(slices.Concat(writer.batches...), mutations) {
		t.Errorf("the batches have %v records; expected %v, in the order of the input", lengths, expected)
	}
}
