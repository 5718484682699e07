package catalog

import (
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// GetRestoreCount returns the number of accepted restores whose stale epochs have been fenced.
func (c *Catalog) GetRestoreCount() uint64 { return c.state.RestoreCount }

// fenceStaleEpochs gives up the first partition that the directory no longer assigns to the group, and names its
// store in the effect. If there is none, it completes the restore.
func (c *Catalog) fenceStaleEpochs(command *clusterpb.FenceStaleEpochs) (Effect, error) {
	if command.GetRestoreCount() <= c.state.RestoreCount {
		return Effect{}, nil
	}
	for _, name := range c.ListPartitions(Incoming, Serving, Frozen) {
		record := c.state.Partitions[name]
		// The ID of the move or the creation that brought the partition here.
		operationID := cmp.Or(record.Incoming.GetId(), record.StoreId)
		if operationID > command.LastId || slices.Contains(command.IncomingMoveIds, operationID) {
			continue
		}
		epoch, isAssigned := command.Epochs[name]
		if !isAssigned {
			return c.disownPartition(name), nil
		}
		// The partition may have left and returned since the disks were copied. Epochs must not repeat.
		record.Epoch = max(record.Epoch, epoch)
	}
	c.state.RestoreCount = command.RestoreCount
	return Effect{}, nil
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
