package scenario

import (
	"fmt"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// waitForWitnessCommand returns the command with which status lets the source group start without witnessIDs.
func (c *testCluster) waitForWitnessCommand(witnessIDs string) string {
	c.t.Helper()
	command := "group accept-restore 0 --yes --lost-groups " + witnessIDs
	c.waitUntilFenced("'bulkmover "+command+"'", listInitialMembers(sourceGroup)...)
	return command
}

// finishMoveAfterOutage repeats the release, which is not confirmed until the control group has seen the outage end.
func (c *testCluster) finishMoveAfterOutage(id uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		_, err := c.admin.UpdateMove(c.newContext(), &bulkmoverpb.UpdateMoveRequest{Id: id, HoldCutover: new(false)})
		return err
	})
	c.waitForCompletion(id)
}

// rebootGroups kills every node of groups, and deletes its sync marker.
func (c *testCluster) rebootGroups(groups ...uint64) {
	var nodeIDs []uint64
	for _, group := range groups {
		nodeIDs = append(nodeIDs, listInitialMembers(group)...)
	}
	c.applyToNodes(c.KillNode, nodeIDs...)
	c.applyToNodes(c.rebootHost, nodeIDs...)
}

func TestRolledBackSourceWaitsForItsOnlyWitness(t *testing.T) {
	c := startCluster(t)
	moved, nodeIDs := c.newRecordSet("moved", sourceGroup), listInitialMembers(sourceGroup)
	moved.putRecord("key", "value")
	c.waitUntilRecorded(nodeIDs...)
	id := c.startReadyMove(moved.partition, destinationGroup)
	c.waitUntilStored()
	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
	restoreSource := c.backUpGroup(sourceGroup)
	c.finishMoveWithoutControl(id)
	restoreSource()
	c.applyToNodes(c.rebootHost, nodeIDs...)
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	c.applyToNodes(c.StartNode, slices.Concat(listInitialMembers(controlGroup), nodeIDs)...)
	c.waitForWitnessCommand(fmt.Sprint(destinationGroup))
	c.requireSilence(moved.partition, nodeIDs...)

	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	c.waitUntilFenced("a disk of the group is old", nodeIDs...)
	c.waitForState(id, bulkmoverpb.MoveState_MOVE_STATE_COMPLETED)
}

func TestReportedCommandEndsTheWaitForAWitness(t *testing.T) {
	t.Parallel()
	for name, groups := range map[string][]uint64{"source": {sourceGroup}, "whole cluster": {controlGroup, sourceGroup}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			moved := c.newRecordSet("moved", sourceGroup)
			moved.putRecord("key", "value")
			c.waitUntilRecorded(slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))...)
			id := c.startReadyMove(moved.partition, destinationGroup)
			c.rebootGroups(append(groups, destinationGroup)...)
			for _, group := range groups {
				c.applyToNodes(c.StartNode, listInitialMembers(group)...)
			}
			command := c.waitForWitnessCommand(fmt.Sprint(destinationGroup))
			c.runCommand("%s", command)
			moved.putRecord("later", "value")
			moved.checkRecords(sourceGroup)

			c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
			c.finishMoveAfterOutage(id)
			moved.checkRecords(destinationGroup)
		})
	}
}

func TestClusterWithMovesInBothDirectionsRecoversFromRebootOfEveryHost(t *testing.T) {
	c := startCluster(t)
	outgoing, incoming := c.newRecordSet("outgoing", sourceGroup), c.newRecordSet("incoming", destinationGroup)
	outgoing.putRecord("key", "value")
	incoming.putRecord("key", "value")
	c.waitUntilRecorded(slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))...)
	ids := []uint64{c.startReadyMove(outgoing.partition, destinationGroup), c.startReadyMove(incoming.partition, sourceGroup)}
	c.rebootGroups(allGroups...)
	c.applyToNodes(c.StartNode, slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup))...)
	c.waitForWitnessCommand(fmt.Sprint(destinationGroup))
	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	for _, id := range ids {
		c.finishMoveAfterOutage(id)
	}
	outgoing.checkRecords(destinationGroup)
	incoming.checkRecords(sourceGroup)
}

func TestLogsThatAreFencedAsOldAreNoWitness(t *testing.T) {
	c := startCluster(t)
	moved, nodeIDs, oldIDs := c.newRecordSet("moved", sourceGroup), listInitialMembers(sourceGroup), listInitialMembers(destinationGroup)[:2]
	moved.putRecord("key", "value")
	c.waitUntilRecorded(nodeIDs...)
	id := c.startReadyMove(moved.partition, destinationGroup)
	c.waitUntilStored()
	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
	restores := []func(){c.backUpGroup(sourceGroup)}
	for _, oldID := range oldIDs {
		restores = append(restores, c.backUpDisk(oldID))
		c.waitUntilCurrent(destinationGroup)
	}
	c.finishMoveWithoutControl(id)
	c.waitUntilCurrent(destinationGroup)
	c.applyToNodes(c.KillNode, oldIDs...)
	for _, restoreDisks := range restores {
		restoreDisks()
	}
	c.applyToNodes(c.StartNode, slices.Concat(listInitialMembers(controlGroup), oldIDs)...)
	c.waitUntilFenced("the disk is old", oldIDs...)
	c.applyToNodes(c.rebootHost, nodeIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitForWitnessCommand(fmt.Sprint(destinationGroup))
	c.requireSilence(moved.partition, nodeIDs...)
}

func TestLogsThatWaitForAVoterAreNoWitness(t *testing.T) {
	c := startCluster(t)
	moved, nodeIDs, runningIDs := c.newRecordSet("moved", sourceGroup), listInitialMembers(sourceGroup), listInitialMembers(destinationGroup)[:2]
	moved.putRecord("key", "value")
	c.waitUntilRecorded(slices.Concat(nodeIDs, runningIDs)...)
	id := c.startReadyMove(moved.partition, destinationGroup)
	c.rebootGroups(allGroups...)
	c.applyToNodes(c.StartNode, slices.Concat(listInitialMembers(controlGroup), runningIDs)...)
	c.waitUntilFenced("is down", runningIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitForWitnessCommand(fmt.Sprint(destinationGroup))
	c.requireSilence(moved.partition, nodeIDs...)

	c.waitUntil(func() error { return c.tryCommand("group accept-restore %d --yes", destinationGroup) })
	c.finishMoveAfterOutage(id)
	moved.checkRecords(destinationGroup)
}
