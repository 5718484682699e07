package scenario

import (
	"fmt"
	"testing"
)

func TestStatusNamesTheNewerKeptCopyOfAnUpperRange(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newSplittableRecords("p"), listInitialMembers(sourceGroup)
	restoreGroup := c.backUpGroup(sourceGroup)
	c.runMove("p", destinationGroup)
	records.putRecord("x/1", "new")
	// The other group keeps its copy until this node has read the partition back.
	c.applyToNodes(c.PauseNode, c.getFollower(sourceGroup))
	id := c.startMove("p", sourceGroup, nil)
	c.waitForCompletion(id)
	c.runCommand("partition split p --at m/")
	thirdGroup, err := c.StartGroup()
	c.requireNoError(err)
	c.waitUntil(func() error { return c.tryCommand("move start p --range a/ --to %d", thirdGroup) })

	restoreGroup()
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitUntilFenced("disk", nodeIDs...)
	c.acceptSourceRestore()
	c.waitForConflict(fmt.Sprintf("--kept-by %d'", id))
}
