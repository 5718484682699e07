package catalog

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// quarantinePartition turns an owned partition into the copy of a revoked move without a source. The group then
// replicates the store, and neither serves nor discards it.
func (c *Catalog) quarantinePartition(command *clusterpb.QuarantinePartition) {
	record, id := c.state.Partitions[command.GetPartition()], command.GetOperationId()
	if state := record.GetState(); state != Serving && state != Frozen || getOwningOperationID(record) != id {
		return
	}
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

// isProtectedFrom reports whether record has a quarantined copy that the move with id must leave in place.
func isProtectedFrom(record *clusterpb.PartitionRecord, id uint64) bool {
	return record.GetIncoming().GetIsQuarantined() && id <= record.Incoming.ProtectedThroughId
}
