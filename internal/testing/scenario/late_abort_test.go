package scenario

import (
	"testing"
	"time"
)

// The partition has moved on when the abort arrives, and its owner is down, so the aborted copy can be the last one.
func TestLateAbortKeepsItsCopyUntilTheOwnerServes(t *testing.T) {
	c := startCluster(t)
	ownerGroup, err := c.StartGroup()
	c.requireNoError(err)
	c.waitUntil(func() error { return c.tryCommand("partition create other --group %d", ownerGroup) })
	records := c.newRecordSet("moved", sourceGroup)
	records.putRecord("key", "value")
	id := c.startReadyMove(records.partition, destinationGroup)
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	c.cancelMove(id)
	c.runMove(records.partition, ownerGroup)
	c.applyToNodes(c.KillNode, listInitialMembers(ownerGroup)...)

	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	c.finishMoveWithoutControl(id) // It returns once the source has delivered the abort.
	for deadline := time.Now().Add(silenceDuration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if inventory := c.getGroupStatus(destinationGroup).Inventory; inventory.IncomingMoveIds[records.partition] != id {
			t.Fatalf("the destination has deleted its copy: %v", inventory)
		}
	}
	c.applyToNodes(c.StartNode, listInitialMembers(ownerGroup)...)
	c.waitForCleanUp(destinationGroup, 0)
	records.checkScan()
}
