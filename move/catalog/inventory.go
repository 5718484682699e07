package catalog

import "github.com/porchester-graph/bulkmover/api/messagepb"

// GetInventory returns what the control group compares with its own records.
func (c *Catalog) GetInventory() *messagepb.GroupInventory {
	inventory := &messagepb.GroupInventory{
		HighestSequenceNumber: c.state.MembershipSequenceNumber,
		HighestOperationId:    c.state.EndedThroughId,
		StoreCount:            uint64(len(c.state.Stores)),
		IncomingMoveIds:       map[string]uint64{},
	}
	for name, record := range c.state.Partitions {
		inventory.HighestOperationId = max(inventory.HighestOperationId, record.HighestId)
		switch record.State {
		case Incoming:
			inventory.IncomingMoveIds[name] = record.Incoming.Id
		case Absent:
			inventory.AbsentNameCount++
		}
	}
	return inventory
}
