package catalog

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// A move's destination can have split the partition, so a later operation on its name can concern only its lowest keys. The
// stores that were split off show the rest, unless a rebuild or a restore has erased them.

// IsMoveSuperseded reports whether record, from the destination of move moveID, shows a later drop or move of its name.
func IsMoveSuperseded(record *clusterpb.PartitionRecord, moveID uint64) bool {
	return record.GetHighestId() > moveID && record.Incoming.GetId() != moveID && !IsOwnedSinceBefore(record, moveID)
}

// AccountsForAllKeys reports whether record and derivedStoreCount, from the destination of move, prove that this group has
// not forgotten any key of the move. Either it has a store that was split off since, or it has handed the partition on at the
// next epoch, which leaves none for a split.
func AccountsForAllKeys(record *clusterpb.PartitionRecord, derivedStoreCount uint64, move *clusterpb.OutgoingMove) bool {
	return derivedStoreCount > 0 || record.GetState() == Absent && record.GetRedirect() != nil && record.Epoch == move.GetEpoch()+1
}
