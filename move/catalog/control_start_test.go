package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestCommandFromAnotherStartOrAnEarlierTermIsRefused(t *testing.T) {
	c := newTestCatalog(t)
	creation := newCreate("late", 100)
	creation.ControlStartId, creation.MaxTerm = 7, 2
	c.requireRefused(messagepb.Refusal_REASON_INVALID, creation)
	adoptStart := func(previousID, id uint64) {
		c.requireAccepted(&command{Kind: &clusterpb.Command_AdoptControlStart{
			AdoptControlStart: &clusterpb.AdoptControlStart{PreviousStartId: previousID, StartId: id},
		}})
	}
	c.requireAccepted(clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion5))
	adoptStart(0, 8)
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, creation)
	adoptStart(8, 7)
	c.RecordTerm(1, 3)
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, creation)
	creation.MaxTerm = 3
	c.requireAccepted(creation)
}
