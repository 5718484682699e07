package control

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestCreationNamesThePolledTermAndSucceedsAfterAnElection(t *testing.T) {
	c := startRestorableCluster(t)
	current, owner := c.waitForSession().session.Load(), c.groups[1]
	target, err := current.getGroup(1)
	requireNoError(t, err)
	owner.runLocked(func() { owner.catalog.RecordTerm(1, 1) })
	current.refreshGroup(t.Context(), target, time.Now())
	late := &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: &clusterpb.CreatePartition{Partition: "late", Id: 9}}}
	requireNoError(t, current.authorizeCommand(target, late))
	owner.runLocked(func() { owner.catalog.RecordTerm(2, 2) })
	if _, err := owner.applyCommand(late); err == nil {
		t.Errorf("group 1 has applied {%v} in term 2", late)
	}
	c.createPartition("q", 1)
}

func TestRecordsThatLackTheRecoveryOfADroppedPartitionAreOld(t *testing.T) {
	c := startRestorableCluster(t)
	restoreCatalog := c.backUpCatalog(1)
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	restoreRecords := c.backUpRecords()
	c.groups[1].setLeader(0)
	restoreCatalog()
	// Records from before the drop have decided this recovery.
	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_ApplyDirectoryOwnership{
		ApplyDirectoryOwnership: &clusterpb.ApplyDirectoryOwnership{RestoreCount: 1},
	}})
	restoreRecords()
	c.waitForSession()
	c.resumeGroup(1)
	requireRefusal(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 2}, reasonInvalid, "disks are old")
}

func TestObsoleteCopyIsKeptUntilItsOwnerServes(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.completeMove(move)
	restoreCopy := c.backUpCatalog(1)
	c.completeMove(c.startMove("p", 1, nil))
	restoreOwner := c.backUpCatalog(1)
	restoreCopy() // The owner now lacks the partition, and the records do not know that.
	stale := &bulkmoverpb.GroupInventory{IncomingMoveIds: map[string]uint64{"p": move.Id}}
	current := c.waitForSession().session.Load()
	holder, err := current.getGroup(2)
	requireNoError(t, err)
	countDiscards := func() (count int) {
		c.log.runLocked(func() { count = -c.log.stepCount })
		current.collectGarbage(t.Context(), holder, stale)
		c.log.runLocked(func() { count += c.log.stepCount })
		return count
	}
	waitUntil(t, "a collection proposes nothing", func() bool { return countDiscards() == 0 })
	restoreOwner()
	waitUntil(t, "a collection proposes the discard", func() bool { return countDiscards() > 0 })
}
