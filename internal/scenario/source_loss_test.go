package scenario

import (
	"strconv"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// A repair empties its replica's change index, so no replica lists the writes of the pause.
func TestCopyRestartsAfterEverySourceDiskIsReplaced(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("p", sourceGroup, partitionBytes)
	id := c.startSlowMove("p", destinationGroup)
	c.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: id, Paused: new(true)})
	c.waitForState(id, statePaused)
	stopTraffic := c.startTraffic(model)
	for _, nodeID := range listFounders(sourceGroup) {
		c.waitUntil(func() error {
			return checkCondition(c.getReplicaStatus(nodeID).TruncatedIndex > 0, "node %d has not truncated its log", nodeID)
		})
	}
	for _, nodeID := range listFounders(sourceGroup) {
		c.applyToNodes(c.destroyNode, nodeID)
		c.applyToNodes(c.StartNode, nodeID)
		c.waitUntilCurrent(sourceGroup)
	}
	c.finishMove(id)
	stopTraffic()
	c.checkModel(model, destinationGroup)
	c.checkReplicas("p", destinationGroup)
	c.waitForCleanUp(destinationGroup, 1)
	if stores := c.listFiles(c.getLeader(destinationGroup), "stores/"+strconv.FormatUint(id, 10)); len(stores) > 0 {
		t.Errorf("the move completed in its first store %v; expected a restart", stores)
	}
	c.runMove("p", sourceGroup)
	c.checkModel(model, sourceGroup)
	c.waitForCleanUp(destinationGroup, 0)
}

func TestDestinationDeletesItsCopyAfterTheSourceIsRebuilt(t *testing.T) {
	c := startCluster(t)
	c.loadPartition("p", sourceGroup, partitionBytes)
	id := c.startSlowMove("p", destinationGroup)
	c.applyToNodes(c.destroyNode, listFounders(sourceGroup)...)
	c.applyToNodes(c.StartNode, listFounders(sourceGroup)...)
	c.waitForState(id, stateAborted)
	c.waitForCleanUp(destinationGroup, 0)
}
