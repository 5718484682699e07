package catalog

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// GetInventory returns what the control group compares with its own records.
func (c *Catalog) GetInventory() *messagepb.GroupInventory {
	inventory := &messagepb.GroupInventory{
		HighestSequenceNumber: c.state.MembershipSequenceNumber,
		HighestOperationId:    c.state.EndedThroughId,
		StoreCount:            uint64(len(c.state.Stores)),
		IncomingMoveIds:       map[string]uint64{},
		SuspendedPartitions:   slices.Clone(c.state.SuspendedPartitions),
		ControlStartId:        c.state.ControlStartId,
		ControlRebuildId:      c.state.ControlRebuildId,
		LastTerm:              c.GetLastTerm(),
		LatestOrigin:          c.state.LatestOrigin,
		Registry:              c.getRegistryWithoutGroups(),
		RegistryDigest:        c.registryDigest,
	}
	for name, record := range c.state.Partitions {
		inventory.HighestOperationId = max(inventory.HighestOperationId, record.HighestId)
		switch {
		case record.Incoming.GetIsQuarantined():
			inventory.QuarantinedCount++
			inventory.QuarantinedPartitions = append(inventory.QuarantinedPartitions, name)
		case record.State == Incoming:
			inventory.IncomingMoveIds[name] = record.Incoming.Id
		case record.State == Absent:
			inventory.AbsentNameCount++
		default:
			inventory.OwnershipDigest += hashOwnership(name, record)
		}
	}
	slices.Sort(inventory.QuarantinedPartitions)
	return inventory
}

// hashOwnership returns the term that the owned partition name adds to GroupInventory.ownership_digest.
func hashOwnership(name string, record *clusterpb.PartitionRecord) uint64 {
	return xxh3.HashStringSeed(name, getOwningOperationID(record)) * (2*record.Epoch + 1)
}

// ReportInventory is GetInventory with the large fields that request selects.
func (c *Catalog) ReportInventory(request *clusterpb.GetGroupStatusRequest) *messagepb.GroupInventory {
	inventory := c.GetInventory()
	if request.ListsOwnedPartitions {
		c.AddInventoryDetails(inventory)
	}
	if request.IncludesCatalog {
		// If the encoding fails, the field is empty, which Decode refuses.
		inventory.EncodedCatalog, _ = proto.Marshal(&clusterpb.Catalog{
			FormatVersion: c.state.FormatVersion, ClusterVersion: c.state.ClusterVersion, EndedThroughId: c.state.EndedThroughId,
			Partitions: c.state.Partitions, Stores: c.state.Stores, Moves: c.state.Moves,
		})
	}
	if groups := c.state.Registry.GetDataGroups(); !request.OmitsRegistryGroups && len(groups) > 0 {
		if inventory.Registry.DataGroups = maps.Clone(groups); !request.ListsOwnedPartitions {
			for id := range groups {
				inventory.Registry.DataGroups[id] = &messagepb.GroupRegistry_NodeList{}
			}
		}
	}
	return inventory
}

// AddInventoryDetails adds the owned partitions and the outgoing moves to inventory.
func (c *Catalog) AddInventoryDetails(inventory *messagepb.GroupInventory) {
	inventory.OwnedPartitions = c.GetOwnedPartitions()
	inventory.IncomingBounds, inventory.IncomingCreationIds = map[string]*messagepb.RangeBounds{}, map[string]uint64{}
	for name := range inventory.IncomingMoveIds {
		store := c.state.Stores[c.state.Partitions[name].GetStoreId()]
		if store.GetCreationId() != 0 {
			inventory.IncomingCreationIds[name] = store.CreationId
		}
		if bounds := store.GetRange().GetBounds(); bounds != nil {
			inventory.IncomingBounds[name] = proto.CloneOf(bounds)
		}
	}
	inventory.OutgoingMoveIds = slices.Sorted(maps.Keys(c.state.Moves))
}

// GetOwnedPartitions returns GroupInventory.owned_partitions.
func (c *Catalog) GetOwnedPartitions() map[string]*messagepb.GroupInventory_OwnedPartition {
	owned := map[string]*messagepb.GroupInventory_OwnedPartition{}
	for _, name := range c.ListPartitions(Serving, Frozen) {
		record := c.state.Partitions[name]
		store := c.state.Stores[record.StoreId]
		creationID, isCreationKnown := traceCreation(record, store)
		owned[name] = &messagepb.GroupInventory_OwnedPartition{
			OperationId: getOwningOperationID(record), Epoch: record.Epoch, Bounds: store.Range.GetBounds(),
			CreationId: creationID, IsCreationKnown: isCreationKnown,
		}
	}
	return owned
}

// traceCreation returns OwnedPartition.creation_id and is_creation_known for record, which owns store.
func traceCreation(record *clusterpb.PartitionRecord, store *clusterpb.StoreRecord) (id uint64, isKnown bool) {
	if store.CreationId != 0 {
		return store.CreationId, true
	}
	id, arrival, ancestors := record.StoreId, record.Incoming, store.Splits.GetAncestors()
	if len(ancestors) > 0 {
		id, arrival = ancestors[len(ancestors)-1].StoreId, store.OriginMove
	}
	// A restore from a backup arrives without a source.
	return id, len(ancestors) < maxAncestorCount && (arrival == nil || arrival.Source == nil && arrival.Id == id)
}
