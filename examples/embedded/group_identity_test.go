package embedded_test

import (
	"encoding/binary"
	"errors"
	"os"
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
	}
	fixture.startNodes(fixture.nodes...)
	requireNoError(t, fixture.writeRecords(newContext(t), "other", kv.Record{Key: []byte("key")}))

	for _, node := range []*testNode{fixture.intact, fixture.restored, fixture.lagging} {
		fixture.killNode(node)
		requireNoError(t, errors.Join(os.RemoveAll(node.getDirectory()), os.Remove(node.logPath)))
		requireNoError(t, os.Rename(node.getDirectory()+".unmounted", node.getDirectory()))
		fixture.deleteMarkers(node, volatileMarker, persistentMarker)
		if fixture.startNodes(node); node != fixture.lagging {
			fixture.waitForLogText(node, "has the log of another group")
		}
	}
	fixture.requireValue("new")
}
