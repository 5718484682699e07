package catalog

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A split reads no record, so it leaves both summaries provisional: each is off by an unknown constant, and the two
// constants cancel. Such stores form a digest group, which further splits extend. Each AdjustDigest makes one of them
// exact, and moves its constant to another. The last one therefore needs no scan.

// GetProvisionalStores returns the SplitHistory.DigestGroupId of each store whose summary is provisional, by store ID.
func (c *Catalog) GetProvisionalStores() map[uint64]uint64 {
	groupIDs := map[uint64]uint64{}
	for id, store := range c.state.Stores {
		if store.Splits.GetProvisionalIndex() != 0 {
			groupIDs[id] = store.Splits.DigestGroupId
		}
	}
	return groupIDs
}

// NewAdjustDigest returns the command that applies correction to store id.
func (c *Catalog) NewAdjustDigest(id uint64, correction *clusterpb.DigestCorrection) *clusterpb.AdjustDigest {
	command := &clusterpb.AdjustDigest{StoreId: id, Correction: correction}
	groupID, otherCount := c.state.Stores[id].GetSplits().GetDigestGroupId(), 0
	for otherID, otherGroupID := range c.GetProvisionalStores() {
		if groupID != 0 && otherGroupID == groupID && otherID != id {
			command.CounterpartStoreId, otherCount = max(command.CounterpartStoreId, otherID), otherCount+1
		}
	}
	command.IsCounterpartExact = otherCount == 1
	return command
}

func (c *Catalog) adjustDigest(index uint64, command *clusterpb.AdjustDigest) (Effect, error) {
	splits, expected := c.state.Stores[command.GetStoreId()].GetSplits(), c.NewAdjustDigest(command.GetStoreId(), nil)
	if splits.GetProvisionalIndex() == 0 || splits.ProvisionalIndex != command.Correction.GetProvisionalIndex() ||
		command.CounterpartStoreId != expected.CounterpartStoreId || command.IsCounterpartExact != expected.IsCounterpartExact {
		return Effect{}, messagepb.NewInvalid("the correction of store %d is outdated", command.GetStoreId())
	}
	splits.ProvisionalIndex, splits.DigestGroupId = 0, 0
	if counterpart := c.state.Stores[command.CounterpartStoreId].GetSplits(); command.IsCounterpartExact {
		counterpart.ProvisionalIndex, counterpart.DigestGroupId = 0, 0
	} else if counterpart != nil {
		counterpart.ProvisionalIndex = index
	}
	return Effect{StoreID: command.StoreId, IsStoreCommand: true, SecondStoreID: command.CounterpartStoreId}, nil
}

// removeStoreRecord deletes store id, if it exists. The others of its digest group then have no known sum.
func (c *Catalog) removeStoreRecord(id uint64) {
	groupID := c.state.Stores[id].GetSplits().GetDigestGroupId()
	if delete(c.state.Stores, id); groupID == 0 {
		return
	}
	for _, store := range c.state.Stores {
		if store.Splits.GetDigestGroupId() == groupID {
			store.Splits.DigestGroupId = 0
		}
	}
}
