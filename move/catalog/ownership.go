package catalog

import (
	"cmp"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Short names for the lifecycle states of a partition.
const (
	Absent   = clusterpb.PartitionRecord_STATE_ABSENT
	Incoming = clusterpb.PartitionRecord_STATE_INCOMING
	Serving  = clusterpb.PartitionRecord_STATE_SERVING
	Frozen   = clusterpb.PartitionRecord_STATE_FROZEN
)

// Ownership locates the data of a partition that the group owns.
type Ownership struct {
	StoreID uint64
	Epoch   uint64
	// LastIndex is the applied index that a copy of the store needs to be current.
	LastIndex uint64
	// Bounds is nil for all keys, and AtomicPrefix until it is declared. Nobody may modify them.
	Bounds       *messagepb.RangeBounds
	AtomicPrefix *messagepb.AtomicPrefix
}

// ResolveRead returns the ownership of partition name, or the refusal for a read of it.
func (c *Catalog) ResolveRead(name string) (Ownership, error) {
	record := c.state.Partitions[name]
	switch state := record.GetState(); {
	case state == Serving || state == Frozen:
		store := c.state.Stores[record.StoreId]
		return Ownership{
			StoreID: record.StoreId, Epoch: record.Epoch, LastIndex: store.LastIndex,
			Bounds: store.Range.GetBounds(), AtomicPrefix: store.Range.GetAtomicPrefix(),
		}, nil
	case IsAwaitingActivation(record):
		// The attempt may have failed, and the source then serves until the next one.
		return Ownership{}, newCutoverRefusal(name, newRedirectRoute(record))
	case record.GetRedirect() != nil:
		route := newRedirectRoute(record)
		return Ownership{}, messagepb.NewRefusal(messagepb.Refusal_REASON_MOVED, route,
			"partition %q moved to group %d", name, route.Group)
	case c.isMergedHere(record):
		return Ownership{}, newMergedRefusal(name)
	default:
		return Ownership{}, messagepb.NewRefusal(messagepb.Refusal_REASON_MOVED, nil,
			"this group does not own partition %q", name)
	}
}

// IsOwned reports whether the group of record serves its partition, or has frozen it.
func IsOwned(record *clusterpb.PartitionRecord) bool {
	return record.GetState() == Serving || record.GetState() == Frozen
}

// IsAwaitingActivation reports whether the group of record can still activate a prepared incoming move.
func IsAwaitingActivation(record *clusterpb.PartitionRecord) bool {
	return record.GetState() == Incoming && record.Incoming.PreparedAttempt != 0 && !record.Incoming.IsRevoked
}

// ConfirmRead returns a refusal unless the group has owned partition name ever since ResolveRead returned owned, and
// the partition is not suspended. A read of the store in between is then valid.
func (c *Catalog) ConfirmRead(name string, owned Ownership) error {
	current, err := c.ResolveRead(name)
	if err == nil && (current.StoreID != owned.StoreID || current.Epoch != owned.Epoch) {
		return messagepb.NewUnavailable("partition %q moved, or was split or merged, during the read", name)
	}
	return cmp.Or(c.checkNotSuspended(name), err)
}

// newRedirectRoute returns nil if record has no redirect.
func newRedirectRoute(record *clusterpb.PartitionRecord) *messagepb.Route {
	if record.Redirect == nil {
		return nil
	}
	route := record.Redirect.NewRoute()
	route.Epoch = GetRedirectEpoch(record)
	return route
}

// GetRedirectEpoch returns the epoch of the owner that record redirects to, or 0 if it has no redirect.
func GetRedirectEpoch(record *clusterpb.PartitionRecord) uint64 {
	switch {
	case record.GetRedirect() == nil:
		return 0
	case record.State == Incoming:
		return record.Epoch - 1
	default:
		return record.Epoch
	}
}

// ResolveWrite returns the ownership of partition name, or the refusal for a write to it.
func (c *Catalog) ResolveWrite(name string) (Ownership, error) {
	if err := c.checkNotSuspended(name); err != nil {
		return Ownership{}, err
	}
	if c.state.Partitions[name].GetState() == Frozen {
		return Ownership{}, newCutoverRefusal(name, nil)
	}
	return c.ResolveRead(name)
}

func newCutoverRefusal(name string, route *messagepb.Route) error {
	return messagepb.NewRefusal(messagepb.Refusal_REASON_CUTOVER, route, "partition %q is in a cutover", name)
}

// checkVacant returns a refusal unless creation or move id may give the group a store for name.
// An older incoming move does not prevent it: a newer ID exists only after that move was aborted.
func (c *Catalog) checkVacant(name string, id uint64) error {
	record := c.state.Partitions[name]
	if id <= c.getHighestID(name) {
		return messagepb.NewInvalid("operation %d on partition %q has ended; the latest is %d",
			id, name, c.getHighestID(name))
	}
	if store := c.state.Stores[id]; store != nil {
		return messagepb.NewInvalid("store %d already holds partition %q", id, store.Partition)
	}
	if state := record.GetState(); state == Serving || state == Frozen {
		return messagepb.NewInvalid("this group already owns partition %q", name)
	}
	if c.isProtectedFrom(record, id) {
		return c.newQuarantineRefusal(name, id)
	}
	return nil
}

// checkStoreCount returns a refusal unless the group may have one more store. The limit is part of the command,
// because it derives from the leader's machine and every replica must reach the same verdict.
func (c *Catalog) checkStoreCount(maxStoreCount uint64) error {
	if count := uint64(len(c.state.Stores)); maxStoreCount != 0 && count >= maxStoreCount {
		return messagepb.NewInvalid("the group holds %d partitions, with incoming and kept copies; "+
			"the memory limit and open file limit of its leader permit %d", count, maxStoreCount)
	}
	return nil
}

// installStore makes record the state of name, and replaces the store of an older incoming move.
func (c *Catalog) installStore(name string, record *clusterpb.PartitionRecord) Effect {
	previousID := c.state.Partitions[name].GetStoreId()
	c.state.Partitions[name] = record
	if c.state.Stores[record.StoreId] == nil {
		c.state.Stores[record.StoreId] = &clusterpb.StoreRecord{Partition: name}
	}
	return Effect{StoreID: record.StoreId, IsStoreCommand: true, RemovedStoreID: c.selectIfUnused(previousID)}
}

// getHighestID returns the ID up to which no operation on name may start.
func (c *Catalog) getHighestID(name string) uint64 {
	if record := c.state.Partitions[name]; record != nil {
		return record.HighestId
	}
	return c.state.EndedThroughId
}

// raiseHighestID makes the catalog reject a later start of any operation up to id on name.
func (c *Catalog) raiseHighestID(name string, id uint64) {
	if c.state.Partitions[name] == nil {
		c.state.Partitions[name] = &clusterpb.PartitionRecord{HighestId: c.state.EndedThroughId}
	}
	record := c.state.Partitions[name]
	record.HighestId = max(record.HighestId, id)
}

func (c *Catalog) createPartition(command *clusterpb.CreatePartition) (Effect, error) {
	name, id := command.GetPartition(), command.GetId()
	if store := c.state.Stores[id]; store != nil && store.Partition == name {
		return Effect{StoreID: id}, nil
	}
	if err := c.checkVacant(name, id); err != nil {
		return Effect{}, err
	}
	if record := c.state.Partitions[name]; command.PreservesIncoming && record.GetState() == Incoming {
		return Effect{}, messagepb.NewInvalid("move %d is bringing partition %q to this group", record.Incoming.Id, name)
	}
	if err := c.checkStoreCount(command.MaxStoreCount); err != nil {
		return Effect{}, err
	}
	effect := c.installStore(name, &clusterpb.PartitionRecord{State: Serving, StoreId: id, Epoch: 1, HighestId: id})
	if c.GetClusterVersion() >= clusterpb.ClusterVersion6 {
		c.state.Stores[id].CreationId = id
	}
	return effect, nil
}

func (c *Catalog) dropPartition(command *clusterpb.DropPartition) (Effect, error) {
	name, id := command.GetPartition(), command.GetId()
	record := c.state.Partitions[name]
	if id <= c.getHighestID(name) {
		return Effect{}, nil
	}
	if moveID := record.GetOutgoingMoveId(); moveID != 0 {
		return Effect{}, messagepb.NewInvalid("partition %q is being moved by move %d", name, moveID)
	}
	c.state.Partitions[name] = &clusterpb.PartitionRecord{HighestId: id}
	return Effect{RemovedStoreID: c.selectIfUnused(record.GetStoreId())}, nil
}
