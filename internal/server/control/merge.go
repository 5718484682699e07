package control

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// A merge is recorded in the entry of its upper range before any group learns of it, and any leader finishes it. Until then
// neither range can move or split. ownership/merge.go has the changes of the records.

// MergePartition returns once the group serves both ranges as one, and the directory lists that.
func (s *Service) MergePartition(ctx context.Context, request *bulkmoverpb.MergePartitionRequest) (*bulkmoverpb.Partition, error) {
	if err := validateWholePartition(request.Name); err != nil {
		return nil, err
	}
	if len(request.Key) == 0 || len(request.Key) > messagepb.MaxRangeBoundBytes {
		return nil, bulkmoverpb.NewInvalid("the key of a merge is %d bytes; it must be 1 to %d", len(request.Key), messagepb.MaxRangeBoundBytes)
	}
	return runOrderedAction(ctx, s, "MergePartition", controlrecord.FormatEntryKey(request.Name), request, (*orderedAction).mergePartition)
}

func (a *orderedAction) mergePartition(ctx context.Context, request *bulkmoverpb.MergePartitionRequest) (*bulkmoverpb.Partition, error) {
	if err := cmp.Or(a.checkClusterVersion(clusterpb.ClusterVersion6, "partition merge"), a.checkRecordsCurrent(ctx)); err != nil {
		return nil, err
	}
	var intent *partitionIntent
	err := a.commitChanges(func(changes *changeSet) error {
		if _, err := a.listRanges(request.Name); err != nil {
			return err
		}
		upper := a.entries[messagepb.FormatRangeName(request.Name, request.Key)]
		switch {
		case !bytes.Equal(upper.GetBounds().GetStartKey(), request.Key):
			return nil
		case upper.MergeId != 0:
			intent = a.intents[upper.MergeId]
			return nil
		case a.isRepeated():
			return bulkmoverpb.NewInvalid("the merge of partition %q at key %.64q has failed; the control group's log has the cause",
				request.Name, request.Key)
		}
		if err := a.checkMerge(upper); err != nil {
			return err
		}
		intent = newPartitionIntent()
		changes.EditEntry(upper).MergeId, changes.intents[upper.Name] = a.allocateID(changes, upper.Group), intent
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := a.waitForMerge(ctx, intent, request); err != nil {
		return nil, err
	}
	return a.describeAvailableRanges(ctx, request.Name)
}

// waitForMerge has no timeout but that of ctx, because the copy takes as long as the upper range needs. intent may be nil.
func (s *session) waitForMerge(ctx context.Context, intent *partitionIntent, request *bulkmoverpb.MergePartitionRequest) error {
	if intent == nil {
		return nil
	}
	select {
	case <-intent.finished:
		return intent.err
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	return newOutcomeUnknown("the merge of partition %q at key %.64q is recorded, and continues", request.Name, request.Key)
}

// checkMerge makes the checks that need only the records. It requires mutex.
func (s *session) checkMerge(upper *clusterpb.DirectoryEntry) error {
	if ownership.IsUnfinishedSplit(upper) {
		return newUnconfirmedCreationRefusal(upper)
	}
	records, partition := s.getRecordsView(), messagepb.GetPartitionName(upper.Name)
	lower := records.FindLowerNeighbor(upper)
	if lower == nil {
		return bulkmoverpb.NewInvalid("partition %q is being dropped", partition)
	}
	if err := cmp.Or(s.checkRangeIdle(lower), s.checkRangeIdle(upper)); err != nil {
		return err
	}
	switch retained := records.FindRetainedMove(lower, upper); {
	case lower.Group != upper.Group:
		return bulkmoverpb.NewInvalid("the ranges of partition %q that meet at key %.64q are in groups %d and %d; move one of them first",
			partition, upper.Bounds.StartKey, lower.Group, upper.Group)
	case retained != nil && retained.Move.Options.GetKeepSourceMs() > 0 && !hasRetentionExpired(retained.Move):
		return newKeptSourceRefusal(partition, retained.Move)
	case s.outages.includes(upper.Group):
		// The intent would block both ranges until the group returns.
		return bulkmoverpb.NewUnavailable("%s", s.outages.describeGroup(upper.Group))
	case retained != nil:
		return bulkmoverpb.NewUnavailable("group %d keeps its copy from move %d until every replica of group %d has read the range back",
			retained.Move.SourceGroup, retained.Move.Id, retained.Move.DestinationGroup)
	}
	// Each merge holds its changes in the replicas' memory, and a second copy of its upper range on their disks.
	for entries := range maps.Values(s.ranges) {
		if index := slices.IndexFunc(entries, func(entry *clusterpb.DirectoryEntry) bool {
			return entry.MergeId != 0 && entry.Group == upper.Group
		}); index >= 0 {
			return newUnfinishedMergeRefusal(entries[index])
		}
	}
	return nil
}

func newUnfinishedMergeRefusal(upper *clusterpb.DirectoryEntry) error {
	return bulkmoverpb.NewUnavailable("group %d has not finished the merge of partition %q at key %.64q",
		upper.Group, messagepb.GetPartitionName(upper.Name), upper.Bounds.StartKey)
}

// applyMergeIntent follows the change of an entry from previous to entry, either of which may be nil. intent is as in
// applyEntry. It requires mutex.
func (s *session) applyMergeIntent(previous, entry *clusterpb.DirectoryEntry, intent *partitionIntent) {
	if previous.GetMergeId() == entry.GetMergeId() {
		return
	}
	if delete(s.intents, previous.GetMergeId()); entry == nil {
		s.mergeCount++
	} else if entry.MergeId != 0 {
		intent, owner := cmp.Or(intent, newPartitionIntent()), s.groups[entry.Group]
		s.intents[entry.MergeId] = intent
		s.workers.Go(func() { s.runMerge(entry, owner, intent) })
	}
}

// runMerge is runIntent for the merge of upper.
func (s *session) runMerge(upper *clusterpb.DirectoryEntry, owner *group, intent *partitionIntent) {
	lower := inspectRecords(s, func(records *ownership.Records) *clusterpb.DirectoryEntry { return records.FindLowerNeighbor(upper) })
	command := ownership.NewMergeCommand(lower.GetName(), upper)
	failure := s.proposeMerge(upper, owner, command)
	if s.ctx.Err() != nil {
		return
	}
	err := s.runTransaction(func(changes *changeSet) error {
		entries, isRecorded := s.getRecordsView().FinishMerge(command.GetMergePartitions(), failure == nil)
		if maps.Copy(changes.Entries, entries); !isRecorded {
			failure = cmp.Or(failure, bulkmoverpb.NewInvalid("the partition was dropped or restored meanwhile"))
			intent.err = bulkmoverpb.NewInvalid("the merge of partition %q at key %.64q has failed: %s",
				messagepb.GetPartitionName(upper.Name), upper.Bounds.StartKey, getMessage(failure))
		}
		return nil
	})
	if err != nil {
		return
	}
	if close(intent.finished); failure != nil {
		s.Logger.Warn("a merge has failed", "partition", upper.Name, "error", failure)
	}
}

// proposeMerge returns an error only once owner can never apply command, or the session has ended.
func (s *session) proposeMerge(upper *clusterpb.DirectoryEntry, owner *group, command *clusterpb.Command) error {
	// An unfinished merge is proposed like a creation with its ID.
	operation := &clusterpb.DirectoryEntry{Name: upper.Name, State: clusterpb.DirectoryEntry_STATE_CREATING, OperationId: upper.MergeId}
	failure := s.prepareReplicas(owner, clusterpb.Preparation_PREPARATION_MERGE, upper.Name, upper.MergeId)
	if failure == nil {
		return s.proposeOrFence(operation, owner, command)
	}
	// An earlier leader can have proposed the command.
	if s.fenceOperation(operation, owner, command) {
		return nil
	}
	return failure
}
