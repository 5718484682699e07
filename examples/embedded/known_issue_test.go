package embedded_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"example.com/embedded/kv"
)

// Each test is expected to show its bug, and fails once that is fixed.

// See journal/bug-example-restored-majority.md.
func TestKnownIssueMajorityOfRestoredMachineImagesIsServed(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	for _, node := range []*testNode{fixture.restored, fixture.intact} {
		fixture.restoreMachineImage(node)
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

	// The documented steps end the outage, and lose no acknowledged write.
	fixture.killNode(fixture.lagging)
	fixture.killNode(fixture.restored)
	replaceDirectory(t, fixture.restored.getDirectory(), fixture.lagging.getDirectory())
	fixture.startNodes(fixture.lagging, fixture.restored)
	fixture.requireValue("new")
}

// See journal/bug-example-power-loss-with-damaged-node.md.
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

// See journal/bug-example-earlier-groups-share-identity.md.
func TestKnownIssueLaggingMemberStopsAGroupThatIsUpgradedAtOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "plainkv", 1, func(uint64) []string { return []string{"-snapshot-entries=16"} })
	ctx, record := newContext(t), kv.Record{Key: []byte("key"), Value: []byte("new")}
	answer, err := cluster.sendRequest(ctx, cluster.nodes, "PUT", "/partitions/users/keys/key", []byte("old"))
	requireNoError(t, err)
	lagging := answer.node
	cluster.killNode(lagging)
	current := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node == lagging })
	for _, node := range current {
		// Snapshots are at least 16 entries apart, so the third leaves no entry that the lagging log has.
		for output := []byte(nil); bytes.Count(output, []byte("snapshot complete")) < 3; {
			output, err = os.ReadFile(node.logPath)
			requireNoError(t, errors.Join(err, cluster.writeRecords(ctx, "users", record)))
		}
	}
	for _, node := range current {
		cluster.killNode(node)
	}
	for _, node := range cluster.nodes { // An earlier release stores neither.
		storeNumber(t, node, "GroupIdentity", 0)
		storeValue(t, node, "TermSpans", []byte("{}"))
	}
	fixture := oldDiskFixture{movingCluster: &movingCluster{testCluster: cluster}}
	fixture.startNodes(cluster.nodes...)
	fixture.requireNoAnswer(current[0], "too far behind")
	t.Log("expected failure: two nodes with current disks elected no leader")

	// The documented steps end the outage, and lose no acknowledged write.
	cluster.killNode(lagging)
	cluster.killNode(current[0])
	replaceDirectory(t, current[0].getDirectory(), lagging.getDirectory())
	fixture.startNodes(lagging, current[0])
	fixture.requireValue("new")
}
