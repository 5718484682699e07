package control

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// checkNotPartlyLost refuses the drop of partition unless every range is served, or every range is lost. A drop is the usual
// step after the loss of a group, and would delete the other ranges too. A range whose group does not answer can be either.
func (s *session) checkNotPartlyLost(ctx context.Context, partition string) error {
	entries, _ := s.getRanges(partition) // The drop reports an absent partition, and repeats an unfinished drop.
	if len(entries) < 2 {
		return nil
	}
	outages := s.getOutages()
	if index := slices.IndexFunc(entries, func(entry *clusterpb.DirectoryEntry) bool { return outages.includes(entry.Group) }); index >= 0 {
		groupID := entries[index].Group
		if !slices.ContainsFunc(entries, func(entry *clusterpb.DirectoryEntry) bool { return entry.Group != groupID }) {
			return nil // As for a partition without ranges, the drop deletes nothing in another group.
		}
		return bulkmoverpb.NewInvalid("%s. It has a range of partition %q, and a drop would delete the ranges of the other groups too. "+
			"Start or rebuild the group, and repeat the command; or add --with-intact-ranges to delete every range",
			outages.describeGroup(groupID), partition)
	}
	lostCount, err := s.countLostRanges(ctx, entries)
	switch {
	case err != nil:
		return bulkmoverpb.NewUnavailable("a range of partition %q can be lost, and a drop would delete the others too, "+
			"which needs --with-intact-ranges: %s", partition, getMessage(err))
	case lostCount > 0 && lostCount < len(entries):
		return bulkmoverpb.NewInvalid("%d of the %d ranges of partition %q are lost, and a drop would delete the others too; "+
			"save those with 'bulkmover export NAME --except-lost-ranges', and then add --with-intact-ranges", lostCount, len(entries), partition)
	}
	return nil
}

// countLostRanges fails unless each of entries is served or lost.
func (s *session) countLostRanges(ctx context.Context, entries []*clusterpb.DirectoryEntry) (lostCount int, _ error) {
	ctx, cancel := s.newCallContext(ctx, callTimeout/2) // The refusal must reach the caller before its retries end.
	defer cancel()
	ranges := make([]*bulkmoverpb.Partition, len(entries))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(listConcurrency)
	for index, entry := range entries {
		calls.Go(func() error {
			owner, err := s.getGroup(entry.Group)
			if err == nil {
				ranges[index], err = s.describePartitionOnce(ctx, owner, entry.Name)
			}
			return err
		})
	}
	err := calls.Wait()
	return len(slices.DeleteFunc(ranges, func(part *bulkmoverpb.Partition) bool { return !part.GetIsLost() })), err
}
