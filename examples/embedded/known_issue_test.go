package embedded_test

import (
	"os"
	"testing"
)

// Each test is expected to show its bug, and fails once that is fixed.

// See journal/bug-example-restored-majority.md.
func TestKnownIssueMajorityOfRestoredMachineImagesIsServed(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	for _, node := range []*testNode{fixture.restored, fixture.intact} {
		fixture.restoreBackup(node)
		fixture.deleteMarkers(node, volatileMarker, persistentMarker, birthMarker)
	}
	fixture.startNodes(fixture.nodes...)
	fixture.requireValue("old")
	t.Log(`expected failure: Get returned "old" after the group had acknowledged "new"`)
}

// See journal/bug-example-power-loss-with-damaged-node.md.
func TestKnownIssuePowerLossThatDestroysOneLogNeedsAnOperator(t *testing.T) {
	t.Parallel()
	fixture := newPowerLossFixture(t)
	requireNoError(t, os.RemoveAll(fixture.lagging.getDirectory()))
	fixture.startNodes(fixture.nodes...)
	fixture.requireNoAnswer(fixture.intact, "cannot prove that its log is current")
	t.Log("expected failure: two nodes with current disks elected no leader")
}
