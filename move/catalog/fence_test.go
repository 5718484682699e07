package catalog

import (
	"bytes"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func newAdvanceFence(name string) *command {
	return &command{Kind: &clusterpb.Command_AdvanceFence{AdvanceFence: &clusterpb.AdvanceFence{Partition: name}}}
}

func newFencedWrite(name string, fence []byte) *command {
	return &command{Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{Partition: name, Fence: fence}}}
}

func TestEarlierFenceIsNeverAcceptedAgain(t *testing.T) {
	c := newTestCatalog(t)
	var earlierFences [][]byte
	requireNewFence := func() {
		t.Helper()
		fence, err := c.GetFence("p", c.state.Partitions["p"].FenceIndex)
		if err != nil {
			t.Fatal(err)
		}
		c.requireAccepted(newFencedWrite("p", fence), newWrite("p"))
		for _, earlier := range earlierFences {
			_, err := c.applyChecked(newFencedWrite("p", earlier))
			if refusal := messagepb.GetRefusal(err); refusal.IsRetryable() || !bytes.Equal(refusal.GetCurrentFence(), fence) {
				t.Fatalf("a write with fence %x gave %v; expected a final refusal with fence %x", earlier, err, fence)
			}
		}
		earlierFences = append(earlierFences, fence)
	}
	c.requireAccepted(newCreate("p", 1))
	requireNewFence()
	c.requireAccepted(newAdvanceFence("p"))
	requireNewFence()

	c.requireAccepted(newAdvanceFence("p"), newPutMove(newSpec("p", 2)), newFreeze(2))
	c.requireRefused(messagepb.Refusal_REASON_CUTOVER, newAdvanceFence("p"))
	c.requireAccepted(newAbort("p", 2), newMarkDelivered(2))
	requireNewFence()

	// A reverse move brings the partition back into the same store.
	c.completeMove("p", 3)
	c.requireRefused(messagepb.Refusal_REASON_MOVED, newAdvanceFence("p"))
	c.requireAccepted(newBegin("p", 4, 3), newIngest("p", 4, 1), newActivate("p", 4))
	requireNewFence()

	c.requireAccepted(newDrop("p", 5), newCreate("p", 6))
	requireNewFence()
}
