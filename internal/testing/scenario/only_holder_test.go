package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// This is why the log is not truncated while one replica holds a written partition.
func TestWriteSurvivesTheLossOfItsPartitionsOnlyCurrentCopy(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moved", sourceGroup)
	records.putRecord("key", "value")
	id := c.startMove(records.partition, destinationGroup, &bulkmoverpb.MoveOptions{Paused: true, HoldCutover: true})
	laggingID := c.getFollower(destinationGroup)
	absentID, holderID := listPeers(laggingID)[0], listPeers(laggingID)[1]
	unblock := c.blockStaging(laggingID, id)
	c.runCommand("move resume %d", id)
	c.finishMove(id)
	c.applyToNodes(c.KillNode, absentID)
	records.putRecord("key", "in one store")
	c.loadPartition("other", destinationGroup, 4*logRetentionBytes)

	c.applyToNodes(c.destroyNode, holderID)
	c.applyToNodes(c.StartNode, absentID)
	unblock()
	records.checkRecords(destinationGroup)
}
