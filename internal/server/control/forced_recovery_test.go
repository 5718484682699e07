package control

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// startRestorableCluster returns two groups that report their progress and inventory, with partition p in group 1.
func startRestorableCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	for _, group := range c.groups[1:] {
		group.runLocked(func() { group.incarnation = group.id })
	}
	c.createPartition("p", 1)
	return c
}

// backUpCatalog returns a function that puts the group's present catalog back.
func (c *testCluster) backUpCatalog(groupID uint64) (restoreCatalog func()) {
	group := c.groups[groupID]
	group.mutex.Lock()
	defer group.mutex.Unlock()
	encoded, err := group.catalog.Encode()
	requireNoError(c.t, err)
	return func() {
		decoded, err := catalog.Decode(encoded)
		requireNoError(c.t, err)
		group.runLocked(func() { group.catalog = decoded })
	}
}

func (c *testCluster) rebuildGroup(groupID uint64) {
	group := c.groups[groupID]
	group.runLocked(func() { group.catalog = catalog.New(group.catalog.GetMembers()) })
}

// startRestore returns once the restore is accepted and the group has a leader again.
func (c *testCluster) startRestore(groupID uint64, restoreCatalog func()) {
	c.groups[groupID].setLeader(0)
	restoreCatalog()
	current := c.waitForSession().session.Load()
	report := &clusterpb.GetGroupProgressRequest{
		Group: groupID, NodeId: c.groups[groupID].nodes[0].Id, Incarnation: groupID, FenceReason: "the disk is old",
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	go func() { _, _ = c.getLeader().AcceptRestore(ctx, &bulkmoverpb.AcceptRestoreRequest{Group: groupID}) }()
	waitUntil(c.t, "the restore is accepted", func() bool {
		current.recorder.RecordAdmissionWaitReport(report)
		return logprogress.IsForcedRecoveryInProgress(current.recorder.GetProgress(groupID))
	})
	c.resumeGroup(groupID)
}

func (c *testCluster) waitForForcedRecovery(groupID uint64) {
	c.t.Helper()
	waitUntil(c.t, "the restore is complete", func() bool {
		current := c.waitForSession().session.Load()
		target, err := current.getGroup(groupID)
		return err == nil && current.waitForForcedRecovery(c.t.Context(), target) == nil
	})
}

func (c *testCluster) restoreGroup(groupID uint64, restoreCatalog func()) {
	c.t.Helper()
	c.startRestore(groupID, restoreCatalog)
	c.waitForForcedRecovery(groupID)
}

func (c *testCluster) commitAtSource(move *bulkmoverpb.Move) {
	commit := &clusterpb.CommitMove{MoveId: move.Id, Attempt: c.prepareMove(move), Summary: newFakeSummary()}
	c.applyCommand(move.SourceGroup, &clusterpb.Command{Kind: &clusterpb.Command_CommitMove{CommitMove: commit}})
}

// requireSourceIsOnlyOwner requires that the move of p is aborted in the records and in both groups.
func (c *testCluster) requireSourceIsOnlyOwner(move *bulkmoverpb.Move) {
	c.t.Helper()
	c.waitForState(move.Id, stateAborted)
	_, _ = c.groups[2].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Activate{
		Activate: &clusterpb.Activate{MoveId: move.Id, Partition: "p"},
	}})
	requireEqual(c.t, "the partitions of the destination", fmt.Sprint(c.groups[2].listOwnedPartitions()), "[]")
	waitUntil(c.t, "the source has aborted", func() bool { return c.groups[1].getMove(move.Id).GetDecision() == catalog.Aborted })
	requireEqual(c.t, "the partitions of the source", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[p]")
	c.requireRoute("p", 1, c.groups[1].getPartition("p").Epoch)
}

func TestSourceThatReturnsAfterRebuildRevertsItsCommit(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.commitAtSource(move)
	restoreSource := c.backUpCatalog(1)
	c.rebuildGroup(1)
	c.waitForState(move.Id, stateAborted)
	for range 2 {
		c.restoreGroup(1, restoreSource)
		c.requireSourceIsOnlyOwner(move)
	}
}

func TestPreparedMoveIsCancelledWithoutItsSource(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.commitAtSource(move)
	c.stopGroup(1)
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
	c.log.changeLeader()
	c.resumeGroup(1)
	c.requireSourceIsOnlyOwner(move)
}

func TestCommittedMoveToRebuiltDestinationCanBeCancelled(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.commitAtSource(move)
	request := &bulkmoverpb.MoveRequest{Id: move.Id}
	requireRefusal(c, (*Service).CancelMove, request, reasonInvalid, "has committed")
	c.rebuildGroup(2)
	mustCall(c, (*Service).CancelMove, request)
	c.requireSourceIsOnlyOwner(move)
}

func TestRestoreEndsOutgoingMoves(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.prepareMove(move)
	restoreSource := c.backUpCatalog(1)
	// The move is running at the first restore, and has ended at the second.
	for range 2 {
		c.restoreGroup(1, restoreSource)
		requireEqual(t, "the source's decision", c.groups[1].getMove(move.Id).Decision, catalog.Aborted)
		c.requireSourceIsOnlyOwner(move)
	}
}

func TestGroupsWithOppositeMovesCanBeRestored(t *testing.T) {
	c := startRestorableCluster(t)
	c.createPartition("q", 2)
	c.beginMove(c.startMove("p", 2, nil))
	c.beginMove(c.startMove("q", 1, nil))
	c.groups[1].setLeader(0)
	c.groups[2].setLeader(0)
	c.restoreGroup(1, func() {})
	requireEqual(t, "whether group 1 serves p before group 2 answers", c.groups[1].isServing("p"), false)
	c.restoreGroup(2, func() {})
	waitUntil(t, "both partitions are served", func() bool { return c.groups[1].isServing("p") && c.groups[2].isServing("q") })
}

func TestRestoresKeepTheOnlyCopy(t *testing.T) {
	c := startRestorableCluster(t)
	c.completeMove(c.startMove("p", 2, nil))
	restoreRedirect := c.backUpCatalog(1)
	c.completeMove(c.startMove("p", 1, nil))
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	restoreDestination := c.backUpCatalog(2)
	c.restoreGroup(1, restoreRedirect)
	c.waitForState(move.Id, stateAborted)
	requireEqual(t, "whether the source redirects", c.groups[1].getPartition("p").Redirect != nil, false)
	c.restoreGroup(2, restoreDestination)
	requireEqual(t, "whether the source has an abort to deliver", c.groups[1].getMove(move.Id) != nil, false)
	requireEqual(t, "whether the revoked copy remains", c.groups[2].getPartition("p").Incoming.GetIsRevoked(), true)
}

func TestRestoreDoesNotReviveDroppedPartition(t *testing.T) {
	c := startRestorableCluster(t)
	restoreCatalog := c.backUpCatalog(1)
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	c.createPartition("p", 1)
	c.restoreGroup(1, restoreCatalog)
	requireEqual(t, "the partitions", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[]")
}

func TestRestoreKeepsAndNamesDroppedPartition(t *testing.T) {
	c := startRestorableCluster(t)
	restoreCatalog, storeID := c.backUpCatalog(1), c.groups[1].getPartition("p").StoreId
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	c.restoreGroup(1, restoreCatalog)
	requireEqual(t, "whether the dropped partition is served", c.groups[1].isServing("p"), false)
	requireEqual(t, "the store of the dropped partition", c.groups[1].getPartition("p").StoreId, storeID)
	status := mustCall(c, (*Service).AcceptRestore, &bulkmoverpb.AcceptRestoreRequest{Group: 1})
	requireEqual(t, "the quarantined partitions", fmt.Sprint(status.Inventory.QuarantinedPartitions), "[p]")
}

func TestRebuiltSourceRetainsNothing(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.completeMove(c.startMove("p", 2, &bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000}))
	c.rebuildGroup(1)
	waitUntil(t, "the loss is recorded", func() bool { return !c.getMove(move.Id).Progress.SourceRetained })
	mustCall(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 1})
}

func TestDropDeletesCopyWhoseAbortWasLost(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
	// On an overloaded machine, the source can count as unavailable at the cancellation.
	waitUntil(t, "the source has applied the abort", func() bool {
		record, _ := c.waitForSession().session.Load().getMoveSpec(move.Id)
		return record == nil
	})
	c.rebuildGroup(1)
	removal := &bulkmoverpb.RemoveGroupRequest{Id: 2}
	requireRefusal(c, (*Service).RemoveGroup, removal, reasonInvalid, "still holds 1 copies")
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	waitUntil(t, "the copy is deleted", func() bool { return c.groups[2].getPartition("p").State == catalog.Absent })
	mustCall(c, (*Service).RemoveGroup, removal)
}

func TestUnavailableGroupIsRemovedOnlyByForce(t *testing.T) {
	c := startRestorableCluster(t)
	c.stopGroup(1)
	_, err := c.getLeader().CreatePartition(t.Context(), &bulkmoverpb.CreatePartitionRequest{Name: "q", Group: 1})
	requireEqual(t, "the refusal of a creation", getReason(err), bulkmoverpb.Refusal_REASON_UNAVAILABLE)
	waitUntil(t, "the drop is recorded", func() bool {
		_, err := c.getLeader().DropPartition(newShortContext(t), &bulkmoverpb.PartitionRequest{Name: "p"})
		return bulkmoverpb.GetRefusal(err) == nil
	})
	requireRefusal(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 1}, reasonInvalid, "still owns")
	mustCall(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 1, Force: true})
	// The group could return and serve the partition beside a later one of its name.
	requireRefusal(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 2}, reasonInvalid, "removed group 1")
	c.stopGroup(2)
	requireRefusal(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 2}, reasonInvalid, "cannot confirm")
}

func TestOldControlRecordsChangeNothing(t *testing.T) {
	c := startRestorableCluster(t)
	var backup map[string][]byte
	c.log.runLocked(func() { backup = maps.Clone(c.log.records) })
	c.createPartition("later", 2)
	c.groups[2].setLeader(0)
	c.log.runLocked(func() { c.log.records, c.log.term = backup, c.log.term+1 })
	// These reuse the lost ID while the group that has the proof is down.
	c.createPartition("first", 1)
	c.createPartition("second", 1)
	c.resumeGroup(2)
	waitUntil(t, "the status has the conflict", func() bool {
		return len(mustCall(c, (*Service).GetStatus, nil).Groups[2].Conflicts) == 1
	})
	c.groups[2].setLeader(0)
	c.log.changeLeader()
	const expectedText = "disks are old"
	requireRefusal(c, (*Service).StartMove, &startRequest{Partition: "p", DestinationGroup: 2}, reasonInvalid, expectedText)
	requireRefusal(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"}, reasonInvalid, expectedText)
	requireRefusal(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 2, Force: true}, reasonInvalid, expectedText)
	_, err := c.getLeader().Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "later"})
	requireEqual(t, "the refusal of a lookup", getReason(err), bulkmoverpb.Refusal_REASON_UNAVAILABLE)
}

func TestCatalogForgetsOldNames(t *testing.T) {
	c := startRestorableCluster(t)
	for index := range maxAbsentNames + 1 {
		c.applyCommand(1, ownership.NewDiscardCommand(fmt.Sprint(index), 1))
	}
	waitUntil(t, "the names are forgotten", func() bool {
		return mustCall(c, (*Service).GetStatus, nil).Groups[1].Inventory.GetAbsentNameCount() == maxAbsentNames/2
	})
	c.createPartition("9999", 1)
}

func TestMoveThatAnEarlierReleaseAbortedWithoutRevocationIsResolved(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.commitMove(move)
	c.groups[1].setLeader(0)
	requireNoError(t, c.waitForSession().session.Load().editMoveRecord(move.Id, func(record *clusterpb.MoveRecord) {
		record.AbortReason, record.IsAbortPending = CancelReason, true
		ownership.MarkAborted(record, CancelReason, time.Now().UnixMilli())
	}))
	c.rebuildGroup(1)
	c.log.changeLeader()
	c.resumeGroup(1)
	c.waitForState(move.Id, stateCompleted)
	c.requireRoute("p", 2, 2)
}

func TestStatusReportsGroupThatLacksItsPartitions(t *testing.T) {
	c := startRestorableCluster(t)
	countConflicts := func() int { return len(mustCall(c, (*Service).GetStatus, nil).Groups[1].Conflicts) }
	requireEqual(t, "the conflict count", countConflicts(), 0)
	c.rebuildGroup(1)
	waitUntil(t, "the status has the conflict", func() bool { return countConflicts() == 1 })
}

func TestRemovedNodeDoesNotJustifyRestore(t *testing.T) {
	c := startRestorableCluster(t)
	current := c.waitForSession().session.Load()
	current.recorder.RecordAdmissionWaitReport(
		&clusterpb.GetGroupProgressRequest{Group: 1, NodeId: 99, Incarnation: 1, FenceReason: "no longer a member"})
	requireErrorText(t, current.beginForcedRecovery(1, 0, nil), "no running node")
}

func TestRestoreCompletesForGroupThatIsNewerThanTheRecords(t *testing.T) {
	c := startRestorableCluster(t)
	var backup map[string][]byte
	c.log.runLocked(func() { backup = maps.Clone(c.log.records) })
	c.createPartition("later", 1)
	c.groups[1].setLeader(0)
	c.log.runLocked(func() { c.log.records, c.log.term = backup, c.log.term+1 })
	c.restoreGroup(1, func() {})
	requireEqual(t, "the partitions", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[later p]")
}

func TestRestoreCountDoesNotDependOnTheRecordsAlone(t *testing.T) {
	c := startRestorableCluster(t)
	startUnixSeconds := uint64(time.Now().Unix())
	c.restoreGroup(1, func() {})
	restoreCount := c.waitForSession().session.Load().recorder.GetProgress(1).RestoreCount
	requireEqual(t, "whether the count exceeds those of earlier seconds", restoreCount >= startUnixSeconds, true)
}
