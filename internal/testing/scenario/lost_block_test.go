package scenario

import (
	"strings"
	"testing"
)

// Each replica restores the rest of the damaged table, and no rescan can then match the digest.
func TestRecordsBesideABlockDamagedInEveryReplicaAreServedAfterAComparison(t *testing.T) {
	const damagedIndex, maxBlockRecordCount = 500, 20
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	c.applyToNodes(c.KillNode, members...)
	for _, nodeID := range members {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.applyToNodes(c.StartNode, members...)
	for _, nodeID := range members {
		c.waitUntil(func() error {
			return checkCondition(strings.Contains(c.readNodeLog(nodeID), "a majority cannot read the same records"),
				"node %d has not compared its unreadable records", nodeID)
		})
	}
	for _, index := range []int{0, damagedIndex - maxBlockRecordCount, damagedIndex + maxBlockRecordCount, damageRecordCount - 1} {
		c.waitForRecord(records, formatRecordKey(index))
	}
}
