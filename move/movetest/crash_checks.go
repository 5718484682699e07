package movetest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// These variables make the test binary a child process, which works in the directory and kills itself at the point.
const (
	crashDirectoryVariable = "MOVETEST_CRASH_DIRECTORY"
	crashPointVariable     = "MOVETEST_CRASH_POINT"
)

// The points at which a child process crashes.
const (
	afterWrites   = "after writes"
	duringWrites  = "during writes"
	duringChunks  = "during chunks"
	duringRemoval = "during a removal"
)

const (
	crashSourceID, crashDestinationID = 1, 2
	// flushedIndex is the index at which the child flushes its source. It applies at most lastCrashIndex.
	flushedIndex, lastCrashIndex = 100, 2000
	durableIndexFormat           = "durable index %d\n"
)

// generateWriteAt returns the write at a log index, which is the same in every process.
func generateWriteAt(index uint64) *clusterpb.Write {
	return generateWrite(rand.New(rand.NewPCG(index, 2)))
}

// replayWrites returns the child's source at index.
func replayWrites(index uint64) *model {
	replayed := newModel()
	requireSuccess(storemachine.ApplyStateCommand(replayed.state, 1, createCommand), "create the model")
	for next := uint64(2); next <= index; next++ {
		replayed.applyWrite(next, generateWriteAt(next))
	}
	return replayed
}

func checkCrashesLoseOnlyASuffix(f *fixture) {
	if f.directory = os.Getenv(crashDirectoryVariable); f.directory != "" {
		runUntilCrash(f, os.Getenv(crashPointVariable))
	}
	for _, point := range []string{afterWrites, duringWrites, duringWrites, duringChunks, duringRemoval} {
		f.directory = f.t.TempDir()
		durableIndex := runChildProcess(f, point)
		store := f.openUncheckedStore(crashSourceID)
		index := store.GetState().AppliedIndex
		if point == duringRemoval && index == 0 {
			// No record of the removed store may reappear in a new one.
			(&checkedStore{fixture: f, store: store, expected: newModel()}).applyCommand(createCommand)
			index, durableIndex = 1, 0
		}
		if index < durableIndex {
			failf("after a crash %s, the applied index is %d, below the durable index %d", point, index, durableIndex)
		}
		source := &checkedStore{fixture: f, store: store, expected: replayWrites(index)}
		source.requireExpectedContent("a crash " + point)
		source.useView(func(view checkedView) { view.exportChanges(&clusterpb.ExportRequest_Changes{}, 20<<10) })
		if point == duringChunks {
			checkInterruptedChunks(source)
		}
		f.closeStorage()
	}
}

// checkInterruptedChunks deletes every key at the source. No record of the interrupted transfer may then reappear.
func checkInterruptedChunks(source *checkedStore) {
	store := source.openUncheckedStore(crashDestinationID)
	state := storemachine.CopyState(store.GetState())
	recovered := &model{state: state, records: source.expected.records.selectRanges(state.Coverage...)}
	destination := &checkedStore{fixture: source.fixture, store: store, expected: recovered}
	destination.requireExpectedContent("a crash " + duringChunks)
	destination.useView(checkedView.requireExpectedSummary)
	for key := range maps.Clone(source.expected.records) {
		source.applyWrites(&clusterpb.Write{Mutations: []*messagepb.Mutation{{Key: []byte(key), Delete: true}}})
	}
	destination.catchUp(source)
}

// newChildCommand returns the command that runs this test in another process, with variables in its environment.
func newChildCommand(f *fixture, variables ...string) *exec.Cmd {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(f.t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(f.t.Context(), os.Args[0], "-test.run="+pattern)
	child.Env = append(os.Environ(), variables...)
	return child
}

// runChildProcess runs this test in another process until it crashes, and returns its last durable index.
func runChildProcess(f *fixture, point string) (durableIndex uint64) {
	child := newChildCommand(f, crashDirectoryVariable+"="+f.directory, crashPointVariable+"="+point)
	output, err := child.CombinedOutput()
	for line := range bytes.Lines(output) {
		_, _ = fmt.Sscanf(string(line), durableIndexFormat, &durableIndex) // The host may print other lines.
	}
	if child.ProcessState == nil || child.ProcessState.Exited() || durableIndex < flushedIndex {
		failf("the child process did not crash %s with a durable index of %d or more: %w\n%s",
			point, flushedIndex, err, output)
	}
	return durableIndex
}

func killOwnProcess() {
	self, err := os.FindProcess(os.Getpid())
	requireSuccess(err, "find the child process")
	requireSuccess(self.Kill(), "kill the child process")
	time.Sleep(time.Minute)
}

// killingPacer kills the process at its third call.
type killingPacer struct{ callCount int }

func (p *killingPacer) Wait(context.Context, int) error {
	if p.callCount++; p.callCount == 3 {
		killOwnProcess()
	}
	return nil
}

// runUntilCrash is the child process.
func runUntilCrash(f *fixture, point string) {
	source := f.createStore(crashSourceID, 0)
	writeThrough := func(lastIndex uint64) {
		for index := source.store.GetState().AppliedIndex + 1; index <= lastIndex; index++ {
			_, err := source.store.ApplyWrites([]move.IndexedWrite{{Index: index, Write: generateWriteAt(index)}})
			requireSuccess(err, "ApplyWrites")
			fmt.Printf(durableIndexFormat, source.store.GetDurableIndex())
		}
	}
	writeThrough(flushedIndex)
	requireSuccess(source.store.Flush(), "Flush")
	fmt.Printf(durableIndexFormat, source.store.GetDurableIndex())
	switch point {
	case afterWrites:
		writeThrough(2 * flushedIndex)
	case duringWrites:
		time.AfterFunc(10*time.Millisecond, killOwnProcess)
		writeThrough(lastCrashIndex)
	case duringRemoval:
		f.closeStore(crashSourceID)
		requireSuccess(f.storage.RemoveStore(f.t.Context(), crashSourceID, &killingPacer{}), "RemoveStore")
	case duringChunks:
		source.expected = replayWrites(flushedIndex)
		destination := f.beginIncoming(crashDestinationID, source)
		requireSuccess(destination.store.Flush(), "Flush")
		first := source.exportChunk(&clusterpb.KeyRange{End: []byte("k")}, largeFileBytes).transfer.Chunks[0]
		second := source.exportChunk(&clusterpb.KeyRange{Start: []byte("k")}, largeFileBytes).transfer.Chunks[0]
		getPath := func(file *clusterpb.File) string {
			if file.FormatChecksum() == second.File.FormatChecksum() {
				killOwnProcess()
			}
			return f.getPath(file)
		}
		transfer := &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{first, second}}
		requireSuccess(destination.store.ApplyTransfer(destination.getIndex()+1, transfer, getPath), "ApplyTransfer")
	}
	killOwnProcess()
}
