package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestRemoveGroupRequiresUnusedGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	requireRefusedRemoval := func(id uint64, reason bulkmoverpb.Refusal_Reason, expectedText string) {
		t.Helper()
		requireRefusal(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: id}, reason, expectedText)
	}
	requireRefusedRemoval(0, reasonInvalid, "control group")
	requireRefusedRemoval(3, reasonNotFound, "does not exist")
	c.createPartition("p", 1)
	requireRefusedRemoval(1, reasonInvalid, "group drain 1")
	aborted := c.startMove("p", 2, nil)
	c.waitForSource(aborted)
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: aborted.Id})
	requireRefusedRemoval(1, reasonInvalid, "has not delivered the abort")
	c.markDelivered(aborted)
	move := c.startMove("p", 2, &bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000})
	requireRefusedRemoval(2, reasonInvalid, "takes part in move")
	c.completeMove(move)
	requireRefusedRemoval(1, reasonInvalid, "move finalize")

	c.releaseSource(move)
	waitUntil(t, "the release is recorded", func() bool { return !c.getMove(move.Id).Progress.SourceRetained })
	mustCall(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 1})
	requireEqual(t, "the state of the group's last move", c.getMove(move.Id).Progress.State, stateCompleted)
	requireRefusal(c, (*Service).StartMove, &bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: 1},
		reasonNotFound, "group 1")
}

func TestRemovedGroupStaysRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	current := c.waitForSession().session.Load()
	removed, err := current.getGroup(1)
	requireNoError(t, err)
	nodeRemoval := &bulkmoverpb.RemoveNodeRequest{NodeId: 6, RequestId: "repeated"}
	mustCall(c, (*Service).RemoveNode, nodeRemoval)
	nodes := current.getNodes(removed)
	mustCall(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 1})
	// A poll that was in flight during the removal reports a new membership.
	requireNoError(t, current.saveMembership(removed, nodes[:1]))
	for range 2 {
		requireEqual(t, "the group count", len(mustCall(c, (*Service).GetStatus, nil).Groups), 1)
		mustCall(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: 1})
		requireRefusal(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: 1, Nodes: nodes},
			reasonNotFound, "was removed")
		requireRefusal(c, (*Service).RemoveNode, nodeRemoval, reasonNotFound, "was removed")
		c.log.changeLeader()
	}
}
