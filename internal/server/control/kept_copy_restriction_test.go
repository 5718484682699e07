package control

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func (c *testCluster) requireKeptCopyRestriction(name, expectedText string) {
	c.t.Helper()
	var restrictions map[string]string
	waitUntil(c.t, "the balancer is not paused", func() bool {
		state := c.getBalancedCluster().ReadState(c.t.Context())
		restrictions = state.KeptCopyRestrictions
		return state.PauseReason == ""
	})
	if restriction := restrictions[name]; !strings.Contains(restriction, expectedText) || (restriction == "") != (expectedText == "") {
		c.t.Fatalf("the restriction of %q is %q; expected %q", name, restriction, expectedText)
	}
}

func TestBalancerLeavesAReversibleMoveAfterACancelledReversal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	forward := c.completeMove(c.startMove("p", 2, &bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000}))
	reverse := mustCall(c, (*Service).StartMove, &startRequest{ReversesMoveId: forward.Id})
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: reverse.Id})
	c.waitForState(reverse.Id, stateAborted)
	c.requireKeptCopyRestriction("p", "can be reversed")
	mustCall(c, (*Service).UpdateMove, &updateRequest{Id: forward.Id, KeepSourceMs: new(uint64(0))})
	c.requireKeptCopyRestriction("p", "")
}

func TestBalancerLeavesARestoredRangeWhileItsFormerOwnerKeepsACopy(t *testing.T) {
	c := startRestorableCluster(t)
	c.createPartition("q", 1)
	restoreCatalog := c.backUpCatalog(1)
	c.releaseSource(c.completeMove(c.startMove("p", 2, nil)))
	c.completeMove(c.startMove("p", 1, nil))
	c.requireKeptCopyRestriction("p", "")
	c.startRestore(1, restoreCatalog)
	c.requireKeptCopyRestriction("p", "group 1 was restored")
	c.requireKeptCopyRestriction("q", "")
}
