package control

import (
	"context"
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bugs/ownership.md#accepted-reboot-aborts-moves.
func TestKnownIssueCancellationKeepsAPartitionSuspendedWhileItsDestinationIsDown(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	c.groups[2].setLeader(0)
	c.restoreGroup(1, func() {})
	waitUntil(t, "the tracker has processed the cancellation", func() bool {
		_, err := c.getLeader().CancelMove(newShortContext(t), &bulkmoverpb.MoveRequest{Id: move.Id})
		record, _ := c.waitForSession().session.Load().getMoveSpec(move.Id)
		return err == nil || record.GetIsRevocationStarted()
	})
	ctx, cancel := context.WithTimeout(t.Context(), pollTimeout)
	defer cancel()
	_, err := c.getLeader().CancelMove(ctx, &bulkmoverpb.MoveRequest{Id: move.Id})
	var violation error
	if err != nil && !c.groups[1].isServing("p") {
		violation = fmt.Errorf(`group 1 does not serve partition "p" after CancelMove: %w`, err)
	}
	knownissue.ExpectFailure(t, violation)
}
