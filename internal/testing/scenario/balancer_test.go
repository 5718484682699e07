package scenario

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestBalancerSplitsAHotPartitionAcrossALeaderKillAndMergesItOnceIdle(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("hot", sourceGroup, 2<<20)
	c.runCommand("partition set hot --atomic-prefix key")
	stopTraffic := c.startTraffic(model)
	c.runCommand("balancer enable --window 1s")
	leaderID := c.getLeader(controlGroup)
	c.requireNoError(c.KillNode(leaderID))
	waitForRanges := func(description string, condition func([]*bulkmoverpb.Partition) bool) {
		c.waitUntil(func() error {
			ranges := c.getPartition("hot").Ranges
			status, err := c.admin.GetBalancerStatus(c.newContext(), &bulkmoverpb.Empty{})
			return checkCondition(condition(ranges), "expected %s; the ranges are %v, and the status is {%v} (error: %v)", description, ranges, status, err)
		})
	}
	waitForRanges("a part in the other group", func(ranges []*bulkmoverpb.Partition) bool {
		return slices.ContainsFunc(ranges, func(part *bulkmoverpb.Partition) bool { return part.Group == destinationGroup })
	})
	c.requireNoError(c.StartNode(leaderID))
	c.checkWriteGap("the balancer's split and move", stopTraffic())

	waitForRanges("one range", func(ranges []*bulkmoverpb.Partition) bool { return len(ranges) == 1 })
	c.checkPartition(model, c.getPartition("hot").Group)
}
