package catalog

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// Each group of a move learns indexes that the other one has committed. They expose a rollback of that group's disks.

// GetSourceIndex returns an index that the source of incoming has committed in its own log, or 0.
func GetSourceIndex(incoming *clusterpb.IncomingMove) uint64 {
	switch {
	case incoming.GetIsQuarantined():
		return 0
	case incoming.GetActivatedIndex() != 0:
		return incoming.PreparedAttempt + 1 // The CommitMove has followed the Freeze.
	}
	return incoming.GetPreparedAttempt()
}

// GetWitnessedIndexes returns, by move ID, an index that the move's other group has committed.
func (c *Catalog) GetWitnessedIndexes() map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	for _, record := range c.state.Partitions {
		if index := GetSourceIndex(record.Incoming); index != 0 {
			indexes[record.Incoming.Id] = index
		}
	}
	for id, move := range c.state.Moves {
		if move.DestinationIndex != 0 {
			indexes[id] = move.DestinationIndex
		}
	}
	return indexes
}
