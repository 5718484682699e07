package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

var allGroups = []uint64{destinationGroup, sourceGroup, controlGroup}

// runDuringMove calls operate while a partition moves and both data groups serve traffic, and then
// completes the move and checks both partitions.
func (c *testCluster) runDuringMove(operate func()) {
	c.t.Helper()
	model, resident := c.loadPartition("moving", sourceGroup, partitionBytes), c.loadPartition("resident",
		destinationGroup, partitionBytes/6)
	stopTraffic, stopResidentTraffic := c.startTraffic(model), c.startTraffic(resident)
	id := c.startSlowMove(model.Partition, destinationGroup)
	operate()
	c.finishMove(id)
	c.checkWriteGap("moving partition", stopTraffic())
	c.checkWriteGap("resident partition", stopResidentTraffic())
	c.checkPartition(model, destinationGroup)
	c.checkPartition(resident, destinationGroup)
}

func (c *testCluster) waitUntilRemoved(group, id uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		nodes := c.getGroupStatus(group).Nodes
		return checkCondition(!slices.ContainsFunc(nodes,
			func(node *bulkmoverpb.NodeStatus) bool { return node.Id == id }), "group %d has nodes %v", group, nodes)
	})
}

// replaceNode returns once a new node has taken the place of oldID.
func (c *testCluster) replaceNode(group, oldID uint64) (newID uint64) {
	c.t.Helper()
	added, err := c.AddNode(group)
	c.requireNoError(err)
	c.allowedExits.Store(oldID, true)
	c.runCommand("node replace %d --with %d=%s", oldID, added.ID, added.Address)
	c.waitUntilRemoved(group, oldID)
	c.waitUntilExited(oldID)
	c.waitUntilCurrent(group)
	return added.ID
}

func TestLeaderAndDeadNodeAreReplacedDuringMove(t *testing.T) {
	t.Parallel()
	for _, group := range allGroups {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) {
			c := startCluster(t)
			c.runDuringMove(func() {
				leader := c.getLeader(group)
				c.replaceNode(group, leader)
				dead := listPeers(leader)[0]
				c.applyToNodes(c.destroyNode, dead)
				c.runCommand("leader transfer %d --to %d", group, c.replaceNode(group, dead))
			})
		})
	}
}

func TestMoveCompletesAfterEveryDataNodeIsReplaced(t *testing.T) {
	c := startCluster(t)
	c.runDuringMove(func() {
		for _, id := range slices.Concat(listInitialMembers(destinationGroup), listInitialMembers(sourceGroup)) {
			c.replaceNode(c.getNode(id).Group, id)
		}
	})
}

func TestLeadersAreRemovedDuringMove(t *testing.T) {
	c := startCluster(t)
	c.runDuringMove(func() {
		for _, group := range allGroups {
			leader := c.getLeader(group)
			c.allowedExits.Store(leader, true)
			c.runCommand("node remove %d", leader)
			c.waitUntilRemoved(group, leader)
			c.waitUntilExited(leader)
		}
	})
}

func TestLeadershipIsTransferredDuringMove(t *testing.T) {
	c := startCluster(t)
	c.runDuringMove(func() {
		for _, group := range allGroups {
			for _, id := range listInitialMembers(group) {
				c.runCommand("leader transfer %d --to %d", group, id)
				if leader := c.getLeader(group); leader != id {
					t.Errorf("node %d leads group %d; expected node %d", leader, group, id)
				}
			}
		}
	})
}

func TestRollingRestartHandsOverLeadership(t *testing.T) {
	c := startCluster(t)
	c.runDuringMove(func() {
		for _, group := range allGroups {
			for range listInitialMembers(group) {
				leader := c.getLeader(group)
				c.applyToNodes(c.TerminateNode, leader)
				// Only a handover lets the former leader itself log its successor.
				lines := strings.Split(c.readNodeLog(leader), `msg="leader changed"`)
				if last := lines[len(lines)-1]; strings.Contains(last, fmt.Sprintf("leader=%d ", leader)) ||
					strings.Contains(last, "leader=0 ") {
					t.Errorf("node %d stopped without a successor: %s", leader, last)
				}
				c.applyToNodes(c.StartNode, leader)
				c.waitUntilCurrent(group)
			}
		}
	})
}

func TestGroupAddedDuringMoveReceivesPartition(t *testing.T) {
	c := startCluster(t)
	c.runDuringMove(func() {
		group, err := c.StartGroup()
		c.requireNoError(err)
		var peers []string
		for _, id := range listInitialMembers(group) {
			peers = append(peers, fmt.Sprintf("%d=%s", id, c.getNode(id).Address))
		}
		c.waitUntilCurrent(group)
		c.runCommand("group add %d --peers %s", group, strings.Join(peers, ","))
		model := c.loadPartition("second", sourceGroup, partitionBytes/6)
		c.runMove(model.Partition, group)
		c.checkPartition(model, group)
	})
}

func TestTrafficAndMoveContinueWithoutControlGroup(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	id := c.startMove(model.Partition, destinationGroup, &bulkmoverpb.MoveOptions{MaxRate: partitionBytes / 5})
	c.waitForCopiedBytes(id, chunkBytes)
	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
	checkActivated := func() error {
		leader := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(destinationGroup)))
		report, err := leader.WatchStore(c.newContext(), &clusterpb.WatchStoreRequest{Partition: model.Partition})
		return checkCondition(report.GetPartition().GetState() == catalog.Serving,
			"the destination has record %v (error: %v)", report.GetPartition(), err)
	}
	if checkActivated() == nil {
		t.Fatal("the move ended before the control group was killed")
	}
	// The next source leader resumes the move without the control group.
	leader := c.getLeader(sourceGroup)
	c.applyToNodes(c.KillNode, leader)
	c.applyToNodes(c.StartNode, leader)
	c.waitUntil(checkActivated)
	c.waitForCleanUp(sourceGroup, 0)
	c.checkWriteGap("control group down", stopTraffic())
	_, err := model.Verify(t.Context(), c.client)
	c.requireNoError(err)

	c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)...)
	c.waitForCompletion(id)
	c.checkPartition(model, destinationGroup)
}

func TestTwoGroupsSwapPartitions(t *testing.T) {
	c := startCluster(t, "--max-moves-per-group", "1")
	owners := map[*workload.Model]uint64{}
	var stopFunctions []func()
	for index, group := range []uint64{sourceGroup, destinationGroup, sourceGroup, destinationGroup} {
		model := c.loadPartition(fmt.Sprint("swapped ", index), group, partitionBytes/3)
		stopTraffic := c.startTraffic(model)
		stopFunctions = append(stopFunctions, func() { c.checkWriteGap(model.Partition, stopTraffic()) })
		owners[model] = sourceGroup + destinationGroup - group
	}
	var ids []uint64
	for model, group := range owners {
		ids = append(ids, c.startMove(model.Partition, group, nil))
	}
	for _, id := range ids {
		c.waitForCompletion(id)
	}
	for _, stopTraffic := range stopFunctions {
		stopTraffic()
	}
	for model, group := range owners {
		c.checkPartition(model, group)
	}
	c.waitForCleanUp(sourceGroup, 2)
	c.waitForCleanUp(destinationGroup, 2)
	// Idle groups drain their staging areas.
	for _, id := range slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup)) {
		c.waitUntil(func() error {
			staged := c.listFiles(id, "staging/*/*")
			return checkCondition(len(staged) == 0, "node %d has %d staged files", id, len(staged))
		})
	}
}
