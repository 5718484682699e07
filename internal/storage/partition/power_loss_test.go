package partition

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/staging"
)

const testStoreID = 7

// testNode is a log, a staging area and a store on one file system, used in a replica's order.
type testNode struct {
	*testStore
	log  *raftlog.Log
	area *staging.Area
}

func openTestNode(t *testing.T, fs vfs.FS) *testNode {
	log, err := raftlog.Open(fs, "/log")
	requireNoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	area, err := staging.Open(durablefs.Adapt(fs), "/staging")
	requireNoError(t, err)
	return &testNode{testStore: openTestStore(t, fs), log: log, area: area}
}

func (n *testNode) getStagedPath(file *clusterpb.File) string {
	return n.area.GetPath(testStoreID, file)
}

func (n *testNode) stageTransfer(part exported) {
	for _, file := range part.transfer.ListStagedFiles() {
		open := func() (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(part.files[file.FormatChecksum()])), nil
		}
		requireNoError(n.t, n.area.Stage(n.t.Context(), testStoreID, file, open, unpaced))
	}
}

func (n *testNode) releaseTransfer(transfer *clusterpb.Transfer) {
	for _, file := range transfer.ListStagedFiles() {
		n.area.MarkApplied(testStoreID, file)
	}
	requireNoError(n.t,
		n.area.Collect(n.t.Context(), time.Now().Add(time.Hour), func(uint64) bool { return false }, unpaced))
}

func (n *testNode) appendCommand(index uint64, command *clusterpb.Command) {
	data, err := proto.Marshal(command)
	requireNoError(n.t, err)
	requireNoError(n.t, n.log.Append(nil, []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}}))
	requireNoError(n.t, n.log.Sync())
}

func (n *testNode) applyCommand(index uint64, command *clusterpb.Command) {
	var err error
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_BeginIncoming:
		err = n.BeginMove(index, kind.BeginIncoming.StartIndex)
	case *clusterpb.Command_Ingest:
		err = n.ApplyTransfer(index, kind.Ingest.Transfer, n.getStagedPath)
	default:
		_, err = n.ApplyWrites([]IndexedWrite{{Index: index, Write: command.GetWrite()}})
	}
	requireNoError(n.t, err)
}

// replayLog has no peer, so it fails if a staged file that an entry needs is missing.
func (n *testNode) replayLog() {
	for lastIndex, _ := n.log.LastIndex(); n.getIndex() < lastIndex; {
		entries, err := n.log.Entries(n.getIndex()+1, n.getIndex()+2, math.MaxUint64)
		requireNoError(n.t, err)
		command := &clusterpb.Command{}
		requireNoError(n.t, proto.Unmarshal(entries[0].Data, command))
		n.applyCommand(entries[0].GetIndex(), command)
	}
}

func newSnapshot(index uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(uint64(1))}}
}

// progress is what the node had promised when the power failed.
type progress struct {
	phase                     string
	loggedIndex, durableIndex uint64
}

type diskImage struct {
	progress
	name string
	fs   *vfs.MemFS
}

// powerLossRecorder takes three disk images before each file operation that changes the disk: with
// only synced data, with half of the unsynced blocks and names, and with every unsynced removal.
type powerLossRecorder struct {
	*vfs.MemFS

	mutex        sync.Mutex
	random       *rand.Rand
	progress     progress
	removedPaths []string
	images       []diskImage
}

func (r *powerLossRecorder) recordImages(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	withRemovals := r.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range r.removedPaths {
		if _, err := r.Stat(path); err != nil {
			_ = withRemovals.Remove(path) // Fails if the removal was synced.
		}
	}
	// Pebble replaces a marker by a creation and a removal, which file systems persist in order.
	if operation.Kind == errorfs.OpRemove && !strings.Contains(operation.Path, "marker.") {
		r.removedPaths = append(r.removedPaths, operation.Path)
	}
	for variant, fs := range []*vfs.MemFS{
		r.CrashClone(vfs.CrashCloneCfg{}), r.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: r.random}),
		withRemovals,
	} {
		name := fmt.Sprintf("%s,operation=%d,path=%s,variant=%d",
			r.progress.phase, operation.Kind, r.PathBase(operation.Path), variant)
		r.images = append(r.images, diskImage{r.progress, name, fs})
	}
	return nil
}

// Link excludes recordImages: MemFS.Link takes a read lock twice, so CrashClone can deadlock it.
func (r *powerLossRecorder) Link(oldName, newName string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.MemFS.Link(oldName, newName)
}

// Lock excludes recordImages as Link does.
func (r *powerLossRecorder) Lock(name string) (io.Closer, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.MemFS.Lock(name)
}

func (r *powerLossRecorder) updateProgress(update func(*progress)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.progress)
}

func (r *powerLossRecorder) beginPhase(phase string) {
	r.updateProgress(func(p *progress) { p.phase = phase })
}

// powerLossRun drives a node whose file operations are recorded, and a peer that never fails.
type powerLossRun struct {
	*powerLossRecorder
	node *testNode
	peer *testStore
	// states holds the peer's state after each log index.
	states map[uint64]*clusterpb.StoreState
}

func newPowerLossRun(t *testing.T) *powerLossRun {
	recorder := &powerLossRecorder{
		MemFS: vfs.NewCrashableMem(), random: newRandom(2), progress: progress{phase: "open"},
	}
	node := openTestNode(t, errorfs.Wrap(recorder, errorfs.InjectorFunc(recorder.recordImages)))
	return &powerLossRun{recorder, node, nil, map[uint64]*clusterpb.StoreState{0: newEmptyState()}}
}

// commitCommand logs and applies the command that the peer has just applied.
func (r *powerLossRun) commitCommand(phase string, command *clusterpb.Command) {
	index := r.peer.getIndex()
	r.states[index] = r.peer.GetState()
	r.beginPhase("append")
	r.node.appendCommand(index, command)
	r.updateProgress(func(p *progress) { p.phase, p.loggedIndex = phase, index })
	r.node.applyCommand(index, command)
	r.updateProgress(func(p *progress) { p.durableIndex = r.node.GetDurableIndex() })
}

func (r *powerLossRun) flushStore(phase string) {
	r.beginPhase(phase)
	requireNoError(r.node.t, r.node.Flush())
	r.updateProgress(func(p *progress) { p.durableIndex = r.node.getIndex() })
}

func (r *powerLossRun) commitTransfer(parts ...exported) {
	part := mergeExports(parts...)
	r.peer.receive(part)
	r.beginPhase("staging")
	r.node.stageTransfer(part)
	r.commitCommand("ingest",
		&clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{Transfer: part.transfer}}})
	if part.transfer.Changes.GetFile().NeedsStaging() {
		r.flushStore("change-batch")
	}
	r.beginPhase("collection")
	r.node.releaseTransfer(part.transfer)
}

func (r *powerLossRun) commitWrites(random *rand.Rand, writeCount int) {
	for range writeCount {
		mutations := generateMutations(random)
		r.peer.write(mutations...)
		r.commitCommand("write",
			&clusterpb.Command{Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{Mutations: mutations}}})
	}
}

func (r *powerLossRun) truncateLog() {
	r.beginPhase("truncation")
	requireNoError(r.node.t, r.node.log.Truncate(newSnapshot(r.node.GetDurableIndex())))
}

// runMove receives a partition that is being written, and then writes to it.
func (r *powerLossRun) runMove() {
	t, random := r.node.t, newRandom(1)
	source := newSource(t)
	source.writeRandom(random, 20)
	r.peer = newDestination(source)
	r.commitCommand("write", &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{
		BeginIncoming: &clusterpb.BeginIncoming{StartIndex: source.getIndex()},
	}})
	exportChunk := func(start, end string) exported { return source.exportChunk(newRange(start, end), 1<<20) }
	exportNewChanges := func(mutations ...*bulkmoverpb.Mutation) exported {
		source.write(append(generateMutations(random), mutations...)...)
		return source.exportChanges(r.peer.GetState().Move.ChangesThrough, 0, 1<<20)
	}
	firstChunk := exportChunk("\x01", "m")
	r.commitTransfer(firstChunk, exportChunk("\xff", ""))
	r.commitTransfer(exportNewChanges(newPut("a", nil)))
	r.commitTransfer(exportChunk("m", "n"), firstChunk)
	r.truncateLog()
	r.commitTransfer(exportChunk("n", "\xff")) // Holds no record.
	r.commitTransfer(exportNewChanges(newPut("b", generateBytes(random, move.MaxInlineBytes))))
	changes := exportNewChanges(newDelete("b"))
	r.commitTransfer(exportChunk("", "\x01"), changes)
	r.peer.requireContent(source.model)
	r.peer.model = source.model
	r.commitWrites(random, 3)
	r.flushStore("flush")
	r.commitWrites(random, 3)
	r.truncateLog()
	r.beginPhase("compaction")
	r.node.compactAll()
	r.commitWrites(random, 2)
}

// checkImages calls check with a node that has restarted from each image of the given phases.
func (r *powerLossRun) checkImages(t *testing.T, phases []string, check func(*testNode, progress)) {
	r.node.engine.Close()
	requireNoError(t, r.node.log.Close())
	imageCounts := map[string]int{}
	for _, image := range r.images {
		if !slices.Contains(phases, image.phase) {
			continue
		}
		imageCounts[image.phase]++
		if !t.Run(image.name, func(t *testing.T) { check(openTestNode(t, image.fs), image.progress) }) {
			return
		}
	}
	if t.Log("disk images:", imageCounts); len(imageCounts) != len(phases) {
		t.Errorf("expected power losses in each of %q", phases)
	}
}

// requireIntactRecords checks that the stored records are those that the state describes.
func (s *testStore) requireIntactRecords() {
	s.t.Helper()
	view := s.openView()
	defer view.Close()
	computed, err := view.ComputeSummary(s.t.Context(), unpaced)
	requireNoError(s.t, err)
	requireEqualMessages(s.t, computed, view.GetState().Summary)
}

func TestPowerLossDuringMove(t *testing.T) {
	runWithEachDeferral(t, testPowerLossDuringMove)
}

func testPowerLossDuringMove(t *testing.T) {
	run := newPowerLossRun(t)
	run.runMove()
	phases := []string{
		"open", "append", "staging", "ingest", "change-batch", "collection", "flush", "truncation", "compaction",
	}
	run.checkImages(t, phases, func(node *testNode, promised progress) {
		lastIndex, _ := node.log.LastIndex()
		if lastIndex < promised.loggedIndex || node.getIndex() < promised.durableIndex {
			node.t.Fatalf("last index is %d and applied index is %d after %+v", lastIndex, node.getIndex(), promised)
		}
		node.requireIntactRecords()
		node.replayLog()
		requireEqualMessages(node.t, node.GetState(), run.states[lastIndex])
		node.requireIntactRecords()
	})
}

func (r *powerLossRun) applyRepair(part exported) {
	r.node.stageTransfer(part)
	requireNoError(r.node.t, r.node.ApplyRepair(part.transfer, r.node.getStagedPath))
	r.node.releaseTransfer(part.transfer)
}

func TestPowerLossDuringRepair(t *testing.T) {
	runWithEachDeferral(t, testPowerLossDuringRepair)
}

func testPowerLossDuringRepair(t *testing.T) {
	for _, phase := range []string{"incremental", "full"} {
		t.Run(phase, func(t *testing.T) {
			run, random := newPowerLossRun(t), newRandom(3)
			if phase == "incremental" {
				run.runMove()
			} else {
				run.peer = newSource(t)
			}
			node, peer := run.node, run.peer
			peer.writeRandom(random, 10)
			snapshotIndex := peer.getIndex()
			run.beginPhase(phase)
			requireNoError(t, node.log.Reset(newSnapshot(snapshotIndex), nil))
			requireNoError(t, node.BeginRepair(node.getIndex()))
			for _, keyRange := range []*clusterpb.KeyRange{newRange("m", ""), newRange("", "m")} {
				run.applyRepair(peer.exportChunk(keyRange, 1<<20))
				peer.write(append(generateMutations(random),
					newPut("large", generateBytes(random, move.MaxInlineBytes)))...)
				run.applyRepair(peer.exportChanges(node.GetState().Repair.ChangesThrough, 0, 1<<20))
			}
			requireNoError(t, node.FinishRepair(peer.GetState()))
			run.beginPhase("finished")
			requireNoError(t, node.log.SetMetadata(nil))
			requireNoError(t, node.log.Sync())
			run.checkImages(t, []string{phase, "finished"}, func(node *testNode, promised progress) {
				node.requireIntactRecords()
				if state := node.GetState(); promised.phase != "finished" && state.AppliedIndex < snapshotIndex {
					if state.Repair == nil {
						requireNoError(node.t, node.BeginRepair(state.AppliedIndex))
					}
					node.catchUp(peer)
					requireNoError(node.t, node.FinishRepair(peer.GetState()))
				}
				if state := node.GetState(); state.AppliedIndex != peer.getIndex() || state.Repair != nil {
					node.t.Fatalf("state is %v, expected the peer's %v", state, peer.GetState())
				}
				node.requireContent(peer.model)
			})
		})
	}
}

func TestPowerLossDuringCleanUp(t *testing.T) {
	runWithEachDeferral(t, testPowerLossDuringCleanUp)
}

func testPowerLossDuringCleanUp(t *testing.T) {
	run := newPowerLossRun(t)
	run.runMove()
	run.node.stageTransfer(run.peer.exportChunk(newRange("", ""), 1<<20))
	run.flushStore("flush")
	removeFiles := func(node *testNode) {
		requireNoError(node.t, node.Close())
		requireNoError(node.t, node.engine.Remove(t.Context(), node.directory, unpaced))
		requireNoError(node.t, node.area.RemoveStore(t.Context(), testStoreID, unpaced))
	}
	run.beginPhase("clean-up")
	removeFiles(run.node)
	run.checkImages(t, []string{"clean-up"}, func(node *testNode, _ progress) {
		if node.getIndex() == 0 {
			node.requireContent(newModel())
		} else {
			node.requireContent(run.peer.model)
		}
		removeFiles(node)
		for directory, expected := range map[string][]string{"/": {"log", "staging"}, "/staging": nil} {
			names, err := node.fs.List(directory)
			if slices.Sort(names); err != nil || !slices.Equal(names, expected) {
				node.t.Errorf("%s holds %q with error %v, expected %q", directory, names, err, expected)
			}
		}
	})
}
