package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// isServing reports whether the catalog permits a read or a write of partition name.
func (g *fakeGroup) isServing(name string) (isServing bool) {
	g.runLocked(func() {
		owned, _ := g.catalog.ResolveRead(name)
		_, writeError := g.catalog.ResolveWrite(name)
		isServing = g.catalog.ConfirmRead(name, owned) == nil || writeError == nil
	})
	return isServing
}

func TestAcceptedSourceServesAllButTheMovingPartitionWhileItsDestinationIsDown(t *testing.T) {
	c := startRestorableCluster(t)
	c.createPartition("resident", 1)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	c.groups[2].setLeader(0)
	c.restoreGroup(1, func() {})
	c.log.changeLeader()
	c.waitForConflict(1, `"p" waits for group 2`)
	requireEqual(t, "whether the resident partition is served", c.groups[1].isServing("resident"), true)
	requireEqual(t, "whether the moving partition is served", c.groups[1].isServing("p"), false)
	_, err := c.groups[1].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Freeze{Freeze: &clusterpb.Freeze{MoveId: move.Id}}})
	requireEqual(t, "the refusal of a freeze", getReason(err), bulkmoverpb.Refusal_REASON_UNAVAILABLE)

	c.resumeGroup(2)
	waitUntil(t, "the moving partition is served", func() bool { return c.groups[1].isServing("p") })
	c.completeMove(move)
	c.requireRoute("p", 2, 2)
}

func TestAcceptedSourceGivesUpAPartitionWhoseCommitItHasLost(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	restoreSource := c.backUpCatalog(1)
	c.groups[1].setLeader(0)
	c.commitMove(move)
	c.restoreGroup(1, restoreSource)
	waitUntil(t, "the stale copy is quarantined", func() bool {
		requireEqual(t, "whether the source serves", c.groups[1].isServing("p"), false)
		return c.groups[1].getPartition("p").Incoming.GetIsQuarantined()
	})
	c.requireRoute("p", 2, 2)
}

func TestDelayedAbortThatTheSourceHasLostLosesNoPartition(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	c.restoreGroup(1, func() {})
	waitUntil(t, "the move continues", func() bool { return c.groups[1].isServing("p") })
	c.commitAtSource(move)
	c.applyCommand(2, ownership.NewDiscardCommand("p", move.Id))
	_, err := c.groups[2].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Activate{
		Activate: &clusterpb.Activate{MoveId: move.Id, Partition: "p"},
	}})
	requireEqual(t, "whether the activation is rejected", isRejected(err), true)
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
	c.requireSourceIsOnlyOwner(move)
}

func TestSourceCopyIsReleasedAfterARestoredDestinationHasForgottenTheLaterMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	c.createPartition("p", 1)
	first := c.completeMove(c.startMove("p", 2, nil))
	c.completeMove(c.startMove("p", 3, nil))
	c.groups[3].setLeader(0)
	c.rebuildGroup(2)
	current := c.waitForSession().session.Load()
	_ = current.reconcileMove(newShortContext(t), current.copyTracker(first.Id), current.getTrackedMove(first.Id))
	requireEqual(t, "whether the copy is released while the owner is down", c.groups[1].getMove(first.Id).Finished, false)
	c.resumeGroup(3)
	waitUntil(t, "the copy is released", func() bool { return c.groups[1].getMove(first.Id).Finished })
}

// The epochs of a name start again with each creation.
func TestRedirectOfADroppedPartitionDoesNotDiscardTheOnlyCopyOfItsSuccessor(t *testing.T) {
	c := startRestorableCluster(t)
	first := c.completeMove(c.startMove("p", 2, nil))
	c.releaseSource(first)
	waitUntil(t, "the release is recorded", func() bool { return !c.getMove(first.Id).Progress.SourceRetained })
	restoreSource := c.backUpCatalog(1)
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	c.createPartition("p", 1)
	move := c.startMove("p", 2, nil)
	c.prepareMove(move)
	c.stopGroup(1)
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
	restoreSource()
	c.resumeGroup(1)
	current := c.waitForSession().session.Load()
	waitUntil(t, "the tracker has reached the source", func() bool {
		current.mutex.RLock()
		defer current.mutex.RUnlock()
		return current.trackers[move.Id] == nil || current.trackers[move.Id].isSourceRebuilt
	})
	requireEqual(t, "whether the source has an abort that the destination would obey", c.groups[1].getMove(move.Id) != nil, false)
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	waitUntil(t, "the drop deletes the copy", func() bool { return c.groups[2].getPartition("p").State == catalog.Absent })
}

func TestObsoleteCopyOfASuspendedPartitionDoesNotBlockThePolls(t *testing.T) {
	c := startRestorableCluster(t)
	c.createPartition("reused", 2)
	arrival := c.startMove("reused", 1, nil)
	c.beginMove(arrival)
	restoreSource := c.backUpCatalog(1)
	c.releaseSource(c.completeMove(arrival))
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "reused"})
	c.createPartition("reused", 1)
	moves := []*bulkmoverpb.Move{c.startMove("reused", 2, nil), c.startMove("p", 2, nil)}
	for _, move := range moves {
		c.beginMove(move)
	}
	c.startRestore(1, restoreSource)
	c.log.changeLeader() // This ends the calls that began before the restore.
	c.waitForState(moves[0].Id, stateAborted)
	waitUntil(t, "the suspensions have ended", func() bool {
		return c.groups[1].isServing("p") && c.groups[1].getPartition("reused").State == catalog.Absent
	})
}
