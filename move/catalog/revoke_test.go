package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func newRevoke(name string, id uint64) *command {
	return &command{
		Kind: &clusterpb.Command_RevokeIncoming{RevokeIncoming: &clusterpb.RevokeIncoming{Partition: name, MoveId: id}},
	}
}

func TestRevokedMoveKeepsItsStoreAndCannotBePrepared(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newBegin("p", 5, 0), newIngest("p", 5, 0))
	for range 2 {
		c.requireEffect(newRevoke("p", 5), Effect{})
	}
	c.requireRefused(
		messagepb.Refusal_REASON_INVALID,
		newIngest("p", 5, 1),
		newBegin("p", 5, 0),
		newRestart("p", 5, 5),
		newActivate("p", 5),
	)
	c.requireEffect(newDiscard("p", 5, ""), Effect{RemovedStoreID: 5})

	// A move that has not begun is fenced.
	c.requireAccepted(newRevoke("p", 6))
	c.requireRefused(messagepb.Refusal_REASON_INVALID, newBegin("p", 6, 0))
}

func TestPreparedOrActivatedMoveCannotBeRevoked(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newBegin("p", 5, 0), newIngest("p", 5, 1))
	c.requireRefused(messagepb.Refusal_REASON_INVALID, newRevoke("p", 5))
	c.requireAccepted(newActivate("p", 5))
	c.requireRefused(messagepb.Refusal_REASON_INVALID, newRevoke("p", 5))
}

func TestRevokedMoveStaysRevokedAfterALaterRevocation(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newBegin("p", 5, 0), newIngest("p", 5, 1))
	for _, id := range []uint64{5, 6} {
		revocation := newRevoke("p", id)
		revocation.GetRevokeIncoming().PreventsActivation = true
		c.requireAccepted(revocation)
		c.requireRefused(messagepb.Refusal_REASON_INVALID, newActivate("p", 5))
	}
}
