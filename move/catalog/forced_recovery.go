package catalog

import (
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// ForcedRecoveryAbortReason is the abort reason of a move whose source was restored while it ran.
const ForcedRecoveryAbortReason = "the restore of the source was accepted"

// GetRestoreCount returns the number of accepted restores whose stale epochs have been fenced.
func (c *Catalog) GetRestoreCount() uint64 { return c.state.RestoreCount }

// IsMoveCommand reports whether command advances or ends a move. A restored group must propose none before its
// ApplyDirectoryOwnership, because its catalog can show a move that has since ended in another way.
func IsMoveCommand(command *clusterpb.Command) bool {
	switch command.GetKind().(type) {
	case *clusterpb.Command_PutMove, *clusterpb.Command_Freeze, *clusterpb.Command_CommitMove,
		*clusterpb.Command_AbortMove, *clusterpb.Command_MarkDelivered, *clusterpb.Command_ReleaseSource,
		*clusterpb.Command_BeginIncoming, *clusterpb.Command_Ingest, *clusterpb.Command_Activate,
		*clusterpb.Command_DiscardIncoming:
		return true
	}
	return false
}

// applyDirectoryOwnership gives up the copies that the directory no longer assigns to the group. From cluster version 5
// on it quarantines each one that can be complete. It deletes the first other one, and names its store in the effect. If
// there is none, it completes the restore, except for the partitions that command suspends.
func (c *Catalog) applyDirectoryOwnership(command *clusterpb.ApplyDirectoryOwnership) (Effect, error) {
	if command.GetRestoreCount() < c.state.RestoreCount {
		return Effect{}, nil
	}
	if err := c.checkSplitsReplayed(command); err != nil {
		return Effect{}, err
	}
	for _, name := range c.ListPartitions(Incoming, Serving, Frozen) {
		record := c.state.Partitions[name]
		operationID := getOwningOperationID(record)
		epoch, isDecided, isAssigned := c.classifyCopy(command, name)
		if !isDecided {
			continue
		}
		if !isAssigned && c.GetClusterVersion() >= clusterpb.ClusterVersion5 && canBeComplete(record) {
			c.quarantineStore(&clusterpb.QuarantinePartition{Partition: name, OperationId: operationID, ProtectedThroughId: operationID})
			continue
		}
		if !isAssigned {
			if command.EndsOutgoingMoves {
				// The move may have completed. An abort would delete the copy of a destination that is restored too.
				delete(c.state.Moves, record.OutgoingMoveId)
			}
			return c.disownPartition(name), nil
		}
		// The partition may have left and returned since the disks were copied. Epochs must not repeat.
		record.Epoch = max(record.Epoch, epoch)
	}
	if command.GetEndsOutgoingMoves() {
		if effect := c.endOutgoingMoves(command); effect.StoreID != 0 {
			return effect, nil
		}
		c.releaseUnownedPartitions(command)
	}
	for _, move := range c.state.Moves {
		if command.GetAbortsUndecidedMoves() && move.Decision == Undecided && c.isCoveredByOwnership(command, move.Spec.Partition) {
			c.abortUndecidedMove(move, ForcedRecoveryAbortReason)
		}
	}
	if command.GetRestoreCount() > c.state.RestoreCount {
		c.state.SuspendedPartitions = slices.Sorted(slices.Values(command.SuspendedPartitions))
	}
	c.state.RestoreCount = command.GetRestoreCount()
	c.state.SuspendedPartitions = slices.DeleteFunc(c.state.SuspendedPartitions,
		func(name string) bool { return !slices.Contains(command.GetSuspendedPartitions(), name) })
	return Effect{}, nil
}

// classifyCopy reports whether command decides about the group's copy of name and, if so, whether it assigns that to the group at epoch.
func (c *Catalog) classifyCopy(command *clusterpb.ApplyDirectoryOwnership, name string) (epoch uint64, isDecided, isAssigned bool) {
	record := c.state.Partitions[name]
	operationID := getOwningOperationID(record)
	if !c.isCoveredByOwnership(command, name) || operationID > command.LastId || slices.Contains(command.IncomingMoveIds, operationID) ||
		slices.Contains(command.RevokedMoveIds, operationID) || command.PreservesQuarantined && record.Incoming.GetIsQuarantined() {
		return 0, false, false
	}
	epoch, isAssigned = getAssignedEpoch(command, name, operationID)
	// Only an incoming copy can still be wider, and its activation would serve another range's keys.
	return epoch, true, isAssigned && !c.isWiderThanAssigned(command, name, record)
}

// getOwningOperationID returns the ID of the move, creation, split or merge that brought the partition of record here.
func getOwningOperationID(record *clusterpb.PartitionRecord) uint64 {
	return cmp.Or(record.GetIncoming().GetId(), record.GetReplayedSplitId(), record.GetStoreId())
}

// IsOwnedSinceBefore reports whether the group of record owns a copy that it had before move moveID. If that move
// has completed into the group, a restore has brought the copy back, and it lacks the writes that the move delivered.
func IsOwnedSinceBefore(record *clusterpb.PartitionRecord, moveID uint64) bool {
	return IsOwned(record) && getOwningOperationID(record) < moveID
}

// getAssignedEpoch reports whether the directory assigns to the group the partition that operationID concerns, and not
// only a later one of the same name.
func getAssignedEpoch(
	command *clusterpb.ApplyDirectoryOwnership, name string, operationID uint64,
) (epoch uint64, isAssigned bool) {
	epoch, isAssigned = command.Epochs[name]
	return epoch, isAssigned && operationID >= command.CreationIds[name]
}

// endOutgoingMoves gives each move the outcome that the directory shows. It stops at the first store that it removes.
func (c *Catalog) endOutgoingMoves(command *clusterpb.ApplyDirectoryOwnership) Effect {
	for _, id := range c.ListUnfinishedMoves() {
		move := c.state.Moves[id]
		switch epoch, isAssigned := getAssignedEpoch(command, move.Spec.Partition, id); {
		case id > command.LastId, !c.isCoveredByOwnership(command, move.Spec.Partition),
			slices.Contains(command.ContinuedMoveIds, id):
			continue
		case move.Decision == Undecided:
			c.abortUndecidedMove(move, ForcedRecoveryAbortReason)
		case c.isRevertible(move) && isAssigned && epoch < move.Epoch:
			c.revertCommit(move, ForcedRecoveryAbortReason)
		case move.Decision == Committed:
			c.recordDelivery(move)
		}
		if slices.Contains(command.RemovedGroupIds, move.Spec.Destination.GetId()) {
			// The destination held nothing at its removal, and will never answer.
			if move.Delivered, move.Finished = true, true; move.Decision == Committed {
				return Effect{StoreID: move.StoreId, RemovedStoreID: c.selectIfUnused(move.StoreId)}
			}
		}
	}
	return Effect{}
}

// releaseUnownedPartitions repeats the revocations that the disks may lack, and deletes the redirects of the partitions
// that have returned to the group since.
func (c *Catalog) releaseUnownedPartitions(command *clusterpb.ApplyDirectoryOwnership) {
	for name, record := range c.state.Partitions {
		if !c.isCoveredByOwnership(command, name) {
			continue
		}
		if incoming := record.Incoming; incoming != nil && record.State != Absent && record.OutgoingMoveId == 0 &&
			slices.Contains(command.RevokedMoveIds, incoming.Id) {
			record.State, record.RevokedMoveId = Incoming, incoming.Id
			incoming.IsRevoked, incoming.ReservedBytes = true, 0
		}
		if _, isAssigned := command.Epochs[name]; isAssigned && record.HighestId <= command.LastId {
			record.Redirect = nil
		}
	}
}

// disownPartition removes the group's copy of partition name, and aborts its undecided move, if any.
func (c *Catalog) disownPartition(name string) Effect {
	record := c.state.Partitions[name]
	if move := c.state.Moves[record.OutgoingMoveId]; move != nil {
		move.Decision, move.AbortReason, move.Attempt = Aborted, "the source was restored with a stale epoch", 0
	}
	c.state.Partitions[name] = &clusterpb.PartitionRecord{HighestId: record.HighestId}
	return Effect{StoreID: record.StoreId, RemovedStoreID: c.selectIfUnused(record.StoreId)}
}
