package control

import (
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func (c *testCluster) getSequenceNumber() uint64 {
	c.t.Helper()
	return mustCall(c, (*Service).GetSequenceNumber, nil).SequenceNumber
}

func TestDelayedDropSparesLaterPartition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	delayed := &bulkmoverpb.PartitionRequest{Name: "p", SequenceNumber: c.getSequenceNumber()}
	c.log.changeLeader()
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p", SequenceNumber: c.getSequenceNumber()})
	c.createPartition("p", 1)
	c.log.changeLeader()
	requireRefusal(c, (*Service).DropPartition, delayed, reasonInvalid, "superseded")

	for index := range maxSequencedObjects {
		other := &bulkmoverpb.PartitionRequest{Name: fmt.Sprint(index), SequenceNumber: c.getSequenceNumber()}
		requireRefusal(c, (*Service).DropPartition, other, reasonNotFound, "does not exist")
	}
	c.log.changeLeader()
	requireRefusal(c, (*Service).DropPartition, delayed, reasonInvalid, "superseded")
	requireEqual(t, "the object count", len(c.getLeader().session.Load().minSequenceNumbers) <= maxSequencedObjects+1, true)
	requireEqual(t, "the partitions", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[p]")
}

func TestRepeatedRequestsDoNotUndoLaterOnes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	start := &startRequest{Partition: "p", DestinationGroup: 2, SequenceNumber: c.getSequenceNumber()}
	move := c.startMove("p", 2, nil)
	resume := &updateRequest{Id: move.Id, Paused: new(false), SequenceNumber: c.getSequenceNumber()}
	mustCall(c, (*Service).UpdateMove, resume)
	mustCall(c, (*Service).UpdateMove, resume)
	mustCall(c, (*Service).UpdateMove, &updateRequest{Id: move.Id, Paused: new(true)})
	requireRefusal(c, (*Service).UpdateMove, resume, reasonInvalid, "superseded")
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
	requireRefusal(c, (*Service).StartMove, start, reasonInvalid, "superseded")

	drain := &bulkmoverpb.SetGroupDrainingRequest{Group: 2, Draining: true, SequenceNumber: c.getSequenceNumber()}
	mustCall(c, (*Service).SetGroupDraining, &bulkmoverpb.SetGroupDrainingRequest{Group: 2})
	requireRefusal(c, (*Service).SetGroupDraining, drain, reasonInvalid, "superseded")

	addition := &bulkmoverpb.ReplaceNodeRequest{Group: 1, NewNode: c.groups[1].startNode(t, 100)}
	mustCall(c, (*Service).ReplaceNode, addition)
	removal := &bulkmoverpb.RemoveNodeRequest{NodeId: 100, RequestId: "removal", SequenceNumber: c.getSequenceNumber()}
	mustCall(c, (*Service).RemoveNode, removal)
	mustCall(c, (*Service).ReplaceNode, addition)
	requireRefusal(c, (*Service).RemoveNode, removal, reasonInvalid, "superseded")
	// The call from the control leader to the group can be delayed too.
	_, err := c.groups[1].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_ChangeMember{
		ChangeMember: &clusterpb.ChangeMember{
			Action: clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, NodeId: 100, SequenceNumber: removal.SequenceNumber,
		},
	}})
	requireErrorText(t, err, "superseded")
}

func TestRefusedRequestNeverApplies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move := c.startMove("p", 2, nil)
	drop := &bulkmoverpb.PartitionRequest{Name: "p", SequenceNumber: c.getSequenceNumber()}
	requireRefusal(c, (*Service).DropPartition, drop, reasonInvalid, "during move")
	requireRefusal(c, (*Service).DropPartition, drop, reasonInvalid, "during move")
	c.completeMove(move)
	requireRefusal(c, (*Service).DropPartition, drop, reasonInvalid, "earlier attempt of the request was refused")
	drop.SequenceNumber = c.getSequenceNumber() + 1
	requireRefusal(c, (*Service).DropPartition, drop, reasonInvalid, "was not returned")
}

func TestRejectedCreationNeverApplies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	// The creation gets ID 1, which this store occupies for a while.
	newCreation := func(name string) *clusterpb.Command {
		creation := &clusterpb.CreatePartition{Partition: name, Id: 1}
		return &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: creation}}
	}
	c.applyCommand(1, newCreation("other"))
	requireRefusal(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1},
		reasonInvalid, "already holds")
	c.applyCommand(1, &clusterpb.Command{
		Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: "other", Id: 2}},
	})
	_, err := c.groups[1].applyCommand(newCreation("p"))
	requireErrorText(t, err, "has ended")
}
