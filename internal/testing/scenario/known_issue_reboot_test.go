package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// rebootDuringReadyMove kills one source node of a new move, and reboots another, which then waits.
func (c *testCluster) rebootDuringReadyMove(records *recordSet) (moveID, absentNodeID uint64) {
	nodes := listInitialMembers(sourceGroup)
	records.putRecord("key", "value")
	moveID = c.startReadyMove(records.partition, destinationGroup)
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.KillNode, nodes[:2]...)
	c.applyToNodes(c.rebootHost, nodes[1])
	c.applyToNodes(c.StartNode, nodes[1])
	c.waitUntilFenced("accept-restore", nodes[1])
	return moveID, nodes[0]
}

func TestMoveSurvivesRebootIfTheAbsentSourceNodeReturns(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moved", sourceGroup)
	id, absentNodeID := c.rebootDuringReadyMove(records)
	c.applyToNodes(c.StartNode, absentNodeID)
	c.finishMove(id)
	records.checkRecords(destinationGroup)
}

// See journal/bug-accepted-reboot-aborts-moves.md.
func TestKnownIssueRebootWithOneSourceNodeDownAbortsTheMove(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moved", sourceGroup)
	id, _ := c.rebootDuringReadyMove(records)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	records.checkRecords(sourceGroup)

	move := c.getMove(id)
	if reason := move.Progress.GetAbortReason(); client.HasEnded(move) && reason != catalog.RestoreAbortReason {
		t.Fatalf("the move ended with the reason %q; expected %q", reason, catalog.RestoreAbortReason)
	}
	knownissue.ExpectFailure(t, checkCondition(!client.HasEnded(move), "every disk is current, but the move is %v", move))
}
