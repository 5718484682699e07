package scenario

import "testing"

func TestBackupsFromBeforeADiskReplacementCompleteARestore(t *testing.T) {
	c := startCluster(t)
	records, restoredIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)[:2]
	var restoreDisks []func()
	for _, id := range restoredIDs {
		c.waitUntilCurrent(sourceGroup)
		restoreDisks = append(restoreDisks, c.backUpDisk(id))
	}
	for _, id := range restoredIDs {
		c.waitUntilCurrent(sourceGroup)
		c.applyToNodes(c.destroyNode, id)
		c.applyToNodes(c.StartNode, id)
	}
	c.waitUntilCurrent(sourceGroup)
	records.putRecord("key", "value")
	c.checkReplicas(records.partition, sourceGroup)
	c.applyToNodes(c.KillNode, restoredIDs...)
	for _, restoreDisk := range restoreDisks {
		restoreDisk()
	}
	c.applyToNodes(c.StartNode, restoredIDs...)
	c.waitUntilFenced("disk", restoredIDs...)
	c.acceptSourceRestore()
	records.putRecord("later", "value")
	c.waitUntilCurrent(sourceGroup)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}
