package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestDiscardCopyDeletesOnlyAQuarantinedCopy(t *testing.T) {
	c := startRestorableCluster(t)
	restoreSource := c.backUpCatalog(1)
	c.completeMove(c.startMove("p", 2, nil))
	c.restoreGroup(1, restoreSource)
	c.waitForConflict(1, `["p"]`)
	requireRefusal(c, (*Service).DiscardCopy, &bulkmoverpb.DiscardCopyRequest{Name: "p", Group: 2}, reasonNotFound, "no quarantined copy")
	mustCall(c, (*Service).DiscardCopy, &bulkmoverpb.DiscardCopyRequest{Name: "p", Group: 1})
	requireEqual(t, "the store of the copy", c.groups[1].getPartition("p").StoreId, 0)
	requireEqual(t, "whether the owner serves", c.groups[2].isServing("p"), true)
	mustCall(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 1})
}

func TestCreationDoesNotReplaceAQuarantinedCopy(t *testing.T) {
	c := startRestorableCluster(t)
	restoreOwner, storeID := c.backUpCatalog(1), c.groups[1].getPartition("p").StoreId
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	c.restoreGroup(1, restoreOwner)
	c.waitForConflict(1, `["p"]`)
	creation := &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1}
	requireRefusal(c, (*Service).CreatePartition, creation, reasonInvalid, "partition discard-copy")
	requireEqual(t, "the store of the copy", c.groups[1].getPartition("p").StoreId, storeID)
	mustCall(c, (*Service).DiscardCopy, &bulkmoverpb.DiscardCopyRequest{Name: "p", Group: 1})
	c.createPartition("p", 1)
}
