package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// windowBytes allows each file 5% above the chunk size for its last record and its index.
const windowBytes = transfer.WindowChunks * chunkBytes * 105 / 100

// uncommittedBytes is the same for the eight chunks that can be uncommitted.
const uncommittedBytes = 8 * chunkBytes * 105 / 100

func TestLeaderKillResendsAtMostOneWindow(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]uint64{"source": sourceGroup, "destination": destinationGroup} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			// The move into the source group measures the bytes of a move without a fault.
			// Small records keep the change batches in the log, so that only chunks count as received.
			model := c.loadShapedPartition("moving", destinationGroup, workload.ShapeEdges, 2*partitionBytes)
			c.runMove(model.Partition, sourceGroup)
			c.waitForCleanUp(destinationGroup, 0)
			baselineBytes := c.getReceivedBytes(c.getLeader(sourceGroup))

			stopTraffic := c.startTraffic(model)
			id := c.startSlowMove(model.Partition, destinationGroup)
			c.waitForCopiedBytes(id, partitionBytes/2)
			if copiedBytes := baselineBytes / 4; copiedBytes < windowBytes*3/2 {
				t.Fatalf("resending all %d copied bytes would hardly exceed the window of %d", copiedBytes, windowBytes)
			}
			leader, observer := c.getLeader(group), c.getFollower(destinationGroup)
			// Slow destination disks fill the window once the rate limit is lifted.
			c.setFaults(faultinject.Faults{DiskBytesPerSecond: 1 << 20}, listInitialMembers(destinationGroup)...)
			c.releaseMove(id)
			c.waitUntil(func() error {
				downloads := c.listFiles(observer, "staging/*/*.partial")
				return checkCondition(len(downloads) >= 2, "node %d is downloading %d files", observer, len(downloads))
			})
			c.applyToNodes(c.KillNode, leader)
			if receivedBytes := c.getReceivedBytes(observer); receivedBytes >= baselineBytes {
				t.Fatalf("the kill came after the copy: %d of %d bytes were received", receivedBytes, baselineBytes)
			}
			c.setFaults(faultinject.Faults{}, listInitialMembers(destinationGroup)...)
			c.waitForCompletion(id)
			stopTraffic()

			var receivedBytesByNode []uint64
			for _, node := range slices.DeleteFunc(listInitialMembers(destinationGroup),
				func(id uint64) bool { return id == leader }) {
				receivedBytes := c.getReceivedBytes(node)
				receivedBytesByNode = append(receivedBytesByNode, receivedBytes)
				t.Logf("node %d received %d bytes, %.1f chunks more than without a fault",
					node, receivedBytes, (float64(receivedBytes)-float64(baselineBytes))/chunkBytes)
				if receivedBytes > baselineBytes+windowBytes {
					t.Errorf("node %d received %d bytes; the limit is %d and a window of %d",
						node, receivedBytes, baselineBytes, windowBytes)
				}
			}
			// A majority held every committed chunk at the kill, and one of its nodes has survived.
			if leastBytes := slices.Min(receivedBytesByNode); leastBytes > baselineBytes+uncommittedBytes {
				t.Errorf("each node received at least %d bytes; the limit is %d and %d of uncommitted chunks",
					leastBytes, baselineBytes, uncommittedBytes)
			}
			c.applyToNodes(c.StartNode, leader)
			c.checkPartition(model, destinationGroup)
		})
	}
}

func TestMoveCompletesThroughRepeatedLeaderKills(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	id := c.startMove(model.Partition, destinationGroup,
		&bulkmoverpb.MoveOptions{MaxRate: partitionBytes / 8, HoldCutover: true})
	const killCount = 5
	for step := uint64(1); step <= killCount; step++ {
		c.waitForCopiedBytes(id, step*partitionBytes/(killCount+2))
		leader := c.getLeader(sourceGroup)
		c.applyToNodes(c.KillNode, leader)
		c.applyToNodes(c.StartNode, leader)
	}
	c.finishMove(id)
	stopTraffic()
	c.checkPartition(model, destinationGroup)
	if receivedBytes, limit := c.getReceivedBytes(c.getLeader(destinationGroup)),
		uint64(partitionBytes*11/10+killCount*windowBytes); receivedBytes > limit {
		t.Errorf("the destination's leader received %d bytes; the limit is %d", receivedBytes, limit)
	}
}

func TestMovesInEveryStateSurviveRestartOfAllNodes(t *testing.T) {
	c := startCluster(t, "--max-moves-per-group", "8")
	models := map[string]*workload.Model{}
	for _, name := range []string{"copying", "paused", "ready", "retained", "cancelled"} {
		models[name] = c.loadPartition(name, sourceGroup, partitionBytes/3)
	}
	retained := c.startMove("retained", destinationGroup,
		&bulkmoverpb.MoveOptions{KeepSourceMs: uint64(time.Hour.Milliseconds())})
	c.waitForCompletion(retained)
	ready, paused := c.startReadyMove("ready", destinationGroup), c.startSlowMove("paused", destinationGroup)
	c.runCommand("move pause %d", paused)
	cancelled, copying := c.startSlowMove("cancelled", destinationGroup), c.startSlowMove("copying", destinationGroup)
	// The source decides the abort while the destination cannot learn of it.
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	c.cancelMove(cancelled)
	c.applyToNodes(c.KillNode, slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup))...)
	for _, node := range c.GetNodes() {
		c.applyToNodes(c.StartNode, node.ID)
	}

	c.waitForState(ready, stateReady)
	c.waitForState(paused, statePaused)
	c.waitForState(cancelled, stateAborted)
	if progress := c.waitForState(retained, stateCompleted); !progress.SourceRetained {
		t.Errorf("the source copy of move %d was released: %v", retained, progress)
	}
	for _, id := range []uint64{copying, paused, ready} {
		c.finishMove(id)
	}
	c.checkPartition(models["cancelled"], sourceGroup)
	delete(models, "cancelled")
	for _, model := range models {
		c.checkPartition(model, destinationGroup)
	}
	c.waitForCleanUp(sourceGroup, 2)
	c.waitForCleanUp(destinationGroup, 4)
}

func TestResumedStaleMoverHasNoEffect(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	c.setFaults(faultinject.Faults{DiskBytesPerSecond: 2 << 20}, listInitialMembers(destinationGroup)...)
	id := c.startMove(model.Partition, destinationGroup, &bulkmoverpb.MoveOptions{HoldCutover: true})
	c.waitForCopiedBytes(id, partitionBytes/8)
	staleLeader := c.getLeader(sourceGroup)
	c.applyToNodes(c.PauseNode, staleLeader)
	c.setFaults(faultinject.Faults{}, listInitialMembers(destinationGroup)...)
	c.cancelMove(id)
	c.runMove(model.Partition, destinationGroup)

	// Cut off from its own group, the stale mover runs until its node steps down.
	c.isolateNode(staleLeader, listPeers(staleLeader))
	c.applyToNodes(c.ResumeNode, staleLeader)
	c.waitUntil(func() error {
		return checkCondition(c.getReplicaStatus(staleLeader).LeaderNodeId != staleLeader, "node %d still leads",
			staleLeader)
	})
	c.setFaults(faultinject.Faults{}, staleLeader)
	stopTraffic()
	c.checkPartition(model, destinationGroup)
	c.waitForCleanUp(sourceGroup, 0)
	c.waitForCleanUp(destinationGroup, 1)
}

func TestCancelledMovesLeaveNoFiles(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	nodes := slices.Concat(listInitialMembers(destinationGroup), listInitialMembers(sourceGroup))
	for _, node := range nodes {
		id := c.startSlowMove(model.Partition, destinationGroup)
		c.applyToNodes(c.KillNode, node)
		c.cancelMove(id)
		c.applyToNodes(c.StartNode, node)
	}
	stopTraffic()
	c.checkPartition(model, sourceGroup)
	c.waitForCleanUp(destinationGroup, 0)
	c.waitForCleanUp(sourceGroup, 1)
}

func TestAcknowledgedMoveSurvivesLossOfSourceAndOneReplica(t *testing.T) {
	t.Parallel()
	for index, role := range []string{"leader", "follower"} {
		t.Run("destroyed "+role, func(t *testing.T) {
			c := startCluster(t)
			model := c.loadPartition("moving", sourceGroup, partitionBytes)
			stopTraffic := c.startTraffic(model)
			id := c.startReadyMove(model.Partition, destinationGroup)
			destroyed := []uint64{c.getLeader(destinationGroup), c.getFollower(destinationGroup)}[index]
			c.finishMove(id)
			c.applyToNodes(c.KillNode, listPeers(destroyed)...)
			c.applyToNodes(c.destroyNode, append(listInitialMembers(sourceGroup), destroyed)...)

			c.applyToNodes(c.StartNode, listPeers(destroyed)...)
			stopTraffic()
			c.checkModel(model, destinationGroup)
			c.applyToNodes(c.StartNode, destroyed)
			c.checkReplicas(model.Partition, destinationGroup)
		})
	}
}

// Both groups keep their leaders, so no election replaces the link that the mover needs.
func TestMoveCompletesWhileLeadersCannotReachEachOther(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes/3)
	id := c.startReadyMove(model.Partition, destinationGroup)
	stopTraffic := c.startTraffic(model)
	destinationLeader := c.getLeader(destinationGroup)
	c.isolateNode(destinationLeader, []uint64{c.getLeader(sourceGroup)})
	c.finishMove(id)
	c.checkWriteGap("no link between the leaders", stopTraffic())
	c.checkModel(model, destinationGroup)
	if c.getFaultStatus(destinationLeader).StalledTransferCount == 0 {
		t.Errorf("no transfer of node %d was blocked", destinationLeader)
	}
}
