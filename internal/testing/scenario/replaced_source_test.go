package scenario

import (
	"testing"
)

// See journal/bugs/damage.md#replaced-source-supplies-no-block.
func TestBlockIsRestoredFromASourceWhoseNodesWereReplaced(t *testing.T) {
	const damagedIndex = damageRecordCount - 1
	c := startCluster(t)
	records := c.newDamageRecordSet()
	c.completeKeptMove(records.partition)
	for _, nodeID := range listInitialMembers(sourceGroup) {
		c.replaceNode(sourceGroup, nodeID)
	}
	c.waitUntilCurrent(destinationGroup)
	for _, nodeID := range listInitialMembers(destinationGroup) {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.emptyDestinationCaches()
	// This write needs the damaged record.
	records.putRandomRecords(damagedIndex, damagedIndex+1, 1)
	records.checkRecords(destinationGroup)
}
