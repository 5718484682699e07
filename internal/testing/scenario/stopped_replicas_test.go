package scenario

import "testing"

// In these tests a committed write needs a damaged block, and stops every replica.

func TestStoppedReplicasRestoreABlockFromTheSource(t *testing.T) {
	const damagedIndex = 500
	c, members := startCluster(t), listInitialMembers(destinationGroup)
	records := c.newDamageRecordSet()
	c.completeKeptMove(records.partition)
	c.waitUntilCurrent(destinationGroup)
	pattern := []byte(records.values[formatRecordKey(damagedIndex)][valueBytes/2:][:32])
	records.leaveWritesUnapplied(func() {
		// The source's copy lacks these writes. The last one needs the damaged block.
		records.putRandomRecords(damagedIndex-60, damagedIndex-20, 2)
		records.deleteRecords(damagedIndex-59, damagedIndex-20, 4)
		records.putRandomRecords(damagedIndex, damagedIndex+1, 1)
	}, members...)
	for _, nodeID := range members {
		c.damagePattern(nodeID, pattern)
	}
	c.applyToNodes(c.KillNode, listInitialMembers(sourceGroup)...)
	c.applyToNodes(c.StartNode, members...)
	for _, nodeID := range members {
		c.waitForLogText(nodeID, "applying to the store failed")
	}
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitForRecord(records, formatRecordKey(damagedIndex))
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
}

func TestReplicasThatStopAtDifferentWritesRestoreEachOther(t *testing.T) {
	t.Parallel()
	const firstIndex = 500
	for name, stride := range map[string]int{"adjacent blocks": 17, "distant tables": 400} {
		t.Run(name, func(t *testing.T) {
			c, members := startCluster(t), listInitialMembers(destinationGroup)
			records := c.newDamageRecordSet()
			records.moveAndReleaseSource()
			records.leaveWritesUnapplied(func() {
				for position := range members {
					key := formatRecordKey(firstIndex + position*stride)
					records.putRecord(key, records.values[key])
				}
				// Each log then stores that those writes are committed, and replays them before any election.
				records.putRecord("last", "value")
			}, members...)
			for position, nodeID := range members {
				records.damageRecord(nodeID, firstIndex+position*stride)
			}
			c.applyToNodes(c.StartNode, members...)
			for _, nodeID := range members {
				c.waitForLogText(nodeID, "applying to the store failed")
				c.waitForRestore(nodeID)
			}
			records.checkRecords(destinationGroup)
			c.checkReplicas(records.partition, destinationGroup)
			c.requirePartialRepairs(nil)
		})
	}
}
