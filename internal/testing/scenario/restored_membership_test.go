package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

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
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	records.putRecord("later", "value")

	c.applyToNodes(c.StartNode, oldIDs[2])
	c.checkReplicas(records.partition, sourceGroup)
	records.checkRecords(sourceGroup)
	for _, id := range oldIDs[:2] {
		if strings.Contains(c.readNodeLog(id), "restore_count") {
			t.Errorf("the replaced node %d adopted the restore", id)
		}
	}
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
	_, err := c.admin.AcceptRestore(c.newContext(), &bulkmoverpb.AcceptRestoreRequest{Group: sourceGroup})
	c.requireNoError(err)
	records.values["key"] = "backup"
	records.putRecord("later", "value")
	c.checkReplicas(records.partition, sourceGroup)
	records.checkRecords(sourceGroup)
}
