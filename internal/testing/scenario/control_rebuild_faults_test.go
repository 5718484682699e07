package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// requireNoDenial requires that no new client is told that partition does not exist, for longer than empty records wait.
func (c *testCluster) requireNoDenial(partition string) {
	c.t.Helper()
	reader := c.newClient(client.WithoutRetries())
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(5 * pollInterval) {
		if _, _, err := reader.Get(c.newContext(), partition, []byte("key")); errors.Is(err, client.ErrNotFound) {
			c.t.Fatalf("a read of partition %q has returned: %v", partition, err)
		}
	}
}

// No data group has a leader that could announce it.
func TestControlGroupIsRebuiltAfterAPowerLossThatAZoneDoesNotSurvive(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moving", sourceGroup)
	records.putRecord("key", "value")
	id := c.startReadyMove(records.partition, destinationGroup)
	c.rebootGroups(sourceGroup, destinationGroup)
	c.loseControlDisks()
	c.applyToNodes(c.StartNode, 4, 5, 7, 8)
	c.requireNoDenial(records.partition)

	c.requireWaitingRebuild("1,2")
	c.runCommand("group accept-restore --all --yes")
	c.requireOutput(binaryPath, "group rebuild 0 --yes", "Partitions: 1")
	c.waitForState(id, bulkmoverpb.MoveState_MOVE_STATE_ABORTED)
	records.checkScan()
}

func TestControlGroupWithoutItsVolumesAdmitsNoOldDisks(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)
	records.putRecord("key", "old")
	c.waitUntilCurrent(sourceGroup)
	restoreImages := c.backUpGroup(sourceGroup)
	records.putRecord("key", "new")
	c.waitUntilRecorded(nodeIDs...)
	c.waitUntilStored()
	restoreImages()
	c.applyToNodes(c.rebootHost, nodeIDs...)
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)

	c.rebootWithOtherVolumes(controlGroup)
	c.getLeader(controlGroup)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitForConflict("has formed from empty data directories")
	c.requireSilence(records.partition, nodeIDs...)

	c.rebootWithOtherVolumes(controlGroup)
	c.waitUntilFenced("old", nodeIDs...)
}

func TestRebuiltControlGroupAdmitsNoOldDisk(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	c.writeOnTwoNodes(records, func() {})()
	c.applyToNodes(c.rebootHost, restoredID)
	c.loseControlDisks()
	c.applyToNodes(c.StartNode, laggingID, restoredID)
	c.requireSilence(records.partition, laggingID, restoredID)
	c.runCommand("group rebuild 0 --yes --lost-groups 1")
	c.requireSilence(records.partition, laggingID, restoredID)
	c.applyToNodes(c.StartNode, holderID)
	c.waitForConflict("disks are old")
	c.runCommand("group rebuild 0 --yes")
	records.checkRecords(sourceGroup)
}

func TestControlGroupIsRebuiltDuringAReplacement(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 2})
	model := c.loadPartition("resident", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	c.slowCopies(firstSpare)
	c.applyToNodes(c.KillNode, 6)
	c.waitUntilCopying(sourceGroup, firstSpare)
	c.applyToNodes(c.destroyNode, firstSpare)
	c.loseControlDisks()
	c.applyToNodes(c.KillNode, 9)
	c.applyToNodes(c.StartNode, firstSpare)
	c.runCommand("group rebuild 0 --yes")
	c.setFaults(faultinject.Faults{}, firstSpare)
	c.waitForVoters(sourceGroup, 4, 5, firstSpare)
	c.waitForVoters(destinationGroup, 7, 8, secondSpare)
	c.requireExitAsRemoved(6)
	stopTraffic()
	c.checkPartition(model, sourceGroup)
}
