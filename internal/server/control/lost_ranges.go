package control

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// checkNotPartlyLost returns a final refusal if a group reports that it lacks some ranges of partition, and others remain. A drop is
// the usual step after a group's rebuild, and would delete those too.
func (s *session) checkNotPartlyLost(ctx context.Context, partition string) error {
	entries, _ := s.getRanges(partition) // The drop reports an absent partition, and repeats an unfinished drop.
	if len(entries) < 2 {
		return nil
	}
	ctx, cancel := s.newCallContext(ctx, callTimeout)
	defer cancel()
	var lostCount, lostGroupID atomic.Uint64
	var calls errgroup.Group
	calls.SetLimit(listConcurrency)
	for _, entry := range entries {
		owner, err := s.getGroup(entry.Group)
		if err != nil || s.getOutages().includes(entry.Group) {
			continue
		}
		calls.Go(func() error {
			_, err := owner.describePartition(ctx, entry.Name)
			if refusal := bulkmoverpb.GetRefusal(err); refusal.GetReason() == bulkmoverpb.Refusal_REASON_MOVED && refusal.Route == nil {
				lostCount.Add(1)
				lostGroupID.Store(entry.Group)
			}
			return nil
		})
	}
	if _ = calls.Wait(); lostCount.Load() == 0 || lostCount.Load() == uint64(len(entries)) {
		return nil
	}
	return bulkmoverpb.NewInvalid("%d of the %d ranges of partition %q are lost, and a drop would delete the others too; "+
		"save those with 'bulkmover export NAME --except-group %d', and then add --with-intact-ranges",
		lostCount.Load(), len(entries), partition, lostGroupID.Load())
}
