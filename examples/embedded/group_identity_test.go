package embedded_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"example.com/embedded/kv"
)

func TestReturningDirectoryDoesNotJoinAnAccidentalGroup(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	// As on new machines, no marker knows the group.
	for _, node := range fixture.nodes {
		requireNoError(t, os.Rename(node.getDirectory(), node.getDirectory()+".unmounted"))
		fixture.deleteMarkers(node, volatileMarker, persistentMarker)
	}
	fixture.startNodes(fixture.nodes...)
	for range 2 { // The accidental group gets the higher term.
		restart, err := fixture.KillLeader(newContext(t), 1)
		requireNoError(t, err)
		requireNoError(t, restart())
	}
	requireNoError(t, fixture.CreatePartition(newContext(t), "other", 1))
	for _, node := range []*testNode{fixture.intact, fixture.restored, fixture.lagging} {
		fixture.killNode(node)
		requireNoError(t, os.RemoveAll(node.getDirectory()))
		requireNoError(t, os.Rename(node.getDirectory()+".unmounted", node.getDirectory()))
		fixture.deleteMarkers(node, persistentMarker)
		if fixture.startNodes(node); node != fixture.lagging {
			fixture.waitForLogText(node, "has the log of another group")
		}
	}
	fixture.requireValue("new")
}

func storeNumber(t *testing.T, node *testNode, key string, value uint64) {
	storeValue(t, node, key, binary.BigEndian.AppendUint64(nil, value))
}

// storeValue changes the election state of a killed node.
func storeValue(t *testing.T, node *testNode, key string, value []byte) {
	defer blockForks()()
	opened, err := kv.OpenNode(kv.Config{Directory: node.getDirectory()})
	requireNoError(t, err)
	requireNoError(t, errors.Join(opened.Log.Set([]byte(key), value), opened.Log.Close(), opened.Database.Close()))
}

// runNodeCommand runs the command of a stopped node, with extraArguments, until it exits.
func (c *testCluster) runNodeCommand(node *testNode, extraArguments ...string) (output string, err error) {
	content, err := exec.CommandContext(newContext(c.t), c.binaryPath, slices.Concat(node.arguments, extraArguments)...).CombinedOutput()
	return string(content), err
}

func (c *testCluster) setGroupToken(node *testNode, token string) {
	if output, err := c.runNodeCommand(node, "-set-group-token", token); err != nil {
		c.t.Fatalf("-set-group-token failed for node %d: %v: %s", node.ID, err, output)
	}
}

func TestDirectoryOfAnEarlierReleaseJoinsOnlyItsOwnGroup(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	for _, node := range fixture.nodes {
		storeNumber(t, node, "GroupIdentity", 0)
		requireNoError(t, os.Rename(node.getDirectory(), node.getDirectory()+".unmounted"))
		fixture.deleteMarkers(node, volatileMarker, persistentMarker)
	}
	fixture.startNodes(fixture.nodes...)
	requireNoError(t, fixture.CreatePartition(newContext(t), "other", 1))
	for _, node := range fixture.nodes {
		fixture.killNode(node)
	}
	for _, node := range fixture.nodes {
		storeNumber(t, node, "GroupIdentity", 0)
		storeNumber(t, node, "CurrentTerm", 1000)
		fixture.setGroupToken(node, "7")
	}
	fixture.startNodes(fixture.nodes...)
	requireNoError(t, fixture.writeRecords(newContext(t), "other", kv.Record{Key: []byte("key")}))

	for _, node := range []*testNode{fixture.intact, fixture.restored, fixture.lagging} {
		fixture.killNode(node)
		if output, err := fixture.runNodeCommand(node, "-set-group-token", "8"); err == nil || !strings.Contains(output, "already has the group token 7") {
			t.Fatalf("a second token for node %d gave %v and %q, expected a refusal", node.ID, err, output)
		}
		requireNoError(t, errors.Join(os.RemoveAll(node.getDirectory()), os.Remove(node.logPath)))
		requireNoError(t, os.Rename(node.getDirectory()+".unmounted", node.getDirectory()))
		fixture.deleteMarkers(node, volatileMarker, persistentMarker)
		if output, err := fixture.runNodeCommand(node); err == nil || !strings.Contains(output, "has no group token") {
			t.Fatalf("node %d started without a token with %v and %q, expected a refusal", node.ID, err, output)
		}
		fixture.setGroupToken(node, "8")
		if fixture.startNodes(node); node != fixture.lagging {
			fixture.waitForLogText(node, "has the log of another group")
		}
	}
	fixture.requireValue("new")
}

func TestGroupWithALaggingMemberIsUpgradedAtOnce(t *testing.T) {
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
	for _, node := range cluster.nodes {
		storeNumber(t, node, "GroupIdentity", 0)
		cluster.setGroupToken(node, "7")
	}
	fixture := oldDiskFixture{movingCluster: &movingCluster{testCluster: cluster}}
	fixture.startNodes(cluster.nodes...)
	fixture.requireValue("new")
}
