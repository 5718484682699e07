package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// copyStoppedDisk makes a file copy of a stopped node's disk. restoreDisk replaces the disk by it, on a rebooted host.
func (c *testCluster) copyStoppedDisk(id uint64) (restoreDisk func()) {
	directory, backup := c.getNode(id).DataDirectory, filepath.Join(c.t.TempDir(), "backup")
	c.requireNoError(os.CopyFS(backup, os.DirFS(directory)))
	return func() {
		c.applyToNodes(c.destroyNode, id)
		c.requireNoError(os.Rename(backup, directory))
		c.applyToNodes(c.rebootHost, id)
	}
}

// backUpDuringAcceptance accepts file copies of the disks of group, and copies the disks again meanwhile. The first node's
// disk holds the acceptance until the other nodes, whose syncs are slow, have adopted it too.
func (c *testCluster) backUpDuringAcceptance(group uint64) (restoreGroup func()) {
	nodeIDs := listInitialMembers(group)
	c.applyToNodes(c.KillNode, nodeIDs...)
	c.applyToNodes(c.copyDisk, nodeIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitForOwnReason("copied files", nodeIDs...)
	c.setFaults(faultinject.Faults{SyncDelay: 3 * time.Second}, nodeIDs[1:]...)
	acceptance := make(chan error, 1)
	go func() { acceptance <- c.tryCommand("group accept-restore %d --yes", group) }()
	c.waitUntil(func() error {
		return checkCondition(c.getReplicaStatus(nodeIDs[0]).RestoreInProgress, "node %d has not adopted the acceptance", nodeIDs[0])
	})
	c.applyToNodes(c.KillNode, nodeIDs...)
	var restoreDisks []func()
	for _, id := range nodeIDs {
		restoreDisks = append(restoreDisks, c.copyStoppedDisk(id))
	}
	c.setFaults(faultinject.Faults{}, nodeIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	if err := <-acceptance; err != nil {
		c.t.Logf("the restart has interrupted the command: %v", err)
	}
	c.waitUntilCurrent(group)
	return func() {
		for _, restoreDisk := range restoreDisks {
			restoreDisk()
		}
		c.applyToNodes(c.StartNode, nodeIDs...)
	}
}

func TestControlBackupsFromDuringAnAcceptanceNeedAnother(t *testing.T) {
	c := startCluster(t)
	restoreGroup := c.backUpDuringAcceptance(controlGroup)
	c.createPartition("later", sourceGroup)
	restoreGroup()
	c.waitForOwnReason("copied files", listInitialMembers(controlGroup)...)
	c.runCommand("group accept-restore %d --yes", controlGroup)
	c.waitUntilCurrent(controlGroup)
}

func TestBackupsFromDuringAnAcceptanceDoNotServeLater(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	controlIDs, nodeIDs := listInitialMembers(controlGroup), listInitialMembers(sourceGroup)
	c.waitUntilRecorded(nodeIDs...)
	restoreGroup := c.backUpDuringAcceptance(sourceGroup)

	// The control group records nothing after the command has returned.
	for _, id := range controlIDs {
		c.isolateNode(id, nodeIDs)
	}
	records.putRecord("key", "new")
	restoreGroup()
	c.requireSilence(records.partition, nodeIDs...)
	c.setFaults(faultinject.Faults{}, controlIDs...)
	c.waitUntilFenced("old", nodeIDs...)
	c.requireSilence(records.partition, nodeIDs...)
}
