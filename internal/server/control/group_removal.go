package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// RemoveGroup unregisters a data group that no partition or move refers to, and that reports no store. Only
// request.Force removes a group that does not answer. It succeeds without a change if the group is already removed.
func (s *Service) RemoveGroup(
	ctx context.Context, request *bulkmoverpb.RemoveGroupRequest,
) (*bulkmoverpb.Empty, error) {
	return runOrderedAction(ctx, s, "RemoveGroup", controlrecord.FormatGroupKey(request.Id), request,
		(*orderedAction).removeGroup)
}

func (a *orderedAction) removeGroup(
	ctx context.Context, request *bulkmoverpb.RemoveGroupRequest,
) (*bulkmoverpb.Empty, error) {
	if err := a.checkRecordsCurrent(ctx); err != nil {
		return nil, err
	}
	id := request.Id
	// The source of a move that has just completed releases its copy without any request.
	a.waitUntil(ctx, callTimeout, func() bool {
		moves := a.listMovesOfGroup(id)
		return len(moves) == 0 || !ownership.IsSourceRetained(moves[0]) || moves[0].Move.Options.KeepSourceMs > 0 ||
			a.outages.includes(id)
	})
	if err := a.checkAbortsDelivered(ctx, id); err != nil {
		return nil, err
	}
	var abandonedIDs []uint64
	if request.Force {
		var err error
		if abandonedIDs, err = a.abandonRetainedCopies(ctx, id); err != nil {
			return nil, err
		}
	}
	poll := a.pollBeforeRemoval(ctx, id)
	return &bulkmoverpb.Empty{}, a.commitChanges(func(changes *changeSet) error {
		if a.removedGroupIDs[id] {
			return nil
		}
		if err := a.checkOwnsNothing(id, request.Force); err != nil {
			return err
		}
		removed := changes.EditGroup(a.groups[id].record)
		removed.Removed = true
		a.reserveUnconfirmedNames(changes, removed)
		for _, record := range a.listMovesOfGroup(id) {
			if !slices.Contains(abandonedIDs, record.Move.Id) {
				return a.newGroupInUseError(id, record)
			}
			edited := changes.EditMove(record)
			edited.Move.Progress.SourceRetained, edited.IsAbortPending = false, false
		}
		return a.checkHoldsNothing(id, poll, request.Force)
	})
}

// pollBeforeRemoval returns a new poll of the group with id, unless that has an outage. It waits
// briefly for the discard of a move that has just been aborted.
func (s *session) pollBeforeRemoval(ctx context.Context, id uint64) (poll groupPoll) {
	target, err := s.getGroup(id)
	if err != nil || s.getOutages().includes(id) {
		return poll
	}
	for deadline := time.Now().Add(stateChangeTimeout); ; {
		poll = s.refreshGroup(ctx, target, time.Now())
		if len(poll.status.GetInventory().GetIncomingMoveIds()) == 0 || time.Now().After(deadline) ||
			notify.Sleep(ctx, retryInterval) != nil {
			return poll
		}
	}
}

// checkHoldsNothing refuses the removal of a group unless poll shows that it has no store. force accepts an outage,
// and copies of partitions that other groups own. It requires mutex.
func (s *session) checkHoldsNothing(id uint64, poll groupPoll, force bool) error {
	switch {
	case !poll.isAnswered && !s.outages.includes(id):
		return bulkmoverpb.NewUnavailable("group %d has no leader that could report what it holds", id)
	case !poll.isAnswered && !force:
		return bulkmoverpb.NewInvalid("%s. It cannot confirm that it holds no data; "+
			"if the group is lost permanently, run 'bulkmover group remove %d --force'", s.outages.describeGroup(id), id)
	case !poll.isAnswered:
		return nil
	case poll.status.PartitionCount > 0:
		return bulkmoverpb.NewInvalid("group %d serves %d partitions that the directory does not assign to it; "+
			"stop one of its nodes and run 'bulkmover node export' to list and save them", id, poll.status.PartitionCount)
	case poll.status.Inventory.GetStoreCount() > 0 && !force:
		return bulkmoverpb.NewInvalid("group %d still holds %d copies from earlier moves; "+
			"'bulkmover node export' lists them, and --force gives them up", id, poll.status.Inventory.StoreCount)
	}
	return nil
}

// abandonRetainedCopies returns the IDs of the ended moves, from or to the unavailable group with id, whose retained
// copy the control group may forget. It fails unless each of their partitions is served elsewhere or dropped, since
// the retained copy could otherwise be the only one. A source that returns redirects, and deletes its copy itself.
func (s *session) abandonRetainedCopies(ctx context.Context, id uint64) (moveIDs []uint64, _ error) {
	s.mutex.RLock()
	records, isUnavailable, err := s.listMovesOfGroup(id), s.outages.includes(id), s.checkOwnsNothing(id, true)
	s.mutex.RUnlock()
	if err != nil || !isUnavailable {
		return nil, nil
	}
	for _, record := range records {
		move := record.Move
		if !ownership.HasEnded(record) || record.IsAbortPending && !s.isDroppedSince(move) {
			continue
		}
		if !s.isDroppedSince(move) {
			if err := s.checkMovedKeysServed(ctx, move); err != nil {
				return nil, bulkmoverpb.NewInvalid(
					"move %[2]d may have left the only copy of partition %[1]q, whose owner does not answer: %[3]s",
					move.Partition, move.Id, getMessage(err))
			}
		}
		if move.DestinationGroup == id && ownership.IsSourceRetained(record) {
			// The partition has left the destination since, which can no longer tell the source that.
			if err := s.releaseSource(ctx, move); err != nil {
				return nil, err
			}
		}
		moveIDs = append(moveIDs, move.Id)
	}
	return moveIDs, nil
}

func (s *session) releaseSource(ctx context.Context, move *bulkmoverpb.Move) error {
	source, err := s.getGroup(move.SourceGroup)
	if err != nil {
		return err
	}
	if err := s.proposeInStart(ctx, source, ownership.NewReleaseCommand(move.Id)); err != nil && !isRejected(err) {
		return convertWriteError(source.id, err)
	}
	return nil
}

// checkAbortsDelivered refuses the removal of a group that has yet to tell a destination to discard an
// aborted move. A group that does not answer passes, since it delivers nothing either way.
func (s *session) checkAbortsDelivered(ctx context.Context, id uint64) error {
	s.mutex.RLock()
	source, records := s.groups[id], slices.Collect(maps.Values(s.moves))
	s.mutex.RUnlock()
	if s.getOutages().includes(id) {
		return nil
	}
	ctx, cancel := s.newCallContext(ctx, pollTimeout)
	defer cancel()
	for _, record := range records {
		if source == nil || record.Move.SourceGroup != id || !ownership.IsAborted(record) {
			continue
		}
		destination, err := s.getGroup(record.Move.DestinationGroup)
		if err != nil {
			continue
		}
		response, _ := source.leader.GetOutgoingMove(ctx,
			&clusterpb.GetOutgoingMoveRequest{MoveId: record.Move.Id, RequireLeader: true})
		if outgoing := response.GetMove(); outgoing != nil && !outgoing.Delivered {
			if spec, nodes := proto.CloneOf(outgoing.Spec), s.getNodes(destination); !nodelist.HasSameNodes(spec.Destination.Nodes, nodes) {
				// No tracker follows an aborted move. The repeated command also repeats a failed update.
				spec.Destination.Nodes, spec.Revision = nodes, spec.Revision+1
				_ = s.proposeInStart(ctx, source, ownership.NewPutMoveCommand(spec))
			}
			return bulkmoverpb.NewInvalid(
				"group %d has not delivered the abort of move %d; repeat the command once group %d is available",
				id, record.Move.Id, record.Move.DestinationGroup)
		}
	}
	return nil
}

// checkOwnsNothing also counts an unconfirmed creation or drop, unless force is set and the group is unavailable.
// It requires mutex.
func (s *session) checkOwnsNothing(id uint64, force bool) error {
	if err := s.checkDataGroup(id); err != nil {
		return err
	}
	for name, entry := range s.entryIndex.ListEntries(id) {
		switch {
		case force && s.outages.includes(id) && entry.State != clusterpb.DirectoryEntry_STATE_ACTIVE:
		case s.outages.includes(id):
			return bulkmoverpb.NewInvalid(
				"%s. It still owns partition %q; start its nodes, or rebuild it as docs/lost-quorum.md describes",
				s.outages.describeGroup(id), name)
		default:
			return bulkmoverpb.NewInvalid("group %d still owns partition %q; run 'bulkmover group drain %d'",
				id, name, id)
		}
	}
	return nil
}

// newGroupInUseError explains why record, a move from or to the group with id, prevents the group's removal.
// It requires mutex.
func (s *session) newGroupInUseError(id uint64, record *clusterpb.MoveRecord) error {
	move := record.Move
	switch {
	case !ownership.HasEnded(record):
		return bulkmoverpb.NewInvalid("group %d takes part in move %d; cancel the move or wait for it", id, move.Id)
	case record.IsAbortPending:
		return bulkmoverpb.NewInvalid(
			"group %d may hold the only copy of partition %q, from aborted move %d, "+
				"until group %d is back or the partition is dropped",
			id,
			move.Partition,
			move.Id,
			move.SourceGroup,
		)
	case s.outages.includes(id):
		return bulkmoverpb.NewInvalid(
			"%s. The source copy of move %d cannot be released without it; "+
				"if the group is lost permanently, run 'bulkmover group remove %d --force'",
			s.outages.describeGroup(id), move.Id, id,
		)
	case move.Options.KeepSourceMs > 0:
		return bulkmoverpb.NewInvalid(
			"group %d retains the source copy of move %d; run 'bulkmover move finalize %[2]d'",
			move.SourceGroup, move.Id)
	default:
		return bulkmoverpb.NewInvalid(
			"group %d has not released the source copy of move %d; that needs its leader, "+
				"and every node of group %d to have read the partition back; 'bulkmover status' shows what remains",
			move.SourceGroup,
			move.Id,
			move.DestinationGroup,
		)
	}
}

// listMovesOfGroup requires mutex.
func (s *session) listMovesOfGroup(id uint64) []*clusterpb.MoveRecord {
	return s.getRecordsView().ListMovesOfGroup(id)
}

func (s *session) isDroppedSince(move *bulkmoverpb.Move) bool {
	return inspectRecords(s, func(records *ownership.Records) bool { return records.IsPartitionDroppedSince(move) })
}
