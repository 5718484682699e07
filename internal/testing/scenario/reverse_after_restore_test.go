package scenario

import "testing"

// See journal/bugs/ownership.md#reverse-move-stalls-after-restore.
func TestMoveIsReversedAlthoughItsKeptCopyHasAbandonedWrites(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(destinationGroup), c.newRecordSet("moved", sourceGroup)
	records.putRecord("key", "restored")
	id := c.completeKeptMove(records.partition)
	restoreGroup := c.backUpGroup(destinationGroup)
	for range 50 {
		c.requireNoError(c.client.Put(c.newContext(), records.partition, []byte("key"), []byte("abandoned")))
	}
	c.cancelReverseMove(id)
	c.waitUntilRecorded(nodes...)
	restoreGroup()
	c.applyToNodes(c.StartNode, nodes...)
	c.waitUntilFenced("disk", nodes...)
	c.waitUntil(func() error { return c.tryCommand("group accept-restore %d --yes", destinationGroup) })
	c.waitUntilCurrent(destinationGroup)
	c.runCommand("move reverse %d", id)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}
