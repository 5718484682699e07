package embedded_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"

	"example.com/embedded/kv"
)

// newPowerLossFixture returns an oldDiskFixture whose nodes have all rebooted.
func newPowerLossFixture(t *testing.T) oldDiskFixture {
	fixture := newOldDiskFixture(t)
	for _, node := range fixture.nodes {
		fixture.deleteMarkers(node, volatileMarker)
	}
	return fixture
}

// appendUncommittedEntries makes the log of a killed node the longest, as that of a leader which has reached no follower.
func appendUncommittedEntries(t *testing.T, node *testNode, entryCount int) {
	appendEntriesOfTerm(t, node, entryCount, 0)
}

// appendEntriesOfTerm is appendUncommittedEntries for the leader of term, or of the last entry's term if that is higher.
func appendEntriesOfTerm(t *testing.T, node *testNode, entryCount int, term uint64) {
	defer blockForks()()
	opened, err := kv.OpenNode(kv.Config{Directory: node.getDirectory()})
	requireNoError(t, err)
	var last raft.Log
	lastIndex, err := opened.Log.LastIndex()
	requireNoError(t, errors.Join(err, opened.Log.GetLog(lastIndex, &last)))
	var entries []*raft.Log
	for offset := range uint64(entryCount) {
		entries = append(entries, &raft.Log{Index: lastIndex + 1 + offset, Term: max(term, last.Term), Type: raft.LogBarrier})
	}
	requireNoError(t, errors.Join(opened.Log.StoreLogs(entries), opened.Log.Close(), opened.Database.Close()))
}

func damageDatabase(t *testing.T, node *testNode) {
	requireNoError(t, os.Truncate(filepath.Join(node.getDirectory(), "data", "MANIFEST"), 1))
}

func addDamagedSnapshot(t *testing.T, node *testNode) {
	snapshots, err := raft.NewFileSnapshotStore(node.getDirectory(), 1, io.Discard)
	requireNoError(t, err)
	_, transport := raft.NewInmemTransport("")
	group := raft.Configuration{Servers: []raft.Server{{ID: "1"}, {ID: "2"}, {ID: "3"}}}
	sink, err := snapshots.Create(raft.SnapshotVersionMax, 1, 1, group, 1, transport)
	requireNoError(t, err)
	requireNoError(t, sink.Close())
	requireNoError(t, os.Truncate(filepath.Join(node.getDirectory(), "snapshots", sink.ID(), "state.bin"), 1))
}

func TestTwoNodesServeAfterAPowerLossHasDamagedTheThird(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		damageNode   func(*testing.T, *testNode)
		expectedText string
	}{
		{"Database", damageDatabase, "delete the subdirectory data"},
		{"Snapshot", addDamagedSnapshot, "until a write succeeds"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			fixture := newPowerLossFixture(t)
			damaged := fixture.restored
			// The appended entries then conflict with none of the other log.
			replaceDirectory(t, fixture.intact.getDirectory(), damaged.getDirectory())
			appendUncommittedEntries(t, damaged, 1500) // More than one response holds.
			test.damageNode(t, damaged)
			fixture.startNodes(fixture.lagging, fixture.intact)
			fixture.requireExitWithText(damaged, test.expectedText)
			fixture.requireValue("new")
		})
	}
}

// Each node has led one of three terms, and reached no follower.
func TestTwoNodesServeAlthoughTheirLogsConflictWithTheDamagedThird(t *testing.T) {
	t.Parallel()
	fixture := newPowerLossFixture(t)
	replaceDirectory(t, fixture.intact.getDirectory(), fixture.restored.getDirectory())
	replaceDirectory(t, fixture.intact.getDirectory(), fixture.lagging.getDirectory())
	for index, node := range []*testNode{fixture.lagging, fixture.intact, fixture.restored} {
		term := uint64(1000 + index)
		appendEntriesOfTerm(t, node, []int{2, 20, 10}[index], term)
		storeNumber(t, node, "CurrentTerm", term)
		fixture.deleteMarkers(node, birthMarker)
	}
	addDamagedSnapshot(t, fixture.restored)
	fixture.startNodes(fixture.lagging, fixture.intact)
	fixture.requireExitWithText(fixture.restored, "until a write succeeds")
	fixture.requireValue("new")
}

// The node with the old disk knows of the last write only through the erased one.
func TestErasedNodeDoesNotRejoinThroughAnUnprovenPeer(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	fixture.restoreBackup(fixture.restored)
	fixture.deleteMarkers(fixture.restored, volatileMarker, persistentMarker, birthMarker)
	requireNoError(t, os.RemoveAll(fixture.intact.getDirectory()))
	fixture.startNodes(fixture.nodes...)
	fixture.requireNoAnswer(fixture.intact, "this node has no log")
}
