package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func TestMoveContinuesIfItsRestoredSourceHasEndedTheLatestCutoverAttempt(t *testing.T) {
	t.Parallel()
	for name, isLaterAttemptLost := range map[string]bool{"current disks": false, "lost commit": true} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			move := c.startMove("p", 2, nil)
			unfreeze := &clusterpb.Unfreeze{MoveId: move.Id, Attempt: c.prepareMove(move)}
			c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_Unfreeze{Unfreeze: unfreeze}})
			restoreSource := c.backUpCatalog(1)
			if isLaterAttemptLost {
				c.commitAtSource(move)
			}
			c.restoreGroup(1, restoreSource)
			waitUntil(t, "the suspension has ended", func() bool { return c.groups[1].isServing("p") })
			if isLaterAttemptLost {
				c.requireSourceIsOnlyOwner(move)
			} else {
				c.completeMove(move)
				c.requireRoute("p", 2, 2)
			}
		})
	}
}

func TestCommitThatARestoredDestinationCannotActivateIsReverted(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startWitnessedMove()
	restoreDestination := c.backUpCatalog(2)
	c.commitAtSource(move)
	c.restoreGroup(2, restoreDestination)
	c.requireSourceIsOnlyOwner(move)
}

func TestRecordsFromBeforeARevocationCancelTheCommittedMove(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.commitAtSource(move)
	// The records lack this revocation, as those from an earlier backup do.
	revocation := &clusterpb.RevokeIncoming{MoveId: move.Id, Partition: "p", PreventsActivation: true}
	c.applyCommand(2, &clusterpb.Command{Kind: &clusterpb.Command_RevokeIncoming{RevokeIncoming: revocation}})
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
	c.requireSourceIsOnlyOwner(move)
}

// The source's log can hold the commit, unapplied, for as long as that group has no majority.
func TestCommitThatAppliesAfterTheRestoreOfItsDestinationIsReverted(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startWitnessedMove()
	restoreDestination := c.backUpCatalog(2)
	const abandonedIndex = 1000
	commit := &clusterpb.CommitMove{
		MoveId: move.Id, Attempt: c.prepareMove(move), Summary: newFakeSummary(), DestinationIndex: abandonedIndex,
	}
	c.restoreGroup(2, restoreDestination)
	current := c.waitForSession().session.Load()
	requireNoError(t, current.reconcileMove(t.Context(), current.copyTracker(move.Id), current.getTrackedMove(move.Id)))

	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_CommitMove{CommitMove: commit}})
	c.requireSourceIsOnlyOwner(move)
	requireEqual(t, "whether the restored group needs an index of its abandoned history",
		current.recorder.GetProgress(2).CommittedIndex >= abandonedIndex, false)
}

func TestRevokedMoveThatARebuiltDestinationActivatesIsCompleted(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startWitnessedMove()
	c.stopGroup(1)
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
	c.rebuildAsNewIncarnation(2)
	c.waitForAnsweredPoll(2)
	c.commitMove(move)
	c.resumeGroup(1)
	c.waitForAnsweredPoll(1)
	current := c.waitForSession().session.Load()
	if record := current.getTrackedMove(move.Id); record != nil {
		_ = current.reconcileMove(t.Context(), current.copyTracker(move.Id), record)
	}
	requireEqual(t, "whether the source has reverted its commit", c.groups[1].getMove(move.Id).Decision == catalog.Aborted, false)
	c.markDelivered(move)
	c.waitForState(move.Id, stateCompleted)
	c.requireRoute("p", 2, 2)
}
