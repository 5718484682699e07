package control

import (
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestMissingUpperRangeNamesTheCopyThatAMoveHasKept(t *testing.T) {
	t.Parallel()
	c := startSplittableCluster(t)
	move := c.startMove("p", 2, nil)
	c.completeMove(move)
	mustCall(c, (*Service).SplitPartition, newSplitRequest("mm"))
	clauses := c.waitForSession().session.Load().describeCopies(messagepb.FormatRangeName("p", []byte("mm")))
	if expected := fmt.Sprintf("what move %d has left in group 1", move.Id); !strings.Contains(clauses, expected) {
		t.Errorf("the copies of the upper range are %q; expected %q", clauses, expected)
	}
}
