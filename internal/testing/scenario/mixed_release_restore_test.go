package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// The previous release's catalog deletes every partition that the directory does not assign to a restored group.
func TestRestoredGroupOfThePreviousReleaseKeepsItsMovedPartition(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	testslot.Acquire(t)
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	c.switchBinary(c.TerminateNode, binaryPath, listInitialMembers(controlGroup)...)
	nodes := listInitialMembers(sourceGroup)
	moved, resident := c.newRecordSet("moved", sourceGroup), c.newRecordSet("resident", sourceGroup)
	moved.putRecord("key", "old")
	resident.putRecord("key", "old")
	restoreGroup := c.backUpGroup(sourceGroup)
	c.runMove(moved.partition, destinationGroup)
	restoreGroup()
	moved.putRecord("key", "new")
	c.applyToNodes(c.StartNode, nodes...)
	c.waitUntilFenced("old", nodes...)

	c.runCommand("group accept-restore %d --yes", sourceGroup)
	c.requireSilence(moved.partition, nodes...)
	resident.checkRecords(sourceGroup)
	if inventory := c.getGroupStatus(sourceGroup).Inventory; inventory.GetQuarantinedCount() != 1 || inventory.StoreCount != 2 {
		t.Errorf("the restored group has the inventory {%v}; expected 2 stores, 1 of them quarantined", inventory)
	}
	progress := c.waitForState(c.startMove(moved.partition, sourceGroup, nil), bulkmoverpb.MoveState_MOVE_STATE_ABORTED)
	if count := c.getGroupStatus(sourceGroup).Inventory.GetQuarantinedCount(); count != 1 || !strings.Contains(progress.AbortReason, "superseded copy") {
		t.Errorf("a move into the group has left %d quarantined copies, and has aborted with %q", count, progress.AbortReason)
	}
	moved.checkRecords(destinationGroup)
}
