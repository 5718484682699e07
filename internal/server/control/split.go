package control

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
	"github.com/porchester-graph/bulkmover/move/division"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// A split is the creation of its upper part's entry, which fixes the key before any group learns of it. Any leader then
// finishes that intent, and narrows the lower part in the same transaction. Until then the range cannot move or split again.

// maxRangeCount bounds the ranges of a partition, so that one message lists them and one transaction drops them.
const maxRangeCount = 4096

// validateWholePartition refuses the name of a range, and any invalid one.
func validateWholePartition(name string) error {
	if messagepb.IsRangeName(name) {
		return bulkmoverpb.NewInvalid("%q is the name of a range of partition %q", name, messagepb.GetPartitionName(name))
	}
	return bulkmoverpb.ValidatePartitionName(name)
}

// listRanges returns the entries of a partition that exists, in key order. They cover all keys. It requires mutex.
func (s *session) listRanges(partition string) ([]*clusterpb.DirectoryEntry, error) {
	lowest, err := s.findEntry(partition)
	if err != nil {
		return nil, err
	}
	if lowest.State == clusterpb.DirectoryEntry_STATE_DROPPING && lowest.Bounds != nil {
		return nil, newNotFound("partition %q is being dropped", partition)
	}
	return slices.DeleteFunc(s.getRecordsView().ListEntries(partition), ownership.IsUnfinishedSplit), nil
}

// getRanges is listRanges without mutex.
func (s *session) getRanges(partition string) ([]*clusterpb.DirectoryEntry, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.listRanges(partition)
}

// ListRanges answers from memory, as Lookup does.
func (s *Service) ListRanges(ctx context.Context, request *bulkmoverpb.LookupRequest) (*bulkmoverpb.ListRangesResponse, error) {
	if err := validateWholePartition(request.Partition); err != nil {
		return nil, err
	}
	if _, err := s.Lookup(ctx, request); err != nil {
		return nil, err
	}
	current, err := s.getSession(ctx)
	if err != nil {
		return nil, err
	}
	entries, err := current.getRanges(request.Partition)
	if err != nil {
		return nil, err
	}
	response := &bulkmoverpb.ListRangesResponse{}
	for _, entry := range entries {
		response.Ranges = append(response.Ranges, &bulkmoverpb.RangeBounds{StartKey: entry.Bounds.GetStartKey(), EndKey: entry.Bounds.GetEndKey()})
	}
	return response, nil
}

// checkRangeIdle refuses a change to the range of entry during a move, a split, a merge or a drop. It requires mutex.
func (s *session) checkRangeIdle(entry *clusterpb.DirectoryEntry) error {
	partition := messagepb.GetPartitionName(entry.Name)
	if entry.State == clusterpb.DirectoryEntry_STATE_DROPPING {
		return bulkmoverpb.NewInvalid("partition %q is being dropped", partition)
	}
	if id, isMoving := s.openMoveIDByPartition[entry.Name]; isMoving {
		return bulkmoverpb.NewInvalid("partition %q is in move %d; cancel the move or wait for it", partition, id)
	}
	return cmp.Or(s.checkNoUnfinishedSplit(entry), s.checkNoPendingAbort(entry))
}

// checkNoUnfinishedSplit also refuses during a merge. It requires mutex.
func (s *session) checkNoUnfinishedSplit(entry *clusterpb.DirectoryEntry) error {
	if upper := s.getRecordsView().FindUnfinishedSplit(entry); upper != nil {
		return newUnconfirmedCreationRefusal(upper)
	}
	if upper := s.getRecordsView().FindUnfinishedMerge(entry); upper != nil {
		return newUnfinishedMergeRefusal(upper)
	}
	return nil
}

// SetAtomicPrefix returns once every range enforces the prefix.
func (s *Service) SetAtomicPrefix(ctx context.Context, request *bulkmoverpb.SetAtomicPrefixRequest) (*bulkmoverpb.Partition, error) {
	if err := cmp.Or(validateWholePartition(request.Name), bulkmoverpb.ConvertToStatus(request.AtomicPrefix.Validate())); err != nil {
		return nil, err
	}
	return runOrderedAction(ctx, s, "SetAtomicPrefix", controlrecord.FormatEntryKey(request.Name), request, (*orderedAction).setAtomicPrefix)
}

// setAtomicPrefix needs no intent. If it is interrupted, a range keeps its earlier prefix until its next split.
func (a *orderedAction) setAtomicPrefix(ctx context.Context, request *bulkmoverpb.SetAtomicPrefixRequest) (*bulkmoverpb.Partition, error) {
	if err := cmp.Or(a.checkClusterVersion(clusterpb.ClusterVersion5, "an atomic prefix"), a.checkRecordsCurrent(ctx)); err != nil {
		return nil, err
	}
	var entries []*clusterpb.DirectoryEntry
	var id uint64
	err := a.commitChanges(func(changes *changeSet) (err error) {
		if entries, err = a.listRanges(request.Name); err != nil {
			return err
		}
		id = a.allocateID(changes)
		for _, entry := range entries {
			if err := a.checkRangeIdle(entry); err != nil {
				return err
			}
			if key := entry.Bounds.GetStartKey(); len(key) > 0 && !request.AtomicPrefix.IsBoundary(key) {
				return bulkmoverpb.NewInvalid("partition %q is split at key %.64q, which is inside a prefix of %s",
					request.Name, key, request.AtomicPrefix.Format())
			}
			edited := changes.EditEntry(entry)
			if edited.AtomicPrefix = request.AtomicPrefix; a.getClusterVersion() >= clusterpb.ClusterVersion6 {
				edited.AtomicPrefixId = id
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var calls errgroup.Group
	calls.SetLimit(listConcurrency)
	for _, entry := range entries {
		calls.Go(func() error {
			return a.callOwner(ctx, entry.Name, func(ctx context.Context, owner *group) error {
				return a.proposeInStart(ctx, owner, ownership.NewAtomicPrefixCommand(entry.Name, id, request.AtomicPrefix))
			})
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, a.newUnconfirmedError("the atomic prefix of partition %q is recorded, but a range may lack it; repeat the request: %s",
			request.Name, getMessage(err))
	}
	partition, err := a.describeRanges(ctx, request.Name)
	if err != nil || !partition.AtomicPrefix.Equals(request.AtomicPrefix) {
		return nil, a.newUnconfirmedError("partition %q has not confirmed its atomic prefix; repeat the request", request.Name)
	}
	return partition, nil
}

// newUnconfirmedError returns the error of a request that is recorded. The client repeats it only at another leader.
func (s *session) newUnconfirmedError(format string, arguments ...any) error {
	if s.ctx.Err() != nil {
		return newOutcomeUnknown(format, arguments...)
	}
	return newDeferredByOutage(format, arguments...)
}

// SplitPartition returns once the group serves both parts, and the directory lists them.
func (s *Service) SplitPartition(ctx context.Context, request *bulkmoverpb.SplitPartitionRequest) (*bulkmoverpb.Partition, error) {
	if err := validateWholePartition(request.Name); err != nil {
		return nil, err
	}
	if len(request.Key) == 0 || len(request.Key) > messagepb.MaxRangeBoundBytes {
		return nil, bulkmoverpb.NewInvalid("the key of a split is %d bytes; it must be 1 to %d", len(request.Key), messagepb.MaxRangeBoundBytes)
	}
	return runOrderedAction(ctx, s, "SplitPartition", controlrecord.FormatEntryKey(request.Name), request, (*orderedAction).splitPartition)
}

func (a *orderedAction) splitPartition(ctx context.Context, request *bulkmoverpb.SplitPartitionRequest) (*bulkmoverpb.Partition, error) {
	if err := cmp.Or(a.checkClusterVersion(clusterpb.ClusterVersion5, "partition split"), a.checkRecordsCurrent(ctx)); err != nil {
		return nil, err
	}
	if err := a.alignAtomicPrefix(ctx, request.Name, request.Key); err != nil {
		return nil, err
	}
	var intent *partitionIntent
	err := a.commitChanges(func(changes *changeSet) error {
		entries, err := a.listRanges(request.Name)
		if err != nil {
			return err
		}
		switch upper := a.entries[messagepb.FormatRangeName(request.Name, request.Key)]; {
		case upper == nil && a.isRepeated():
			return bulkmoverpb.NewInvalid("the group has rejected the split of partition %q at key %.64q", request.Name, request.Key)
		case upper == nil:
		case !bytes.Equal(upper.Bounds.GetStartKey(), request.Key):
			return bulkmoverpb.NewInvalid("key %.64q has the same hash as boundary %.64q; choose another", request.Key, upper.Bounds.GetStartKey())
		case upper.State != clusterpb.DirectoryEntry_STATE_DROPPING:
			intent = a.intents[upper.OperationId]
			return nil
		}
		parent := a.getRecordsView().FindRange(request.Name, request.Key)
		if err := a.checkSplit(parent, request.Key, len(entries)); err != nil {
			return err
		}
		upper := changes.EditEntry(ownership.NewSplitEntry(parent, request.Key))
		intent, err = a.beginIntent(changes, upper, clusterpb.DirectoryEntry_STATE_CREATING)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := a.waitForIntent(ctx, intent, "split", request.Name); err != nil {
		return nil, err
	}
	return a.describeAvailableRanges(ctx, request.Name)
}

func checkHasAtomicPrefix(entry *clusterpb.DirectoryEntry) error {
	if entry.AtomicPrefix != nil {
		return nil
	}
	return bulkmoverpb.NewInvalid("partition %q has no atomic prefix, so any batch can span all of its keys; "+
		"declare one with 'bulkmover partition set NAME --atomic-prefix', as docs/ranges.md describes", messagepb.GetPartitionName(entry.Name))
}

// checkSplit makes the checks that need only the records. The partition has rangeCount ranges. It requires mutex.
func (s *session) checkSplit(parent *clusterpb.DirectoryEntry, key []byte, rangeCount int) error {
	if err := cmp.Or(checkHasAtomicPrefix(parent), s.checkRangeIdle(parent)); err != nil {
		return err
	}
	partition, arrival := messagepb.GetPartitionName(parent.Name), s.moves[parent.CompletedMoveId]
	switch {
	case !parent.AtomicPrefix.IsBoundary(key):
		return bulkmoverpb.NewInvalid("key %.64q is inside an atomic prefix (%s) of partition %q; split at %.64q",
			key, parent.AtomicPrefix.Format(), partition, parent.AtomicPrefix.GetPrefix(key))
	case rangeCount >= maxRangeCount:
		return bulkmoverpb.NewInvalid("partition %q has %d ranges, which is the limit", partition, rangeCount)
	case ownership.IsSourceRetained(arrival) && !hasRetentionExpired(arrival.Move):
		return newKeptSourceRefusal(partition, arrival.Move)
	case s.outages.includes(parent.Group):
		// The intent would block the range until the group returns.
		return bulkmoverpb.NewUnavailable("%s", s.outages.describeGroup(parent.Group))
	}
	return nil
}

func newKeptSourceRefusal(partition string, move *bulkmoverpb.Move) error {
	return bulkmoverpb.NewInvalid("group %d keeps its copy of partition %q for a reversal of move %d; "+
		"wait until that ends, or run 'bulkmover move finalize %[3]d'", move.SourceGroup, partition, move.Id)
}

// proposeSplit is proposeCreation for the upper part of a split.
func (s *session) proposeSplit(upper *clusterpb.DirectoryEntry, owner *group) error {
	parent := inspectRecords(s, func(records *ownership.Records) *clusterpb.DirectoryEntry {
		return records.FindRange(messagepb.GetPartitionName(upper.Name), upper.Bounds.StartKey)
	})
	if parent == nil {
		return bulkmoverpb.NewInvalid("partition %q has been dropped", messagepb.GetPartitionName(upper.Name))
	}
	// The release of version 5 answers no request for a preparation, and cannot remove a store that has prepared links.
	if s.getClusterVersion() >= clusterpb.ClusterVersion6 {
		if err := s.prepareReplicas(owner, clusterpb.Preparation_PREPARATION_SPLIT, parent.Name, upper.OperationId); err != nil && s.ctx.Err() == nil {
			s.Logger.Warn("a split is not prepared, and can pause its range for longer", "partition", parent.Name, "error", err)
		}
	}
	return s.proposeOrFence(upper, owner, ownership.NewSplitCommand(parent.Name, upper))
}

// prepareReplicas runs a division.Preparer for the range with name.
func (s *session) prepareReplicas(owner *group, preparation clusterpb.Preparation, name string, operationID uint64) error {
	calls := transfer.NewCalls(time.Now())
	preparer := division.NewPreparer(calls, preparation, name, operationID)
	execute := grpcpeer.NewExecutor(func(address clusterpb.PeerAddress) (grpc.ClientConnInterface, error) {
		return s.Pool.Get(address, transport.ClassControl)
	})
	err := transfer.Run(s.ctx, calls, execute, func() bool {
		return preparer.Step(&clusterpb.GroupAddress{Id: owner.id, Nodes: s.getNodes(owner)})
	})
	return cmp.Or(err, preparer.Err)
}
