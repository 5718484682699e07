package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-accepted-reboot-aborts-moves.md.
func TestKnownIssueAcceptedSourceServesNothingWhileADestinationIsDown(t *testing.T) {
	c := startRestorableCluster(t)
	c.createPartition("resident", 1)
	c.beginMove(c.startMove("p", 2, nil))
	c.groups[2].setLeader(0)
	current := c.waitForSession().session.Load()
	c.startRestore(1, func() {})
	// Without the fence, group 1 does not serve the resident partition either.
	var violation error
	if current.newStaleEpochFence(1, 1) == nil {
		violation = current.newRestorePendingError(1)
	}
	knownissue.ExpectFailure(t, violation)
}
