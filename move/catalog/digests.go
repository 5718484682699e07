package catalog

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// GetOwnedLastIndexes returns the last index of each store whose partition the group owns, by store ID. These
// are the stores whose digests replicas compare. An incoming store is left out: between the two steps of a
// transfer, it holds more than it did at its applied index.
func (c *Catalog) GetOwnedLastIndexes() map[uint64]uint64 {
	lastIndexes := make(map[uint64]uint64, len(c.state.Stores))
	for _, record := range c.state.Partitions {
		if record.State == Serving || record.State == Frozen {
			lastIndexes[record.StoreId] = c.state.Stores[record.StoreId].LastIndex
		}
	}
	return lastIndexes
}

// CountVoters returns how many of members vote.
func CountVoters(members []*clusterpb.Member) (voterCount int) {
	for _, member := range members {
		if member.Voter {
			voterCount++
		}
	}
	return voterCount
}
