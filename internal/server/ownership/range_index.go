package ownership

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// RangeIndex has, by partition and in key order, the entries of the ranges other than the lowest.
type RangeIndex map[string][]*clusterpb.DirectoryEntry

// ReplaceEntry records a change of the directory. previous is nil for a new entry, and entry for a deleted one.
func (x RangeIndex) ReplaceEntry(previous, entry *clusterpb.DirectoryEntry) {
	changed := entry
	if changed == nil {
		changed = previous
	}
	if len(changed.GetBounds().GetStartKey()) == 0 {
		return
	}
	partition := messagepb.GetPartitionName(changed.Name)
	entries := x[partition]
	switch index, isFound := slices.BinarySearchFunc(entries, changed.Bounds.StartKey, compareStart); {
	case entry == nil && len(entries) == 1:
		delete(x, partition)
	case entry == nil:
		x[partition] = slices.Delete(entries, index, index+1)
	case isFound:
		entries[index] = entry
	default:
		x[partition] = slices.Insert(entries, index, entry)
	}
}

func compareStart(entry *clusterpb.DirectoryEntry, key []byte) int {
	return bytes.Compare(entry.Bounds.GetStartKey(), key)
}

// IsUnfinishedSplit reports whether entry is the upper part of a split that its group may not have applied.
func IsUnfinishedSplit(entry *clusterpb.DirectoryEntry) bool {
	return entry.GetState() == clusterpb.DirectoryEntry_STATE_CREATING && len(entry.Bounds.GetStartKey()) > 0
}

// ListEntries returns the entries of partition in key order, with those of unfinished splits.
func (r *Records) ListEntries(partition string) []*clusterpb.DirectoryEntry {
	if lowest := r.Entries[partition]; lowest != nil {
		return append([]*clusterpb.DirectoryEntry{lowest}, r.Ranges[partition]...)
	}
	return slices.Clone(r.Ranges[partition])
}

// FindRange returns the entry of partition that holds key, and is no unfinished split. It returns nil if there is none.
func (r *Records) FindRange(partition string, key []byte) *clusterpb.DirectoryEntry {
	entries := r.Ranges[partition]
	index, isFound := slices.BinarySearchFunc(entries, key, compareStart)
	if isFound {
		index++
	}
	for index > 0 && IsUnfinishedSplit(entries[index-1]) {
		index--
	}
	entry := r.Entries[partition]
	if index > 0 {
		entry = entries[index-1]
	}
	if !entry.GetBounds().ContainsKey(key) {
		return nil
	}
	return entry
}

// FindUnfinishedSplit returns the upper part of the unfinished split of the range of entry, or nil.
func (r *Records) FindUnfinishedSplit(entry *clusterpb.DirectoryEntry) *clusterpb.DirectoryEntry {
	for _, upper := range r.Ranges[messagepb.ResolvePartitionName(entry.Name, entry.Bounds)] {
		if IsUnfinishedSplit(upper) && entry.Bounds.ContainsKey(upper.Bounds.StartKey) {
			return upper
		}
	}
	return nil
}

// NewSplitEntry returns the upper part of a split of parent at key, without a state or an operation.
func NewSplitEntry(parent *clusterpb.DirectoryEntry, key []byte) *clusterpb.DirectoryEntry {
	return &clusterpb.DirectoryEntry{
		Name:  messagepb.FormatRangeName(messagepb.GetPartitionName(parent.Name), key),
		Group: parent.Group, Epoch: parent.Epoch + 1, AtomicPrefix: parent.AtomicPrefix, PartitionCreationId: GetCreationID(parent),
		Bounds: &messagepb.RangeBounds{StartKey: key, EndKey: parent.Bounds.GetEndKey()}, AtomicPrefixId: parent.AtomicPrefixId,
	}
}

// GetCreationID returns the ID of the creation of the partition of entry, or 0 if entry is nil.
func GetCreationID(entry *clusterpb.DirectoryEntry) uint64 {
	return cmp.Or(entry.GetPartitionCreationId(), entry.GetDroppedCreationId(), entry.GetOperationId())
}

// NewSplitCommand returns the command that divides upper from the range with parentName.
func NewSplitCommand(parentName string, upper *clusterpb.DirectoryEntry) *clusterpb.Command {
	return &clusterpb.Command{Kind: &clusterpb.Command_SplitPartition{SplitPartition: &clusterpb.SplitPartition{
		Partition: parentName, Id: upper.OperationId, Key: upper.Bounds.StartKey, UpperPartition: upper.Name, AtomicPrefix: upper.AtomicPrefix,
	}}}
}

// NewAtomicPrefixCommand returns the command that declares prefix for the range with name.
func NewAtomicPrefixCommand(name string, id uint64, prefix *messagepb.AtomicPrefix) *clusterpb.Command {
	command := &clusterpb.SetAtomicPrefix{Partition: name, Id: id, AtomicPrefix: prefix}
	return &clusterpb.Command{Kind: &clusterpb.Command_SetAtomicPrefix{SetAtomicPrefix: command}}
}

// NarrowParent returns the entry of the lower part of the unfinished split upper, once its group has applied that.
func (r *Records) NarrowParent(upper *clusterpb.DirectoryEntry) *clusterpb.DirectoryEntry {
	lower := proto.CloneOf(r.FindRange(messagepb.GetPartitionName(upper.Name), upper.Bounds.StartKey))
	lower.Epoch, lower.Bounds = upper.Epoch, &messagepb.RangeBounds{StartKey: lower.Bounds.GetStartKey(), EndKey: upper.Bounds.StartKey}
	return lower
}
