package partition

import (
	"bytes"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestSortedReaderMatchesPointReads(t *testing.T) {
	const keyCount = 20_000
	store, random := newCompactedSource(t, keyCount, 300), newRandom(1)
	// Runs of overwrites and deletions, some flushed, and some written after the view has opened.
	writeRuns := func() {
		for range 12 {
			var mutations []*bulkmoverpb.Mutation
			start, isDeleted := random.IntN(keyCount), random.IntN(3) == 0
			for keyIndex := range 1 + random.IntN(1000) {
				mutation := newPut(formatKey(start+keyIndex), []byte(formatKey(random.Int())))
				if isDeleted {
					mutation = newDelete(formatKey(start + keyIndex))
				}
				mutations = append(mutations, mutation)
			}
			store.write(mutations...)
		}
	}
	writeRuns()
	requireNoError(t, store.Flush())
	writeRuns()
	view, err := store.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	writeRuns()

	for _, maxStride := range []int{1, 2, 4, 40, 200} {
		reader, hasPointReads := view.newSortedReader(minSortedReadKeys), false
		for keyIndex := 0; keyIndex < keyCount+1000; keyIndex += 1 + random.IntN(maxStride) {
			key := []byte(formatKey(keyIndex))
			expected, isExpected, err := view.Get(key)
			requireNoError(t, err)
			value, isFound, err := reader.readRecord(key)
			if requireNoError(t, err); isFound != isExpected || !bytes.Equal(value, expected) {
				t.Fatalf("key %s has value %.20q and isFound %t; expected %.20q and %t", key, value, isFound, expected, isExpected)
			}
			hasPointReads = hasPointReads || reader.remainingPointReads > 0
		}
		if reader.close(); maxStride == 1 && hasPointReads || maxStride == 200 && !hasPointReads {
			t.Errorf("with strides of up to %d keys, hasPointReads is %t", maxStride, hasPointReads)
		}
	}
}

// BenchmarkExportChanges exports the change index of a load.
func BenchmarkExportChanges(b *testing.B) {
	runForShapes(b, func(b *testing.B, shape workload.Shape) {
		store := openLoadedStore(b, shape)
		var logicalBytes uint64
		initialCPUTime := getCPUTime()
		for b.Loop() {
			for from := store.GetState().ChangeIndexFloor; from < store.getIndex(); {
				view, err := store.NewExportView()
				requireNoError(b, err)
				request := &clusterpb.ExportRequest_Changes{From: from}
				batch, buffer, err := view.ExportChanges(b.Context(), request, transfer.MaxChangeFileBytes, unpaced)
				requireNoError(b, err)
				view.Close()
				buffer.Release()
				from, logicalBytes = batch.Through, logicalBytes+batch.LogicalBytes
			}
		}
		reportThroughput(b, logicalBytes, initialCPUTime)
	})
}
