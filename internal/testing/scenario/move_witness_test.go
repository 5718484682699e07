package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// finishMoveWithoutControl releases the cutover of move id at its source, and waits for its delivery.
func (c *testCluster) finishMoveWithoutControl(id uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		source := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup)))
		response, err := source.GetOutgoingMove(c.newContext(), &clusterpb.GetOutgoingMoveRequest{MoveId: id})
		if spec := response.GetMove().GetSpec(); spec.GetOptions().GetHoldCutover() {
			spec.Options, spec.Revision = &bulkmoverpb.MoveOptions{}, spec.Revision+1
			_, err = source.Propose(c.newContext(), &clusterpb.Command{Kind: &clusterpb.Command_PutMove{PutMove: spec}})
		}
		return checkCondition(response.GetMove().GetDelivered(), "the source has %v (error: %v)", response.GetMove(), err)
	})
}

func TestOtherGroupOfAMoveExposesARollbackThatTheControlGroupMissed(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]uint64{"source": sourceGroup, "destination": destinationGroup} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			moved, nodeIDs := c.newRecordSet("moved", sourceGroup), listInitialMembers(group)
			moved.putRecord("key", "value")
			c.waitUntilRecorded(nodeIDs...)
			id := c.startReadyMove(moved.partition, destinationGroup)
			c.waitUntilStored()
			c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
			restoreGroup := c.backUpGroup(group)
			c.finishMoveWithoutControl(id)
			restoreGroup()
			c.applyToNodes(c.rebootHost, nodeIDs...)
			c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)...)
			c.waitForState(id, bulkmoverpb.MoveState_MOVE_STATE_COMPLETED)
			c.applyToNodes(c.StartNode, nodeIDs...)
			c.waitUntilFenced("a disk of the group is old", nodeIDs...)
			if group == sourceGroup {
				c.acceptSourceRestore()
				c.runCommand("partition discard-copy %s --group %d --yes", moved.partition, sourceGroup)
				c.waitForCleanUp(sourceGroup, 0)
				moved.checkRecords(destinationGroup)
			}
		})
	}
}

func TestMoveContinuesAfterTheRestoreOfItsDestination(t *testing.T) {
	t.Parallel()
	for name, hasCopy := range map[string]bool{"backup before the move": false, "backup during the move": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			moved, nodeIDs := c.newRecordSet("moved", destinationGroup), listInitialMembers(sourceGroup)
			moved.putRecord("key", "old")
			var restoreGroup func()
			if !hasCopy {
				restoreGroup = c.backUpGroup(sourceGroup)
			}
			id := c.startReadyMove(moved.partition, sourceGroup)
			if hasCopy {
				restoreGroup = c.backUpGroup(sourceGroup)
			}
			// The restored log must stay shorter than the one that the mover has seen.
			lost := c.newRecordSet("lost", sourceGroup)
			for range 50 {
				lost.putRecord("key", "value")
			}
			moved.putRecord("later", "value")
			c.waitUntil(func() error {
				report, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup))).
					WatchStore(c.newContext(), &clusterpb.WatchStoreRequest{Partition: moved.partition})
				return checkCondition(report.GetState().GetSummary().GetKeyCount() == 2, "the report is %v (error: %v)", report, err)
			})
			restoreGroup()
			c.applyToNodes(c.StartNode, nodeIDs...)
			c.waitUntilFenced("disk", nodeIDs...)
			c.acceptSourceRestore()
			c.finishMove(id)
			moved.checkRecords(sourceGroup)
		})
	}
}

// rollBackLatestWrite changes a key of records from "old" to "new", and leaves the source group's hosts rebooted, with
// disks from before that change.
func (c *testCluster) rollBackLatestWrite(records *recordSet, afterWrite func()) {
	records.putRecord("key", "old")
	restoreGroup := c.backUpGroup(sourceGroup)
	records.putRecord("key", "new")
	afterWrite()
	restoreGroup()
	c.applyToNodes(c.rebootHost, listInitialMembers(sourceGroup)...)
}

func TestRollbackOfAGroupThatOnlyOtherGroupsReachedIsFenced(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)
	c.waitUntilRecorded(nodeIDs...)
	for _, id := range nodeIDs {
		c.isolateNode(id, listInitialMembers(controlGroup))
	}
	c.rollBackLatestWrite(records, func() {
		index := c.getGroupStatus(sourceGroup).CommittedIndex
		c.waitUntil(func() error {
			progress, err := clustergrpc.NewProgressRecorderClient(c.getConnection(c.getLeader(controlGroup))).
				GetGroupProgress(c.newContext(), &clusterpb.GetGroupProgressRequest{Group: sourceGroup})
			return checkCondition(progress.GetCommittedIndex() >= index, "the record is %v (error: %v); expected index %d", progress, err, index)
		})
		c.waitUntilStored()
	})
	c.setFaults(faultinject.Faults{}, nodeIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitUntilFenced("a disk of the group is old", nodeIDs...)
}
