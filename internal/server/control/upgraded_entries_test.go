package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestRestoreKeepsAStoreThatAnEarlierReleaseServedUnderALaterID(t *testing.T) {
	t.Parallel()
	for name, isPolled := range map[string]bool{"before the first poll": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			c.createPartition("recreated", 1)
			restoreCatalog := c.backUpCatalog(1)
			mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "recreated"})
			c.createPartition("recreated", 1)
			c.groups[1].setLeader(0)
			current := c.waitForSession().session.Load()
			requireNoError(t, current.runTransaction(func(changes *changeSet) error {
				changes.editEntry(current.entries["p"]).OperationId = changes.allocateID()
				changes.editGroup(current.groups[1].record).HasCheckedEntries = false
				return nil
			}))
			c.log.changeLeader()
			if isPolled {
				c.resumeGroup(1)
				c.waitForAnsweredPoll(1)
			}
			c.restoreGroup(1, restoreCatalog)
			requireEqual(t, "whether the older store is served", c.groups[1].isServing("p"), true)
			if isPolled {
				requireEqual(t, "whether the dropped store is served", c.groups[1].isServing("recreated"), false)
			}
		})
	}
}
