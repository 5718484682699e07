package kv

import (
	"io"
	"testing"
)

// Raft writes a snapshot in the background, and can restore a delayed, older one meanwhile.
func TestSnapshotThatOverlapsARestoreFails(t *testing.T) {
	machine := StateMachine{Node: openTestNode(t, t.TempDir())}
	snapshot, err := machine.Snapshot()
	requireNoError(t, err)
	requireNoError(t, machine.Restore(io.NopCloser(io.MultiReader())))
	if err := snapshot.(SnapshotFunc)(io.Discard); err == nil {
		t.Error("the snapshot was written from the records of another one")
	}
}
