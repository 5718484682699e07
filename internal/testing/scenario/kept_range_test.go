package scenario

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestMoveOfOneRangeIntoARebuiltGroupKeepsTheOnlyCopyOfAnother(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	nodeIDs := listInitialMembers(destinationGroup)
	// The source keeps its copy until this node has read the partition back.
	c.applyToNodes(c.KillNode, nodeIDs[0])
	id := c.startMove("p", destinationGroup, nil)
	c.waitForCompletion(id)
	c.runCommand("partition split p --at m/")
	thirdGroup, err := c.StartGroup()
	c.requireNoError(err)
	c.waitUntil(func() error { return c.tryCommand("move start p --range a/ --to %d", thirdGroup) })

	c.applyToNodes(c.KillNode, nodeIDs[1:]...)
	c.applyToNodes(c.swapDataDirectory, nodeIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.rebuildGroup(destinationGroup)
	c.runCommand("move start p --range a/ --to %d", destinationGroup)
	isRetained := func() bool {
		move, err := c.admin.GetMove(c.newContext(), &bulkmoverpb.MoveRequest{Id: id})
		c.requireNoError(err)
		return move.Progress.SourceRetained
	}
	for deadline := time.Now().Add(2 * silenceDuration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if !isRetained() {
			t.Fatal("the source has deleted the only copy of the upper range")
		}
	}

	c.runCommand("partition drop p --yes --with-intact-ranges")
	c.waitUntil(func() error { return checkCondition(!isRetained(), "the source keeps its copy of a dropped partition") })
}
