package partition

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// The chunks come from different snapshots, so the batches also omit writes for their bounds.
func TestBacklogOfOverwritesSendsEachKeyOnce(t *testing.T) {
	const keyCount, valueBytes = 200, 4 << 10
	runForSeeds(t, 3, func(t *testing.T, random *rand.Rand) {
		source := newSource(t)
		destination := newDestination(source)
		for start := 0; start < keyCount; start += 50 {
			destination.receive(source.exportChunk(newRange(formatKey(start), formatKey(start+50)), 1<<20))
			for range 500 {
				mutation := newPut(formatKey(random.IntN(keyCount)), generateBytes(random, valueBytes))
				if random.IntN(10) == 0 {
					mutation = newDelete(string(mutation.Key))
				}
				source.write(mutation)
			}
		}
		var sentBytes uint64
		for state := destination.GetState(); state.Move.ChangesThrough <
			source.getIndex(); state = destination.GetState() {
			part := source.exportRequestedChanges(&clusterpb.ExportRequest_Changes{
				From:           state.Move.ChangesThrough,
				SnapshotBounds: storemachine.ListRequestBounds(state.Coverage, state.Move),
			}, 16*valueBytes)
			sentBytes += part.transfer.Changes.File.GetSize()
			destination.receive(part)
		}
		destination.requireContent(source.model)
		if sentBytes > 1.25*keyCount*valueBytes {
			t.Errorf("the batches have %d bytes for %d keys of %d bytes", sentBytes, keyCount, valueBytes)
		}
	})
}

type readCounter struct{ byteCount int }

func (c *readCounter) Wait(_ context.Context, byteCount int) error {
	c.byteCount += byteCount
	return nil
}

func TestBacklogWithoutRewritesIsNotReadToItsEnd(t *testing.T) {
	source := newSource(t)
	for writeIndex := range 100 {
		var mutations []*bulkmoverpb.Mutation
		for offset := range 1000 {
			mutations = append(mutations, newPut(formatKey(1000*writeIndex+offset), nil))
		}
		source.write(mutations...)
	}
	view, counter := source.openView(), &readCounter{}
	defer view.Close()
	batch, _, err := view.ExportChanges(t.Context(), &clusterpb.ExportRequest_Changes{From: 1}, 1000, counter)
	requireNoError(t, err)
	if batch.Through != 2 || counter.byteCount > 2*storemachine.LookaheadAllowanceBytes {
		t.Errorf("the batch ends at index %d and read %d bytes; expected index 2 and at most %d",
			batch.Through, counter.byteCount, 2*storemachine.LookaheadAllowanceBytes)
	}
}
