package catalog

import "github.com/porchester-graph/bulkmover/api/clusterpb"

func (c *Catalog) holdChanges(command *clusterpb.HoldChanges) (Effect, error) {
	name := command.GetPartition()
	if err := c.checkNotSuspended(name); err != nil {
		return Effect{}, err
	}
	owned, err := c.ResolveRead(name)
	if err != nil {
		return Effect{}, err
	}
	record := c.state.Partitions[name]
	record.HoldChangesUntilUnixMs = max(record.HoldChangesUntilUnixMs, command.UntilUnixMs)
	return Effect{StoreID: owned.StoreID}, nil
}

// IsRestoring reports whether record is that of an incoming store that a client fills from files.
func IsRestoring(record *clusterpb.PartitionRecord) bool {
	return record.GetState() == Incoming && record.Incoming.Source == nil && !record.Incoming.IsRevoked
}
