package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestFullGroupRefusesOnlyAdditionalStores(t *testing.T) {
	const maxStoreCount = 2
	newLimitedCreate := func(name string, id uint64) *command {
		create := newCreate(name, id)
		create.GetCreatePartition().MaxStoreCount = maxStoreCount
		return create
	}
	newLimitedBegin := func(name string, id uint64) *command {
		return &command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{
			Partition: name, MoveId: id, Epoch: 2, Source: &clusterpb.GroupAddress{Id: 2}, MaxStoreCount: maxStoreCount,
		}}}
	}
	c := newTestCatalog(t)
	c.requireAccepted(newLimitedCreate("p", 1), newLimitedBegin("q", 2))
	c.requireRefused(invalid, newLimitedCreate("r", 3), newLimitedBegin("r", 4))
	// A repetition adds no store.
	c.requireAccepted(newLimitedCreate("p", 1), newLimitedBegin("q", 2))
	c.requireAccepted(newDrop("p", 5), newLimitedCreate("r", 6))
	// The entries of earlier releases have no limit.
	c.requireAccepted(newCreate("s", 7))
}
