package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

const maxRequestIDBytes = 512

// StartMove returns once the move is durable in the control group: running if the limits admit it,
// and otherwise queued.
func (s *Service) StartMove(ctx context.Context, request *bulkmoverpb.StartMoveRequest) (*bulkmoverpb.Move, error) {
	if request.RangeKey != nil {
		return nil, bulkmoverpb.NewInvalid("range_key is only for StartRangeMove")
	}
	return s.startMove(ctx, request)
}

// StartRangeMove is StartMove for one range.
func (s *Service) StartRangeMove(ctx context.Context, request *bulkmoverpb.StartMoveRequest) (*bulkmoverpb.Move, error) {
	request = proto.CloneOf(request)
	request.RangeKey = append([]byte{}, request.RangeKey...)
	return s.startMove(ctx, request)
}

func (s *Service) startMove(ctx context.Context, request *bulkmoverpb.StartMoveRequest) (*bulkmoverpb.Move, error) {
	if err := validateRequestID(request.RequestId); err != nil {
		return nil, err
	}
	object := controlrecord.FormatMoveKey(request.ReversesMoveId)
	if request.ReversesMoveId == 0 {
		if err := bulkmoverpb.ValidatePartitionName(request.Partition); err != nil {
			return nil, err
		}
		object = controlrecord.FormatEntryKey(messagepb.GetPartitionName(request.Partition))
	}
	return runOrderedAction(ctx, s, "StartMove", object, request,
		(*orderedAction).startMove)
}

func (a *orderedAction) startMove(
	ctx context.Context, request *bulkmoverpb.StartMoveRequest,
) (*bulkmoverpb.Move, error) {
	if err := a.checkRecordsCurrent(ctx); err != nil {
		return nil, err
	}
	a.mutex.RLock()
	move, err := a.planMove(request)
	a.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	if move.Id == 0 {
		if move, err = a.createMove(ctx, request, move); err != nil {
			return nil, err
		}
	}
	if move.Id == 0 {
		return move, nil
	}
	return a.getMove(ctx, move.Id)
}

// createMove measures the planned move, repeats its checks and, unless it is a dry run, persists it.
func (a *orderedAction) createMove(
	ctx context.Context, request *bulkmoverpb.StartMoveRequest, plan *bulkmoverpb.Move,
) (*bulkmoverpb.Move, error) {
	partition, err := a.describePartition(ctx, plan.Partition)
	if err != nil {
		return nil, err
	}
	partition.ClearProvisionalDigest()
	destination, err := a.getGroup(plan.DestinationGroup)
	if err != nil {
		return nil, err
	}
	poll := a.refreshGroup(ctx, destination, time.Now().Add(-maxPollAge))
	var changed *clusterpb.ChangeBacklog
	if request.DryRun && plan.ReversesMoveId != 0 {
		if changed, err = a.measureReverseChanges(ctx, plan); err != nil {
			return nil, err
		}
	}
	var move *bulkmoverpb.Move
	runTransaction := a.commitChanges
	if request.DryRun {
		runTransaction = a.runTransaction
	}
	err = runTransaction(func(changes *changeSet) error {
		if move, err = a.planMove(request); err != nil || move.Id != 0 {
			return err
		}
		move.Progress.TotalBytes, move.BalancerReason = partition.LogicalBytes, a.balancerReason
		logicalBytes, keyCount := partition.LogicalBytes, partition.KeyCount
		if reversed := a.moves[move.ReversesMoveId]; ownership.IsSourceRetained(reversed) && (changed != nil || !request.DryRun) {
			// The destination still holds its copy, so only the growth since the cutover needs space.
			logicalBytes, keyCount = logicalBytes-min(logicalBytes, reversed.Move.Progress.TotalBytes), 0
		}
		move.RequiredDiskBytes = bulkmoverpb.GetRequiredDiskBytes(partition.StoredBytes, logicalBytes, keyCount)
		if err := a.checkDiskSpace(move, poll); err != nil {
			return err
		}
		if request.DryRun {
			move.EstimatedTransferBytes, move.IsFullCopy = partition.LogicalBytes, changed == nil
			if changed != nil {
				move.EstimatedTransferBytes, move.EstimatedChangeCount = changed.WrittenBytes, changed.WrittenKeyCount
			}
			move.WrittenBytesPerSecond = partition.Load.GetWriteBytesPerSecond()
			a.fillConflicts(move)
			a.fillProjectedCores(move, partition, poll.status)
			return nil
		}
		move.Id, move.CreatedUnixMs = a.allocateID(changes, move.SourceGroup, move.DestinationGroup), time.Now().UnixMilli()
		changes.Moves[move.Id] = &clusterpb.MoveRecord{Move: move, Revision: 1, RequestId: request.RequestId}
		return nil
	})
	return move, err
}

// planMove makes the checks that need only the records. It returns a queued move with ID 0, or the
// move that an earlier request with the same request_id created. It requires mutex.
func (s *session) planMove(request *bulkmoverpb.StartMoveRequest) (*bulkmoverpb.Move, error) {
	if id, isRepeated := s.moveIDByRequestID[request.RequestId]; isRepeated {
		move := s.moves[id].Move
		if move.ReversesMoveId != request.ReversesMoveId || request.ReversesMoveId == 0 &&
			(!movesRequestedRange(move, request) || move.DestinationGroup != request.DestinationGroup) {
			return nil, bulkmoverpb.NewInvalid("request_id %q already started move %d of partition %q to group %d",
				request.RequestId, id, move.Partition, move.DestinationGroup)
		}
		return move, nil
	}
	move := &bulkmoverpb.Move{
		Partition:        request.Partition,
		DestinationGroup: request.DestinationGroup,
		ReversesMoveId:   request.ReversesMoveId,
		Options:          cmp.Or(proto.CloneOf(request.Options), &bulkmoverpb.MoveOptions{}),
		Progress:         &bulkmoverpb.MoveProgress{State: bulkmoverpb.MoveState_MOVE_STATE_QUEUED},
	}
	if request.ReversesMoveId != 0 {
		reversed, err := s.findReversibleMove(request.ReversesMoveId)
		if err != nil {
			return nil, err
		}
		move.Partition, move.DestinationGroup = reversed.Partition, reversed.SourceGroup
	}
	entry, err := s.findMovedEntry(move.Partition, request)
	if err != nil {
		return nil, err
	}
	move.Partition, move.Bounds = entry.Name, entry.Bounds
	if err := checkExpectedEntry(entry, request); err != nil {
		return nil, err
	}
	move.SourceGroup = entry.Group
	if err := s.checkDataGroup(move.DestinationGroup); err != nil {
		return nil, err
	}
	if open := s.moves[s.openMoveIDByPartition[entry.Name]]; open != nil {
		activity := "moving"
		if ownership.IsQueued(open) {
			activity = "queued to move"
		}
		return nil, bulkmoverpb.NewInvalid("partition %q is already %s to group %d in move %d",
			entry.Name, activity, open.Move.DestinationGroup, open.Move.Id)
	}
	if err := s.checkNoPendingAbort(entry); err != nil {
		return nil, err
	}
	if entry.State == clusterpb.DirectoryEntry_STATE_DROPPING {
		return nil, bulkmoverpb.NewInvalid("partition %q is being dropped", entry.Name)
	}
	if entry.Group == move.DestinationGroup {
		return nil, bulkmoverpb.NewInvalid("group %d already owns partition %q", entry.Group, entry.Name)
	}
	if queuedCount := s.countQueuedMoves(); queuedCount >= s.MaxQueuedMoves {
		return nil, newOverloaded("%d moves are queued, which is the limit", queuedCount)
	}
	return move, nil
}

func movesRequestedRange(move *bulkmoverpb.Move, request *bulkmoverpb.StartMoveRequest) bool {
	if request.RangeKey == nil {
		return move.Partition == request.Partition
	}
	return messagepb.GetPartitionName(move.Partition) == request.Partition && move.Bounds.ContainsKey(request.RangeKey)
}

// findMovedEntry returns the range that request selects in the partition or range with name. It requires mutex.
func (s *session) findMovedEntry(name string, request *bulkmoverpb.StartMoveRequest) (*clusterpb.DirectoryEntry, error) {
	entry, err := s.findEntry(name)
	switch {
	case err != nil:
		return nil, err
	case request.ReversesMoveId != 0, request.RangeKey == nil && (messagepb.IsRangeName(name) || request.ExpectedEpoch != 0):
	case request.RangeKey != nil:
		if entry = s.getRecordsView().FindRange(name, request.RangeKey); entry == nil {
			return nil, newNotFound("partition %q has no range with key %.64q", name, request.RangeKey)
		}
	case entry.Bounds != nil:
		return nil, bulkmoverpb.ConvertToStatus(&messagepb.RefusalError{
			Refusal: &messagepb.Refusal{Reason: messagepb.Refusal_REASON_INVALID, RangeBounds: entry.Bounds},
			Message: fmt.Sprintf("partition %q is split into %d ranges, which move one by one; select one with "+
				"'bulkmover move start --range KEY', or call StartRangeMove", name, 1+len(s.ranges[name])),
		})
	}
	return entry, s.checkNoUnfinishedSplit(entry)
}

// checkExpectedEntry refuses a request that was planned before the partition was moved or created again.
func checkExpectedEntry(entry *clusterpb.DirectoryEntry, request *bulkmoverpb.StartMoveRequest) error {
	if expected := request.ExpectedCreationId; expected != 0 && expected != ownership.GetCreationID(entry) {
		return bulkmoverpb.NewInvalid(
			"partition %q was dropped and created again: its creation_id is %d, not the expected %d",
			entry.Name, ownership.GetCreationID(entry), expected)
	}
	if expected := request.ExpectedSourceGroup; expected != 0 && expected != entry.Group {
		return bulkmoverpb.NewInvalid("partition %q is in group %d, not in the expected group %d",
			entry.Name, entry.Group, expected)
	}
	if expected := request.ExpectedEpoch; expected != 0 && expected != entry.Epoch {
		return bulkmoverpb.NewInvalid("partition %q has been split or merged, or has moved away and back: its epoch is %d, not the expected %d",
			entry.Name, entry.Epoch, expected)
	}
	return nil
}

// fillConflicts sets the fields of a dry run that describe the open moves. It requires mutex.
func (s *session) fillConflicts(move *bulkmoverpb.Move) {
	isShared := func(id uint64) bool { return id == move.SourceGroup || id == move.DestinationGroup }
	var records []*clusterpb.MoveRecord
	for _, id := range s.openMoveIDs {
		records = append(records, s.moves[id])
		if other := s.moves[id].Move; isShared(other.SourceGroup) || isShared(other.DestinationGroup) {
			move.ConcurrentMoveIds = append(move.ConcurrentMoveIds, id)
		}
	}
	planned := &clusterpb.MoveRecord{Move: move}
	move.WouldQueue = !slices.Contains(selectAdmissibleMoves(append(records, planned), s.Config, s.outages), planned)
}

// fillProjectedCores adds the CPU use of partition, and of the partitions of the open moves into the same group, to
// that of the destination's leader. The sum is an overestimate, because a busier leader handles more requests per
// message. It requires mutex.
func (s *session) fillProjectedCores(
	move *bulkmoverpb.Move, partition *bulkmoverpb.Partition, destination *bulkmoverpb.GroupStatus,
) {
	move.DestinationCoreCount = destination.LeaderCoreCount
	move.ProjectedDestinationCores = destination.Load.GetUsedCores() + partition.Load.GetUsedCores()
	for _, id := range s.openMoveIDs {
		open := s.moves[id].Move
		if open.DestinationGroup != move.DestinationGroup {
			continue
		}
		source := s.groups[open.SourceGroup].getLatestPoll()
		for _, hot := range source.status.GetHotPartitions() {
			if hot.Name == open.Partition {
				move.ProjectedDestinationCores += hot.Load.GetUsedCores()
			}
		}
	}
}

// countQueuedMoves requires mutex.
func (s *session) countQueuedMoves() (count int) {
	for _, id := range s.openMoveIDs {
		if ownership.IsQueued(s.moves[id]) {
			count++
		}
	}
	return count
}

// hasRetentionExpired reports whether the keep_source_ms of a completed move has passed.
func hasRetentionExpired(move *bulkmoverpb.Move) bool {
	return uint64(max(time.Now().UnixMilli()-move.EndedUnixMs, 0)) >= move.Options.GetKeepSourceMs()
}

// findReversibleMove requires mutex.
func (s *session) findReversibleMove(id uint64) (*bulkmoverpb.Move, error) {
	record, err := s.findMove(id)
	if err != nil {
		return nil, err
	}
	move := record.Move
	// Until it expires or its source is removed, a move stays reversible even if a reverse move has replaced its kept
	// copy.
	hasExpired := hasRetentionExpired(move)
	switch {
	case !ownership.IsCompleted(record):
		return nil, bulkmoverpb.NewInvalid("move %d has not completed, so it cannot be reversed", id)
	case s.entries[move.Partition].GetCompletedMoveId() != id:
		return nil, bulkmoverpb.NewInvalid("move %d is not the latest completed move of partition %q",
			id, move.Partition)
	case !proto.Equal(s.entries[move.Partition].Bounds, move.Bounds):
		return nil, bulkmoverpb.NewInvalid("move %d cannot be reversed: what it moved has been split since", id)
	case s.describeNewerKeptCopy(id) != "":
		return nil, bulkmoverpb.NewInvalid("move %d cannot be reversed: %s", id, s.describeNewerKeptCopy(id))
	case move.Options.KeepSourceMs == 0 ||
		!ownership.IsSourceRetained(record) && (hasExpired || s.checkDataGroup(move.SourceGroup) != nil):
		return nil, bulkmoverpb.NewInvalid(
			"group %d does not retain the source copy of move %d; start a new move to group %d",
			move.SourceGroup, id, move.SourceGroup)
	}
	return move, nil
}
