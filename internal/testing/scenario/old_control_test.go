package scenario

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// rollBackControlAndSource moves a partition, changes its key from "old" to "new", and kills every node. The control
// group and the source then have disks from before the move, of which the source's are the later ones.
func (c *testCluster) rollBackControlAndSource() (moved *recordSet, restoredIDs []uint64) {
	moved = c.newRecordSet("moved", sourceGroup)
	moved.putRecord("key", "old")
	restoreControl := c.backUpGroup(controlGroup)
	c.newRecordSet("resident", sourceGroup)
	restoreSource := c.backUpGroup(sourceGroup)
	c.runMove(moved.partition, destinationGroup)
	moved.putRecord("key", "new")
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	restoreControl()
	restoreSource()
	return moved, slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup))
}

// acceptControlAndSource returns once the source has adopted its restore, which need not complete.
func (c *testCluster) acceptControlAndSource() {
	for _, id := range listInitialMembers(controlGroup) {
		c.waitUntil(func() error { return checkCondition(c.getReplicaStatus(id).Fenced, "node %d is not fenced", id) })
	}
	for _, group := range []uint64{controlGroup, sourceGroup} {
		c.waitUntil(func() error {
			ctx, cancel := context.WithTimeout(c.t.Context(), 5*statusTimeout)
			defer cancel()
			_, err := c.admin.AcceptRestore(ctx, &bulkmoverpb.AcceptRestoreRequest{Group: group})
			return checkCondition(group == controlGroup && err == nil || c.getReplicaStatus(listInitialMembers(group)[0]).RestoreCount > 0,
				"the restore of group %d is not accepted: %v", group, err)
		})
	}
}

// waitForDirectRead returns the first value that a node of group serves for the key of partition.
func (c *testCluster) waitForDirectRead(group uint64, partition string) (value string) {
	c.t.Helper()
	c.waitUntil(func() error {
		response, err := c.readDirectly(c.getLeader(group), partition)
		value = string(response.GetValue())
		return err
	})
	return value
}

// checkQuarantine requires that only the group with ownerID serves records, and that holderID can export its own copy.
func (c *testCluster) checkQuarantine(records *recordSet, holderID, ownerID uint64, heldValue string) {
	c.t.Helper()
	c.waitUntil(func() error {
		inventory := c.getGroupStatus(holderID).Inventory
		return checkCondition(inventory.QuarantinedCount == 1, "group %d has the inventory %v", holderID, inventory)
	})
	c.client = c.newClient()
	records.putRecord("later", "value")
	records.checkRecords(ownerID)
	leader := c.getLeader(holderID)
	c.applyToNodes(c.KillNode, leader)
	output, err := exec.CommandContext(c.newContext(), binaryPath,
		"node", "export", c.getNode(leader).DataDirectory, records.partition).CombinedOutput()
	if err != nil || !strings.Contains(string(output), `"`+heldValue+`"`) {
		c.t.Fatalf("node export ended with %v: %s; expected the value %q", err, output, heldValue)
	}
}

func TestRestoredSourceWaitsForTheOwnerThatTheControlGroupHasForgotten(t *testing.T) {
	c := startCluster(t)
	moved, restoredIDs := c.rollBackControlAndSource()
	c.applyToNodes(c.StartNode, restoredIDs...)
	c.acceptControlAndSource()
	c.requireSilence(moved.partition, listInitialMembers(sourceGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	c.checkQuarantine(moved, sourceGroup, destinationGroup, "old")
	c.waitForDirectRead(sourceGroup, "resident")
}

func TestRestoredSourceServesOnceTheOwnerIsDeclaredLost(t *testing.T) {
	c := startCluster(t)
	moved, restoredIDs := c.rollBackControlAndSource()
	c.applyToNodes(c.StartNode, restoredIDs...)
	c.acceptControlAndSource()
	c.runCommand("group accept-restore 0 --yes --lost-groups %d", destinationGroup)
	c.client = c.newClient()
	moved.putRecord("key", "restored")
	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	c.checkQuarantine(moved, destinationGroup, sourceGroup, "new")
}

func TestOwnerThatReturnsEndsAnUndetectedRollback(t *testing.T) {
	c := startCluster(t)
	moved, restoredIDs := c.rollBackControlAndSource()
	c.applyToNodes(c.rebootHost, restoredIDs...)
	c.applyToNodes(c.StartNode, slices.Concat(restoredIDs, listInitialMembers(destinationGroup))...)
	c.checkQuarantine(moved, sourceGroup, destinationGroup, "old")
}

func TestRebootedControlGroupCreatesNothingUntilEveryGroupHasReported(t *testing.T) {
	c := startCluster(t)
	restoreControl := c.backUpGroup(controlGroup)
	c.newRecordSet("later", destinationGroup)
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	restoreControl()
	c.applyToNodes(c.rebootHost, listInitialMembers(controlGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)...)
	waitForRefusal := func(expectedText string) {
		c.waitUntil(func() error {
			_, err := bulkmoverpb.NewAdminClient(c.getConnection(c.getLeader(controlGroup))).CreatePartition(c.newContext(),
				&bulkmoverpb.CreatePartitionRequest{Name: "later", Group: sourceGroup})
			if err == nil {
				t.Fatal(`a second partition "later" was created`)
			}
			return checkCondition(strings.Contains(err.Error(), expectedText), "the creation failed with %v", err)
		})
	}
	waitForRefusal("--lost-groups 2'")
	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	waitForRefusal("disks are old")
}

func TestAcceptanceOfARestoreIsRepeatedAtTheNextControlLeader(t *testing.T) {
	c := startCluster(t)
	restoreSource, nodeID := c.backUpGroup(sourceGroup), listInitialMembers(sourceGroup)[0]
	c.newRecordSet("later", sourceGroup)
	c.checkReplicas("later", sourceGroup)
	restoreSource()
	// One node cannot complete the restore.
	c.applyToNodes(c.StartNode, nodeID)
	c.waitUntilFenced("disk", nodeID)
	countAttempts := func() (count int) {
		for _, id := range listInitialMembers(controlGroup) {
			count += strings.Count(c.readNodeLog(id), "action=AcceptRestore")
		}
		return count
	}
	// A call that times out before the transfer shows nothing, and is followed by another.
	c.waitUntil(func() error {
		ctx, cancel := context.WithCancel(c.newContext())
		defer cancel()
		initialCount := countAttempts()
		go func() {
			defer cancel()
			_, _ = c.admin.AcceptRestore(ctx, &bulkmoverpb.AcceptRestoreRequest{Group: sourceGroup})
		}()
		waitForAttempts := func(count int) error {
			for countAttempts() < initialCount+count && ctx.Err() == nil {
				time.Sleep(pollInterval)
			}
			return checkCondition(countAttempts() >= initialCount+count, "the call ended before attempt %d", count)
		}
		c.requireNoError(waitForAttempts(1))
		c.waitUntil(func() error {
			return checkCondition(c.getReplicaStatus(nodeID).RestoreCount > 0 || ctx.Err() != nil, "no restore is accepted")
		})
		_, _ = c.admin.TransferLeader(ctx, &bulkmoverpb.TransferLeaderRequest{Group: controlGroup})
		return waitForAttempts(2)
	})
}
