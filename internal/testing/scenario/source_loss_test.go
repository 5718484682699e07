package scenario

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/salvage"
)

// A repair empties its replica's change index, so no replica lists the writes of the pause.
func TestCopyRestartsAfterEverySourceDiskIsReplaced(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("p", sourceGroup, partitionBytes)
	id := c.startSlowMove("p", destinationGroup)
	c.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: id, Paused: new(true)})
	c.waitForState(id, statePaused)
	// A destination that is up would receive the changes after each replacement.
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	stopTraffic := c.startTraffic(model)
	for _, nodeID := range listInitialMembers(sourceGroup) {
		c.waitUntil(func() error {
			return checkCondition(c.getReplicaStatus(nodeID).TruncatedIndex > 0, "node %d has not truncated its log",
				nodeID)
		})
	}
	for _, nodeID := range listInitialMembers(sourceGroup) {
		c.applyToNodes(c.destroyNode, nodeID)
		c.applyToNodes(c.StartNode, nodeID)
		c.waitUntilCurrent(sourceGroup)
	}
	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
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
	c.applyToNodes(c.destroyNode, listInitialMembers(sourceGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.rebuildGroup(sourceGroup)
	c.waitForState(id, stateAborted)
	c.waitForCleanUp(destinationGroup, 0)
}

func TestMoveIsCancelledWhileItsSourceIsDown(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("p", sourceGroup, partitionBytes/6)
	id := c.startReadyMove(model.Partition, destinationGroup)
	c.applyToNodes(c.KillNode, listInitialMembers(sourceGroup)...)
	c.waitForProgress(id, "the outage is named", func(progress *bulkmoverpb.MoveProgress) bool {
		return strings.Contains(progress.LimitedBy, "is unavailable")
	})
	c.cancelMove(id)
	c.checkSalvagedCopy(model.Partition)

	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitForCleanUp(destinationGroup, 0)
	c.checkPartition(model, sourceGroup)
	c.runMove(model.Partition, destinationGroup)
	c.checkPartition(model, destinationGroup)
}

func TestCompleteCopyOutlastsRebuildOfItsSource(t *testing.T) {
	c := startCluster(t)
	c.loadPartition("p", sourceGroup, partitionBytes/6)
	id := c.startReadyMove("p", destinationGroup)
	c.applyToNodes(c.destroyNode, listInitialMembers(sourceGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.rebuildGroup(sourceGroup)
	c.waitForState(id, stateAborted)
	time.Sleep(7 * time.Second) // The destination asks the source about the move every 5 s.
	c.checkSalvagedCopy("p")

	_, err := c.admin.DropPartition(c.newContext(), &bulkmoverpb.PartitionRequest{Name: "p"})
	c.requireNoError(err)
	c.waitForCleanUp(destinationGroup, 0)
}

// checkSalvagedCopy requires that the destination's leader, which it restarts, can export every record of a cancelled
// move.
func (c *testCluster) checkSalvagedCopy(name string) {
	c.t.Helper()
	leader := c.getLeader(destinationGroup)
	c.applyToNodes(c.KillNode, leader)
	directory, err := salvage.Open(c.getNode(leader).DataDirectory, c.t.TempDir())
	c.requireNoError(err)
	listed := directory.ListPartitions()
	if len(listed) != 1 || listed[0].Name != name || !listed[0].IsRevoked || listed[0].InCutover ||
		listed[0].KeptMoveID != 0 || listed[0].IsPartlyReversed {
		c.t.Fatalf("node %d holds %+v; expected only the revoked copy of %q", leader, listed, name)
	}
	c.requireNoError(directory.ReadPartition(c.newContext(), listed[0], func(view *partition.View) error {
		state := view.GetState()
		return checkCondition(state.Summary.KeyCount > 0 && state.Summary.HasSameRecords(state.Move.ExporterSummary),
			"the copy is {%v}", state)
	}))
	c.requireNoError(directory.Close())
	c.applyToNodes(c.StartNode, leader)
}
