package control

import (
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/balancer"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

func (c *testCluster) getBalancedCluster() balancedCluster {
	return balancedCluster{c.waitForSession().session.Load()}
}

func TestBalancerRecordsSurviveLeaderChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	requireEqual(t, "is_enabled at first", mustCall(c, (*Service).GetBalancerStatus, nil).Settings.IsEnabled, false)
	requireRefusal(c, (*Service).UpdateBalancer, &bulkmoverpb.UpdateBalancerRequest{Pin: []string{"q"}}, reasonNotFound, `"q" does not exist`)
	requireRefusal(c, (*Service).UpdateBalancer, &bulkmoverpb.UpdateBalancerRequest{WindowMs: new(uint64(0))}, reasonInvalid, "the window is 0 ms")
	mustCall(c, (*Service).UpdateBalancer, &bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(true), Pin: []string{"p"}})
	requireNoError(t, c.getBalancedCluster().SaveHistory([]*bulkmoverpb.BalancerAction{{Reason: "recorded"}}))

	c.log.changeLeader()
	status := mustCall(c, (*Service).GetBalancerStatus, nil)
	requireEqual(t, "the settings and the action",
		fmt.Sprint(status.Settings.IsEnabled, status.Settings.PinnedPartitions, status.RecentActions[0].Reason), "true [p]recorded")
}

func TestBalancerNeedsClusterVersion6(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0, Config{})
	c.resetControlVersion()
	c.applyCommand(controlGroupID, clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion5))
	requireRefusal(c, (*Service).UpdateBalancer, &bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(true)}, reasonInvalid, "finalize-upgrade")
	if reason := mustCall(c, (*Service).GetBalancerStatus, nil).PauseReason; !strings.Contains(reason, "finalize-upgrade") {
		t.Errorf("the pause reason is %q; expected the command that activates the balancer", reason)
	}
}

func TestBalancerMoveIsRefusedAfterAnOperatorsChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	c.createPartition("p", 1)
	cluster := c.getBalancedCluster()
	startMove := func(settings *bulkmoverpb.BalancerSettings, destinationID uint64) error {
		return cluster.StartMove(t.Context(), settings, rebalance.Move{Partition: "p", Epoch: 1, SourceGroup: 1, DestinationGroup: destinationID, Reason: "a test"})
	}
	earlierSettings := cluster.GetSettings()
	mustCall(c, (*Service).UpdateBalancer, &bulkmoverpb.UpdateBalancerRequest{MaxRate: new(uint64(80))})
	mustCall(c, (*Service).SetGroupDraining, &bulkmoverpb.SetGroupDrainingRequest{Group: 3, Draining: true})
	requireEqual(t, "the refusal under earlier settings", getMessage(startMove(earlierSettings, 2)), "the balancer's settings have changed")
	requireEqual(t, "the refusal of a draining destination", getMessage(startMove(cluster.GetSettings(), 3)), "group 3 is draining")

	requireNoError(t, startMove(cluster.GetSettings(), 2))
	move := mustCall(c, (*Service).ListMoves, nil).Moves[0]
	requireEqual(t, "the move's reason and rate", fmt.Sprint(move.BalancerReason, move.Options.MaxRate), "a test80")
	mustCall(c, (*Service).UpdateBalancer, &bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(true), Pin: []string{"p"}})
	requireEqual(t, "the abort reason after a pin", c.waitForState(move.Id, stateAborted).Progress.AbortReason, balancer.CancelReason)
}

func TestCreationsWithoutGroupAreSpreadOverHealthyGroups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	for id := range uint64(3) {
		mustCall(c, (*Service).SetGroupDraining, &bulkmoverpb.SetGroupDrainingRequest{Group: id + 1, Draining: id == 1})
	}
	partitionCounts := map[uint64]int{}
	for index := range 10 {
		created := mustCall(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: fmt.Sprint("p", index), ChoosesGroup: true})
		c.requireRoute(created.Name, created.Group, 1)
		partitionCounts[created.Group]++
	}
	requireEqual(t, "the partition counts by group", fmt.Sprint(partitionCounts), "map[1:5 3:5]")
	requireRefusal(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "p0", ChoosesGroup: true}, reasonInvalid, "already exists")
	requireRefusal(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "q", Group: 1, ChoosesGroup: true}, reasonInvalid, "must be 0")
}
