package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// getIncoming returns the record of name if move id is bringing it here, and otherwise nil.
func (c *Catalog) getIncoming(name string, id uint64) *clusterpb.PartitionRecord {
	if record := c.state.Partitions[name]; record.GetState() == Incoming && record.Incoming.Id == id {
		return record
	}
	return nil
}

// newIncomingEndedRefusal explains why move id is not bringing name here.
func (c *Catalog) newIncomingEndedRefusal(name string, id uint64) error {
	if incoming := c.state.Partitions[name].GetIncoming(); incoming.GetId() == id && incoming.GetFailure() != "" {
		return messagepb.NewInvalid("the destination gave move %d up: %s", id, incoming.Failure)
	}
	return newEndedRefusal(id)
}

func (c *Catalog) beginIncoming(index uint64, command *clusterpb.BeginIncoming) (Effect, error) {
	name, id := command.GetPartition(), command.GetMoveId()
	if err := c.checkNotRevoked(name, id); err != nil {
		return Effect{}, err
	}
	if record := c.getIncoming(name, id); record != nil {
		if command.ReplacesStoreId == record.StoreId && record.Incoming.PreparedAttempt <= command.UnfrozenIndex {
			if !command.PreservesKeptCopy {
				c.endRetention(record.StoreId)
			}
			return c.installIncomingStore(clusterpb.DeriveStoreID(index), command), nil
		}
		record.Incoming.Source = proto.CloneOf(command.Source)
		return Effect{StoreID: record.StoreId}, nil
	}
	if id <= c.getHighestID(name) {
		return Effect{}, c.newIncomingEndedRefusal(name, id)
	}
	if err := c.checkVacant(name, id); err != nil {
		return Effect{}, err
	}
	if command.ReversesMoveId != 0 {
		return c.beginReverseMove(command)
	}
	if err := c.checkStoreCount(command.MaxStoreCount); err != nil {
		return Effect{}, err
	}
	return c.installIncomingStore(id, command), nil
}

func (c *Catalog) installIncomingStore(storeID uint64, command *clusterpb.BeginIncoming) Effect {
	id := command.MoveId
	record := &clusterpb.PartitionRecord{
		State:     Incoming,
		StoreId:   storeID,
		Epoch:     command.Epoch,
		HighestId: id,
		Incoming:  &clusterpb.IncomingMove{Id: id, Source: proto.CloneOf(command.Source), ReservedBytes: command.ReservedBytes},
	}
	if previous := c.state.Partitions[command.Partition]; command.PreservesPreviousMove {
		// A restart can arrive after a later move has been fenced.
		record.HighestId = max(id, previous.GetHighestId())
		if previous.GetRedirect() != nil {
			// The move's source owns the partition now, whichever group this one handed it to.
			record.Redirect = proto.CloneOf(command.Source)
		}
	}
	effect := c.installStore(command.Partition, record)
	c.state.Stores[storeID].Range, c.state.Stores[storeID].CreationId = proto.CloneOf(command.Range), command.CreationId
	return effect
}

func (c *Catalog) ingest(command *clusterpb.Ingest) (Effect, error) {
	record := c.getIncoming(command.GetPartition(), command.GetMoveId())
	if record == nil {
		return Effect{}, c.newIncomingEndedRefusal(command.GetPartition(), command.GetMoveId())
	}
	if err := c.checkNotRevoked(command.Partition, command.MoveId); err != nil {
		return Effect{}, err
	}
	if command.StoreId != 0 && command.StoreId != record.StoreId {
		return Effect{}, messagepb.NewUnavailable("store %d has replaced store %d of move %d", record.StoreId, command.StoreId, command.MoveId)
	}
	record.Incoming.PreparedAttempt = max(record.Incoming.PreparedAttempt, command.PrepareAttempt)
	return Effect{StoreID: record.StoreId, IsStoreCommand: true}, nil
}

func (c *Catalog) activate(index uint64, command *clusterpb.Activate) (Effect, error) {
	name, id := command.GetPartition(), command.GetMoveId()
	record := c.getIncoming(name, id)
	switch {
	case record.GetIncoming().GetIsRevoked(), id != 0 && id == c.state.Partitions[name].GetRevokedMoveId():
		return Effect{}, newRevokedRefusal(id)
	case record == nil && c.isDiscarded(name, id):
		// A source that has lost its abort in a restore can commit the move before that abort arrives.
		return Effect{}, c.newIncomingEndedRefusal(name, id)
	case record == nil && id <= c.getHighestID(name):
		// The move was not discarded, so an earlier Activate ended it.
		if incoming := c.state.Partitions[name].GetIncoming(); incoming != nil && incoming.Id == id && command.ExtendsRetention {
			incoming.RetainChangesUntilUnixMs = max(incoming.RetainChangesUntilUnixMs, command.RetainChangesUntilUnixMs)
		}
		return Effect{}, nil
	case record.GetIncoming().GetPreparedAttempt() < max(command.GetAttempt(), 1):
		return Effect{}, newUnpreparedRefusal(id)
	}
	c.endRetention(record.StoreId)
	record.State, record.Redirect = Serving, nil
	record.Incoming.ReservedBytes = 0
	record.Incoming.ActivatedIndex = c.state.Stores[record.StoreId].LastIndex
	record.Incoming.RetainChangesUntilUnixMs = command.RetainChangesUntilUnixMs
	if command.Summary == nil {
		return Effect{StoreID: record.StoreId}, nil
	}
	// Each copy checks the summary when it applies this index. Reads, writes and the source's clean-up wait for that.
	record.Incoming.ActivatedIndex, record.Incoming.CommittedSummary = index, proto.CloneOf(command.Summary)
	return Effect{StoreID: record.StoreId, IsStoreCommand: true}, nil
}

// isDiscarded reports whether the record of name is what discardIncoming has left of move id.
func (c *Catalog) isDiscarded(name string, id uint64) bool {
	record := c.state.Partitions[name]
	return record.GetState() == Absent && record.GetIncoming() != nil && record.Incoming.Id == id && record.Incoming.PreparedAttempt == 0
}

func (c *Catalog) discardIncoming(command *clusterpb.DiscardIncoming) (Effect, error) {
	name, id := command.GetPartition(), command.GetMoveId()
	record := c.getIncoming(name, id)
	if record == nil || c.isProtectedFrom(record, id) {
		c.raiseHighestID(name, id)
		return Effect{}, nil
	}
	if command.Failure != "" && record.Incoming.PreparedAttempt != 0 {
		return Effect{}, messagepb.NewInvalid("move %d is prepared, so only its source can end it", id)
	}
	c.state.Partitions[name] = &clusterpb.PartitionRecord{
		Epoch:     GetRedirectEpoch(record),
		HighestId: record.HighestId,
		Redirect:  record.Redirect,
		Incoming:  &clusterpb.IncomingMove{Id: id, Failure: command.Failure},
	}
	return Effect{RemovedStoreID: c.selectIfUnused(record.StoreId)}, nil
}
