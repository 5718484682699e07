package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestCopyFromAnEarlierCutoverAttemptIsNotActivated(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	unfreeze := &clusterpb.Unfreeze{MoveId: move.Id, Attempt: c.prepareMove(move)}
	restoreDestination := c.backUpCatalog(2)
	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_Unfreeze{Unfreeze: unfreeze}})
	c.commitAtSource(move)
	restoreDestination()
	activation := &clusterpb.Activate{MoveId: move.Id, Partition: "p", Attempt: c.groups[1].getMove(move.Id).Attempt}
	_, err := c.groups[2].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: activation}})
	requireErrorText(t, err, "not prepared")
	c.restoreGroup(2, restoreDestination)
	_, err = c.groups[2].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: activation}})
	requireEqual(t, "whether the activation is rejected after the restore", isRejected(err), true)
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
	c.requireSourceIsOnlyOwner(move)
}

func TestPartitionThatARestoreLeftInACutoverCanBeDropped(t *testing.T) {
	c := startRestorableCluster(t)
	arrival := c.startMove("p", 2, nil)
	c.commitAtSource(arrival)
	restoreOwner := c.backUpCatalog(2)
	c.applyCommand(2, &clusterpb.Command{Kind: &clusterpb.Command_Activate{
		Activate: &clusterpb.Activate{MoveId: arrival.Id, Partition: "p", Summary: newFakeSummary()},
	}})
	c.markDelivered(arrival)
	c.waitForState(arrival.Id, stateCompleted)
	departure := c.startMove("p", 1, nil)
	c.beginMove(departure)
	c.restoreGroup(2, restoreOwner)
	c.waitForState(departure.Id, stateAborted)
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
}

func TestSourceOfAnAbortedMoveLearnsTheDestinationsNewNodes(t *testing.T) {
	for name, isSourceDown := range map[string]bool{"with the pending abort": true, "at its removal": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2, Config{})
			c.createPartition("p", 1)
			move := c.startMove("p", 2, nil)
			c.beginMove(move)
			if isSourceDown {
				c.stopGroup(1)
			}
			mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
			mustCall(c, (*Service).ReplaceNode, &bulkmoverpb.ReplaceNodeRequest{Group: 2, NewNode: c.groups[2].startNode(t, 100)})
			c.resumeGroup(1)
			waitUntil(t, "the source has the new node", func() bool {
				if !isSourceDown {
					_ = c.waitForSession().session.Load().checkAbortsDelivered(t.Context(), 1)
				}
				return len(c.groups[1].getMove(move.Id).Spec.Destination.Nodes) == 4
			})
		})
	}
}
