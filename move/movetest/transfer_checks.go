package movetest

import (
	"cmp"
	"errors"
	"maps"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// exportRandomly returns a change batch, or the chunks of up to two random ranges, which receiver may already cover.
func (s *checkedStore) exportRandomly(receiver *checkedStore) (merged export) {
	if s.random.IntN(2) == 0 {
		request, maxBytes := receiver.requestChanges(), []int{1, 10 << 10, largeFileBytes}[s.random.IntN(3)]
		if s.random.IntN(2) == 0 {
			request.MaxThrough = request.From + s.random.Uint64N(20)
		}
		s.useView(func(view checkedView) { merged = view.exportChanges(request, maxBytes) })
		return merged
	}
	merged = export{transfer: &clusterpb.Transfer{}, chunks: map[*clusterpb.Chunk]records{}}
	for range 1 + s.random.IntN(2) {
		keyRange := &clusterpb.KeyRange{Start: generateKey(s.random)}
		if gaps := receiver.listGaps(s); len(gaps) > 0 && s.random.IntN(3) > 0 {
			keyRange = gaps[s.random.IntN(len(gaps))]
		}
		if keyrange.Contains(s.expected.state.Coverage, keyRange) {
			part := s.exportChunk(keyRange, []int{1, 30 << 10}[s.random.IntN(2)])
			merged.transfer.Chunks = append(merged.transfer.Chunks, part.transfer.Chunks...)
			maps.Copy(merged.chunks, part.chunks)
		}
	}
	return merged
}

// receiveRandomly applies stepCount transfers from source while that is written. Some are late or repeated, as those
// of a stale mover are.
func (s *checkedStore) receiveRandomly(source *checkedStore, stepCount int) {
	var exports []export
	for range stepCount {
		source.writeRandomly(s.random.IntN(6))
		exports = append(exports, source.exportRandomly(s))
		age := min([]int{0, 0, 1, 2, 5}[s.random.IntN(5)], len(exports)-1)
		s.applyTransfer(exports[len(exports)-1-age])
	}
}

// receiveStaleTransfers applies one transfer that breaks each of three rules, which a random sequence may not: a chunk
// from before the checkpoint, a repeated chunk and a repeated change batch.
func (s *checkedStore) receiveStaleTransfers(source *checkedStore) {
	staleChunk := source.exportChunk(&clusterpb.KeyRange{}, 30<<10)
	source.writeRandomly(5)
	changes := source.exportChanges(s, largeFileBytes)
	chunk := source.exportChunk(&clusterpb.KeyRange{}, 30<<10)
	for _, received := range []export{changes, staleChunk, chunk, chunk, changes} {
		s.applyTransfer(received)
	}
}

func checkTransfersFollowTheRules(f *fixture) {
	source := f.createStore(1, 200)
	for id := uint64(2); id <= 4; id++ {
		destination := f.beginIncoming(id, source)
		destination.receiveRandomly(source, 50)
		destination.useView(checkedView.requireExpectedSummary)
		destination.catchUp(source)
		activate := &clusterpb.Activate{Summary: source.store.GetState().Summary}
		destination.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: activate}})
		source = destination
	}
	f.beginIncoming(5, source).receiveStaleTransfers(source)
}

// repairFrom brings s, whose repair has begun, to the state of peer.
func (s *checkedStore) repairFrom(peer *checkedStore) {
	s.catchUp(peer)
	s.updateState(func(state *clusterpb.StoreState) error {
		err := storemachine.FinishRepair(state, peer.store.GetState())
		state.ChangeIndexFloor, state.ChangeIndexTrimmedBytes = state.AppliedIndex, state.ChangeIndexAddedBytes
		return err
	})
}

func (s *checkedStore) beginRepair(changesThrough uint64) {
	s.updateState(func(state *clusterpb.StoreState) error {
		storemachine.BeginRepair(state, changesThrough)
		return nil
	})
}

// checkRepairsConverge repairs a follower from a peer that is itself receiving a move, so the peer's change index
// must list the keys of its change batches.
func checkRepairsConverge(f *fixture) {
	source := f.createStore(1, 200)
	peer, follower := f.beginIncoming(2, source), f.openStore(3, newModel())
	for range 3 {
		peer.receiveRandomly(source, 15)
		follower.beginRepair(cmp.Or(follower.getIndex(), peer.getIndex()))
		follower.repairFrom(peer)
	}
	follower.catchUp(source)
}

func checkBadFilesAreReported(f *fixture) {
	source := f.createStore(1, 100)
	destination := f.beginIncoming(2, source)
	applyAfterFailures := func(received export) {
		file := received.transfer.ListStagedFiles()[0]
		content, err := os.ReadFile(f.getPath(file))
		requireSuccess(err, "read a staged file")
		requireFileError := func(fault string) {
			err := destination.store.ApplyTransfer(destination.getIndex()+1, received.transfer, f.getPath)
			fileError, isFileError := errors.AsType[*move.FileError](err)
			if !isFileError || !proto.Equal(fileError.File, file) {
				failf("ApplyTransfer of a %s file did not return a FileError that names it, but: %w", fault, err)
			}
			destination.requireExpectedContent("ApplyTransfer of a " + fault + " file")
		}
		requireSuccess(os.Truncate(f.getPath(file), int64(len(content)/2)), "truncate a staged file")
		requireFileError("truncated")
		requireSuccess(os.Remove(f.getPath(file)), "remove a staged file")
		requireFileError("missing")
		requireSuccess(os.WriteFile(f.getPath(file), content, 0o600), "restore a staged file")
		destination.applyTransfer(received)
	}
	applyAfterFailures(source.exportChunk(&clusterpb.KeyRange{}, largeFileBytes))
	source.writeRandomly(20)
	changes := source.exportChanges(destination, largeFileBytes)
	for len(changes.transfer.ListStagedFiles()) == 0 {
		changes = source.exportChanges(destination, largeFileBytes) // Half of the exports are inline.
	}
	applyAfterFailures(changes)
}
