package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func startSplittableCluster(t *testing.T) *testCluster {
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	mustCall(c, (*Service).SetAtomicPrefix, &bulkmoverpb.SetAtomicPrefixRequest{Name: "p", AtomicPrefix: &bulkmoverpb.AtomicPrefix{Length: 2}})
	return c
}

func newSplitRequest(key string) *bulkmoverpb.SplitPartitionRequest {
	return &bulkmoverpb.SplitPartitionRequest{Name: "p", Key: []byte(key)}
}

// requireBoundaries requires that the directory and group 1 both divide partition p at keys.
func (c *testCluster) requireBoundaries(keys ...string) {
	c.t.Helper()
	var expected, listed, owned []string
	for index, startKey := range append([]string{""}, keys...) {
		expected = append(expected, (&bulkmoverpb.RangeBounds{StartKey: []byte(startKey), EndKey: []byte(append(keys, "")[index])}).Format())
	}
	for _, bounds := range mustCall(c, (*Service).ListRanges, &bulkmoverpb.LookupRequest{Partition: "p"}).Ranges {
		listed = append(listed, bounds.Format())
	}
	c.groups[1].runLocked(func() {
		for _, name := range c.groups[1].catalog.ListPartitions(catalog.Serving) {
			ownership, _ := c.groups[1].catalog.ResolveRead(name)
			owned = append(owned, ownership.Bounds.Format())
		}
	})
	requireEqual(c.t, "the directory's ranges", fmt.Sprint(listed), fmt.Sprint(expected))
	requireEqual(c.t, "the group's ranges", fmt.Sprint(slices.Sorted(slices.Values(owned))), fmt.Sprint(slices.Sorted(slices.Values(expected))))
}

func TestSplitHasOneBoundaryAfterEachFaultAtEachStep(t *testing.T) {
	t.Parallel()
	// The steps record the intent, split, and record the result.
	const stepCount = 3
	for _, kind := range []faultKind{faultLost, faultApplied, faultDelayed, faultLeaderChangeBefore, faultLeaderChangeAfter} {
		for step := 1; step <= stepCount; step++ {
			t.Run(fmt.Sprintf("%s_at_%d", kind, step), func(t *testing.T) {
				t.Parallel()
				c := startSplittableCluster(t)
				c.log.runLocked(func() { c.log.stepCount, c.log.faultStep, c.log.faultKind = 0, step, kind })
				mustCall(c, (*Service).SplitPartition, newSplitRequest("m"))
				c.log.runLocked(func() { requireEqual(t, "whether the fault fired", c.log.stepCount >= step, true) })
				var delayed []*clusterpb.Command
				c.groups[1].runLocked(func() { delayed = slices.Clone(c.groups[1].delayedCommands) })
				for _, command := range delayed {
					_, _ = c.groups[1].applyCommand(command)
				}
				c.log.changeLeader()
				c.requireBoundaries("m")
				c.requireRoute("p", 1, 2)
				c.requireRoute(messagepb.FormatRangeName("p", []byte("m")), 1, 2)
			})
		}
	}
}

// recordUnfinishedSplit returns once the split at key is recorded, while group 1 has no leader.
func (c *testCluster) recordUnfinishedSplit(key string) {
	current := c.waitForSession().session.Load()
	c.groups[1].setLeader(0)
	waitUntil(c.t, "the split is recorded", func() bool {
		_, _ = c.getLeader().SplitPartition(newShortContext(c.t), newSplitRequest(key))
		return current.getEntry(messagepb.FormatRangeName("p", []byte(key))) != nil
	})
}

func TestNextLeaderFinishesASplitBeforeTheRangeChangesAgain(t *testing.T) {
	t.Parallel()
	c := startSplittableCluster(t)
	c.recordUnfinishedSplit("m")
	c.log.changeLeader()
	_, splitError := c.waitForSession().SplitPartition(t.Context(), newSplitRequest("n"))
	_, moveError := c.waitForSession().StartRangeMove(t.Context(), &bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: 2})
	for _, err := range []error{splitError, moveError} {
		if !bulkmoverpb.GetRefusal(err).IsRetryable() || !strings.Contains(err.Error(), `has not confirmed the split of partition "p" at key "m"`) {
			t.Errorf("the request ended with %v", err)
		}
	}
	c.groups[1].setLeader(c.groups[1].nodes[0].Id)
	waitUntil(t, "the split is finished", func() bool {
		return len(mustCall(c, (*Service).ListRanges, &bulkmoverpb.LookupRequest{Partition: "p"}).Ranges) == 2
	})
	c.requireBoundaries("m")
}

func TestDropSupersedesAnUnfinishedSplit(t *testing.T) {
	t.Parallel()
	c := startSplittableCluster(t)
	mustCall(c, (*Service).SplitPartition, newSplitRequest("f"))
	c.recordUnfinishedSplit("m")
	waitUntil(t, "the drop is recorded", func() bool {
		_, _ = c.getLeader().DropPartition(newShortContext(t), &bulkmoverpb.PartitionRequest{Name: "p"})
		return c.waitForSession().session.Load().getEntry("p").GetState() == clusterpb.DirectoryEntry_STATE_DROPPING
	})
	c.groups[1].setLeader(c.groups[1].nodes[0].Id)
	c.createPartition("p", 1)
	c.requireBoundaries()
}

func TestInvalidSplitsAreRefused(t *testing.T) {
	t.Parallel()
	c := startSplittableCluster(t)
	mustCall(c, (*Service).SplitPartition, newSplitRequest("m"))
	move := mustCall(c, (*Service).StartRangeMove, &bulkmoverpb.StartMoveRequest{Partition: "p", RangeKey: []byte("x"), DestinationGroup: 2})
	for key, expectedText := range map[string]string{
		"": "must be 1 to 1024", strings.Repeat("k", 1025): "must be 1 to 1024", "abc": `split at "ab"`, "t": "is in move",
	} {
		requireRefusal(c, (*Service).SplitPartition, newSplitRequest(key), reasonInvalid, expectedText)
	}
	requireRefusal(c, (*Service).StartMove, &bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: 2}, reasonInvalid, "is split into 2 ranges")
	requireRefusal(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"}, reasonInvalid, "during move")
	requireRefusal(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: move.Partition}, reasonInvalid, "is the name of a range")
	mustCall(c, (*Service).SplitPartition, newSplitRequest("f"))
	c.requireBoundaries("f", "m")

	// A page of the list has whole partitions, also if another name sorts between those of their ranges.
	c.createPartition("p!", 2)
	listed := mustCall(c, (*Service).ListPartitions, &bulkmoverpb.ListPartitionsRequest{MaxCount: 1}).Partitions
	if len(listed) != 1 || len(listed[0].Ranges) != 3 || listed[0].LogicalBytes != 3*fakeLogicalBytes {
		t.Errorf("the first page is %v", listed)
	}
}

func TestKeptSourceBlocksASplit(t *testing.T) {
	t.Parallel()
	c := startSplittableCluster(t)
	move := c.startMove("p", 2, &bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000})
	c.completeMove(move)
	requireRefusal(c, (*Service).SplitPartition, newSplitRequest("m"), reasonInvalid, fmt.Sprintf("move finalize %d", move.Id))
}
