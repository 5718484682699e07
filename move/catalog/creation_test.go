package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestCreationDoesNotReplaceAMoveThatMayHaveCommitted(t *testing.T) {
	c, create := newTestCatalog(t), newCreate("p", 6)
	create.GetCreatePartition().PreservesIncoming = true
	c.requireAccepted(newBegin("p", 5, 0), newIngest("p", 5, 1))
	c.requireRefused(messagepb.Refusal_REASON_INVALID, create)
	c.requireAccepted(newDiscard("p", 5, ""), create)
}
