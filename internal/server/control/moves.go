package control

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/balancer"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

const (
	// CancelReason is the abort reason of a move that CancelMove ended.
	CancelReason = balancer.OperatorCancelReason
	// firstProgressTimeout bounds, from the load, the wait for the progress of moves that were running.
	firstProgressTimeout = 500 * time.Millisecond
	// stateChangeTimeout bounds UpdateMove's wait for the mover to report a pause or a resumption. A
	// move can stay paused for another cause, such as a full disk.
	stateChangeTimeout = 2 * time.Second
)

// GetMove returns a move with its latest polled progress.
func (s *Service) GetMove(ctx context.Context, request *bulkmoverpb.MoveRequest) (*bulkmoverpb.Move, error) {
	current, err := s.getConfirmedSession(ctx)
	if err != nil {
		return nil, err
	}
	return current.getMove(ctx, request.Id)
}

// ListMoves returns the open moves and the history. Only a list with a max_ended_count, which is incomplete in any case, is
// also returned while the records can lack a move.
func (s *Service) ListMoves(
	ctx context.Context, request *bulkmoverpb.ListMovesRequest,
) (*bulkmoverpb.ListMovesResponse, error) {
	current, err := s.getConfirmedSession(ctx)
	if err == nil && request.GetMaxEndedCount() == 0 {
		err = inspectRecords(current, func(*ownership.Records) error { return current.checkDirectoryComplete() })
	}
	if err != nil {
		return nil, err
	}
	return &bulkmoverpb.ListMovesResponse{
		Moves: current.listMoves(ctx, cmp.Or(int(request.GetMaxEndedCount()), math.MaxInt)),
	}, nil
}

func (s *session) getMove(ctx context.Context, id uint64) (*bulkmoverpb.Move, error) {
	s.waitForFirstProgress(ctx)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	record, err := s.findMove(id)
	if err != nil {
		return nil, err
	}
	return s.buildMove(record), nil
}

func (s *session) listMoves(ctx context.Context, maxEndedCount int) []*bulkmoverpb.Move {
	s.waitForFirstProgress(ctx)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	ids := slices.Concat(s.endedMoveIDs[max(0, len(s.endedMoveIDs)-maxEndedCount):], s.openMoveIDs)
	slices.Sort(ids)
	moves := make([]*bulkmoverpb.Move, len(ids))
	for index, id := range ids {
		moves[index] = s.buildMove(s.moves[id])
	}
	return moves
}

// waitForFirstProgress keeps a new leader from reporting running moves at 0 bytes.
func (s *session) waitForFirstProgress(ctx context.Context) {
	if timeout := firstProgressTimeout - time.Since(s.loadTime); timeout > 0 {
		s.waitUntil(ctx, timeout, func() bool {
			for id, tracker := range s.trackers {
				if ownership.IsRunning(s.moves[id]) && tracker.progress == nil {
					return false
				}
			}
			return true
		})
	}
}

// findMove requires mutex.
func (s *session) findMove(id uint64) (*clusterpb.MoveRecord, error) {
	if record := s.moves[id]; record != nil {
		return record, nil
	}
	return nil, cmp.Or(s.checkDirectoryComplete(), newNotFound("move %d does not exist", id))
}

// buildMove returns an immutable view of record with its polled progress. It requires mutex.
func (s *session) buildMove(record *clusterpb.MoveRecord) *bulkmoverpb.Move {
	tracker := s.trackers[record.Move.Id]
	if ownership.HasEnded(record) && (tracker == nil || len(tracker.replicas) == 0 || record.IsAbortPending ||
		s.outages.includes(tracker.source.id)) {
		return record.Move
	}
	move := proto.CloneOf(record.Move)
	if ownership.HasEnded(record) {
		move.Progress.Replicas = tracker.replicas
	} else if tracker != nil && tracker.progress != nil {
		move.Progress = tracker.progress
	} else {
		move.Progress.CopiedBytesUnknown = ownership.IsRunning(record) && !s.hasStartedInSession(record)
		if move.Options.Paused {
			move.Progress.State = bulkmoverpb.MoveState_MOVE_STATE_PAUSED
		}
	}
	if outage := s.outages.describeMove(record.Move); outage != "" && !ownership.HasEnded(record) {
		// The last report says how far the move got, but not what is happening now.
		last := move.Progress
		move.Progress = &bulkmoverpb.MoveProgress{
			State: last.State, CopiedBytes: last.CopiedBytes, TotalBytes: last.TotalBytes, LimitedBy: outage,
			CopiedBytesUnknown: last.CopiedBytesUnknown,
		}
		if move.Options.Paused && last.State != bulkmoverpb.MoveState_MOVE_STATE_CUTOVER {
			move.Progress.State = bulkmoverpb.MoveState_MOVE_STATE_PAUSED
		}
		if tracker != nil && !s.outages.includes(move.SourceGroup) {
			move.Progress.LagWrites, move.Progress.PauseAllowanceMs, move.Progress.Replicas =
				last.LagWrites, last.PauseAllowanceMs, last.Replicas
		}
	}
	return move
}

// UpdateMove returns once the source has the new options, or at once for a queued move.
func (s *Service) UpdateMove(ctx context.Context, request *bulkmoverpb.UpdateMoveRequest) (*bulkmoverpb.Move, error) {
	return runOrderedAction(ctx, s, "UpdateMove", controlrecord.FormatMoveKey(request.Id), request,
		(*orderedAction).updateMove)
}

func (a *orderedAction) updateMove(
	ctx context.Context, request *bulkmoverpb.UpdateMoveRequest,
) (*bulkmoverpb.Move, error) {
	if request.RequireReady {
		a.waitUntilReady(ctx, request.Id)
	}
	var revision uint64
	err := a.commitChanges(func(changes *changeSet) error {
		record, err := a.findMove(request.Id)
		if err != nil {
			return err
		}
		if err := checkUpdate(record, request); err != nil {
			return err
		}
		if request.RequireReady {
			if err := a.checkReady(record); err != nil {
				return err
			}
		}
		options := mergeOptions(record.Move.Options, request)
		if !proto.Equal(options, record.Move.Options) {
			record = changes.EditMove(record)
			record.Move.Options = options
			record.Revision++
		}
		revision = record.Revision
		return nil
	})
	if err != nil {
		return nil, err
	}
	if request.KeepSourceMs != nil && *request.KeepSourceMs == 0 {
		if err := a.releaseNewerKeptCopy(ctx, request.Id); err != nil {
			return nil, newOutcomeUnknown("the update of move %d is recorded, but its source has not confirmed the release: %s",
				request.Id, getMessage(err))
		}
	}
	return a.waitForUpdate(ctx, request, revision)
}

func checkUpdate(record *clusterpb.MoveRecord, request *bulkmoverpb.UpdateMoveRequest) error {
	switch {
	case !ownership.HasEnded(record):
		return nil
	case !ownership.IsCompleted(record):
		return bulkmoverpb.NewInvalid("move %d was aborted: %s", request.Id, record.Move.Progress.AbortReason)
	case request.GetPaused() || request.GetHoldCutover() ||
		request.MaxRate != nil && *request.MaxRate != record.Move.Options.MaxRate:
		// An update that let the move complete is allowed, since a client repeats it after an unknown outcome.
		return bulkmoverpb.NewInvalid("move %d has completed; only the retention of its source copy can change",
			request.Id)
	case request.GetKeepSourceMs() > 0 && !ownership.IsSourceRetained(record):
		return newSourceReleasedError(record.Move)
	}
	return nil
}

func newSourceReleasedError(move *bulkmoverpb.Move) error {
	return bulkmoverpb.NewInvalid("group %d has already released the source copy of move %d", move.SourceGroup, move.Id)
}

func mergeOptions(options *bulkmoverpb.MoveOptions, request *bulkmoverpb.UpdateMoveRequest) *bulkmoverpb.MoveOptions {
	options = proto.CloneOf(options)
	if request.Paused != nil {
		options.Paused = *request.Paused
	}
	if request.MaxRate != nil {
		options.MaxRate = *request.MaxRate
	}
	if request.HoldCutover != nil {
		options.HoldCutover = *request.HoldCutover
	}
	if request.KeepSourceMs != nil {
		options.KeepSourceMs = *request.KeepSourceMs
	}
	return options
}

func (s *session) waitForUpdate(
	ctx context.Context, request *bulkmoverpb.UpdateMoveRequest, revision uint64,
) (*bulkmoverpb.Move, error) {
	id := request.Id
	var isDelivered bool
	var outage string
	s.waitUntil(ctx, callTimeout, func() bool {
		tracker := s.trackers[id]
		isDelivered = tracker == nil || tracker.sourceRevision >= revision ||
			ownership.HasEnded(s.moves[id]) && request.KeepSourceMs == nil
		if !isDelivered {
			outage = s.outages.describeGroup(tracker.source.id)
		}
		return isDelivered || outage != ""
	})
	if !isDelivered && outage != "" {
		return nil, newDeferredByOutage(
			"the update of move %d is recorded, and applies when its source returns; source %s", id, outage)
	}
	if !isDelivered {
		return nil, newOutcomeUnknown("the update of move %d is recorded but not confirmed; it applies when the "+
			"source group and the control group are available", id)
	}
	if request.Paused != nil {
		s.waitUntil(ctx, stateChangeTimeout, func() bool {
			record := s.moves[id]
			return !ownership.IsRunning(record) || record.Move.Options.Paused ==
				(s.buildMove(record).Progress.State == bulkmoverpb.MoveState_MOVE_STATE_PAUSED)
		})
	}
	move, err := s.getMove(ctx, id)
	if err == nil && request.GetKeepSourceMs() > 0 &&
		move.Progress.State == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED && !move.Progress.SourceRetained {
		return nil, newSourceReleasedError(move)
	}
	return move, err
}

// CancelMove returns the aborted move. It fails if the source commits the cutover first.
func (s *Service) CancelMove(ctx context.Context, request *bulkmoverpb.MoveRequest) (*bulkmoverpb.Move, error) {
	current, err := s.beginAction(ctx, "CancelMove", request)
	if err != nil {
		return nil, err
	}
	id := request.Id
	if err := current.recordCancellation(id, CancelReason); err != nil {
		return nil, err
	}
	if err := current.waitForCancellation(ctx, id); err != nil {
		return nil, err
	}
	move, err := current.getMove(ctx, id)
	if err == nil && move.Progress.State != bulkmoverpb.MoveState_MOVE_STATE_ABORTED {
		remedy := fmt.Sprintf("start a new move with 'bulkmover move start' and --to %d", move.SourceGroup)
		if move.Progress.SourceRetained && move.Options.KeepSourceMs > 0 {
			remedy = fmt.Sprintf("run 'bulkmover move reverse %d'", id)
		}
		return nil, bulkmoverpb.NewInvalid(
			"move %d has committed its cutover and cannot be cancelled; to return partition %q to group %d, %s",
			id, move.Partition, move.SourceGroup, remedy)
	}
	return move, err
}

// recordCancellation makes the move with id abort for reason, unless it has committed.
func (s *session) recordCancellation(id uint64, reason string) error {
	return s.runTransaction(func(changes *changeSet) error {
		record, err := s.findMove(id)
		switch {
		case ownership.IsQueued(record):
			// The source can have started a move that old records show as queued.
			err = s.checkRecordsConfirmed()
			ownership.MarkAborted(changes.EditMove(record), reason, time.Now().UnixMilli())
		case ownership.IsRunning(record) && record.AbortReason == "":
			changes.EditMove(record).AbortReason = reason
		}
		return err
	})
}

// waitForCancellation returns nil once the move has ended, or its tracker has withdrawn the abort because of a commit.
func (s *session) waitForCancellation(ctx context.Context, id uint64) error {
	var isDecided bool
	var outage string
	s.waitUntil(ctx, callTimeout, func() bool {
		record := s.moves[id]
		isDecided = ownership.HasEnded(record) || record.AbortReason == ""
		if isDecided {
			return true
		}
		outage = s.outages.describeMove(record.Move)
		return s.outages.includes(record.Move.SourceGroup) && s.outages.includes(record.Move.DestinationGroup)
	})
	if isDecided {
		return nil
	}
	if outage != "" {
		return newDeferredByOutage("the cancellation of move %d is recorded but not confirmed; %s", id, outage)
	}
	return newOutcomeUnknown("the cancellation of move %d is recorded but not confirmed; "+
		"the source group will abort the move unless it has committed the cutover", id)
}
