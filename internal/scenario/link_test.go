package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestMoveNeedsNoConnectionToANodesOwnAddress(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes/24)
	for _, node := range c.GetNodes() {
		c.isolateNode(node.ID, []uint64{node.ID})
	}
	c.runMove(model.Partition, destinationGroup)
	c.checkPartition(model, destinationGroup)
}

func TestMoveIsCancelledWhileControlCannotReachTheSourceLeader(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes/24)
	id := c.startReadyMove(model.Partition, destinationGroup)
	sourceLeader := c.getLeader(sourceGroup)
	c.isolateNode(sourceLeader, listFounders(controlGroup))
	c.cancelMove(id)
	c.waitForState(id, bulkmoverpb.MoveState_MOVE_STATE_ABORTED)
	c.checkModel(model, sourceGroup)
	if c.getFaultStatus(sourceLeader).StalledTransferCount == 0 {
		t.Error("the blocked link stalled no call")
	}
}
