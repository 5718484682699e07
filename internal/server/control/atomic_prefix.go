package control

import (
	"context"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// A group rejects a split whose atomic prefix is not the one that it enforces, so no split changes a prefix. The directory and the
// group differ after an interrupted declaration, and after a restore of either. See journal/bug-reverted-atomic-prefix.md.

// alignAtomicPrefix precedes a split of partition at key. It gives the later of their prefixes to the directory and to the
// range with key. It does nothing if that range does not answer.
func (s *session) alignAtomicPrefix(ctx context.Context, partition string, key []byte) error {
	entries, _ := s.getRanges(partition) // The split reports an absent partition.
	index := slices.IndexFunc(entries, func(entry *clusterpb.DirectoryEntry) bool { return entry.Bounds.ContainsKey(key) })
	if index < 0 || s.getEntry(messagepb.FormatRangeName(partition, key)) != nil || s.getOutages().includes(entries[index].Group) {
		return nil
	}
	parent := entries[index]
	ctx, cancel := s.newCallContext(ctx, callTimeout/2)
	defer cancel()
	if described, err := s.describePartition(ctx, parent.Name); err != nil || described.AtomicPrefix.Equals(parent.AtomicPrefix) {
		return nil //nolint:nilerr // The group compares the prefixes again when it applies the split.
	}
	if command := inspectRecords(s, func(records *ownership.Records) *clusterpb.Command {
		return records.NewRepeatedDeclaration(parent, max(parent.OperationId, parent.CompletedMoveId))
	}); command != nil {
		err := s.callOwner(ctx, parent.Name, func(ctx context.Context, owner *group) error { return s.proposeInStart(ctx, owner, command) })
		if err != nil {
			return err
		}
	}
	described, err := s.describeRanges(ctx, partition)
	// If the ranges differ, the group rejects the split unless it now has the directory's prefix.
	if err != nil || described.AtomicPrefix == nil || described.AtomicPrefix.Equals(parent.AtomicPrefix) {
		return err
	}
	return s.runTransaction(func(changes *changeSet) error {
		if current, err := s.listRanges(partition); err != nil || !slices.Equal(current, entries) {
			return bulkmoverpb.NewUnavailable("partition %q has changed during the request", partition)
		}
		for _, entry := range entries {
			changes.EditEntry(entry).AtomicPrefix = described.AtomicPrefix
		}
		return nil
	})
}
