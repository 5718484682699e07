package catalog

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// quarantinePartition applies command if the group owns or, with IsIncoming, receives the partition through command.OperationId.
func (c *Catalog) quarantinePartition(command *clusterpb.QuarantinePartition) {
	record, id := c.state.Partitions[command.GetPartition()], command.GetOperationId()
	isSelected := IsOwned(record)
	if command.GetIsIncoming() {
		isSelected = record.GetState() == Incoming && !record.Incoming.IsQuarantined
	}
	if isSelected && getOwningOperationID(record) == id {
		c.quarantineStore(command)
	}
}

// quarantineStore turns the group's copy of a partition into that of a revoked move without a source. The group then
// replicates the store, and neither serves nor discards it.
func (c *Catalog) quarantineStore(command *clusterpb.QuarantinePartition) {
	record, id := c.state.Partitions[command.Partition], command.OperationId
	// An abort would delete the copy of the move's destination.
	delete(c.state.Moves, record.OutgoingMoveId)
	c.state.Partitions[command.Partition] = &clusterpb.PartitionRecord{
		State: Incoming, StoreId: record.StoreId, HighestId: record.HighestId, RevokedMoveId: id,
		Epoch: command.OwnerEpoch + 1, Redirect: proto.CloneOf(command.Owner),
		// A group gives up only a copy that is not prepared.
		Incoming: &clusterpb.IncomingMove{
			Id: id, PreparedAttempt: math.MaxUint64, IsRevoked: true, IsQuarantined: true,
			ProtectedThroughId: command.ProtectedThroughId,
		},
	}
}

func (c *Catalog) discardQuarantined(command *clusterpb.DiscardQuarantined) Effect {
	record := c.getIncoming(command.GetPartition(), command.GetOperationId())
	if !record.GetIncoming().GetIsQuarantined() {
		return Effect{}
	}
	c.state.Partitions[command.Partition] = &clusterpb.PartitionRecord{
		Epoch: GetRedirectEpoch(record), Redirect: record.Redirect, HighestId: record.HighestId, RevokedMoveId: record.RevokedMoveId,
	}
	return Effect{RemovedStoreID: c.selectIfUnused(record.StoreId)}
}

// isProtectedFrom reports whether record has a quarantined copy that the creation or move with id must not delete.
// From cluster version 5 on, only DiscardQuarantined and DropPartition delete one. Version 4 needs ProtectedThroughId for that.
func (c *Catalog) isProtectedFrom(record *clusterpb.PartitionRecord, id uint64) bool {
	return record.GetIncoming().GetIsQuarantined() &&
		(c.GetClusterVersion() >= clusterpb.ClusterVersion5 || id <= record.Incoming.ProtectedThroughId)
}

// canBeComplete reports whether the store of record can hold every key of its partition, and so be its only copy.
func canBeComplete(record *clusterpb.PartitionRecord) bool {
	return record.State != Incoming || record.Incoming.PreparedAttempt != 0 || record.Incoming.IsRevoked
}
