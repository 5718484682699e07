package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func newMergeRequest(key string) *bulkmoverpb.MergePartitionRequest {
	return &bulkmoverpb.MergePartitionRequest{Name: "p", Key: []byte(key)}
}

// startSplitCluster has partition p in group 1, split at keys, with exact digests.
func startSplitCluster(t *testing.T, keys ...string) *testCluster {
	c := startSplittableCluster(t)
	for _, key := range keys {
		c.splitAndAdjustDigest(1, key)
	}
	return c
}

// splitAndAdjustDigest splits partition p in groupID, and divides the digest as the leader of that group does.
func (c *testCluster) splitAndAdjustDigest(groupID uint64, key string) {
	mustCall(c, (*Service).SplitPartition, newSplitRequest(key))
	adjust := &clusterpb.AdjustDigest{}
	c.groups[groupID].runLocked(func() {
		current := c.groups[groupID].catalog
		id := current.GetPartition(messagepb.FormatRangeName("p", []byte(key))).StoreId
		adjust = current.NewAdjustDigest(id, &clusterpb.DigestCorrection{ProvisionalIndex: current.GetStore(id).Splits.ProvisionalIndex})
	})
	if _, err := c.groups[groupID].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_AdjustDigest{AdjustDigest: adjust}}); err != nil {
		c.t.Fatal(err)
	}
}

func TestMergeRemovesItsBoundaryAfterEachFaultAtEachStep(t *testing.T) {
	t.Parallel()
	// The steps record the intent, merge, and record the result.
	const stepCount = 3
	for _, kind := range []faultKind{faultLost, faultApplied, faultDelayed, faultLeaderChangeBefore, faultLeaderChangeAfter} {
		for step := 1; step <= stepCount; step++ {
			t.Run(fmt.Sprintf("%s_at_%d", kind, step), func(t *testing.T) {
				t.Parallel()
				c := startSplitCluster(t, "m", "t")
				c.log.runLocked(func() { c.log.stepCount, c.log.faultStep, c.log.faultKind = 0, step, kind })
				mustCall(c, (*Service).MergePartition, newMergeRequest("m"))
				c.log.runLocked(func() { requireEqual(t, "whether the fault fired", c.log.stepCount >= step, true) })
				c.requireBoundaries("t")
				c.requireRoute("p", 1, 4)
				// A delayed command must not merge the ranges of a later split.
				mustCall(c, (*Service).SplitPartition, newSplitRequest("m"))
				var delayed []*clusterpb.Command
				c.groups[1].runLocked(func() { delayed = slices.Clone(c.groups[1].delayedCommands) })
				for _, command := range delayed {
					_, _ = c.groups[1].applyCommand(command)
				}
				c.log.changeLeader()
				c.requireBoundaries("m", "t")
			})
		}
	}
}

// recordUnfinishedMerge returns once the merge at key is recorded, while group 1 has no leader.
func (c *testCluster) recordUnfinishedMerge(key string) {
	current := c.waitForSession().session.Load()
	c.groups[1].setLeader(0)
	waitUntil(c.t, "the merge is recorded", func() bool {
		_, _ = c.getLeader().MergePartition(newShortContext(c.t), newMergeRequest(key))
		return current.getEntry(messagepb.FormatRangeName("p", []byte(key))).MergeId != 0
	})
}

func TestNextLeaderFinishesAMergeBeforeItsRangesChangeAgain(t *testing.T) {
	t.Parallel()
	c := startSplitCluster(t, "m", "t")
	c.recordUnfinishedMerge("m")
	c.log.changeLeader()
	_, splitError := c.waitForSession().SplitPartition(t.Context(), newSplitRequest("n"))
	_, mergeError := c.waitForSession().MergePartition(t.Context(), newMergeRequest("t"))
	_, moveError := c.waitForSession().StartRangeMove(t.Context(), &bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: 2})
	for _, err := range []error{splitError, mergeError, moveError} {
		if !bulkmoverpb.GetRefusal(err).IsRetryable() || !strings.Contains(err.Error(), `has not finished the merge of partition "p" at key "m"`) {
			t.Errorf("the request ended with %v", err)
		}
	}
	c.groups[1].setLeader(c.groups[1].nodes[0].Id)
	mustCall(c, (*Service).MergePartition, newMergeRequest("m"))
	c.requireBoundaries("t")
	mustCall(c, (*Service).MergePartition, newMergeRequest("t"))
	mustCall(c, (*Service).MergePartition, newMergeRequest("t"))
	c.requireBoundaries()
	c.completeMove(c.startMove("p", 2, &bulkmoverpb.MoveOptions{}))
}

func TestDropSupersedesAnUnfinishedMerge(t *testing.T) {
	t.Parallel()
	c := startSplitCluster(t, "m")
	c.recordUnfinishedMerge("m")
	waitUntil(t, "the drop is recorded", func() bool {
		_, _ = c.getLeader().DropPartition(newShortContext(t), &bulkmoverpb.PartitionRequest{Name: "p"})
		return c.waitForSession().session.Load().getEntry("p").GetState() == clusterpb.DirectoryEntry_STATE_DROPPING
	})
	c.groups[1].setLeader(c.groups[1].nodes[0].Id)
	c.createPartition("p", 1)
	c.requireBoundaries()
}

func TestInvalidMergesAreRefused(t *testing.T) {
	t.Parallel()
	c := startSplitCluster(t, "m", "t")
	startRangeMove := func(key string, options *bulkmoverpb.MoveOptions) *bulkmoverpb.Move {
		return mustCall(c, (*Service).StartRangeMove,
			&bulkmoverpb.StartMoveRequest{Partition: "p", RangeKey: []byte(key), DestinationGroup: 2, Options: options})
	}
	kept := startRangeMove("t", &bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000})
	for key, expectedText := range map[string]string{"": "must be 1 to 1024", "t": "is in move"} {
		requireRefusal(c, (*Service).MergePartition, newMergeRequest(key), reasonInvalid, expectedText)
	}
	c.completeMove(kept)
	requireRefusal(c, (*Service).MergePartition, newMergeRequest("t"), reasonInvalid, "are in groups 1 and 2")
	c.completeMove(startRangeMove("m", &bulkmoverpb.MoveOptions{}))
	requireRefusal(c, (*Service).MergePartition, newMergeRequest("t"), reasonInvalid, fmt.Sprintf("move finalize %d", kept.Id))
}
