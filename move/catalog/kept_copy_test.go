package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// newReversingCatalog returns a catalog in which move 6 reverses move 5, into the kept store 1.
func newReversingCatalog(t *testing.T) *testCatalog {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("p", 1))
	c.completeMove("p", 5)
	if effect := c.requireAccepted(newBegin("p", 6, 5)); effect.StoreID != 1 || !effect.IsStoreCommand || effect.RemovedStoreID != 0 {
		t.Fatalf("the reverse move has effect %+v, expected a command for store 1", effect)
	}
	return c
}

func TestEndedReverseMoveLeavesTheKeptCopy(t *testing.T) {
	for name, ending := range map[string][]*command{
		"cancelled":                       {newDiscard("p", 6, "")},
		"cancelled after a prepare":       {newIngest("p", 6, 9), newDiscard("p", 6, "")},
		"given up by the destination":     {newDiscard("p", 6, "failure")},
		"replaced by an ordinary move":    {newBegin("p", 7, 0), newDiscard("p", 7, "")},
		"replaced by the next reversal":   {},
		"followed by a cancelled reverse": {newDiscard("p", 6, ""), newBegin("p", 7, 5), newDiscard("p", 7, "")},
	} {
		t.Run(name, func(t *testing.T) {
			c := newReversingCatalog(t)
			c.requireAccepted(newIngest("p", 6, 0))
			c.requireAccepted(ending...)
			lastIndex := c.GetStore(1).GetLastIndex()
			// The effect is no store command, so the store keeps its checkpoint.
			c.requireEffect(newBegin("p", 8, 5), Effect{StoreID: 1})
			if actual := c.GetStore(1).GetLastIndex(); actual == 0 || actual != lastIndex {
				t.Fatalf("the kept store's last index is %d, expected %d", actual, lastIndex)
			}
			c.requireRefused(invalid, newIngest("p", 6, 0), newBegin("p", 6, 5), newActivate("p", 8))
			c.requireAccepted(newIngest("p", 8, 1), newActivate("p", 8))
			c.requireRefused(invalid, newRelease(5))
			c.requireEffect(newWrite("p"), Effect{StoreID: 1, IsStoreCommand: true})
		})
	}
}

func TestSharedStoreIsRemovedWithItsLastUser(t *testing.T) {
	for _, commands := range [][2]*command{
		{newRelease(5), newDiscard("p", 6, "")}, {newDiscard("p", 6, ""), newRelease(5)}, {newDrop("p", 7), newRelease(5)},
	} {
		c := newReversingCatalog(t)
		c.requireEffect(commands[0], Effect{})
		c.requireEffect(commands[1], Effect{RemovedStoreID: 1})
	}
}

func TestRestartOfAReverseMoveReplacesTheKeptCopy(t *testing.T) {
	c := newReversingCatalog(t)
	effect := c.requireAccepted(newRestart("p", 6, 1))
	if effect.RemovedStoreID != 1 || !c.GetMove(5).Finished || c.GetPartition("p").Incoming.UsesKeptStore {
		t.Fatalf("the restart has effect %+v and left {%v}, expected the end of the kept copy", effect, c.state)
	}
}

func TestRedirectLastsUntilOwnershipReturns(t *testing.T) {
	for _, reversesID := range []uint64{0, 5} {
		c := newTestCatalog(t)
		requireRedirect := func(group, epoch uint64) {
			t.Helper()
			_, err := c.ResolveWrite("p")
			if route := messagepb.GetRefusal(err).GetRoute(); route.GetGroup() != group || route.GetEpoch() != epoch {
				t.Fatalf("a write gave %v with route {%v}, expected group %d at epoch %d", err, route, group, epoch)
			}
		}
		// The partition has since moved on to group 3, at epoch 3.
		fromGroup3 := func(begin *command) *command {
			begin.GetBeginIncoming().Source.Id, begin.GetBeginIncoming().Epoch = 3, 4
			return begin
		}
		c.requireAccepted(newCreate("p", 1))
		c.completeMove("p", 5)
		requireRedirect(2, 2)
		for _, applied := range []*command{
			fromGroup3(newBegin("p", 6, reversesID)), newDiscard("p", 6, ""),
			fromGroup3(newBegin("p", 7, 0)), fromGroup3(newRestart("p", 7, 7)), newDiscard("p", 7, "failure"),
			fromGroup3(newBegin("p", 8, reversesID)), newIngest("p", 8, 1),
		} {
			c.requireAccepted(applied)
			requireRedirect(3, 3)
		}
		c.requireAccepted(newActivate("p", 8), newWrite("p"))
		if record := c.GetPartition("p"); record.Redirect != nil || record.Epoch != 4 {
			t.Fatalf("the record is {%v}, expected epoch 4 and no redirect", record)
		}
	}
}

func TestOnlyStoresOfAnotherOwnerCanBeAbandoned(t *testing.T) {
	c := newReversingCatalog(t)
	c.requireEffect(c.NewAbandonCommand(1, "failure"), Effect{})
	if abandon := c.NewAbandonCommand(1, "failure"); abandon != nil {
		t.Fatalf("the kept copy can be abandoned before its read-back by {%v}", abandon)
	}
	readBack := newMarkDelivered(5)
	readBack.GetMarkDelivered().IsReadBack = true
	c.requireAccepted(readBack)
	c.requireEffect(c.NewAbandonCommand(1, "failure"), Effect{RemovedStoreID: 1})

	c = newReversingCatalog(t)
	c.requireAccepted(newIngest("p", 6, 1), newCreate("owned", 7), newCreate("kept", 8))
	c.completeMove("kept", 9)
	for _, id := range []uint64{1, 7, 8, 10} {
		if abandon := c.NewAbandonCommand(id, "failure"); abandon != nil {
			t.Errorf("store %d can be abandoned by {%v}", id, abandon)
		}
	}
}
