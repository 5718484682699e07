package control

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-accepted-reboot-aborts-moves.md.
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

// See journal/bug-old-control-records.md.
func TestKnownIssueUnavailableGroupThatEveryOtherDiskPredatesIsUnknown(t *testing.T) {
	c := startRestorableCluster(t)
	c.addForgottenGroup(func() { c.createPartition("later", 3) })
	var violation error
	if _, err := callLeader(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "later", Group: 1}); err == nil {
		violation = errors.New(`groups 1 and 3 both own partition "later"`)
	}
	knownissue.ExpectFailure(t, violation)
}
