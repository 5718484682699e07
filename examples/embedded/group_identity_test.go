package embedded_test

import (
	"os"
	"testing"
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
