package control

import (
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestCreationFromBeforeARestoreDoesNotReplaceTheRestoredCopy(t *testing.T) {
	c := startRestorableCluster(t)
	restoreCatalog, storeID := c.backUpCatalog(1), c.groups[1].getPartition("p").StoreId
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	c.groups[1].setLeader(0)
	current := c.waitForSession().session.Load()
	waitUntil(t, "the creation is recorded", func() bool {
		_, _ = c.getLeader().CreatePartition(newShortContext(t), &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1})
		return current.getEntry("p") != nil
	})
	c.restoreGroup(1, restoreCatalog)
	waitUntil(t, "the creation has ended", func() bool {
		return current.getEntry("p").GetState() != clusterpb.DirectoryEntry_STATE_CREATING
	})
	requireEqual(t, "the store of the dropped partition", c.groups[1].getPartition("p").StoreId, storeID)
	status := mustCall(c, (*Service).AcceptRestore, &bulkmoverpb.AcceptRestoreRequest{Group: 1})
	requireEqual(t, "the quarantined partitions", fmt.Sprint(status.Inventory.QuarantinedPartitions), "[p]")
}
