package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

var finalizeRequest = &bulkmoverpb.FinalizeUpgradeRequest{}

// startUnfinalizedCluster has two data groups.
func startUnfinalizedCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startCluster(t, 0, Config{})
	c.resetControlVersion()
	for id := uint64(1); id <= 2; id++ {
		c.groups = append(c.groups, startFakeGroup(t, id, c.log))
		c.groups[id].runLocked(func() { c.groups[id].incarnation = id })
		mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: id, Nodes: c.groups[id].nodes})
	}
	return c
}

func (c *testCluster) resetControlVersion() {
	control := c.groups[controlGroupID]
	control.runLocked(func() {
		control.catalog = catalog.New(control.catalog.GetMembers())
		c.log.runLocked(func() { c.log.clusterVersion = clusterpb.MinClusterVersion })
	})
}

func (c *testCluster) waitForVersion(version uint32) {
	c.t.Helper()
	for _, group := range c.groups {
		waitUntil(c.t, fmt.Sprintf("group %d has cluster version %d", group.id, version), func() (isEqual bool) {
			group.runLocked(func() { isEqual = group.catalog.GetClusterVersion() == version })
			return isEqual
		})
	}
}

func TestFinalizationNamesTheMembersThatBlockIt(t *testing.T) {
	c := startUnfinalizedCluster(t)
	c.groups[1].runLocked(func() { c.groups[1].oldNodeID = 4 })
	c.groups[2].runLocked(func() { c.groups[2].deadNodeID = 9 })
	requireRefusal(c, (*Service).FinalizeUpgrade, finalizeRequest, reasonInvalid,
		"cannot activate cluster version 6: node 4 supports version 4 at most; node 9 does not answer")
	var status *bulkmoverpb.ClusterStatus
	waitUntil(t, "every group answers within the refreshTimeout of one status", func() bool {
		status = mustCall(c, (*Service).GetStatus, nil)
		return !slices.ContainsFunc(status.Groups, func(group *bulkmoverpb.GroupStatus) bool { return group.LeaderNodeId == 0 })
	})
	requireEqual(t, "the versions and the blocker count",
		fmt.Sprint(status.ClusterVersion, status.MaxClusterVersion, len(status.UpgradeBlockers)), "4 6 2")
	requireRefusal(c, (*Service).FinalizeUpgrade, &bulkmoverpb.FinalizeUpgradeRequest{ClusterVersion: 7}, reasonInvalid,
		"cannot activate cluster version 7: nodes 1, 2, 3, 5, 6, 7, 8 support version 6 at most")
	c.waitForVersion(clusterpb.MinClusterVersion)
}

// The steps are the commands of the control group and of both data groups.
func TestFinalizationCompletesAfterAFaultAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, kind := range []faultKind{faultLost, faultApplied, faultLeaderChangeBefore, faultLeaderChangeAfter} {
		for step := 1; step <= 3; step++ {
			t.Run(fmt.Sprint(kind, "/", step), func(t *testing.T) {
				c := startUnfinalizedCluster(t)
				c.pollGroup(1)
				c.pollGroup(2)
				c.log.runLocked(func() { c.log.faultKind, c.log.faultStep = kind, c.log.stepCount+step })
				_, _ = c.getLeader().FinalizeUpgrade(t.Context(), finalizeRequest)
				if (memoryStore{memoryLog: c.log}).GetClusterVersion() == clusterpb.MaxClusterVersion {
					c.waitForVersion(clusterpb.MaxClusterVersion) // A decided finalization needs no second call.
				}
				requireEqual(t, "the version", mustCall(c, (*Service).FinalizeUpgrade, finalizeRequest).ClusterVersion,
					clusterpb.MaxClusterVersion)
				c.waitForVersion(clusterpb.MaxClusterVersion)
			})
		}
	}
}

func TestGroupsThatLoseTheVersionRegainIt(t *testing.T) {
	c := startUnfinalizedCluster(t)
	c.createPartition("p", 1)
	restoreCatalog := c.backUpCatalog(1)
	mustCall(c, (*Service).FinalizeUpgrade, finalizeRequest)
	// A member that is down no longer blocks anything.
	c.groups[1].runLocked(func() { c.groups[1].deadNodeID = 6 })
	mustCall(c, (*Service).FinalizeUpgrade, finalizeRequest)
	c.restoreGroup(1, restoreCatalog)
	c.waitForVersion(clusterpb.MaxClusterVersion)

	c.resetControlVersion()
	c.log.changeLeader()
	c.waitForVersion(clusterpb.MaxClusterVersion)
}

func TestFinalizedClusterRefusesAGroupWithThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0, Config{})
	group := startFakeGroup(t, 1, c.log)
	group.runLocked(func() { group.oldNodeID, group.catalog = 6, catalog.New(group.catalog.GetMembers()) })
	request := &bulkmoverpb.AddGroupRequest{Id: 1, Nodes: group.nodes}
	requireRefusal(c, (*Service).AddGroup, request, reasonInvalid,
		"group 1 cannot join a cluster of version 6: node 6 supports version 4 at most")
	group.runLocked(func() { group.oldNodeID = 0 })
	mustCall(c, (*Service).AddGroup, request)
	c.groups = append(c.groups, group)
	c.waitForVersion(clusterpb.MaxClusterVersion)
}

func TestGroupWithAHigherVersionCutsOffNoRunningMember(t *testing.T) {
	c := startUnfinalizedCluster(t)
	c.groups[1].runLocked(func() { c.groups[1].oldNodeID = 4 })
	c.pollGroup(1)
	c.applyCommand(2, clusterpb.NewSetClusterVersion(clusterpb.MaxClusterVersion))
	c.pollGroup(2)
	requireEqual(t, "the control group's version", memoryStore{memoryLog: c.log}.GetClusterVersion(), clusterpb.MinClusterVersion)
	c.groups[1].runLocked(func() { c.groups[1].oldNodeID = 0 })
	c.waitForVersion(clusterpb.MaxClusterVersion)
}
