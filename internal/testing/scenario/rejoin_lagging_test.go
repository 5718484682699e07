package scenario

import (
	"context"
	"slices"
	"testing"
)

// The two voters lag until they have the block, and its only intact copy is on a node that exports nothing while it
// is fenced.
func TestOldDiskRejoinsWhileItsPeersWaitForItsBlock(t *testing.T) {
	const damagedIndex = 500
	c := startCluster(t)
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	oldNodeID, damagedNodeIDs, key := members[0], members[1:], formatRecordKey(damagedIndex)
	restoreDisk := c.backUpDisk(oldNodeID)
	c.newRecordSet("later", destinationGroup).putRecord("key", "value")
	c.checkReplicas("later", destinationGroup)
	c.waitUntilPeersRecordLog(oldNodeID)

	c.applyToNodes(c.KillNode, members...)
	restoreDisk()
	for _, nodeID := range damagedNodeIDs {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.applyToNodes(c.StartNode, damagedNodeIDs...)
	// A write reads the value that it replaces, so no voter can apply this one.
	c.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), statusTimeout)
		defer cancel()
		err := c.client.Put(ctx, records.partition, []byte(key), []byte(records.values[key]))
		isLagging := func(nodeID uint64) bool { return len(c.getReplicaStatus(nodeID).LaggingStoreIds) > 0 }
		return checkCondition(slices.ContainsFunc(damagedNodeIDs, isLagging), "no voter lags after a write with result %v", err)
	})
	c.applyToNodes(c.StartNode, oldNodeID)

	c.waitForRecord(records, key)
	c.waitUntilCurrent(destinationGroup)
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
}
