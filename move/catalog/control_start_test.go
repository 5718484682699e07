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
	c.requireAccepted(clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion6))
	adoptStart(0, 8)
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, creation)
	adoptStart(8, 7)
	c.RecordTerm(1, 3)
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, creation)
	creation.MaxTerm = 3
	c.requireAccepted(creation)
}

func TestRebuildExcludesEveryEarlierControlGroup(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion6))
	newAdoption := func(previousID, id, rebuildID uint64) *command {
		return &command{Kind: &clusterpb.Command_AdoptControlStart{
			AdoptControlStart: &clusterpb.AdoptControlStart{PreviousStartId: previousID, StartId: id, RebuildId: rebuildID},
		}}
	}
	c.requireAccepted(newAdoption(0, 8, 2))
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, newAdoption(8, 7, 0))
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, newAdoption(8, 7, 1))
	creation := newCreate("late", 100)
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, creation)
	c.requireAccepted(newAdoption(8, 9, 2))
	creation.ControlStartId = 9
	c.requireAccepted(creation)
}
