package embedded_test

import (
	"errors"
	"os"
	"testing"

	"example.com/embedded/kv"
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

// See journal/bug-example-accidental-group.md.
func TestKnownIssueGroupsOfEarlierReleasesOverwriteEachOther(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	storeNumber := func(node *testNode, key string, value uint64) {
		opened, err := kv.OpenNode(kv.Config{Directory: node.getDirectory()})
		requireNoError(t, err)
		requireNoError(t, errors.Join(opened.Log.SetUint64([]byte(key), value), opened.Log.Close(), opened.Database.Close()))
	}
	returning := fixture.intact
	requireNoError(t, os.Rename(returning.getDirectory(), returning.getDirectory()+".unmounted"))
	for _, node := range fixture.nodes {
		requireNoError(t, os.RemoveAll(node.getDirectory()))
		fixture.deleteMarkers(node, volatileMarker, persistentMarker)
	}
	fixture.startNodes(fixture.nodes...)
	requireNoError(t, fixture.CreatePartition(newContext(t), "other", 1))
	for _, node := range fixture.nodes {
		fixture.killNode(node)
	}
	for _, node := range fixture.nodes {
		storeNumber(node, "GroupIdentity", 0)
		storeNumber(node, "CurrentTerm", 1000)
	}
	fixture.startNodes(fixture.nodes...)
	requireNoError(t, fixture.writeRecords(newContext(t), "other", kv.Record{Key: []byte("key")}))

	fixture.killNode(returning)
	replaceDirectory(t, returning.getDirectory()+".unmounted", returning.getDirectory())
	storeNumber(returning, "GroupIdentity", 0)
	requireNoError(t, os.Remove(returning.logPath))
	fixture.startNodes(returning)
	fixture.waitForLogText(returning, "clearing log suffix")
	t.Log("expected failure: a node deleted its committed entries for those of another group")
}
