package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	minMovePollInterval = 100 * time.Millisecond
	maxMovePollInterval = time.Second
	// The moves with more than both imminentEndSeconds and imminentEndBytes left share maxProgressPollsPerSecond.
	imminentEndSeconds        = 3
	imminentEndBytes          = 64 << 20
	maxProgressPollsPerSecond = 200
)

// moveTracker is the worker that reconciles one move's record with its source group. Only it ends a
// running move, and only on the source's decision or fence, or on the destination's proof (lost_source.go).
type moveTracker struct {
	id                  uint64
	source, destination *group
	// wakeup signals a change to the record.
	wakeup chan struct{}
	// copyRate is used only by the tracker's goroutine.
	copyRate copyRateMeter

	// session.mutex guards the fields below, which come from polls of the source.
	// progress is immutable and never has a final state; nil until the source reports the move.
	progress *bulkmoverpb.MoveProgress
	// replicas is the latest report on the destination's replicas, which continues after the completion.
	replicas       []*bulkmoverpb.MoveProgress_Replica
	sourceRevision uint64
	// isSourceRebuilt means that the source of a move with a pending abort answers without the partition.
	isSourceRebuilt bool
	// isKeptCopyNewer means that the move has completed, and that its restored destination serves an earlier copy.
	isKeptCopyNewer bool
	// reservationTime is when a poll first showed that the destination holds the move; zero before.
	reservationTime time.Time
}

// updateTracker starts, wakes or stops the move's tracker after a change to record. It requires mutex.
func (s *session) updateTracker(id uint64, record *clusterpb.MoveRecord) {
	tracker := s.trackers[id]
	if tracker != nil {
		notify.Wake(tracker.wakeup)
	}
	if !needsTracker(record) {
		delete(s.trackers, id)
	} else if tracker == nil {
		tracker = &moveTracker{
			id: id, source: s.groups[record.Move.SourceGroup], destination: s.groups[record.Move.DestinationGroup],
			wakeup: make(chan struct{}, 1),
		}
		s.trackers[id] = tracker
		s.workers.Go(func() { s.runTracker(tracker) })
	}
}

func (s *session) runTracker(tracker *moveTracker) {
	var previousError error
	for {
		record, spec := s.getMoveSpec(tracker.id)
		if record == nil {
			return
		}
		err := s.reconcileMove(tracker, record, spec)
		if err != nil && previousError == nil && s.ctx.Err() == nil {
			s.Logger.Warn("cannot reconcile a move with its source", "move", tracker.id,
				"source_group", tracker.source.id, "error", err)
		}
		previousError = err
		if notify.WaitForWakeup(s.ctx, tracker.wakeup, s.getPollInterval(tracker, record)) != nil {
			return
		}
	}
}

// getPollInterval is short for a move that may end soon, since a poll delays its acknowledgement.
func (s *session) getPollInterval(tracker *moveTracker, record *clusterpb.MoveRecord) time.Duration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	options := record.Move.Options
	switch {
	case hasEnded(record) && !slices.ContainsFunc(tracker.replicas, (*bulkmoverpb.MoveProgress_Replica).IsLagging):
		return maxMovePollInterval
	case isRunning(record) && (options.Paused || options.HoldCutover || isEndDistant(tracker.progress)):
		return min(max(time.Duration(len(s.trackers))*time.Second/maxProgressPollsPerSecond, minMovePollInterval),
			maxMovePollInterval)
	}
	return minMovePollInterval
}

// isEndDistant also holds for a large move that has no rate, because it has just started or is stalled.
func isEndDistant(progress *bulkmoverpb.MoveProgress) bool {
	remainingBytes := float64(progress.GetTotalBytes()) - float64(progress.GetCopiedBytes())
	return progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_COPYING &&
		remainingBytes > max(progress.Rate*imminentEndSeconds, imminentEndBytes)
}

// getMoveSpec returns the move's record and the request that its source must hold; nil once the move needs no tracker.
func (s *session) getMoveSpec(id uint64) (*clusterpb.MoveRecord, *clusterpb.MoveSpec) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	record := s.moves[id]
	if !needsTracker(record) {
		return nil, nil
	}
	move := record.Move
	return record, &clusterpb.MoveSpec{
		Id:        id,
		Partition: move.Partition,
		Destination: &clusterpb.GroupAddress{
			Id: move.DestinationGroup, Nodes: s.groups[move.DestinationGroup].record.Nodes,
		},
		Options:        move.Options,
		Revision:       record.Revision,
		ReversesMoveId: move.ReversesMoveId,
	}
}

func newPutMoveCommand(spec *clusterpb.MoveSpec) *clusterpb.Command {
	return &clusterpb.Command{Kind: &clusterpb.Command_PutMove{PutMove: spec}}
}

// reconcileMove polls the source and proposes the command, if any, that record requires of it.
func (s *session) reconcileMove(tracker *moveTracker, record *clusterpb.MoveRecord, spec *clusterpb.MoveSpec) error {
	for _, target := range []*group{tracker.source, tracker.destination} {
		if err := s.authorizeOperation(target, tracker.id); err != nil {
			return err
		}
	}
	if record.IsAbortPending {
		return s.deliverPendingAbort(tracker, record, spec)
	}
	if isRunning(record) && s.isSourceUnchecked(tracker) {
		return s.checkMoveAfterForcedRecovery(tracker, record)
	}
	outgoing, err := s.pollMove(tracker, record)
	switch {
	case err != nil && isRunning(record) && s.getOutages().includes(tracker.source.id):
		return errors.Join(err, s.endAtDestination(tracker, record))
	case err != nil:
		return err
	case outgoing.GetFinished() || outgoing.GetDecision() == clusterpb.OutgoingMove_DECISION_ABORTED:
		return nil
	case hasEnded(record) && outgoing == nil:
		return nil
	case isRunning(record) && record.AbortReason != "" &&
		outgoing.GetDecision() == clusterpb.OutgoingMove_DECISION_NONE:
		if outgoing == nil {
			isLost, err := s.hasSourceLostPartition(tracker, spec.Partition)
			if err != nil {
				return err
			}
			if isLost {
				return s.endAtDestination(tracker, record)
			}
		}
		return s.abortAtSource(tracker, record, spec)
	case isRunning(record) && record.AbortReason != "" && !outgoing.Delivered:
		return s.cancelCommittedMove(tracker, record, outgoing.Attempt)
	case outgoing.GetSpec().GetRevision() > spec.Revision:
		return s.adoptSpec(outgoing.Spec)
	case outgoing.GetSpec().GetRevision() == spec.Revision && outgoing.GetDecision() == clusterpb.OutgoingMove_DECISION_NONE:
		return s.updateHistories(tracker, record)
	case outgoing.GetSpec().GetRevision() == spec.Revision:
		return s.revokeIfCopyIsLost(tracker, record, outgoing)
	}
	err = tracker.source.proposeCommand(s.ctx, newPutMoveCommand(spec))
	if isRejected(err) && outgoing == nil {
		// The abort goes through the source, to fence a delayed copy of the proposal.
		reason := fmt.Sprintf("group %d rejected the move: %s", tracker.source.id, getMessage(err))
		return s.runTransaction(func(changes *changeSet) error {
			edited := changes.editMove(s.moves[tracker.id])
			edited.AbortReason = cmp.Or(edited.AbortReason, reason)
			return nil
		})
	}
	if err == nil {
		_, err = s.pollMove(tracker, record)
	}
	return err
}

// adoptSpec takes the options from a source that has a later revision than the record, which is then from old disks.
func (s *session) adoptSpec(spec *clusterpb.MoveSpec) error {
	return s.runTransaction(func(changes *changeSet) error {
		if record := s.moves[spec.Id]; record != nil && record.Revision < spec.Revision {
			edited := changes.editMove(record)
			edited.Move.Options, edited.Revision = cmp.Or(spec.Options, &bulkmoverpb.MoveOptions{}), spec.Revision+1
		}
		return nil
	})
}

// abortAtSource proposes AbortMove. It ends the move itself only if the source has no record of it and
// cannot have committed it.
func (s *session) abortAtSource(tracker *moveTracker, record *clusterpb.MoveRecord, spec *clusterpb.MoveSpec) error {
	rejection := tracker.source.proposeCommand(s.ctx, newAbortCommand(spec, record.AbortReason))
	if rejection != nil && !isRejected(rejection) {
		return rejection
	}
	if outgoing, err := s.pollMove(tracker, record); err != nil || outgoing != nil {
		return err
	}
	if rejection != nil {
		// A poll is not linearizable, so a new leader may not show a commit yet. A read is, and it
		// redirects after a commit.
		ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
		defer cancel()
		_, err := tracker.source.describePartition(ctx, spec.Partition)
		refusal := bulkmoverpb.GetRefusal(err)
		isOwnedElsewhere := refusal.GetReason() == bulkmoverpb.Refusal_REASON_MOVED &&
			refusal.GetRoute().GetGroup() != spec.Destination.Id
		if err != nil && !isOwnedElsewhere {
			return err
		}
	}
	return s.endMove(tracker, func(_ *changeSet, record *clusterpb.MoveRecord) {
		markAborted(record, record.AbortReason)
	})
}

func newAbortCommand(spec *clusterpb.MoveSpec, reason string) *clusterpb.Command {
	return &clusterpb.Command{
		Kind: &clusterpb.Command_AbortMove{AbortMove: &clusterpb.AbortMove{Spec: spec, Reason: reason}},
	}
}

// fetchOutgoingMove reads the move of record from the leader of source, and records what it shows of the destination's log.
func (s *session) fetchOutgoingMove(
	ctx context.Context, source *group, record *clusterpb.MoveRecord,
) (*clusterpb.GetOutgoingMoveResponse, error) {
	response, err := source.leader.GetOutgoingMove(ctx,
		&clusterpb.GetOutgoingMoveRequest{MoveId: record.Move.Id, RequireLeader: true})
	if err != nil {
		return nil, err
	}
	if spec := response.Move.GetSpec(); spec != nil &&
		(spec.Partition != record.Move.Partition || spec.Destination.GetId() != record.Move.DestinationGroup) {
		return nil, fmt.Errorf("group %d has another move %d, of partition %q to group %d",
			source.id, record.Move.Id, spec.Partition, spec.Destination.GetId())
	}
	s.recordWitnessedIndex(record, record.Move.DestinationGroup, response.Move.GetDestinationIndex())
	return response, nil
}

// pollMove reads the move from the source's leader, and persists or caches what it learns. It returns
// nil if the source has no record of the move.
func (s *session) pollMove(tracker *moveTracker, record *clusterpb.MoveRecord) (*clusterpb.OutgoingMove, error) {
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	response, err := s.fetchOutgoingMove(ctx, tracker.source, record)
	if err != nil {
		return nil, err
	}
	if response.Move.GetDecision() == clusterpb.OutgoingMove_DECISION_COMMITTED {
		s.recorder.raiseCommittedIndex(tracker.source.id, response.AppliedIndex)
	}
	outgoing, progress := response.Move, cmp.Or(response.Progress, &bulkmoverpb.MoveProgress{})
	switch {
	case hasEnded(record):
		err = s.updateRetention(ctx, tracker, record, outgoing)
	case outgoing == nil:
	case progress.State == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED:
		err = s.endMove(tracker, func(changes *changeSet, record *clusterpb.MoveRecord) {
			markCompleted(record, outgoing, progress)
			record.Move.UnlimitedCopyRate = tracker.copyRate.getRate()
			s.assignToDestination(changes, record.Move, outgoing.Epoch)
		})
	case progress.State == bulkmoverpb.MoveState_MOVE_STATE_ABORTED:
		err = s.endMove(tracker, func(_ *changeSet, record *clusterpb.MoveRecord) {
			fillTotalBytes(progress, record)
			record.Move.Progress = progress
			markAborted(record, cmp.Or(progress.AbortReason, outgoing.AbortReason))
		})
	default:
		s.cacheProgress(tracker, record, progress)
	}
	if err != nil || outgoing == nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracker.replicas = progress.Replicas
	tracker.sourceRevision = max(tracker.sourceRevision, outgoing.GetSpec().GetRevision())
	s.changed.Broadcast()
	return outgoing, nil
}

// fillTotalBytes gives progress the partition's size at the start of the move, if its mover has measured none.
func fillTotalBytes(progress *bulkmoverpb.MoveProgress, record *clusterpb.MoveRecord) {
	if !progress.SendsOnlyChanges {
		progress.TotalBytes = cmp.Or(progress.TotalBytes, record.Move.Progress.TotalBytes)
	}
}

func (s *session) cacheProgress(
	tracker *moveTracker, record *clusterpb.MoveRecord, progress *bulkmoverpb.MoveProgress,
) {
	if progress.State <= bulkmoverpb.MoveState_MOVE_STATE_QUEUED {
		progress.State = bulkmoverpb.MoveState_MOVE_STATE_COPYING
	}
	fillTotalBytes(progress, record)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := tracker.progress; progress.CopiedBytesUnknown && last != nil {
		// A new mover resumes from the checkpoint that the previous one reported.
		progress.CopiedBytes, progress.TotalBytes = last.CopiedBytes, last.TotalBytes
		progress.CopiedBytesUnknown, progress.SendsOnlyChanges = last.CopiedBytesUnknown, last.SendsOnlyChanges
	} else if s.hasStartedInSession(record) {
		progress.CopiedBytesUnknown = false
	}
	if !progress.CopiedBytesUnknown {
		tracker.copyRate.observe(time.Now(), record.Move.Options, progress)
	}
	tracker.progress = progress
	if tracker.reservationTime.IsZero() && progress.CopiedBytes > 0 {
		tracker.reservationTime = time.Now()
	}
}

// hasStartedInSession reports whether the session has seen all of the progress of the running move of record.
func (s *session) hasStartedInSession(record *clusterpb.MoveRecord) bool {
	return record.Move.StartedUnixMs >= s.loadTime.UnixMilli()
}

// endMove persists edit, which must end the move, unless the move has already ended.
func (s *session) endMove(tracker *moveTracker, edit func(changes *changeSet, record *clusterpb.MoveRecord)) error {
	var ended *bulkmoverpb.Move
	err := s.runTransaction(func(changes *changeSet) error {
		if record := s.moves[tracker.id]; isRunning(record) {
			record = changes.editMove(record)
			edit(changes, record)
			ended = record.Move
		}
		return nil
	})
	if err == nil && ended != nil {
		s.Logger.Info("move ended", "move", ended.Id, "partition", ended.Partition, "state", ended.Progress.State,
			"cutover_ms", ended.Progress.CutoverMs, "abort_reason", ended.Progress.AbortReason)
	}
	return err
}

// assignToDestination adds the directory change of a completed move to changes. It requires mutex.
func (s *session) assignToDestination(changes *changeSet, move *bulkmoverpb.Move, epoch uint64) {
	entry := changes.editEntry(s.entries[move.Partition])
	entry.Group, entry.Epoch, entry.CompletedMoveId = move.DestinationGroup, epoch, move.Id
}

func markCompleted(record *clusterpb.MoveRecord, outgoing *clusterpb.OutgoingMove, progress *bulkmoverpb.MoveProgress) {
	record.Move.Progress = proto.CloneOf(progress)
	record.Move.Progress.SourceRetained = !outgoing.Finished
	record.Move.EndedUnixMs = time.Now().UnixMilli()
}

// updateRetention persists that the source of the completed move of record has released or lost its copy, if outgoing
// shows that.
func (s *session) updateRetention(
	ctx context.Context, tracker *moveTracker, record *clusterpb.MoveRecord, outgoing *clusterpb.OutgoingMove,
) error {
	if outgoing != nil && !outgoing.Finished {
		return errors.Join(s.releaseForgottenMove(ctx, tracker, record.Move), s.compareKeptCopy(tracker, record))
	}
	// The source forgets the partition's latest move only in a rebuild or a restore, and then its redirect too.
	if entry := s.getEntry(record.Move.Partition); outgoing == nil && entry.GetCompletedMoveId() == tracker.id {
		_, err := tracker.source.describePartition(ctx, entry.Name)
		if getReason(err) != bulkmoverpb.Refusal_REASON_MOVED ||
			bulkmoverpb.GetRefusal(err).Route.GetEpoch() == entry.Epoch {
			return err
		}
	}
	return s.runTransaction(func(changes *changeSet) error {
		if record := s.moves[tracker.id]; isSourceRetained(record) {
			changes.editMove(record).Move.Progress.SourceRetained = false
		}
		return nil
	})
}

// releaseForgottenMove releases the source copy of the completed move if its partition has since been dropped or is
// served elsewhere. The destination normally tells the source that, but a restore or a rebuild can erase its record.
func (s *session) releaseForgottenMove(ctx context.Context, tracker *moveTracker, move *bulkmoverpb.Move) error {
	if !s.isCopyObsolete(move.DestinationGroup, move.Partition, move.Id) || !tracker.destination.getLatestPoll().isAnswered {
		return nil
	}
	report, err := s.fetchDestinationReport(tracker, move.Partition)
	if held := report.GetPartition(); err != nil || held.GetHighestId() > move.Id || held.GetIncoming().GetId() == move.Id {
		return err
	}
	if !s.isDroppedSince(move) {
		// The source's copy can otherwise be the only one.
		if _, err := s.describePartition(ctx, move.Partition); err != nil {
			return err
		}
	}
	return s.releaseSource(ctx, move)
}
