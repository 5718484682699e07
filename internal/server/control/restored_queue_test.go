package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestMoveThatOnlyOldRecordsShowAsQueuedIsCancelledAtItsSource(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, &bulkmoverpb.MoveOptions{Paused: true})
	restoreRecords := c.backUpRecords()
	mustCall(c, (*Service).UpdateMove, &bulkmoverpb.UpdateMoveRequest{Id: move.Id, Paused: new(false)})
	c.beginMove(move)
	c.groups[1].setLeader(0)
	c.groups[2].setLeader(0)
	restoreRecords()
	request := &bulkmoverpb.MoveRequest{Id: move.Id}
	_, err := c.waitForSession().CancelMove(t.Context(), request)
	requireEqual(t, "the refusal before either group's report", getReason(err), bulkmoverpb.Refusal_REASON_UNAVAILABLE)
	c.resumeGroup(1)
	c.resumeGroup(2)
	mustCall(c, (*Service).CancelMove, request)
	c.requireSourceIsOnlyOwner(move)
}

func TestMoveThatOnlyOldRecordsShowAsQueuedIsResumedByItsDestination(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, &bulkmoverpb.MoveOptions{Paused: true})
	restoreRecords := c.backUpRecords()
	mustCall(c, (*Service).UpdateMove, &bulkmoverpb.UpdateMoveRequest{Id: move.Id, Paused: new(false)})
	c.beginMove(move)
	c.groups[1].setLeader(0)
	restoreRecords()
	waitUntil(t, "the move is no longer queued", func() bool { return c.getMove(move.Id).Progress.State != stateQueued })
}

func TestUnconfirmedRecordsStartNoQueuedMove(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, &bulkmoverpb.MoveOptions{Paused: true})
	c.groups[2].setLeader(0)
	c.backUpRecords()()
	mustCall(c, (*Service).UpdateMove, &bulkmoverpb.UpdateMoveRequest{Id: move.Id, Paused: new(false)})
	requireEqual(t, "the state before every report", c.getMove(move.Id).Progress.State, stateQueued)
	c.resumeGroup(2)
	c.completeMove(move)
}
