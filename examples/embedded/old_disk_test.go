package embedded_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/embedded/kv"
)

// wrongElectionTimeout is how long members that lack a write get to elect one of themselves.
const wrongElectionTimeout = 6 * time.Second

// replaceDirectory replaces destination by a copy of source. os.CopyFS would fill in Badger's large sparse files.
func replaceDirectory(t *testing.T, source, destination string) {
	requireNoError(t, os.RemoveAll(destination))
	requireNoError(t, exec.Command("cp", "-R", source, destination).Run())
}

// oldDiskFixture is a stopped group. Its last write is in no backup, and not on the lagging node.
type oldDiskFixture struct {
	*movingCluster
	lagging, restored, intact *testNode
}

func newOldDiskFixture(t *testing.T) oldDiskFixture {
	cluster := &movingCluster{testCluster: startCluster(t, "movingkv", 1, func(uint64) []string { return nil })}
	ctx, fixture := newContext(t), oldDiskFixture{cluster, cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]}
	requireNoError(t, cluster.CreatePartition(ctx, "users", 1))
	requireNoError(t, cluster.writeRecords(ctx, "users", kv.Record{Key: []byte("key"), Value: []byte("old")}))
	for _, node := range cluster.nodes {
		cluster.killNode(node)
		replaceDirectory(t, node.getDirectory(), node.getDirectory()+".backup")
	}
	fixture.startNodes(fixture.restored, fixture.intact)
	requireNoError(t, cluster.writeRecords(ctx, "users", kv.Record{Key: []byte("key"), Value: []byte("new")}))
	cluster.killNode(fixture.restored)
	cluster.killNode(fixture.intact)
	return fixture
}

func (f oldDiskFixture) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		requireNoError(f.t, f.startNode(node))
	}
}

func (f oldDiskFixture) restoreBackup(node *testNode) {
	replaceDirectory(f.t, node.getDirectory()+".backup", node.getDirectory())
}

// requireNoAnswer fails if the group answers a read until wrongElectionTimeout after node has logged expectedText.
func (f oldDiskFixture) requireNoAnswer(node *testNode, expectedText string) {
	for ctx, hasLogged := newContext(f.t), false; !hasLogged; {
		output, err := os.ReadFile(node.logPath)
		requireNoError(f.t, err)
		requireNoError(f.t, ctx.Err())
		timeout := retryInterval
		if hasLogged = strings.Contains(string(output), expectedText); hasLogged {
			timeout = wrongElectionTimeout
		}
		readContext, cancel := context.WithTimeout(ctx, timeout)
		value, _, err := f.Get(readContext, "users", []byte("key"))
		if cancel(); err == nil {
			f.t.Fatalf("the group answered %q, expected no answer", value)
		}
	}
}

func (f oldDiskFixture) requireValue(expected string) {
	if value, _, err := f.Get(newContext(f.t), "users", []byte("key")); err != nil || string(value) != expected {
		f.t.Fatalf("Get returned %q and %v, expected %q", value, err, expected)
	}
}

func TestRestoredNodeElectsNoLeaderThatLacksAWrite(t *testing.T) {
	fixture := newOldDiskFixture(t)
	fixture.restoreBackup(fixture.restored)
	fixture.startNodes(fixture.lagging, fixture.restored)
	fixture.requireNoAnswer(fixture.restored, "an old copy")
	fixture.startNodes(fixture.intact)
	fixture.requireValue("new")
}

func TestRestoredNodeWaitsForEveryMemberAfterAReboot(t *testing.T) {
	fixture := newOldDiskFixture(t)
	fixture.restoreBackup(fixture.restored)
	fixture.deleteMarkers(fixture.restored, volatileMarker, persistentMarker, birthMarker)
	fixture.startNodes(fixture.lagging, fixture.restored)
	fixture.requireNoAnswer(fixture.restored, "cannot prove that its log is current")
	// A second start must not take the first one for a proof.
	fixture.killNode(fixture.restored)
	fixture.startNodes(fixture.restored)
	fixture.requireNoAnswer(fixture.restored, "")
	fixture.startNodes(fixture.intact)
	fixture.requireValue("new")
}

func TestRestoredGroupServesOnlyAfterItsMarkersAreDeleted(t *testing.T) {
	fixture := newOldDiskFixture(t)
	fixture.restoreBackup(fixture.restored)
	fixture.restoreBackup(fixture.intact)
	// This node learns of the write only from its peer's marker.
	fixture.deleteMarkers(fixture.restored, volatileMarker, persistentMarker)
	fixture.startNodes(fixture.nodes...)
	fixture.requireNoAnswer(fixture.restored, fixture.restored.GetMarkerPath())
	for _, node := range fixture.nodes {
		fixture.killNode(node)
		fixture.deleteMarkers(node, volatileMarker, persistentMarker, birthMarker)
	}
	fixture.startNodes(fixture.nodes...)
	fixture.requireValue("old")
}

func TestRebootedGroupServesOnceALostMemberHasACopy(t *testing.T) {
	fixture := newOldDiskFixture(t)
	for _, node := range fixture.nodes {
		fixture.deleteMarkers(node, volatileMarker, persistentMarker)
	}
	// Two of the three logs then lack the write.
	replaceDirectory(t, fixture.lagging.getDirectory(), fixture.restored.getDirectory())
	fixture.startNodes(fixture.nodes...)
	fixture.requireValue("new")
}
