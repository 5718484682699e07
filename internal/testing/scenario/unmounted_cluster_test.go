package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// rebootWithOtherVolumes is swapVolumes across a restart of the hosts.
func (c *testCluster) rebootWithOtherVolumes(groups ...uint64) {
	c.t.Helper()
	c.rebootAndSwapVolumes(c.StartNode, groups...)
}

// rebootAsNewCluster is rebootWithOtherVolumes for nodes whose environment still has the permit of their first start.
func (c *testCluster) rebootAsNewCluster(groups ...uint64) {
	c.t.Helper()
	c.rebootAndSwapVolumes(func(id uint64) error { return c.StartNodeWithVariables(id, "BULKMOVER_NEW_CLUSTER=1") }, groups...)
}

func (c *testCluster) rebootAndSwapVolumes(startNode func(id uint64) error, groups ...uint64) {
	c.t.Helper()
	var ids []uint64
	for _, group := range groups {
		ids = append(ids, listInitialMembers(group)...)
	}
	c.applyToNodes(c.KillNode, ids...)
	c.applyToNodes(c.rebootHost, ids...)
	c.applyToNodes(c.swapDataDirectory, ids...)
	c.applyToNodes(startNode, ids...)
}

func TestClusterWithoutItsVolumesDeniesAndAcceptsNothing(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.rebootWithOtherVolumes(allGroups...)
	const expectedText = "has no permit for a new cluster"
	c.waitForConflict(expectedText)
	for _, id := range listInitialMembers(sourceGroup) {
		c.waitForLogText(id, expectedText)
	}
	for _, command := range []string{
		"get resident key", "put resident key other", "partition show resident", "partition create resident --group 1", "partition list",
		"move status 1", "get resident key", // The last ones follow any wait for announcements, which lasts 4.5 s.
	} {
		c.requireCommandFailure("still unavailable", "%s --retry-timeout 1s", command)
	}
	c.requireNoLog(slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))...)

	c.rebootWithOtherVolumes(allGroups...)
	records.checkRecords(sourceGroup)
}

// A move needs no control group, so a destination that has formed under an empty one would take it, and the source's copy would be deleted.
func TestRunningMoveDoesNotEnterAGroupOfAnEmptyControlGroup(t *testing.T) {
	t.Parallel()
	for name, formEmptyGroups := range map[string]func(*testCluster){
		"the source is cut off": func(c *testCluster) {
			otherIDs := slices.Concat(listInitialMembers(controlGroup), listInitialMembers(destinationGroup))
			c.setFaults(faultinject.Faults{BlockOutbound: otherIDs}, listInitialMembers(sourceGroup)...)
			c.rebootAsNewCluster(controlGroup, destinationGroup)
		},
		"the source gets its volumes first": func(c *testCluster) {
			c.rebootAsNewCluster(allGroups...)
			c.waitUntil(func() error { return c.tryCommand("partition create other --group %d", sourceGroup) })
			c.waitUntil(func() error {
				return checkCondition(c.getGroupStatus(destinationGroup).Inventory.Registry != nil, "the destination has no registry")
			})
			c.rebootWithOtherVolumes(sourceGroup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			records := c.newRecordSet("moved", sourceGroup)
			records.putRecord("key", "value")
			id := c.startBlockedMove(records.partition)
			formEmptyGroups(c)
			c.waitUntilCurrent(destinationGroup)
			c.waitUntilCurrent(sourceGroup)

			c.setFaults(faultinject.Faults{}, listInitialMembers(sourceGroup)...)
			for deadline := time.Now().Add(silenceDuration); time.Now().Before(deadline); time.Sleep(pollInterval) {
				if inventory := c.getGroupStatus(destinationGroup).Inventory; inventory.StoreCount > 0 {
					t.Fatalf("the group without its volumes has accepted the move: %v", inventory)
				}
			}
			c.rebootWithOtherVolumes(controlGroup, destinationGroup)
			c.waitForCompletion(id)
			records.checkRecords(destinationGroup)
		})
	}
}

// startBlockedMove returns once the source has a move to the destination group, which it cannot reach.
func (c *testCluster) startBlockedMove(partition string) uint64 {
	c.t.Helper()
	c.setFaults(faultinject.Faults{BlockOutbound: listInitialMembers(destinationGroup)}, listInitialMembers(sourceGroup)...)
	id := c.startMove(partition, destinationGroup, nil)
	c.waitUntil(func() error {
		status, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup))).GetGroupStatus(c.newContext(),
			&clusterpb.GetGroupStatusRequest{ListsOwnedPartitions: true})
		return checkCondition(slices.Contains(status.GetInventory().GetOutgoingMoveIds(), id), "the source lacks move %d (error: %v)", id, err)
	})
	return id
}

// A cluster that starts with a permit and without any volume is a new one, and is finalized. The control group then gets its volumes back first.
func TestGroupsOfAnEmptyControlGroupDoNotReplaceTheRecordedOnes(t *testing.T) {
	c := startUnfinalizedCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.waitUntilRecorded(slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))...)
	c.waitUntilStored()

	c.rebootAsNewCluster(allGroups...)
	for _, name := range []string{"a", "b", "c"} {
		c.waitUntil(func() error { return c.tryCommand("partition create %s --group %d", name, sourceGroup) })
	}
	c.rebootWithOtherVolumes(controlGroup)
	c.waitForConflict("group 1 has formed from empty data directories under another control group")
	c.requireCommandFailure("under another control group", "group rebuild %d --yes", sourceGroup)

	c.rebootWithOtherVolumes(sourceGroup, destinationGroup)
	records.checkRecords(sourceGroup)
	c.runMove(records.partition, destinationGroup)
	if status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{}); status.GetMaxClusterVersion() == status.GetClusterVersion() {
		t.Errorf("the cluster has version %d without a finalization (error: %v)", status.GetClusterVersion(), err)
	}
}

// Nodes of the previous release form a group from empty disks by themselves.
func TestGroupOfThePreviousReleaseWithoutItsVolumesIsNotAccepted(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	testslot.Acquire(t)
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	c.switchBinary(c.TerminateNode, binaryPath, listInitialMembers(controlGroup)...)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.waitUntilRecorded(listInitialMembers(sourceGroup)...)

	c.rebootWithOtherVolumes(sourceGroup)
	c.waitForConflict("group rebuild")
	c.rebootWithOtherVolumes(sourceGroup)
	records.checkRecords(sourceGroup)

	c.rebootWithOtherVolumes(sourceGroup)
	c.rebuildGroup(sourceGroup)
	c.newRecordSet("later", sourceGroup).putRecord("key", "value")
}
