package scenario

import "testing"

// rebootDuringReadyMove kills one source node of a new move, and reboots another, which then waits.
func (c *testCluster) rebootDuringReadyMove(records *recordSet) (moveID, absentNodeID uint64) {
	nodes := listInitialMembers(sourceGroup)
	records.putRecord("key", "value")
	moveID = c.startReadyMove(records.partition, destinationGroup)
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.KillNode, nodes[:2]...)
	c.applyToNodes(c.rebootHost, nodes[1])
	c.applyToNodes(c.StartNode, nodes[1])
	c.waitUntilFenced("accept-restore", nodes[1])
	return moveID, nodes[0]
}

func TestMoveSurvivesRebootIfTheAbsentSourceNodeReturns(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moved", sourceGroup)
	id, absentNodeID := c.rebootDuringReadyMove(records)
	c.applyToNodes(c.StartNode, absentNodeID)
	c.finishMove(id)
	records.checkRecords(destinationGroup)
}

func TestMoveSurvivesAcceptedRebootOfItsSource(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moved", sourceGroup)
	id, _ := c.rebootDuringReadyMove(records)
	c.acceptSourceRestore()
	records.checkRecords(sourceGroup)
	records.putRecord("later", "value")
	c.finishMove(id)
	records.checkRecords(destinationGroup)
}

func TestAcceptedSourceServesWhileTheDestinationOfItsMoveIsDown(t *testing.T) {
	c := startCluster(t)
	moved, resident := c.newRecordSet("moved", sourceGroup), c.newRecordSet("resident", sourceGroup)
	id, absentNodeID := c.rebootDuringReadyMove(moved)
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	c.acceptSourceRestore()
	resident.putRecord("key", "value")
	resident.checkRecords(sourceGroup)
	c.requireSilence(moved.partition, listPeers(absentNodeID)...)

	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	moved.putRecord("later", "value")
	c.finishMove(id)
	moved.checkRecords(destinationGroup)
}
