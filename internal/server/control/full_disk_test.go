package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestFullDisksPreventALoadOnlyWhileAWriteMayStillApply(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	previous := c.waitForSession().session.Load()
	c.log.runLocked(func() { c.log.faultStep, c.log.faultKind = c.log.stepCount+1, faultDelayed })
	requireErrorText(t, previous.writeBarrier(), errInjected.Error())
	c.log.runLocked(func() { c.log.isDiskFull = true })
	requireErrorText(t, previous.writeBarrier(), "the disk is full")

	c.log.changeLeader()
	c.waitForSession()
	c.requireRoute("p", 1, 1)
}

func TestMoveThatEndsOnFullDisksLeavesTheStatusAvailable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move := c.startMove("p", 2, nil)
	c.commitMove(move)
	current := c.waitForSession().session.Load()
	c.log.runLocked(func() { c.log.isDiskFull = true })
	c.markDelivered(move)
	err := current.editMoveRecord(move.Id, func(record *clusterpb.MoveRecord) { record.Revision++ })
	requireEqual(t, "the refusal of a transaction", getReason(err), bulkmoverpb.Refusal_REASON_OVERLOADED)
	requireNoError(t, current.ctx.Err())
	mustCall(c, (*Service).GetStatus, nil)
	c.log.runLocked(func() { c.log.isDiskFull = false })
	c.waitForState(move.Id, stateCompleted)
}

func TestAdmissibleMoveOnFullDisksPreventsNoLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{MaxIncomingMoves: 1})
	c.createPartition("first", 1)
	c.createPartition("queued", 1)
	c.startMove("first", 2, nil)
	requireEqual(t, "the state of the second move", c.startMove("queued", 2, nil).Progress.State, stateQueued)
	c.log.runLocked(func() {
		c.log.isDiskFull = true
		c.services[(c.log.term+1)%2].config.MaxIncomingMoves = 2 // The next leader may admit the move.
	})

	c.log.changeLeader()
	c.waitForSession()
	c.requireRoute("queued", 1, 1)
}
