package scenario

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
)

// copyDisk replaces the data directory of a node, which must be down, by a file copy of itself.
func (c *testCluster) copyDisk(id uint64) error {
	directory := c.getNode(id).DataDirectory
	return errors.Join(os.Rename(directory, directory+".original"), os.CopyFS(directory, os.DirFS(directory+".original")),
		os.RemoveAll(directory+".original"))
}

// No node can tell a current copy from an old one, so these need not be old.
func TestMajorityOfFileCopiesWaitsUntilAccepted(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	controlIDs, sourceIDs := listInitialMembers(controlGroup), listInitialMembers(sourceGroup)
	nodeIDs := slices.Concat(controlIDs, sourceIDs)
	c.applyToNodes(c.KillNode, nodeIDs...)
	c.applyToNodes(c.copyDisk, slices.Concat(controlIDs, sourceIDs[:2])...)
	// The control nodes keep their sync markers.
	c.applyToNodes(c.rebootHost, sourceIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitForOwnReason("copied files", controlIDs...)
	c.runCommand("group accept-restore %d --yes", controlGroup)
	c.waitUntilFenced("copied files", sourceIDs...)
	c.requireSilence(records.partition, sourceIDs...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	c.waitUntilCurrent(sourceGroup)

	// The accepted files are the originals from now on.
	c.applyToNodes(c.KillNode, sourceIDs...)
	c.applyToNodes(c.rebootHost, sourceIDs...)
	c.applyToNodes(c.StartNode, sourceIDs...)
	records.checkRecords(sourceGroup)
}

func TestEachNodeInTurnMovesToANewDiskWithoutAnOperator(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)
	records.putRecord("key", "value")
	for index, id := range nodeIDs {
		replicaID := c.getReplicaStatus(id).ReplicaId
		stoppedIDs := []uint64{id}
		if index == 0 {
			stoppedIDs = nodeIDs
		}
		c.applyToNodes(c.KillNode, stoppedIDs...)
		c.applyToNodes(c.copyDisk, id)
		c.applyToNodes(c.rebootHost, stoppedIDs...)
		c.applyToNodes(c.StartNode, stoppedIDs...)
		c.waitUntilCurrent(sourceGroup)
		c.waitUntil(func() error {
			status := c.getReplicaStatus(id)
			return checkCondition(!status.IsLogCopied && status.ReplicaId == replicaID,
				"node %d has the status %v; expected a proven log of replica %x", id, status, replicaID)
		})
	}
	records.checkRecords(sourceGroup)
}

// waitForOwnReason is waitUntilFenced without the control group.
func (c *testCluster) waitForOwnReason(expectedText string, ids ...uint64) {
	for _, id := range ids {
		c.waitUntil(func() error {
			reason := c.getReplicaStatus(id).Node.FenceReason
			return checkCondition(strings.Contains(reason, expectedText), "node %d has the reason %q", id, reason)
		})
	}
}

// The group is admitted from old images while the control group has old images too. Once that has its current disks again,
// the group's processes are in the state of machines that were reverted with their memory.
func TestRunningGroupBelowTheControlRecordStopsServing(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	controlIDs, sourceIDs := listInitialMembers(controlGroup), listInitialMembers(sourceGroup)
	restoreOldControl, restoreSource := c.backUpGroup(controlGroup), c.backUpGroup(sourceGroup)
	for range 100 {
		records.putRecord("key", "new")
	}
	c.waitUntilRecorded(sourceIDs...)
	c.waitUntilStored()
	restoreCurrentControl := c.backUpGroup(controlGroup)
	restoreOldControl()
	restoreSource()
	c.applyToNodes(c.rebootHost, slices.Concat(controlIDs, sourceIDs)...)
	c.applyToNodes(c.StartNode, slices.Concat(controlIDs, sourceIDs)...)
	if value := c.waitForDirectRead(sourceGroup, records.partition); value != "old" {
		t.Fatalf(`the images have the value %q; expected "old"`, value)
	}
	c.waitUntilCurrent(sourceGroup)

	restoreCurrentControl()
	c.applyToNodes(c.rebootHost, controlIDs...)
	c.applyToNodes(c.StartNode, controlIDs...)
	c.waitUntilFenced("disk", sourceIDs...)
	c.requireSilence(records.partition, sourceIDs...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	c.waitForDirectRead(sourceGroup, records.partition)
}
