package partition

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func (s *testStore) tryExportChanges(from uint64) error {
	view := s.openView()
	defer view.Close()
	_, buffer, err := view.ExportChanges(s.t.Context(), &clusterpb.ExportRequest_Changes{From: from}, 1<<20, unpaced)
	buffer.Release()
	return err
}

func (s *testStore) tryExportChunk(keyRange *clusterpb.KeyRange) error {
	view := s.openView()
	defer view.Close()
	_, buffer, err := view.ExportChunk(s.t.Context(), keyRange, 1<<20, unpaced)
	buffer.Release()
	return err
}

// TestDigestMatchesReferenceImplementation has a sum that was computed with xxHash's C library.
func TestDigestMatchesReferenceImplementation(t *testing.T) {
	store := newSource(t)
	for _, valueBytes := range []int{0, 1, 100, 1000, 100000} {
		store.write(newPut(fmt.Sprint("key", valueBytes), make([]byte, valueBytes)))
	}
	if actual, expected :=
		store.GetState().Summary.FormatDigest(), "48ff899946a3e818e1beef43f2bb9b6e"; actual != expected {
		t.Errorf("digest is %s, expected %s", actual, expected)
	}
}

func TestAppliedIndexesAreRefused(t *testing.T) {
	store := newSource(t)
	store.write(newPut("a", nil))
	state, write := store.GetState(), &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{newPut("b", nil)}}
	_, repeatedErr := store.ApplyWrites([]IndexedWrite{{Index: 2, Write: write}})
	_, descendingErr := store.ApplyWrites([]IndexedWrite{{Index: 4, Write: write}, {Index: 3, Write: write}})
	for position, err := range []error{
		repeatedErr, descendingErr, store.Advance(2), store.BeginMove(1, 0), store.Create(3),
		store.ApplyTransfer(2, nil, getStagedPath),
	} {
		if err == nil {
			t.Errorf("call %d succeeded", position)
		}
	}
	requireEqualMessages(t, store.GetState(), state)
	store.requireContent(store.model)
}

func TestIngestIsDurableAndOrderedAfterEarlierBatches(t *testing.T) {
	source := newSource(t)
	source.write(newPut("a", []byte("old")), newPut("z", nil))
	destination := newDestination(source)
	destination.receive(source.exportChunk(newRange("", "m"), 1<<20))
	source.write(newPut("a", []byte("new")))
	destination.receive(source.exportChanges(2, 0, 1<<20)) // Stays in the memtable.
	destination.receive(source.exportChunk(newRange("m", ""), 1<<20))
	recovered := destination.cloneAfterPowerLoss()
	requireEqualMessages(t, recovered.GetState(), destination.GetState())
	recovered.requireContent(source.model)
}

func TestIngestKeepsStagedFile(t *testing.T) {
	source := newSource(t)
	source.write(newPut("a", nil))
	destination, part := newDestination(source), source.exportChunk(newRange("", ""), 1<<20)
	file := destination.stageFiles(part)[0]
	requireNoError(t, destination.ApplyTransfer(2, part.transfer, getStagedPath))
	destination.compactAll()
	requireNoError(t, copyVerifiedFile(io.Discard, destination.fs, getStagedPath(file), file))
}

func TestDuplicateChunkOpensNoFileAndRestoresNothing(t *testing.T) {
	source := newSource(t)
	source.write(newPut("a", []byte("old")), newPut("b", nil))
	destination, part := newDestination(source), source.exportChunk(newRange("", ""), 1<<20)
	destination.receive(mergeExports(part, part))
	source.write(newPut("a", []byte("new")), newDelete("b"))
	destination.catchUp(source)
	destination.compactAll()
	requireNoError(t, destination.ApplyTransfer(9, part.transfer, func(file *clusterpb.File) string {
		t.Errorf("the path of %v was requested", file)
		return ""
	}))
	destination.requireContent(source.model)
}

func TestChunkOlderThanSkippedChangesIsRejected(t *testing.T) {
	source := newSource(t)
	source.write(newPut("a", nil))
	destination, stale := newDestination(source), source.exportChunk(newRange("", ""), 1<<20)
	source.write(newDelete("a"))
	destination.receive(source.exportChanges(2, 0, 1<<20))
	destination.compactAll()
	destination.receive(stale)
	destination.catchUp(source)
	destination.requireContent(source.model)
}

func TestExportRequiresCoverage(t *testing.T) {
	source := newSource(t)
	source.write(newPut("a", nil), newPut("z", nil))
	destination := newDestination(source)
	destination.receive(source.exportChunk(newRange("", "m"), 1<<20))
	requireNoError(t, destination.tryExportChunk(newRange("", "m")))
	requireError(t, destination.tryExportChunk(newRange("", "n")), storemachine.ErrNotCovered)
	_, err := destination.ApplyWrites([]IndexedWrite{{Index: 9, Write: &clusterpb.Write{}}})
	requireError(t, err, storemachine.ErrNotCovered)
}

func TestExportReadsOneSnapshot(t *testing.T) {
	source := newSource(t)
	source.write(newPut("a", []byte("first")), newPut("b", nil))
	destination := newDestination(source)
	source.write(newPut("a", []byte("second")))
	view, expected := source.openView(), source.model.clone()
	defer view.Close()
	source.write(newPut("a", []byte("third")), newDelete("b"), newPut("c", nil))
	source.compactAll()
	chunk, chunkBuffer, err := view.ExportChunk(t.Context(), newRange("", ""), 1<<20, unpaced)
	requireNoError(t, err)
	batch, batchBuffer, err := view.ExportChanges(t.Context(),
		&clusterpb.ExportRequest_Changes{From: 2, MaxThrough: 100}, 1<<20, unpaced)
	requireNoError(t, err)
	if chunk.SnapshotIndex != 3 || batch.SnapshotIndex != 3 || batch.Through != 3 {
		t.Fatalf("chunk %v and batch %v are not both at the view's index 3", chunk, batch)
	}
	destination.receive(newExported(t, &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}}, chunk.File, chunkBuffer))
	destination.receive(newExported(t, &clusterpb.Transfer{Changes: batch}, batch.File, batchBuffer))
	destination.requireContent(expected)
	destination.catchUp(source)
	destination.requireContent(source.model)
}

func TestChangeBatchPastItsSnapshotIsRejected(t *testing.T) {
	source := newSource(t)
	destination, part := newDestination(source), source.exportChanges(1, 0, 1<<20)
	part.transfer.Changes.Through++
	destination.receive(part)
	requireEqualMessages(t, destination.GetState().Move, &clusterpb.Checkpoint{ChangesThrough: 1})
}

func TestChangeIndexIsTrimmedAndRefusesIndexesBelowItsFloor(t *testing.T) {
	source, random := newSource(t), newRandom(1)
	key := string(generateBytes(random, 16<<10))
	writeTwiceTheLimit := func() {
		for range 2 * minChangeIndexBytes / len(key) {
			source.write(newPut(string(generateBytes(random, len(key))), nil))
		}
	}
	source.SetRetainChanges(true)
	writeTwiceTheLimit()
	requireNoError(t, source.tryExportChanges(1))
	source.SetRetainChanges(false)
	writeTwiceTheLimit()
	state, view := source.GetState(), source.openView()
	defer view.Close()
	var storedBytes uint64
	requireNoError(t, view.scanBounds(newChangeBounds(0, state.AppliedIndex), nil,
		func(key, value []byte) (bool, error) {
			storedBytes += uint64(len(key) + len(value))
			return true, nil
		}))
	if storedBytes != state.ChangeIndexAddedBytes-state.ChangeIndexTrimmedBytes ||
		storedBytes > minChangeIndexBytes+2*uint64(len(key)) || storedBytes < minChangeIndexBytes/2 {
		t.Errorf("the change index holds %d bytes with limit %d and state %v", storedBytes, minChangeIndexBytes, state)
	}
	requireNoError(t, source.tryExportChanges(state.ChangeIndexFloor))
	requireError(t, source.tryExportChanges(state.ChangeIndexFloor-1), storemachine.ErrBelowFloor)
}

func TestCheckpointBehindExportIndexIsNotComparable(t *testing.T) {
	source := newSource(t)
	destination, olderChanges := newDestination(source), source.exportChanges(1, 0, 1<<20)
	source.write(newPut("a", nil))
	destination.receive(mergeExports(source.exportChunk(newRange("", ""), 1<<20), olderChanges))
	if checkpoint := destination.GetState().Move; checkpoint.ExporterSummary == nil ||
		storemachine.IsComparable(checkpoint) {
		t.Errorf("checkpoint %v has no summary or is comparable, although the store has data from index 2", checkpoint)
	}
}

// TestRepairCannotFinishBehindItsData has a newer record that equals the older one, so that only
// the indexes show that replay from the older peer would be wrong.
func TestRepairCannotFinishBehindItsData(t *testing.T) {
	peer, follower := newSource(t), newSource(t)
	peer.write(newPut("a", nil))
	olderState := peer.GetState()
	peer.write(newPut("a", nil))
	requireNoError(t, follower.BeginRepair(1))
	follower.receive(peer.exportChanges(1, olderState.AppliedIndex, 1<<20))
	requireError(t, follower.FinishRepair(olderState), storemachine.ErrNotConverged)
	requireError(t, follower.FinishRepair(peer.GetState()), storemachine.ErrNotConverged)
	requireError(t, follower.tryExportChanges(1), storemachine.ErrUnderRepair)
	requireError(t, follower.tryExportChunk(newRange("", "")), storemachine.ErrUnderRepair)
	requireError(t, follower.Advance(9), storemachine.ErrUnderRepair)
}

func TestRepairRequiresEqualCoverageAndDigest(t *testing.T) {
	peer, follower := newSource(t), newSource(t)
	peer.write(newPut("a", []byte("peer")))
	follower.write(newPut("a", []byte("diverged")))
	requireNoError(t, follower.BeginRepair(2))
	requireError(t, follower.FinishRepair(peer.GetState()), storemachine.ErrDigestMismatch)
	partial := storemachine.CopyState(follower.GetState())
	partial.Repair, partial.Coverage = nil, keyrange.Set{newRange("", "m")}
	requireError(t, follower.FinishRepair(partial), storemachine.ErrNotConverged)
}

func TestRepairAdoptsPeerStateAndRaisesFloor(t *testing.T) {
	source, random := newSource(t), newRandom(1)
	source.writeRandom(random, 10)
	peer, follower := newDestination(source), newDestination(source)
	peer.receive(source.exportChunk(newRange("", "m"), 1<<20))
	source.writeRandom(random, 10)
	peer.receive(source.exportChanges(11, 0, 1<<20))
	requireNoError(t, follower.BeginRepair(1))
	follower.catchUp(peer)
	requireNoError(t, follower.FinishRepair(peer.GetState()))
	requireEqualMessages(t, follower.GetState().Move, peer.GetState().Move)
	requireError(t, follower.tryExportChanges(peer.getIndex()-1), storemachine.ErrBelowFloor)
	requireNoError(t, follower.tryExportChanges(peer.getIndex()))
	follower.catchUp(source)
	follower.requireContent(source.model)
}

func TestRecordsLargerThanChunkAreMoved(t *testing.T) {
	t.Parallel()
	source, random := newSource(t), newRandom(1)
	for _, key := range []string{
		"\x00", "a", "a\x00", "a\xff", "\xff", string(generateBytes(random, bulkmoverpb.MaxKeyBytes)),
	} {
		source.write(newPut(key, generateBytes(random, 100<<10)))
	}
	source.write(newPut("largest", generateBytes(random, bulkmoverpb.MaxValueBytes)), newPut("empty", nil))
	destination := newDestination(source)
	source.write(newPut("a", generateBytes(random, bulkmoverpb.MaxValueBytes)))
	destination.catchUp(source)
	destination.requireContent(source.model)
}

func TestSplitRangeGivesContiguousRangesNearTarget(t *testing.T) {
	store, random := newSource(t), newRandom(1)
	// A compaction could merge tables, and the expected boundaries need one table per key.
	limiter := store.engine.compactions
	limiter.mutex.Lock()
	limiter.limit = 0
	limiter.mutex.Unlock()
	for keyIndex := range 12 {
		store.write(newPut(formatKey(keyIndex), generateBytes(random, 100<<10)))
		requireNoError(t, store.Flush())
	}
	ranges, err := store.SplitRange(newRange("", ""), 310<<10, 100)
	requireNoError(t, err)
	if len(ranges) != 4 || !keyrange.IsFull(keyrange.Add(nil, ranges...)) {
		t.Errorf("ranges are %v, expected 4 that cover every key", ranges)
	}
	ranges, err = store.SplitRange(newRange(formatKey(3), ""), 310<<10, 1)
	requireNoError(t, err)
	if len(ranges) != 1 {
		t.Fatalf("ranges are %v, expected 1", ranges)
	}
	requireEqualMessages(t, ranges[0], newRange(formatKey(3), formatKey(6)))
}

// TestSortedBatchFindsRecordsAtItsBounds covers the probe that lets a sorted load skip its reads.
func TestSortedBatchFindsRecordsAtItsBounds(t *testing.T) {
	for _, existingIndex := range []int{0, 1, 2, minScanKeys, minScanKeys + 1} {
		store := newSource(t)
		store.write(newPut(formatKey(existingIndex), []byte("old")))
		var mutations []*bulkmoverpb.Mutation
		for keyIndex := range minScanKeys {
			mutations = append(mutations, newPut(formatKey(1+keyIndex), []byte("new")))
		}
		store.write(mutations...)
		store.requireContent(store.model)
	}
}
