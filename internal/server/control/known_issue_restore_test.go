package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// See journal/bug-accepted-reboot-aborts-moves.md.
func TestKnownIssueRestoreOfCurrentDisksAbortsAMoveAfterACutoverAttempt(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	unfreeze := &clusterpb.Unfreeze{MoveId: move.Id, Attempt: c.prepareMove(move)}
	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_Unfreeze{Unfreeze: unfreeze}})
	c.restoreGroup(1, func() {})
	waitUntil(t, "the suspension has ended", func() bool { return c.groups[1].isServing("p") })
	var violation error
	progress := c.getMove(move.Id).Progress
	if progress.State == stateAborted || c.groups[1].getMove(move.Id).GetDecision() == catalog.Aborted {
		violation = fmt.Errorf("move %d is aborted although its source lost no command: %s", move.Id, progress.AbortReason)
	}
	knownissue.ExpectFailure(t, violation)
}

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
func TestKnownIssueRecordsOlderThanEveryNodeOfAGroupCannotFindIt(t *testing.T) {
	c := startRestorableCluster(t)
	replaced := c.groups[2]
	pollNodeCount := func() int {
		current := c.waitForSession().session.Load()
		target, err := current.getGroup(replaced.id)
		requireNoError(t, err)
		return len(current.refreshGroup(t.Context(), target, time.Now()).status.GetNodes())
	}
	restoreRecords, oldServers := c.backUpRecords(), slices.Clone(replaced.servers)
	var oldMembers, newMembers []*clusterpb.Member
	replaced.runLocked(func() { oldMembers = replaced.catalog.GetMembers() })
	for _, member := range oldMembers {
		node := replaced.startNode(t, 100+member.NodeId)
		newMembers = append(newMembers, &clusterpb.Member{NodeId: node.Id, Address: node.Address, Voter: true})
	}
	for _, members := range [][]*clusterpb.Member{slices.Concat(oldMembers, newMembers), newMembers} {
		replaced.runLocked(func() { replaced.catalog, replaced.leaderNodeID = catalog.New(members), members[0].NodeId })
		waitUntil(t, "a poll has recorded the membership", func() bool { return pollNodeCount() == len(members) })
	}
	for _, server := range oldServers {
		server.Stop()
	}
	restoreRecords()
	var violation error
	if pollNodeCount() == 0 {
		violation = errors.New("the restored control group cannot poll group 2, which has a leader")
	}
	knownissue.ExpectFailure(t, violation)
}
