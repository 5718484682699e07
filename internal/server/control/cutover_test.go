package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestManualCutoverRequiresReadyMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{MaxRunningMoves: 1})
	for _, test := range []struct {
		partition, expectedText string
		isPaused                bool
	}{
		{"paused", "is paused", true},
		{"copying", "is copying, not ready", false},
		{"queued", "is queued, not ready", false},
	} {
		c.createPartition(test.partition, 1)
		move := c.startMove(test.partition, 2, &bulkmoverpb.MoveOptions{HoldCutover: true, Paused: test.isPaused})
		cutover := &updateRequest{Id: move.Id, HoldCutover: new(false), RequireReady: true}
		requireRefusal(c, (*Service).UpdateMove, cutover, reasonInvalid, test.expectedText)
		requireEqual(t, "hold_cutover after the refusal", c.getMove(move.Id).Options.HoldCutover, true)
	}
}

func TestStartMoveRefusesChangedPartition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	getCreationID := func() uint64 { return mustCall(c, (*Service).ListPartitions, nil).Partitions[0].CreationId }
	c.createPartition("p", 1)
	stale := &startRequest{
		Partition:           "p",
		DestinationGroup:    3,
		ExpectedCreationId:  getCreationID(),
		ExpectedSourceGroup: 1,
	}
	c.completeMove(c.startMove("p", 2, nil))
	requireEqual(t, "the creation ID after a move", getCreationID(), stale.ExpectedCreationId)
	requireRefusal(c, (*Service).StartMove, stale, reasonInvalid, "is in group 2, not in the expected group 1")

	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	c.createPartition("p", 1)
	requireRefusal(c, (*Service).StartMove, stale, reasonInvalid, "dropped and created again")
	stale.ExpectedCreationId = mustCall(c, (*Service).GetPartition, &bulkmoverpb.PartitionRequest{Name: "p"}).CreationId
	requireEqual(t, "the creation ID that GetPartition reports", stale.ExpectedCreationId, getCreationID())
	mustCall(c, (*Service).StartMove, stale)
}
