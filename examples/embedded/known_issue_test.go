package embedded_test

import (
	"os"
	"testing"
)

// Each test is expected to show its bug, and fails once that is fixed.

// See journal/bugs/example.md#example-power-loss-with-damaged-node.
func TestKnownIssuePowerLossThatDestroysOneLogNeedsAnOperator(t *testing.T) {
	t.Parallel()
	fixture := newPowerLossFixture(t)
	requireNoError(t, os.RemoveAll(fixture.lagging.getDirectory()))
	fixture.startNodes(fixture.nodes...)
	fixture.requireNoAnswer(fixture.intact, "cannot prove that its log is current")
	t.Log("expected failure: two nodes with current disks elected no leader")

	// The documented steps end the outage, and lose no acknowledged write.
	fixture.killNode(fixture.lagging)
	fixture.killNode(fixture.restored)
	replaceDirectory(t, fixture.restored.getDirectory(), fixture.lagging.getDirectory())
	fixture.startNodes(fixture.lagging, fixture.restored)
	fixture.requireValue("new")
}

// See journal/bugs/example.md#example-power-loss-with-damaged-node.
func TestKnownIssueRestoredFormerLeaderStopsARebootedGroup(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	// Its start records the entry in its markers. No other log has it.
	appendEntriesOfTerm(t, fixture.restored, 1, 1000)
	storeNumber(t, fixture.restored, "CurrentTerm", 1000)
	requireNoError(t, os.Remove(fixture.restored.logPath))
	fixture.startNodes(fixture.restored)
	fixture.waitForLogText(fixture.restored, "entering follower state")
	fixture.killNode(fixture.restored)
	fixture.restoreBackup(fixture.restored)
	for _, node := range fixture.nodes {
		fixture.deleteMarkers(node, volatileMarker)
	}
	fixture.startNodes(fixture.nodes...)
	fixture.requireNoAnswer(fixture.intact, "may be an old copy")
	t.Log("expected failure: two nodes with current disks elected no leader")

	// The documented steps end the outage, and lose no acknowledged write.
	for _, node := range fixture.nodes {
		fixture.killNode(node)
		fixture.deleteMarkers(node, volatileMarker, persistentMarker, birthMarker)
	}
	fixture.startNodes(fixture.nodes...)
	fixture.requireValue("new")
}
