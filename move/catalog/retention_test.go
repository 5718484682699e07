package catalog

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestFullCopyOfAReverseMoveLeavesTheKeptCopy(t *testing.T) {
	c, restart := newReversingCatalog(t), newRestart("p", 6, 1)
	restart.GetBeginIncoming().PreservesKeptCopy = true
	effect := c.requireAccepted(restart)
	c.requireEffect(newDiscard("p", 6, ""), Effect{RemovedStoreID: effect.StoreID})
	c.requireEffect(newRelease(5), Effect{RemovedStoreID: 1})
}

func TestReleaseIsRejectedAfterAnExtension(t *testing.T) {
	c, extension, release := newTestCatalog(t), newSpec("p", 5), newRelease(5)
	c.requireAccepted(newCreate("p", 1))
	c.completeMove("p", 5)
	extension.Revision, release.GetReleaseSource().Revision = 2, 1
	c.requireAccepted(newPutMove(extension))
	c.requireRefused(invalid, release)
}

func TestForgottenNameRejectsDelayedCommands(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("dropped", 1), newDrop("dropped", 2), newCreate("moved", 3), newCreate("kept", 4))
	c.completeMove("moved", 5)
	c.completeMove("kept", 6)
	forget := &clusterpb.ForgetNames{EndedThroughId: 8, OpenNames: []string{"queued"}, KeptCount: 1}
	c.requireAccepted(newRelease(5), newDrop("newest", 8), &command{Kind: &clusterpb.Command_ForgetNames{ForgetNames: forget}})
	expected := []string{"kept", "newest", "queued"}
	if names := c.ListPartitions(Absent); !slices.Equal(names, expected) || c.GetMove(5) != nil {
		t.Fatalf("the catalog has the names %q and the move {%v}; expected %q and no move", names, c.GetMove(5), expected)
	}
	c.requireAccepted(newDiscard("dropped", 1, ""), newDrop("moved", 2))
	c.requireRefused(invalid, newCreate("dropped", 2), newBegin("moved", 3, 0))
	c.requireAccepted(newBegin("queued", 7, 0), newCreate("dropped", 9))
}

func TestRevertedCommitLeavesThePreviousMoveReversible(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newBegin("p", 5, 0), newIngest("p", 5, 1), newActivate("p", 5))
	commitReversal := func(id uint64) {
		spec := newSpec("p", id)
		spec.ReversesMoveId = 5
		c.requireAccepted(newPutMove(spec), newFreeze(id))
		commit := newCommit(id, c.index)
		commit.GetCommitMove().PreservesIncoming = true
		c.requireAccepted(commit)
	}
	fencedWrite, revocation := newWrite("p"), newAbort("p", 6)
	fencedWrite.GetWrite().Fence, revocation.GetAbortMove().IsRevoked = encodeFence(c.GetPartition("p"), 0), true
	commitReversal(6)
	c.requireAccepted(revocation)
	c.requireRefused(invalid, fencedWrite)
	commitReversal(7)
	c.requireAccepted(newMarkDelivered(7))
	if incoming := c.GetPartition("p").Incoming; incoming != nil {
		t.Fatalf("after the delivery, the record has the incoming move {%v}", incoming)
	}
}
