package scenario

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/previousrelease"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// startUnfinalizedCluster returns a cluster of cluster version 4 whose nodes all run the present binary.
func startUnfinalizedCluster(t *testing.T) *testCluster {
	return startUnfinalizedClusterOf(t, previousrelease.Third)
}

// runForEachRelease runs check as a parallel subtest for each release that upgrades node by node.
func runForEachRelease(t *testing.T, check func(t *testing.T, release previousrelease.Release)) {
	t.Parallel()
	for _, release := range previousrelease.All {
		t.Run(release.Commit, func(t *testing.T) { check(t, release) })
	}
}

func startUnfinalizedClusterOf(t *testing.T, release previousrelease.Release) *testCluster {
	previousBinary := getReleaseBinary(t, release)
	t.Parallel()
	testslot.Acquire(t)
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	c.switchBinary(c.KillNode, binaryPath, slices.Concat(listNodesAt(0), listNodesAt(1), listNodesAt(2))...)
	return c
}

func TestDisksFromBeforeTheFinalizationGetItsVersion(t *testing.T) {
	c := startUnfinalizedCluster(t)
	moved, resident := c.newRecordSet("moved", sourceGroup), c.newRecordSet("resident", sourceGroup)
	moved.putRecord("key", "old")
	resident.putRecord("key", "old")
	restoreSource := c.backUpGroup(sourceGroup)
	c.runMove(moved.partition, destinationGroup)
	moved.putRecord("key", "new")
	restoreControl := c.backUpGroup(controlGroup)
	c.waitUntil(func() error { return c.tryCommand("cluster finalize-upgrade") })

	restoreControl()
	restoreSource()
	restoredIDs := slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup))
	c.applyToNodes(c.StartNode, restoredIDs...)
	c.waitUntil(func() error { return c.tryCommand("group accept-restore 0 --yes") })
	c.waitUntilFenced("old", listInitialMembers(sourceGroup)...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	c.waitForClusterVersion(clusterpb.MaxClusterVersion, allGroups...)
	resident.checkRecords(sourceGroup)
	moved.checkRecords(destinationGroup)
	c.runCommand("partition discard-copy %s --group %d --yes", moved.partition, sourceGroup)
	c.waitForCleanUp(sourceGroup, 1)
}

// The control group has decided, and its leader dies before any poll has raised a data group. One of those is then rebuilt.
func TestFinalizationOutlastsItsControlLeaderAndARebuild(t *testing.T) {
	c := startUnfinalizedCluster(t)
	records, controlIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(controlGroup)
	records.putRecord("key", "value")
	c.waitUntilRecorded(listInitialMembers(destinationGroup)...)
	c.setFaults(faultinject.Faults{BlockOutbound: slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))}, controlIDs...)
	c.waitUntil(func() error {
		_, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(controlGroup))).Propose(c.newContext(), clusterpb.NewSetClusterVersion(clusterpb.MaxClusterVersion))
		return err
	})
	c.waitForClusterVersion(clusterpb.ClusterVersion4, sourceGroup, destinationGroup)
	c.applyToNodes(c.KillNode, c.getLeader(controlGroup))
	c.swapVolumes(listInitialMembers(destinationGroup)...)
	c.setFaults(faultinject.Faults{}, controlIDs...)

	c.rebuildGroup(destinationGroup)
	c.waitForClusterVersion(clusterpb.MaxClusterVersion, allGroups...)
	c.runMove(records.partition, destinationGroup)
	records.checkRecords(destinationGroup)
}

func TestRecoveredGroupsOfAnUnfinalizedClusterCanGoBack(t *testing.T) {
	runForEachRelease(t, checkRollbackAfterRecoveries)
}

func checkRollbackAfterRecoveries(t *testing.T, release previousrelease.Release) {
	c := startUnfinalizedClusterOf(t, release)
	dropped, resident := c.newRecordSet("dropped", sourceGroup), c.newRecordSet("resident", sourceGroup)
	dropped.putRecord("key", "value")
	resident.putRecord("key", "value")
	restoreSource := c.backUpGroup(sourceGroup)
	c.runCommand("partition drop %s --yes", dropped.partition)
	c.waitUntilRecorded(listInitialMembers(destinationGroup)...)
	restoreSource()
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.swapVolumes(listInitialMembers(destinationGroup)...)
	c.waitUntilFenced("old", listInitialMembers(sourceGroup)...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	c.rebuildGroup(destinationGroup)
	c.waitUntilCurrent(sourceGroup)

	c.switchBinary(c.KillNode, getReleaseBinary(t, release), slices.Concat(listNodesAt(0), listNodesAt(1), listNodesAt(2))...)
	c.runMove(resident.partition, destinationGroup)
	resident.checkRecords(destinationGroup)
	c.requireSilence(dropped.partition, listInitialMembers(sourceGroup)...)
	if inventory := c.getGroupStatus(sourceGroup).Inventory; inventory.GetQuarantinedCount() != 1 {
		t.Errorf("the restored group has the inventory {%v}; expected 1 quarantined copy", inventory)
	}
}
