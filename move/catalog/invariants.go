package catalog

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// checkInvariants returns an error unless state has the properties that Apply relies on and keeps.
func checkInvariants(state *clusterpb.Catalog) error {
	// Each store belongs to one partition record, or to one committed move or merge that has not released it.
	// Only a reverse move shares its store, with the move that it reverses.
	users := map[uint64][]string{}
	for name, record := range state.Partitions {
		if !isValidPartition(record, state.Moves[record.OutgoingMoveId], name) {
			return fmt.Errorf("partition %q has an inconsistent record {%v}", name, record)
		}
		if record.State != Absent && !sharesKeptStore(state, record, name) {
			users[record.StoreId] = append(users[record.StoreId], name)
		}
	}
	for id, move := range state.Moves {
		record := state.Partitions[move.Spec.GetPartition()]
		isOpen := move.Decision == Undecided
		if id == 0 || move.Spec.GetId() != id || isOpen != (record.GetOutgoingMoveId() == id) || isOpen && move.Delivered || move.Finished && !move.Delivered {
			return fmt.Errorf("move %d has an inconsistent record {%v}", id, move)
		}
		if move.Decision == Committed && !move.Finished {
			users[move.StoreId] = append(users[move.StoreId], move.Spec.Partition)
		}
	}
	for id, store := range state.Stores {
		if store.GetMergeSource() != nil {
			users[id] = append(users[id], store.Partition)
		}
	}
	for id, names := range users {
		if store := state.Stores[id]; id == 0 || store == nil || len(names) > 1 || store.Partition != names[0] {
			return fmt.Errorf("store %d has the record {%v} and is used by partitions %q", id, store, names)
		}
	}
	for id := range state.Stores {
		if users[id] == nil {
			return fmt.Errorf("store %d belongs to no partition", id)
		}
	}
	return checkTermStarts(state.TermStarts)
}

// sharesKeptStore reports whether the record of partition name is a reverse move into a kept copy.
func sharesKeptStore(state *clusterpb.Catalog, record *clusterpb.PartitionRecord, name string) bool {
	move := (&Catalog{state: state}).findRetainingMove(record.StoreId)
	return record.State == Incoming && move != nil && move.Spec.GetPartition() == name
}

// isValidPartition takes the record of partition name and its outgoing move, which may be nil.
func isValidPartition(record *clusterpb.PartitionRecord, move *clusterpb.OutgoingMove, name string) bool {
	switch {
	case record.OutgoingMoveId != 0:
		return move != nil && move.Spec.GetPartition() == name && move.StoreId == record.StoreId && (record.State == Serving || record.State == Frozen)
	case record.State == Absent:
		return record.StoreId == 0
	default:
		return record.State == Serving || record.State == Incoming && record.Incoming != nil
	}
}
