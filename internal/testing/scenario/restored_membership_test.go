package scenario

import (
	"strings"
	"testing"
)

// acceptSourceRestore repeats the command only if its wait for the accepted restore has timed out.
func (c *testCluster) acceptSourceRestore() {
	c.t.Helper()
	c.waitUntil(func() error {
		err := c.tryCommand("group accept-restore %d --yes", sourceGroup)
		if err != nil && !strings.Contains(err.Error(), "is accepted; it completes once") {
			c.t.Fatal(err)
		}
		return err
	})
}

// replaceTwoBackedUpNodes backs up the source group, replaces two of its nodes, writes a record, and stops every host.
func (c *testCluster) replaceTwoBackedUpNodes(records *recordSet) (newIDs []uint64, restoreDisks []func()) {
	oldIDs := listInitialMembers(sourceGroup)
	records.putRecord("key", "backup")
	for _, id := range oldIDs {
		c.waitUntilCurrent(sourceGroup)
		c.checkReplicas(records.partition, sourceGroup)
		restoreDisks = append(restoreDisks, c.backUpDisk(id))
	}
	c.waitUntilCurrent(sourceGroup)
	newIDs = []uint64{c.replaceNode(sourceGroup, oldIDs[0]), c.replaceNode(sourceGroup, oldIDs[1])}
	records.putRecord("key", "replaced")
	c.waitUntilRecorded(newIDs[0], newIDs[1], oldIDs[2])
	c.applyToNodes(c.KillNode, newIDs[0], newIDs[1], oldIDs[2])
	c.applyToNodes(c.rebootHost, append(oldIDs, newIDs...)...)
	return newIDs, restoreDisks
}

func TestBackupsOfReplacedNodesTakeNoPartInARestore(t *testing.T) {
	c := startCluster(t)
	records, oldIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)
	newIDs, restoreDisks := c.replaceTwoBackedUpNodes(records)
	restoreDisks[0]()
	restoreDisks[1]()
	c.applyToNodes(c.StartNode, oldIDs[0], oldIDs[1], newIDs[0], newIDs[1])
	c.waitUntilFenced("accept-restore", newIDs...)
	c.acceptSourceRestore()
	records.putRecord("later", "value")

	c.applyToNodes(c.StartNode, oldIDs[2])
	c.checkReplicas(records.partition, sourceGroup)
	records.checkRecords(sourceGroup)
	c.requireNoAdoptedRestore(oldIDs[:2])
}

func TestGroupIsRestoredToItsEarlierMembersOnceTheReplacementsAreLost(t *testing.T) {
	c := startCluster(t)
	records, oldIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)
	_, restoreDisks := c.replaceTwoBackedUpNodes(records)
	for _, restoreDisk := range restoreDisks {
		restoreDisk()
	}
	c.applyToNodes(c.StartNode, oldIDs...)
	c.waitUntilFenced("disk", oldIDs[2])
	c.acceptSourceRestore()
	records.values["key"] = "backup"
	records.putRecord("later", "value")
	c.checkReplicas(records.partition, sourceGroup)
	records.checkRecords(sourceGroup)
}

func TestBackupsOfReplacedControlNodesTakeNoPartInARestore(t *testing.T) {
	c := startCluster(t)
	oldIDs, keptID := listInitialMembers(controlGroup)[:2], listInitialMembers(controlGroup)[2]
	var restoreDisks []func()
	for _, id := range oldIDs {
		restoreDisks = append(restoreDisks, c.backUpDisk(id))
		c.waitUntilCurrent(controlGroup)
	}
	newIDs := []uint64{c.replaceNode(controlGroup, oldIDs[0]), c.replaceNode(controlGroup, oldIDs[1])}
	records := c.newRecordSet("later", sourceGroup)
	c.applyToNodes(c.KillNode, keptID, newIDs[0], newIDs[1])
	c.applyToNodes(c.rebootHost, keptID, newIDs[0], oldIDs[0], oldIDs[1])
	restoreDisks[0]()
	restoreDisks[1]()
	for _, ids := range [][]uint64{{keptID, newIDs[0]}, oldIDs} {
		c.applyToNodes(c.StartNode, ids...)
		for _, id := range ids {
			c.waitUntil(func() error {
				return checkCondition(c.getReplicaStatus(id).Node.FenceReason != "", "node %d is not fenced", id)
			})
		}
	}
	c.runCommand("group accept-restore %d --yes", controlGroup)
	c.applyToNodes(c.StartNode, newIDs[1])
	c.waitUntilCurrent(controlGroup)
	records.checkRecords(sourceGroup)
	c.requireNoAdoptedRestore(oldIDs)
}

func (c *testCluster) requireNoAdoptedRestore(ids []uint64) {
	for _, id := range ids {
		if strings.Contains(c.readNodeLog(id), "restore_count") {
			c.t.Errorf("the replaced node %d adopted the restore", id)
		}
	}
}
