package control

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	minActivationPollInterval = 10 * time.Millisecond
	minMovePollInterval       = 100 * time.Millisecond
	maxMovePollInterval       = time.Second
	endWatchDuration          = time.Second
	// The moves with more than both imminentEndSeconds and imminentEndBytes left share maxProgressPollsPerSecond.
	imminentEndSeconds        = 3
	imminentEndBytes          = 64 << 20
	maxProgressPollsPerSecond = 200
	// The completed moves whose source still keeps its copy share maxKeptCopyPollsPerSecond.
	maxKeptCopyPollsPerSecond = 50
)

// moveTracker is the worker that reconciles one move's record with its source group. It runs
// one round of package ownership after another.
type moveTracker struct {
	id                  uint64
	source, destination *group
	// wakeup signals a change to the record.
	wakeup chan struct{}
	// isWatchingEnd is true during a call of watchForEnd, and for good once one has seen the end.
	isWatchingEnd atomic.Bool
	// copyRate is used only by the tracker's goroutine.
	copyRate copyRateMeter

	// session.mutex guards the fields below, which come from polls of the source.
	// progress is immutable and never has a final state; nil until the source reports the move.
	progress *bulkmoverpb.MoveProgress
	// replicas is the latest report on the destination's replicas, which continues after the completion.
	replicas       []*bulkmoverpb.MoveProgress_Replica
	sourceRevision uint64
	// isSourceRebuilt and isKeptCopyNewer are the latest ownership.Findings.
	isSourceRebuilt, isKeptCopyNewer bool
	// reservationTime is when a poll first showed that the destination holds the move; zero before.
	reservationTime time.Time
}

// updateTracker starts, wakes or stops the move's tracker after a change to record. It requires mutex.
func (s *session) updateTracker(id uint64, record *clusterpb.MoveRecord) {
	tracker := s.trackers[id]
	if tracker != nil {
		notify.Wake(tracker.wakeup)
	}
	if !ownership.NeedsTracker(record) {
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
		record := s.getTrackedMove(tracker.id)
		if record == nil {
			return
		}
		err := s.reconcileMove(s.ctx, tracker, record)
		if err != nil && previousError == nil && s.ctx.Err() == nil {
			s.Logger.Warn("cannot reconcile a move with its source", "move", tracker.id,
				"source_group", tracker.source.id, "error", err)
		}
		previousError = err
		interval := s.getPollInterval(tracker, record)
		if err == nil && ownership.IsRunning(record) && !record.Move.Options.Paused && !record.Move.Options.HoldCutover {
			s.watchForEnd(tracker)
		}
		if notify.WaitForWakeup(s.ctx, tracker.wakeup, interval) != nil {
			return
		}
	}
}

// watchForEnd wakes tracker if its move ends within endWatchDuration, so that the acknowledgement waits for no poll.
// A source of the previous release answers at once.
func (s *session) watchForEnd(tracker *moveTracker) {
	s.mutex.RLock()
	isDistant := isEndDistant(tracker.progress)
	s.mutex.RUnlock()
	if isDistant || !tracker.isWatchingEnd.CompareAndSwap(false, true) {
		return
	}
	s.workers.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, endWatchDuration+pollTimeout)
		defer cancel()
		response, _ := tracker.source.leader.GetOutgoingMove(ctx,
			&clusterpb.GetOutgoingMoveRequest{MoveId: tracker.id, WaitMs: uint64(endWatchDuration.Milliseconds())})
		if move := response.GetMove(); move.GetDelivered() || move.GetDecision() == catalog.Aborted {
			notify.Wake(tracker.wakeup)
		} else {
			tracker.isWatchingEnd.Store(false)
		}
	})
}

// getPollInterval is short for a move that may end soon, since a poll delays its acknowledgement.
func (s *session) getPollInterval(tracker *moveTracker, record *clusterpb.MoveRecord) time.Duration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	options := record.Move.Options
	switch {
	case ownership.HasEnded(record) && !slices.ContainsFunc(tracker.replicas, (*bulkmoverpb.MoveProgress_Replica).IsLagging):
		keptUntil := time.UnixMilli(record.Move.EndedUnixMs + int64(min(options.GetKeepSourceMs(), 1<<60)))
		// The release is due then, unless the read-back is unfinished, which can take hours.
		expectedWait := max(time.Until(keptUntil), time.Since(keptUntil)/10)
		return max(min(time.Duration(len(s.trackers))*time.Second/maxKeptCopyPollsPerSecond, expectedWait), maxMovePollInterval)
	case ownership.HasEnded(record):
		// A follower usually applies the activation a few milliseconds after its leader.
		return min(max(time.Since(time.UnixMilli(record.Move.EndedUnixMs))/2, minActivationPollInterval), minMovePollInterval)
	case ownership.IsRunning(record) && (options.Paused || options.HoldCutover || isEndDistant(tracker.progress)):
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

// getTrackedMove returns nil once the move with id needs no tracker.
func (s *session) getTrackedMove(id uint64) *clusterpb.MoveRecord {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if record := s.moves[id]; ownership.NeedsTracker(record) {
		return record
	}
	return nil
}

// reconcileMove runs one round for the move of record.
func (s *session) reconcileMove(ctx context.Context, tracker *moveTracker, record *clusterpb.MoveRecord) error {
	for _, target := range []*group{tracker.source, tracker.destination} {
		if err := s.authorizeOperation(target, tracker.id); err != nil {
			return err
		}
	}
	s.mutex.RLock()
	round := ownership.NewMoveRound(s.getRecordsView(), record)
	round.LastProgress, round.CopyRate = tracker.progress, tracker.copyRate.getRate()
	s.mutex.RUnlock()
	findings, err := (&reconciliation{session: s, round: round, tracker: tracker, record: record}).runRound(ctx)
	if record.IsSuspended && s.getTrackedMove(tracker.id) != record {
		notify.Wake(tracker.source.wakeup) // Its poll ends the suspension of the partition.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracker.isSourceRebuilt = *cmp.Or(findings.IsSourceRebuilt, &tracker.isSourceRebuilt)
	tracker.isKeptCopyNewer = *cmp.Or(findings.IsKeptCopyNewer, &tracker.isKeptCopyNewer)
	return err
}

func (s *session) cacheProgress(
	tracker *moveTracker, record *clusterpb.MoveRecord, progress *bulkmoverpb.MoveProgress,
) {
	if progress.State <= bulkmoverpb.MoveState_MOVE_STATE_QUEUED {
		progress.State = bulkmoverpb.MoveState_MOVE_STATE_COPYING
	}
	ownership.FillTotalBytes(progress, record)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := tracker.progress; progress.CopiedBytesUnknown && last != nil {
		// A new mover resumes from the checkpoint that the previous one reported.
		progress.CopiedBytes, progress.TotalBytes = last.CopiedBytes, last.TotalBytes
		progress.CopiedBytesUnknown, progress.SendsOnlyChanges = last.CopiedBytesUnknown, last.SendsOnlyChanges
	} else if s.hasStartedInSession(record) {
		progress.CopiedBytesUnknown = false
	}
	keepReplicaProgress(progress.Replicas, tracker.progress.GetReplicas())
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

// keepReplicaProgress keeps the previous bytes of a replica that is down, which a new mover does not know. It keeps those
// of every replica while no majority is live: the mover then drops the files in flight, and nothing else changes.
func keepReplicaProgress(replicas, previous []*bulkmoverpb.MoveProgress_Replica) {
	liveCount := len(slices.DeleteFunc(slices.Clone(replicas),
		func(replica *bulkmoverpb.MoveProgress_Replica) bool { return !replica.Live }))
	for _, replica := range replicas {
		for _, last := range previous {
			if last.NodeId == replica.NodeId && (!replica.Live || 2*liveCount <= len(replicas)) {
				replica.CopiedBytes = max(replica.CopiedBytes, last.CopiedBytes)
			}
		}
	}
}

// clearRate keeps a rate, and so a time left, from being shown for a source that does not answer.
func (s *session) clearRate(tracker *moveTracker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if tracker.progress.GetRate() != 0 {
		tracker.progress = proto.CloneOf(tracker.progress)
		tracker.progress.Rate = 0
	}
}
