package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// startClusterWithSplitPartition has partition p in group 1, and its range from key "mm" in group 2.
func startClusterWithSplitPartition(t *testing.T) *testCluster {
	c := startRestorableCluster(t)
	mustCall(c, (*Service).SetAtomicPrefix, &bulkmoverpb.SetAtomicPrefixRequest{Name: "p", AtomicPrefix: &bulkmoverpb.AtomicPrefix{Length: 2}})
	c.splitAndAdjustDigest(1, "mm")
	c.moveUpperRange(2)
	return c
}

func (c *testCluster) moveUpperRange(groupID uint64) {
	c.t.Helper()
	c.releaseSource(c.completeMove(c.startMove(messagepb.FormatRangeName("p", []byte("mm")), groupID, nil)))
}

func TestDropKeepsIntactRangesWhileAnotherGroupDoesNotAnswer(t *testing.T) {
	c := startClusterWithSplitPartition(t)
	drop := &bulkmoverpb.PartitionRequest{Name: "p"}
	c.groups[2].setLeader(0)
	requireErrorText(t, getError(c.waitForSession().DropPartition(t.Context(), drop)), "--with-intact-ranges")
	c.stopGroup(2)
	requireRefusal(c, (*Service).DropPartition, drop, reasonInvalid, "--with-intact-ranges")
	requireEqual(t, "whether group 1 serves its range", c.groups[1].isServing("p"), true)

	c.resumeGroup(2)
	waitUntil(t, "the outage has ended", func() bool { return !c.waitForSession().session.Load().getOutages().includes(2) })
	mustCall(c, (*Service).DropPartition, drop)
}

func TestRangeThatARestoredGroupOnlyRedirectsIsLost(t *testing.T) {
	c := startClusterWithSplitPartition(t)
	restoreCatalog := c.backUpCatalog(1)
	c.moveUpperRange(1)
	c.restoreGroup(1, restoreCatalog)

	requireRefusal(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"}, reasonInvalid, "1 of the 2 ranges")
	listed := mustCall(c, (*Service).ListPartitions, &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true, MaxCount: 1})
	ranges := listed.Partitions[0].Ranges
	requireEqual(t, "is_lost of the ranges", [2]bool{ranges[0].IsLost, ranges[1].IsLost}, [2]bool{false, true})
}

func TestForcedRemovalKeepsACopyWhoseUpperRangeIsNotServed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	c.createPartition("p", 1)
	c.completeMove(c.startMove("p", 2, nil))
	mustCall(c, (*Service).SetAtomicPrefix, &bulkmoverpb.SetAtomicPrefixRequest{Name: "p", AtomicPrefix: &bulkmoverpb.AtomicPrefix{Length: 2}})
	c.splitAndAdjustDigest(2, "mm")
	c.moveUpperRange(3)
	c.stopGroup(1)
	c.groups[3].setLeader(0)
	forced := &bulkmoverpb.RemoveGroupRequest{Id: 1, Force: true}
	requireRefusal(c, (*Service).RemoveGroup, forced, reasonInvalid, "only copy")
	c.resumeGroup(3)
	mustCall(c, (*Service).RemoveGroup, forced)
}
