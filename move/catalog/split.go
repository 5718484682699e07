package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A split turns one partition of the catalog into two, with disjoint bounds. The lower one keeps the name and the store.
// The upper one's store begins as a clone of that store, and both then apply the command. See journal/split.md.

// maxAncestorCount bounds SplitHistory.Ancestors. A replica that has missed more splits copies the store in full.
const maxAncestorCount = 8

func (c *Catalog) splitPartition(index uint64, command *clusterpb.SplitPartition) (Effect, error) {
	upperID := command.GetId()
	if upper := c.state.Partitions[command.GetUpperPartition()]; upperID != 0 && upper.GetReplayedSplitId() == upperID {
		upperID = upper.StoreId
	}
	if upper := c.state.Stores[upperID]; len(upper.GetSplits().GetAncestors()) > 0 &&
		upper.Partition == command.UpperPartition && bytes.Equal(upper.Range.GetBounds().GetStartKey(), command.Key) {
		if upper.MergeSource != nil {
			return Effect{}, messagepb.NewUnavailable("store %d is the source of a merge", upperID)
		}
		return Effect{StoreID: upperID}, nil
	}
	if err := c.checkSplit(command); err != nil {
		return Effect{}, err
	}
	record := c.state.Partitions[command.Partition]
	// Only a replay finds a move. That has ended in the lost history, and an abort would delete its destination's copy.
	delete(c.state.Moves, record.OutgoingMoveId)
	record.State, record.OutgoingMoveId, record.FenceIndex = Serving, 0, index
	record.Epoch++
	upper := &clusterpb.PartitionRecord{
		State: Serving, StoreId: command.Id, Epoch: record.Epoch, FenceIndex: index,
		HighestId: max(command.Id, c.state.Partitions[command.UpperPartition].GetHighestId()),
	}
	if command.IsReplay && c.GetClusterVersion() >= clusterpb.ClusterVersion6 {
		upper.StoreId, upper.ReplayedSplitId = clusterpb.DeriveStoreID(index), command.Id
	}
	c.state.Partitions[command.UpperPartition] = upper
	if names := c.state.SuspendedPartitions; slices.Contains(names, command.Partition) {
		c.state.SuspendedPartitions = slices.Compact(slices.Sorted(slices.Values(append(names, command.UpperPartition))))
	}
	c.state.Stores[upper.StoreId] = splitStoreRecord(c.state.Stores[record.StoreId], record, index, command)
	return Effect{
		StoreID: record.StoreId, IsStoreCommand: true,
		SecondStoreID: upper.StoreId, SecondStoreBaseIndex: c.state.Stores[record.StoreId].LastIndex,
	}, nil
}

func (c *Catalog) checkSplit(command *clusterpb.SplitPartition) error {
	name, upper := command.GetPartition(), c.state.Partitions[command.GetUpperPartition()]
	record := c.state.Partitions[name]
	declared := c.state.Stores[record.GetStoreId()].GetRange()
	// The directory can lack a merge that restored disks have. Such a replay names that merge or a later operation.
	// A boundary that the directory has adopted can have the ID of that very operation, and so that of the lower store.
	revertsMerge := c.GetClusterVersion() >= clusterpb.ClusterVersion6 && command.IsReplay &&
		command.ParentOperationId >= max(command.Id, upper.GetHighestId())
	isStoreIDTaken := c.state.Stores[command.Id] != nil && (!revertsMerge || command.Id != command.ParentOperationId)
	switch bounds := declared.GetBounds(); {
	case !IsOwned(record):
		return messagepb.NewInvalid("this group does not own partition %q", name)
	case command.ParentOperationId != 0 && command.ParentOperationId != getOwningOperationID(record):
		return messagepb.NewInvalid("this group does not own partition %q through operation %d", name, command.ParentOperationId)
	case command.Id <= upper.GetHighestId() && !revertsMerge || !command.IsReplay && command.Id <= c.getHighestID(command.UpperPartition):
		return messagepb.NewInvalid("split %d of partition %q has ended", command.Id, name)
	case command.UpperPartition == "" || upper.GetState() != Absent || isStoreIDTaken:
		return messagepb.NewInvalid("upper_partition %q or store %d is not vacant", command.UpperPartition, command.Id)
	case !bounds.ContainsKey(command.Key) || bytes.Equal(command.Key, bounds.GetStartKey()):
		return messagepb.NewInvalid("key %.64q is not inside the range from %.64q to %.64q of partition %q",
			command.Key, bounds.GetStartKey(), bounds.GetEndKey(), name)
	case command.IsReplay:
		return nil
	case record.OutgoingMoveId != 0:
		return messagepb.NewInvalid("partition %q is being moved by move %d", name, record.OutgoingMoveId)
	case declared.GetAtomicPrefix() == nil:
		return messagepb.NewInvalid("partition %q has no atomic prefix", name)
	case !declared.AtomicPrefix.Equals(command.AtomicPrefix):
		return messagepb.NewInvalid("partition %q has the atomic prefix %s, not %q",
			name, declared.AtomicPrefix.Format(), command.AtomicPrefix.Format())
	case !declared.AtomicPrefix.IsBoundary(command.Key):
		return messagepb.NewInvalid("key %.64q is inside an atomic prefix (%s)", command.Key, declared.AtomicPrefix.Format())
	case command.UnixMs != 0 && command.UnixMs < record.Incoming.GetRetainChangesUntilUnixMs():
		return messagepb.NewInvalid("the source of move %d keeps its copy of partition %q for a reverse move", record.Incoming.Id, name)
	}
	return cmp.Or(c.checkNotSuspended(name), c.checkStoreCount(command.MaxStoreCount))
}

// splitStoreRecord narrows lower, the store of record, and returns the record of the upper store.
func splitStoreRecord(
	lower *clusterpb.StoreRecord, record *clusterpb.PartitionRecord, index uint64, command *clusterpb.SplitPartition,
) *clusterpb.StoreRecord {
	bounds := lower.Range.GetBounds()
	lower.Range = &clusterpb.RangeDescriptor{
		Bounds:       &messagepb.RangeBounds{StartKey: bounds.GetStartKey(), EndKey: bytes.Clone(command.Key)},
		AtomicPrefix: proto.CloneOf(command.AtomicPrefix), AtomicPrefixId: lower.Range.GetAtomicPrefixId(),
	}
	if lower.Splits = cmp.Or(lower.Splits, &clusterpb.SplitHistory{}); lower.Splits.ProvisionalIndex == 0 {
		lower.Splits.DigestGroupId = index
	}
	lower.Splits.LastIndex, lower.Splits.ProvisionalIndex = index, index

	upper := proto.CloneOf(lower)
	upper.Partition = command.UpperPartition
	upper.Range.Bounds = &messagepb.RangeBounds{StartKey: bytes.Clone(command.Key), EndKey: bounds.GetEndKey()}
	inherited := upper.Splits.Ancestors[:min(len(upper.Splits.Ancestors), maxAncestorCount-1)]
	upper.Splits.Ancestors = append([]*clusterpb.SplitHistory_Ancestor{{StoreId: record.StoreId, SplitIndex: index}}, inherited...)
	if incoming := record.Incoming; incoming.GetActivatedIndex() != 0 {
		upper.OriginMove = proto.CloneOf(incoming)
	}
	return upper
}

func (c *Catalog) setAtomicPrefix(command *clusterpb.SetAtomicPrefix) error {
	name, prefix := command.GetPartition(), command.GetAtomicPrefix()
	record := c.state.Partitions[name]
	if !IsOwned(record) {
		return messagepb.NewInvalid("this group does not own partition %q", name)
	}
	store := c.state.Stores[record.StoreId]
	// A command from before the owning operation can be a delayed one for a dropped partition of that name.
	if command.Id <= max(store.Range.GetAtomicPrefixId(), getOwningOperationID(record)) {
		return nil
	}
	if record.OutgoingMoveId != 0 {
		return messagepb.NewInvalid("partition %q is being moved by move %d", name, record.OutgoingMoveId)
	}
	if err := prefix.Validate(); err != nil {
		return err
	}
	bounds := store.Range.GetBounds()
	for _, key := range [][]byte{bounds.GetStartKey(), bounds.GetEndKey()} {
		if len(key) > 0 && !prefix.IsBoundary(key) {
			return messagepb.NewInvalid("partition %q is split at key %.64q, which is inside a prefix of %s", name, key, prefix.Format())
		}
	}
	store.Range = &clusterpb.RangeDescriptor{Bounds: bounds, AtomicPrefix: proto.CloneOf(prefix), AtomicPrefixId: command.Id}
	return nil
}

// CheckWrite returns a final refusal unless the keys of write have one atomic prefix, and lie within the bounds.
func (o Ownership) CheckWrite(write *clusterpb.Write) error {
	if o.AtomicPrefix == nil && o.Bounds == nil {
		return nil
	}
	keys := write.ListKeys()
	// The range of the first mutation has the result of an earlier attempt, so only that range may refuse the prefixes.
	checksPrefixes := !write.AllowsAnyPrefixes && (len(write.Mutations) == 0 || o.Bounds.ContainsKey(write.Mutations[0].Key))
	for _, key := range keys {
		if checksPrefixes && !o.AtomicPrefix.HasSamePrefix(keys[0], key) {
			return messagepb.NewCrossPrefixRefusal(write.Partition, o.AtomicPrefix, keys[0], key)
		}
	}
	if slices.ContainsFunc(keys, func(key []byte) bool { return !o.Bounds.ContainsKey(key) }) {
		return messagepb.NewOutOfRangeRefusal(write.Partition, o.Bounds.StartKey, o.Bounds.EndKey)
	}
	return nil
}

// ListSplitOffStores returns, in order, the stores to which store id has given keys at a log index in (after, through].
// It includes the descendants of such a store that the catalog no longer lists.
func (c *Catalog) ListSplitOffStores(id, after, through uint64) (ids []uint64) {
	for candidateID, candidate := range c.state.Stores {
		for _, ancestor := range candidate.GetSplits().GetAncestors() {
			if ancestor.StoreId == id && after < ancestor.SplitIndex && ancestor.SplitIndex <= through {
				ids = append(ids, candidateID)
			}
			if ancestor.StoreId == id || c.state.Stores[ancestor.StoreId] != nil {
				break
			}
		}
	}
	slices.Sort(ids)
	return ids
}

// ListDerivedStores returns the stores that splits have made of the records that move moveID brought here, each with
// the index at which that move was activated. It omits a store that has moved on.
func (c *Catalog) ListDerivedStores(moveID uint64) (activatedIndexes map[uint64]uint64) {
	activatedIndexes = map[uint64]uint64{}
	for id, store := range c.state.Stores {
		if moveID != 0 && store.OriginMove.GetId() == moveID && c.findRetainingMove(id) == nil {
			activatedIndexes[id] = store.OriginMove.ActivatedIndex
		}
	}
	return activatedIndexes
}

// isWiderThanAssigned reports whether the store of record has keys that command assigns to a range other than name.
func (c *Catalog) isWiderThanAssigned(command *clusterpb.ApplyDirectoryOwnership, name string, record *clusterpb.PartitionRecord) bool {
	assignedEnd := command.GetBounds()[name].GetEndKey()
	return len(assignedEnd) > 0 && c.state.Stores[record.StoreId].Range.GetBounds().ContainsKey(assignedEnd)
}

// checkSplitsReplayed returns a retryable refusal if command would let the group serve a partition with outdated bounds.
func (c *Catalog) checkSplitsReplayed(command *clusterpb.ApplyDirectoryOwnership) error {
	for _, name := range c.ListPartitions(Serving, Frozen) {
		record := c.state.Partitions[name]
		operationID := getOwningOperationID(record)
		if _, isAssigned := getAssignedEpoch(command, name, operationID); isAssigned && operationID <= command.LastId &&
			c.isCoveredByOwnership(command, name) && c.isWiderThanAssigned(command, name, record) {
			return messagepb.NewUnavailable("the group has lost a split of partition %q, which must be replayed first", name)
		}
	}
	return nil
}

// namesRange reports whether command sets a field for ranges in a kind that cluster version 4 has.
func namesRange(command *clusterpb.Command) bool {
	return command.GetWrite().GetAllowsAnyPrefixes() || command.GetBeginIncoming().GetRange() != nil ||
		len(command.GetApplyDirectoryOwnership().GetBounds()) > 0
}
