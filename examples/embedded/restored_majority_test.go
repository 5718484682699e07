package embedded_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/embedded/kv"
)

// These are the indexes of kv.Config.ListMarkerPaths. A reboot deletes the first marker, and a new machine also lacks
// the second. Without the third, a copy of a directory is equivalent to a restored block snapshot.
const (
	volatileMarker = iota
	persistentMarker
	birthMarker
)

func (c *testCluster) deleteMarkers(node *testNode, markerIndexes ...int) {
	config := kv.Config{Self: node.Member, Directory: node.getDirectory(), MarkerDirectory: c.markerDirectory}
	for _, index := range markerIndexes {
		requireNoError(c.t, os.RemoveAll(config.ListMarkerPaths()[index]))
	}
}

func TestRestoredMajorityIsDetectedAfterAReboot(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		lostMarker   int
		expectedText string
	}{
		{"BlockSnapshotOnTheSameMachine", birthMarker, "may be an old copy"},
		{"FileCopyOnAnotherMachine", persistentMarker, "2 of 3 members are copies"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var status unix.Statx_t
			requireNoError(t, unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &status))
			if test.lostMarker == persistentMarker && status.Mask&unix.STATX_BTIME == 0 {
				t.Skip("the file system stores no creation times")
			}
			fixture := newOldDiskFixture(t)
			for _, node := range []*testNode{fixture.restored, fixture.intact} {
				fixture.restoreBackup(node)
				fixture.deleteMarkers(node, volatileMarker, test.lostMarker)
			}
			fixture.startNodes(fixture.nodes...)
			fixture.requireNoAnswer(fixture.restored, test.expectedText)
			for _, node := range fixture.nodes {
				fixture.killNode(node)
				fixture.deleteMarkers(node, volatileMarker, persistentMarker, birthMarker)
			}
			fixture.startNodes(fixture.nodes...)
			fixture.requireValue("old")
		})
	}
}

// restoreMachineImage returns a rebooted node to its backup, without any trace of the restore.
func (f oldDiskFixture) restoreMachineImage(node *testNode) {
	logPath := filepath.Join(node.getDirectory(), "log")
	requireNoError(f.t, os.Rename(logPath, node.getDirectory()+".original")) // It keeps its creation time.
	f.restoreBackup(node)
	content, err := os.ReadFile(logPath)
	requireNoError(f.t, errors.Join(err, os.Rename(node.getDirectory()+".original", logPath), os.WriteFile(logPath, content, 0o600)))
	f.deleteMarkers(node, volatileMarker, persistentMarker)
}

func TestMajorityOfImagesOnOtherMachinesIsDetected(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	for _, node := range []*testNode{fixture.restored, fixture.intact} {
		fixture.restoreMachineImage(node)
		// The marker has the creation time in its first bytes, and then names the machine.
		const birthTimeBytes = 16
		path := filepath.Join(node.getDirectory(), "log.birth")
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for index := birthTimeBytes; index < len(content); index++ {
			content[index]++
		}
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	fixture.startNodes(fixture.nodes...)
	fixture.requireNoAnswer(fixture.restored, "2 of 3 members are copies")
}

func TestRestoreToAnotherPathIsDetected(t *testing.T) {
	t.Parallel()
	fixture := newOldDiskFixture(t)
	for _, node := range []*testNode{fixture.restored, fixture.intact} {
		backup := node.getDirectory() + ".backup"
		requireNoError(t, os.RemoveAll(filepath.Join(backup, "log.birth"))) // A backup of an earlier release has none.
		node.arguments = append(node.arguments, "-directory="+backup)
	}
	fixture.startNodes(fixture.nodes...)
	fixture.requireNoAnswer(fixture.restored, "may be an old copy")
}

// That is a start before the volumes are mounted. A new group would overwrite the markers, and each disk that returns.
func TestEmptyDirectoriesReplaceNoGroup(t *testing.T) {
	t.Parallel()
	fixture := newPowerLossFixture(t)
	for _, node := range fixture.nodes {
		requireNoError(t, os.Rename(node.getDirectory(), node.getDirectory()+".unmounted"))
	}
	// The other two then keep running.
	fixture.deleteMarkers(fixture.lagging, persistentMarker)
	fixture.deleteMarkers(fixture.restored, persistentMarker)
	fixture.startNodes(fixture.lagging, fixture.restored)
	fixture.requireExitWithText(fixture.intact, "Mount or restore the directories")
	fixture.killNode(fixture.lagging)
	fixture.killNode(fixture.restored)
	for _, node := range fixture.nodes {
		requireNoError(t, os.RemoveAll(node.getDirectory()))
		requireNoError(t, os.Rename(node.getDirectory()+".unmounted", node.getDirectory()))
	}
	fixture.startNodes(fixture.nodes...)
	fixture.requireValue("new")
}
