package movetest

import (
	"bytes"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	// largeFileBytes is a size limit that no export of a check reaches.
	largeFileBytes = 48 << 20
	// chunkSlackBytes is how far a chunk's file may exceed its size limit, since a host only estimates that size.
	chunkSlackBytes = 64 << 10
)

// checkedStore applies each operation to a host's store and to a model, and compares the two.
type checkedStore struct {
	*fixture
	id       uint64
	store    move.Store
	expected *model
}

var createCommand = &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{}}

// createStore returns a new store that covers every key, after writeCount writes.
func (f *fixture) createStore(id uint64, writeCount int) *checkedStore {
	created := f.openStore(id, newModel())
	created.applyCommand(createCommand)
	created.writeRandomly(writeCount)
	return created
}

// beginIncoming returns a new store that receives a move from source.
func (f *fixture) beginIncoming(id uint64, source *checkedStore) *checkedStore {
	begun, begin := f.openStore(id, newModel()), &clusterpb.BeginIncoming{StartIndex: source.getIndex()}
	begun.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}})
	return begun
}

func (s *checkedStore) getIndex() uint64 { return s.expected.state.AppliedIndex }

// readRecords returns the records of store that are in its coverage.
func (f *fixture) readRecords(store move.Store) records {
	all := records{}
	err := f.host.ReadRecords(store, func(key, value []byte) { all[string(key)] = bytes.Clone(value) })
	requireSuccess(err, "ReadRecords")
	return all.selectRanges(store.GetState().Coverage...)
}

// requireSameState ignores the fields that a host maintains as it chooses.
func requireSameState(actual, expected *clusterpb.StoreState, operation string) {
	selectFields := func(state *clusterpb.StoreState) *clusterpb.StoreState {
		return &clusterpb.StoreState{
			AppliedIndex: state.AppliedIndex, Summary: state.Summary,
			Coverage: state.Coverage, Move: state.Move, Repair: state.Repair,
		}
	}
	if !proto.Equal(selectFields(actual), selectFields(expected)) {
		failf("after %s, the state is {%v}, expected {%v}", operation, actual, expected)
	}
}

func (s *checkedStore) requireExpectedContent(operation string) {
	s.readRecords(s.store).requireEqual(s.expected.records, operation)
	requireSameState(s.store.GetState(), s.expected.state, operation)
	if durableIndex := s.store.GetDurableIndex(); durableIndex > s.getIndex() {
		failf("after %s, the durable index %d is above the applied index %d", operation, durableIndex, s.getIndex())
	}
}

// runMutation calls mutate, which changes the store and the model alike.
func (s *checkedStore) runMutation(operation string, mutate func() error) {
	previous := s.store.GetState()
	unmodified := proto.CloneOf(previous)
	requireSuccess(mutate(), operation)
	if !proto.Equal(previous, unmodified) {
		failf("%s has modified a state that GetState had returned", operation)
	}
	s.requireExpectedContent(operation)
}

func (s *checkedStore) updateState(update func(*clusterpb.StoreState) error) {
	s.runMutation("UpdateState", func() error {
		requireSuccess(update(s.expected.state), "update the model's state")
		return s.store.UpdateState(update)
	})
}

func (s *checkedStore) applyCommand(command *clusterpb.Command) {
	index := s.getIndex() + 1
	s.updateState(func(state *clusterpb.StoreState) error {
		return storemachine.ApplyStateCommand(state, index, command)
	})
}

// applyWrites leaves gaps between the log indexes, as the entries of other stores do.
func (s *checkedStore) applyWrites(writes ...*clusterpb.Write) {
	s.runMutation("ApplyWrites", func() error {
		var indexed []move.IndexedWrite
		var expectedResults []storemachine.WriteResult
		for _, write := range writes {
			index := s.getIndex() + 1 + s.random.Uint64N(3)
			indexed = append(indexed, move.IndexedWrite{Index: index, Write: write})
			expectedResults = append(expectedResults, s.expected.applyWrite(index, write))
		}
		results, err := s.store.ApplyWrites(indexed)
		if err == nil && !slices.EqualFunc(results, expectedResults, isSameResult) {
			failf("ApplyWrites returned %+v, expected %+v", results, expectedResults)
		}
		return err
	})
}

func isSameResult(a, b storemachine.WriteResult) bool {
	hasSameBounds := proto.Equal(a.Bounds, b.Bounds)
	a.Bounds, b.Bounds = nil, nil
	return hasSameBounds && a == b
}

func (s *checkedStore) writeRandomly(writeCount int) {
	var writes []*clusterpb.Write
	for range writeCount {
		writes = append(writes, generateWrite(s.random))
	}
	if len(writes) > 0 {
		s.applyWrites(writes...)
	}
}

func (s *checkedStore) applyTransfer(received export) {
	index := s.getIndex()
	if s.expected.state.Repair == nil {
		index++
	}
	s.runMutation("ApplyTransfer", func() error {
		s.expected.applyTransfer(index, received)
		return s.store.ApplyTransfer(index, received.transfer, s.getPath)
	})
	for _, file := range received.transfer.ListStagedFiles() {
		_, err := os.Stat(s.getPath(file))
		requireSuccess(err, "find a staged file after ApplyTransfer")
	}
}

// checkedView compares the exports of a host's view with a snapshot of the model.
type checkedView struct {
	*fixture
	view     move.View
	expected *model
}

// useView calls use with a view of the store's present content.
func (s *checkedStore) useView(use func(checkedView)) {
	view, err := s.store.OpenView()
	requireSuccess(err, "OpenView")
	defer view.Close()
	use(checkedView{s.fixture, view, s.expected.takeSnapshot()})
}

func (v checkedView) requireExpectedSummary() {
	requireSameState(v.view.GetState(), v.expected.state, "OpenView")
	summary, err := v.view.ComputeSummary(v.t.Context(), pacing.Unlimited{})
	requireSuccess(err, "ComputeSummary")
	if !proto.Equal(summary, v.expected.state.Summary) {
		failf("ComputeSummary returned {%v}, expected {%v}", summary, v.expected.state.Summary)
	}
}

func (v checkedView) exportChunk(keyRange *clusterpb.KeyRange, maxBytes int) export {
	chunk, buffer, err := v.view.ExportChunk(v.t.Context(), keyRange, maxBytes, pacing.Unlimited{})
	requireSuccess(err, "ExportChunk")
	v.stageFile(chunk.File, buffer, false)
	content := v.expected.records.selectRanges(chunk.Range)
	isWhole := keyrange.Contains(keyrange.Set{chunk.Range}, keyRange)
	expectedRange := &clusterpb.KeyRange{Start: keyRange.Start, End: chunk.Range.GetEnd()}
	expected, err := storemachine.NewChunk(v.expected.state, expectedRange)
	requireSuccess(err, "export the same chunk from the model")
	expected.File, expected.Summary = chunk.File, content.computeSummary()
	switch {
	case !proto.Equal(chunk, expected) || !keyrange.Contains(keyrange.Set{keyRange}, chunk.Range):
		failf("ExportChunk of {%v} returned {%v}, expected {%v}", keyRange, chunk, expected)
	case (len(content) == 0) != (chunk.File == nil) || len(content) == 0 && !isWhole:
		failf("ExportChunk of {%v} returned {%v}, whose range has %d records", keyRange, chunk, len(content))
	case len(content) > 1 && chunk.File.Size > uint64(maxBytes+chunkSlackBytes):
		failf("ExportChunk returned a file of %d bytes for a limit of %d", chunk.File.Size, maxBytes)
	}
	transfer := &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}}
	return export{transfer: transfer, chunks: map[*clusterpb.Chunk]records{chunk: content}}
}

func (v checkedView) exportChanges(request *clusterpb.ExportRequest_Changes, maxBytes int) export {
	batch, buffer, err := v.view.ExportChanges(v.t.Context(), request, maxBytes, pacing.Unlimited{})
	requireSuccess(err, "ExportChanges")
	expected, content := v.expected.buildChangeBatch(request, maxBytes)
	if expected.File = batch.File; !proto.Equal(batch, expected) || (len(content) == 0) != (batch.File == nil) {
		failf("ExportChanges of {%v} returned {%v}, expected {%v} with %d records",
			request, batch, expected, len(content))
	}
	v.stageFile(batch.File, buffer, v.random.IntN(2) == 0)
	return export{transfer: &clusterpb.Transfer{Changes: batch}, changes: content}
}

func (s *checkedStore) exportChunk(keyRange *clusterpb.KeyRange, maxBytes int) (exported export) {
	s.useView(func(view checkedView) { exported = view.exportChunk(keyRange, maxBytes) })
	return exported
}

// exportChanges returns the next change batch for receiver.
func (s *checkedStore) exportChanges(receiver *checkedStore, maxBytes int) (exported export) {
	s.useView(func(view checkedView) { exported = view.exportChanges(receiver.requestChanges(), maxBytes) })
	return exported
}

func (s *checkedStore) requestChanges() *clusterpb.ExportRequest_Changes {
	checkpoint := storemachine.GetCheckpoint(s.expected.state)
	bounds := storemachine.ListRequestBounds(s.expected.state.Coverage, checkpoint)
	return &clusterpb.ExportRequest_Changes{From: checkpoint.ChangesThrough, SnapshotBounds: bounds}
}

// listGaps returns the ranges that source covers and s does not.
func (s *checkedStore) listGaps(source *checkedStore) keyrange.Set {
	return keyrange.Subtract(source.expected.state.Coverage, s.expected.state.Coverage...)
}

// catchUp transfers all that s lacks from source.
func (s *checkedStore) catchUp(source *checkedStore) {
	for gaps := s.listGaps(source); len(gaps) > 0; gaps = s.listGaps(source) {
		s.applyTransfer(source.exportChunk(gaps[0], 128<<10))
	}
	for isBehind := true; isBehind; isBehind = s.requestChanges().From < source.getIndex() {
		s.applyTransfer(source.exportChanges(s, 1<<20))
	}
	s.readRecords(s.store).requireEqual(source.expected.records, "a complete transfer")
}
