package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

func TestGroupCutOffFromControlIsNotReportedAsDown(t *testing.T) {
	c := startCluster(t)
	for _, nodeID := range listInitialMembers(sourceGroup) {
		c.isolateNode(nodeID, listInitialMembers(controlGroup))
	}
	isDown := func(node *bulkmoverpb.NodeStatus) bool { return node.FormatHealth() == "down" }
	c.waitUntil(func() error {
		status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{})
		if err != nil {
			return err
		}
		group := status.Groups[sourceGroup]
		return checkCondition(!slices.ContainsFunc(group.Nodes, isDown) &&
			strings.Contains(fmt.Sprint(group.Conflicts), "the control leader does not"), "the status is %v", group)
	})
}

func TestGroupIsRebuiltAfterEmptyNodesHaveRunBesideItsSurvivor(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	for _, survivorID := range []uint64{nodes[0], nodes[2]} {
		c.waitUntilCurrent(sourceGroup)
		c.applyToNodes(c.destroyNode, listPeers(survivorID)...)
		c.applyToNodes(c.StartNode, listPeers(survivorID)...)
		for _, id := range listPeers(survivorID) {
			c.waitUntil(func() error {
				return checkCondition(len(c.getReplicaStatus(id).InitialMembers) > 0, "node %d does not know the group", id)
			})
		}
		c.requireNoError(errors.Join(c.destroyNode(survivorID), c.StartNode(survivorID)))
		c.rebuildGroup(sourceGroup)
		c.waitUntilCurrent(sourceGroup)
		c.runCommand("partition drop %s --yes", records.partition)
		records = c.newRecordSet(records.partition, sourceGroup)
		records.putRecord("key", "value")
	}
}

func TestPlanRefusesAPartitionThatMovedAwayAndBack(t *testing.T) {
	c := startCluster(t)
	for _, name := range []string{"first", "second"} {
		c.newRecordSet(name, sourceGroup).putRandomRecords(0, 100, 1)
	}
	path := filepath.Join(t.TempDir(), "plan.json")
	var plan *rebalance.Plan
	c.waitUntil(func() error {
		c.runCommand("rebalance plan --by size --window 1s --output %s", path)
		file, err := os.Open(path)
		c.requireNoError(err)
		plan, err = rebalance.ReadPlan(file)
		c.requireNoError(errors.Join(err, file.Close(), os.Remove(path)))
		return checkCondition(len(plan.Moves) == 1, "the plan is %+v", plan)
	})
	c.runMove(plan.Moves[0].Partition, destinationGroup)
	c.runMove(plan.Moves[0].Partition, sourceGroup)
	if _, err := plan.Start(c.newContext(), c.admin, nil); err == nil || !strings.Contains(err.Error(), "moved away and back") {
		t.Fatalf("the stale plan ended with %v", err)
	}
}
