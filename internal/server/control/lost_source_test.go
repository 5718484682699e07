package control

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// stopGroup leaves a group without a leader, and returns once that counts as an outage.
func (c *testCluster) stopGroup(id uint64) {
	c.t.Helper()
	c.groups[id].setLeader(0)
	waitUntil(
		c.t,
		"the outage is detected",
		func() bool { return c.waitForSession().session.Load().getOutages().includes(id) },
	)
}

func (c *testCluster) resumeGroup(id uint64) { c.groups[id].setLeader(c.groups[id].nodes[0].Id) }

func (g *fakeGroup) getPartition(name string) (record *clusterpb.PartitionRecord) {
	g.runLocked(func() { record = g.catalog.GetPartition(name) })
	return record
}

func requireErrorText(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v; expected %q", err, expectedText)
	}
}

func TestOutageIsReportedAndFreesSlots(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{MaxIncomingMoves: 1})
	c.createPartition("running", 1)
	c.createPartition("queued", 1)
	c.createPartition("unrelated", 3)
	running := c.startMove("running", 2, &bulkmoverpb.MoveOptions{HoldCutover: true})
	queued, unrelated := c.startMove("queued", 2, nil), c.startMove("unrelated", 2, nil)
	waitUntil(t, "the move has a rate", func() bool { return c.getMove(running.Id).Progress.Rate > 0 })

	c.stopGroup(1)
	c.waitForState(unrelated.Id, stateCopying)
	requireEqual(t, "the state of the lost group's queued move", c.getMove(queued.Id).Progress.State, stateQueued)
	for _, move := range []*bulkmoverpb.Move{running, queued} {
		if progress := c.getMove(move.Id).Progress; progress.Rate != 0 ||
			!strings.HasPrefix(progress.LimitedBy, "source group 1 is unavailable") {
			t.Errorf("the progress of move %d is {%v}; expected the outage and no rate", move.Id, progress)
		}
	}
	cutover := &updateRequest{Id: running.Id, HoldCutover: new(false), RequireReady: true}
	requireRefusal(c, (*Service).UpdateMove, cutover, reasonInvalid, "source group 1 is unavailable")
	_, err := callLeader(c, (*Service).UpdateMove, &updateRequest{Id: running.Id, MaxRate: new(uint64(5))})
	requireErrorText(t, err, "source group 1 is unavailable")
	for _, expected := range []bulkmoverpb.MoveState{statePaused, stateCopying} {
		_, err = callLeader(c, (*Service).UpdateMove, &updateRequest{Id: running.Id, Paused: new(expected == statePaused)})
		requireErrorText(t, err, "is recorded")
		requireEqual(t, "the state during the outage", c.getMove(running.Id).Progress.State, expected)
	}

	c.resumeGroup(1)
	waitUntil(t, "the move has a rate again", func() bool { return c.getMove(running.Id).Progress.Rate > 0 })
}

func TestCancelWithoutSourceKeepsCopyAndFencesSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	c.stopGroup(1)
	requireEqual(
		t,
		"the state",
		mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id}).Progress.State,
		stateAborted,
	)
	c.requireRoute("p", 1, 1)
	requireEqual(t, "the state of the destination's copy", c.groups[2].getPartition("p").State, catalog.Incoming)
	_, err := c.groups[2].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Ingest{
		Ingest: &clusterpb.Ingest{MoveId: move.Id, Partition: "p", PrepareAttempt: 9},
	}})
	requireErrorText(t, err, "was cancelled")
	_, err = c.getLeader().DropPartition(t.Context(), &bulkmoverpb.PartitionRequest{Name: "p"})
	requireErrorText(t, err, "has not confirmed the abort")
	requireRefusal(
		c,
		(*Service).RemoveGroup,
		&bulkmoverpb.RemoveGroupRequest{Id: 1, Force: true},
		reasonInvalid,
		"still owns",
	)
	requireRefusal(
		c,
		(*Service).RemoveGroup,
		&bulkmoverpb.RemoveGroupRequest{Id: 2, Force: true},
		reasonInvalid,
		"only copy",
	)

	// A later control leader tells the source, which can then move the partition again.
	c.log.changeLeader()
	c.resumeGroup(1)
	c.completeMove(c.startMove("p", 2, nil))
	requireEqual(t, "the source's decision", c.groups[1].getMove(move.Id).GetDecision(), catalog.Aborted)
}

func TestActivatedMoveCompletesWithoutItsSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move := c.startMove("p", 2, nil)
	attempt := c.prepareMove(move)
	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_CommitMove{
		CommitMove: &clusterpb.CommitMove{MoveId: move.Id, Attempt: attempt, Summary: newFakeSummary()},
	}})
	c.stopGroup(1)

	// The destination learns of the commit from a surviving replica.
	c.applyCommand(2, &clusterpb.Command{Kind: &clusterpb.Command_Activate{
		Activate: &clusterpb.Activate{MoveId: move.Id, Partition: "p", Summary: newFakeSummary()},
	}})
	requireEqual(
		t,
		"the digest",
		c.waitForState(move.Id, stateCompleted).Progress.SourceDigest,
		newFakeSummary().FormatDigest(),
	)
	c.requireRoute("p", 2, 2)
}

func TestRebuiltSourceLeavesCopyUntilDrop(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("prepared", 1)
	c.createPartition("activated", 1)
	prepared, activated := c.startMove("prepared", 2, nil), c.startMove("activated", 2, nil)
	c.prepareMove(prepared)
	c.commitMove(activated)
	source := c.groups[1]
	source.runLocked(func() { source.catalog = catalog.New(source.catalog.GetMembers()) })

	c.waitForState(activated.Id, stateCompleted)
	c.requireRoute("activated", 2, 2)
	c.waitForState(prepared.Id, stateAborted)
	waitUntil(t, "the rebuild is detected", func() bool {
		current := c.waitForSession().session.Load()
		current.mutex.RLock()
		defer current.mutex.RUnlock()
		return current.trackers[prepared.Id].isSourceRebuilt
	})
	requireEqual(
		t,
		"whether the source has an abort that the destination would obey",
		source.getMove(prepared.Id) != nil,
		false,
	)
	requireEqual(t, "the state of the destination's copy", c.groups[2].getPartition("prepared").State, catalog.Incoming)
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "prepared"})
	waitUntil(
		t,
		"the drop deletes the copy",
		func() bool { return c.groups[2].getPartition("prepared").State == catalog.Absent },
	)
}

func TestLostGroupWithRetainedCopiesIsRemovedByForce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	c.createPartition("p", 1)
	options := &bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000}
	arrival := c.completeMove(c.startMove("p", 2, options))
	departure := c.completeMove(c.startMove("p", 3, options))
	forced := &bulkmoverpb.RemoveGroupRequest{Id: 2, Force: true}
	requireRefusal(c, (*Service).RemoveGroup, forced, reasonInvalid, "move finalize")

	c.stopGroup(2)
	requireRefusal(
		c,
		(*Service).RemoveGroup,
		&bulkmoverpb.RemoveGroupRequest{Id: 2},
		reasonInvalid,
		"group remove 2 --force",
	)
	c.groups[3].setLeader(0)
	requireRefusal(c, (*Service).RemoveGroup, forced, reasonInvalid, "only copy")
	requireEqual(t, "whether group 1 has released its copy", c.groups[1].getMove(arrival.Id).Finished, false)

	c.resumeGroup(3)
	mustCall(c, (*Service).RemoveGroup, forced)
	requireEqual(t, "whether group 1 has released its copy", c.groups[1].getMove(arrival.Id).Finished, true)
	c.log.changeLeader()
	requireRefusal(
		c,
		(*Service).StartMove,
		&startRequest{ReversesMoveId: departure.Id},
		reasonInvalid,
		"does not retain",
	)
	c.requireRoute("p", 3, 3)
}
