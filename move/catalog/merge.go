package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A merge turns two neighboring partitions of the catalog into one, with the lower one's name and store. That store applies
// the command by copying the upper one's records. The upper store stays as the merge's source, without further commands,
// until a majority no longer needs it. See journal/merge.md.

func (c *Catalog) mergePartitions(index uint64, command *clusterpb.MergePartitions) (Effect, error) {
	lower, upper := c.state.Partitions[command.GetPartition()], c.state.Partitions[command.GetUpperPartition()]
	if c.HasMerged(command) {
		return Effect{StoreID: lower.StoreId}, nil
	}
	if err := c.checkMerge(command); err != nil {
		return Effect{}, err
	}
	target, source := c.state.Stores[lower.StoreId], c.state.Stores[upper.StoreId]
	source.MergeSource = &clusterpb.MergeSource{TargetStoreId: lower.StoreId, Index: index}
	target.Merges = joinMergeHistories(target, source, upper.StoreId, index)
	target.Range = &clusterpb.RangeDescriptor{
		Bounds:       messagepb.JoinBounds(target.Range.Bounds, source.Range.Bounds),
		AtomicPrefix: target.Range.AtomicPrefix, AtomicPrefixId: target.Range.AtomicPrefixId,
	}
	lower.Epoch, lower.HighestId, lower.FenceIndex = max(lower.Epoch, upper.Epoch)+1, command.Id, index
	// The merge becomes the owning operation, so that its claim supersedes every earlier one of either range. That also ends
	// reverse moves, and makes each replica read the store back.
	lower.Incoming = &clusterpb.IncomingMove{Id: command.Id, ActivatedIndex: index}
	c.state.Partitions[command.UpperPartition] = &clusterpb.PartitionRecord{
		HighestId:     command.Id,
		MergeRedirect: &clusterpb.MergeRedirect{Partition: command.Partition, StartKey: source.Range.Bounds.StartKey},
	}
	return Effect{StoreID: lower.StoreId, IsStoreCommand: true}, nil
}

// HasMerged reports whether command would be a repetition. A group in a forced recovery accepts no other merge.
func (c *Catalog) HasMerged(command *clusterpb.MergePartitions) bool {
	lower := c.state.Partitions[command.GetPartition()]
	return IsOwned(lower) && getOwningOperationID(lower) == command.Id
}

func (c *Catalog) checkMerge(command *clusterpb.MergePartitions) error {
	var bounds []*messagepb.RangeBounds
	var delay error
	for _, name := range []string{command.GetPartition(), command.GetUpperPartition()} {
		record := c.state.Partitions[name]
		store := c.state.Stores[record.GetStoreId()]
		switch {
		case !IsOwned(record):
			return messagepb.NewInvalid("this group does not own partition %q", name)
		case command.Id <= record.HighestId:
			return messagepb.NewInvalid("merge %d of partition %q has ended", command.Id, name)
		case record.OutgoingMoveId != 0:
			return messagepb.NewInvalid("partition %q is being moved by move %d", name, record.OutgoingMoveId)
		case store.Splits.GetProvisionalIndex() != 0:
			delay = messagepb.NewUnavailable("the digest of partition %q is provisional after a split", name)
		}
		bounds, delay = append(bounds, store.Range.GetBounds()), cmp.Or(delay, c.checkNotSuspended(name))
	}
	if key := bounds[0].GetEndKey(); len(key) == 0 || !bytes.Equal(key, bounds[1].GetStartKey()) || command.Partition == command.UpperPartition {
		return messagepb.NewInvalid("the ranges %s and %s are no neighbors", bounds[0].Format(), bounds[1].Format())
	}
	return delay
}

// FindMergeSource returns the store whose records the merge at index gives to its target, or 0 once that is released.
func (c *Catalog) FindMergeSource(index uint64) uint64 {
	for id, store := range c.state.Stores {
		if store.MergeSource != nil && store.MergeSource.Index == index {
			return id
		}
	}
	return 0
}

// ListMergeSources returns, in order, the stores that have a MergeSource.
func (c *Catalog) ListMergeSources() (ids []uint64) {
	for id, store := range c.state.Stores {
		if store.MergeSource != nil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// NeedsDivider reports whether a split or a merge has left work for the group's leader.
func (c *Catalog) NeedsDivider() bool {
	for _, store := range c.state.Stores {
		if store.MergeSource != nil || store.Splits.GetProvisionalIndex() != 0 {
			return true
		}
	}
	return false
}

func (c *Catalog) releaseMergeSource(command *clusterpb.ReleaseMergeSource) Effect {
	if c.state.Stores[command.GetStoreId()].GetMergeSource() == nil {
		return Effect{}
	}
	return Effect{RemovedStoreID: command.StoreId}
}

// isMergedHere reports whether the range of record, which may be nil, has been merged into one that the group still serves.
func (c *Catalog) isMergedHere(record *clusterpb.PartitionRecord) bool {
	redirect := record.GetMergeRedirect()
	lower := c.state.Partitions[redirect.GetPartition()]
	return redirect != nil && IsOwned(lower) && c.state.Stores[lower.StoreId].Range.GetBounds().ContainsKey(redirect.StartKey)
}

func newMergedRefusal(name string) error {
	return &messagepb.RefusalError{
		Refusal: &messagepb.Refusal{Reason: messagepb.Refusal_REASON_MOVED, IsMerged: true},
		Message: "range " + name + " has been merged into its lower neighbor",
	}
}
