package partition

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// exportChangesFor exports the batch that a mover would request for a receiver in state.
func (s *testStore) exportChangesFor(state *clusterpb.StoreState, maxThrough uint64) exported {
	s.t.Helper()
	request := &clusterpb.ExportRequest_Changes{
		From: state.Move.ChangesThrough, MaxThrough: maxThrough,
		SnapshotBounds: storemachine.ListRequestBounds(state.Coverage, state.Move),
	}
	return s.exportRequestedChanges(request, 1<<20)
}

func TestChangeBatchOmitsTheWritesThatChunksContain(t *testing.T) {
	source := newSource(t)
	destination := newDestination(source)
	for round, keyRange := range []*clusterpb.KeyRange{newRange("", "b"), newRange("b", "c")} {
		destination.receive(source.exportChunk(keyRange, 1<<20))
		source.write(newPut(fmt.Sprint("a", round), nil), newPut(fmt.Sprint("b", round), nil),
			newPut(fmt.Sprint("c", round), nil))
	}
	part := source.exportChangesFor(destination.GetState(), 0)
	content, err := destination.readFileContent(part.transfer.Changes.File, keyrange.NewFull(), getStagedPath)
	requireNoError(t, err)
	if !slices.EqualFunc(content.mutations, []string{"a0", "a1", "b1"},
		func(m *bulkmoverpb.Mutation, key string) bool { return string(m.Key) == key }) {
		t.Errorf("the batch has %v, expected a0, a1 and b1", content.mutations)
	}
	destination.receive(source.exportChunk(newRange("c", ""), 1<<20))
	destination.receive(part)
	destination.requireContent(source.model)
	if bounds := destination.GetState().Move.SnapshotBounds; len(bounds) > 0 {
		t.Errorf("the bounds %v remain after the catch-up", bounds)
	}
}

func TestChunkOfProtocolVersion1AddsNoBound(t *testing.T) {
	source := newSource(t)
	destination := newDestination(source)
	source.write(newPut("a", nil))
	part := source.exportChunk(newRange("", "b"), 1<<20)
	part.transfer.Chunks[0].AddsSnapshotBound = false
	destination.receive(part)
	requireEqualMessages(t, destination.GetState().Move, &clusterpb.Checkpoint{ChangesThrough: 1, MaxExportIndex: 2})
}

func TestSnapshotBoundsAreLimitedInBytes(t *testing.T) {
	source, start := newSource(t), ""
	destination := newDestination(source)
	for keyIndex := range 30 {
		end := formatKey(keyIndex) + strings.Repeat("x", 16000)
		source.write(newPut(end, nil))
		destination.receive(source.exportChunk(newRange(start, end), 1<<20))
		start = end
	}
	if sizeBytes := proto.Size(destination.GetState().Move); sizeBytes > int(
		storemachine.NewSnapshotBoundLimit().MaxBytes)+bulkmoverpb.MaxKeyBytes {
		t.Errorf("the checkpoint is %d bytes", sizeBytes)
	}
	part := source.exportChangesFor(destination.GetState(), 0)
	destination.receive(source.exportChunk(newRange(start, ""), 1<<20))
	destination.receive(part)
	if checkpoint := destination.GetState().Move; checkpoint.ChangesThrough != source.getIndex() {
		t.Errorf("a checkpoint at its limit rejected the batch, and stays at index %d", checkpoint.ChangesThrough)
	}
	destination.requireContent(source.model)
}

// The count for a chunk without a limit is part of the log's format, and must never change.
func TestChunkDecidesTheLimitOnBounds(t *testing.T) {
	for expectedCount, limit := range map[int]*clusterpb.SnapshotBoundLimit{
		66:  nil,
		4:   {MaxBytes: 3000},
		100: {MaxBytes: 1 << 20, OverheadBytes: 1 << 10},
	} {
		state := &clusterpb.StoreState{Summary: &clusterpb.Summary{}, Move: &clusterpb.Checkpoint{}}
		var start []byte
		for index := range uint64(100) {
			end := fmt.Appendf(nil, "%01000d", index)
			_, state = storemachine.PlanTransfer(state, &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{{
				Range: &clusterpb.KeyRange{Start: start, End: end}, SnapshotIndex: index + 1,
				AddsSnapshotBound: true, SnapshotBoundLimit: limit,
			}}})
			start = end
		}
		if count := len(state.Move.SnapshotBounds); count != expectedCount {
			t.Errorf("the limit {%v} gives %d bounds; expected %d", limit, count, expectedCount)
		}
	}
}

// Chunks and batches arrive late, repeatedly and in any order, as from stale movers. Each value is its write's index.
func TestOmittedWritesAreNeverLost(t *testing.T) {
	runWithEachDeferral(t, testOmittedWritesAreNeverLost)
}

func testOmittedWritesAreNeverLost(t *testing.T) {
	const keyCount = 40
	verdictCounts := map[bool]int{}
	runForSeeds(t, 24, func(t *testing.T, random *rand.Rand) {
		source := newSource(t)
		destination := newDestination(source)
		var writeIndexes [keyCount][]uint64
		var pending []exported
		for step := range 300 {
			switch state, action := destination.GetState(), random.IntN(10); {
			case action < 3:
				keyIndex, index := min(random.IntN(step/7+6), keyCount-1), source.getIndex()+1
				if random.IntN(2) == 0 {
					keyIndex = min(step/7+random.IntN(3), keyCount-1)
				}
				source.write(newPut(formatKey(keyIndex), []byte(formatKey(int(index)))))
				writeIndexes[keyIndex] = append(writeIndexes[keyIndex], index)
			case action < 5:
				start := 2 * max(step/14+1-random.IntN(3), 0)
				pending = append(pending, source.exportChunk(newRange(formatKey(start), formatKey(start+2)), 1<<20))
			case action < 6 && random.IntN(2) == 0:
				pending = append(pending, source.exportChanges(state.Move.ChangesThrough, 0, 1<<20))
			case action < 7 || len(pending) == 0:
				pending = append(pending, source.exportChangesFor(state, state.Move.ChangesThrough+random.Uint64N(20)))
			default:
				part := pending[len(pending)-1-random.IntN(min(len(pending), 8))]
				destination.receive(part)
				after := destination.GetState()
				if changes := part.transfer.Changes; len(changes.GetSnapshotBounds()) > 0 &&
					changes.From == state.Move.ChangesThrough {
					verdictCounts[after.Move.ChangesThrough == changes.Through]++
				}
				for keyIndex, indexes := range writeIndexes {
					key := []byte(formatKey(keyIndex))
					value, _, err := destination.Get(key)
					requireNoError(t, err)
					for _, index := range indexes {
						isRequired := index <= after.Move.ChangesThrough ||
							slices.ContainsFunc(after.Move.SnapshotBounds, func(bound *clusterpb.SnapshotBound) bool {
								return index <= bound.Index && bytes.Compare(key, bound.StartKey) >= 0
							})
						if isRequired && keyrange.ContainsKey(after.Coverage, key) &&
							string(value) < formatKey(int(index)) {
							t.Fatalf("%s is %q and lacks its write at index %d, at checkpoint {%v}",
								key, value, index, after.Move)
						}
					}
				}
			}
		}
		destination.catchUp(source)
		destination.requireContent(source.model)
	})
	if verdictCounts[true] < 50 || verdictCounts[false] < 10 {
		t.Errorf("the counts of accepted and rejected batches with bounds are %v, expected at least 50 and 10",
			verdictCounts)
	}
}
