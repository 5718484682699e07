package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/balancer"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/control/entryindex"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/control/registrycache"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// session is the leader's memory from one load until the end of its term or its first failed write.
type session struct {
	Config
	term uint64
	// ctx ends with the session.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// loadTime, recorder and sequence are set before the session serves a call.
	loadTime time.Time
	recorder *logprogress.Recorder
	sequence sequenceCounter
	// unresolvedWriteTerm is the Service's. It is set before the load.
	unresolvedWriteTerm *atomic.Uint64
	// announcementDeadline ends the announcementPeriod; zero if the loaded records need none.
	announcementDeadline time.Time
	// rebuild is nil if there was none. While it is unfinished, staleNames and staleMoveIDs have the stored entries and
	// moves, which the session lacks. All three are set by the load.
	rebuild      *clusterpb.ControlRebuild
	staleNames   []string
	staleMoveIDs []uint64
	// replacingRebuildID is a later rebuild than that, which a data group has adopted; 0 if no poll has shown one.
	replacingRebuildID atomic.Uint64
	discovery          groupDiscovery

	balancer *balancer.Balancer

	// registries has the group IDs behind the polls' registry digests, and registryFetches the requests for missing ones.
	registries      registrycache.Cache
	registryFetches singleflight.Group

	// writeMutex serializes transactions and is held across Store.Write. Lock it before mutex.
	writeMutex sync.Mutex
	// mutex guards the fields below. It is never held across a call to the Store or a data group.
	// The records are immutable: a transaction replaces them with edited copies.
	mutex  sync.RWMutex
	lastID uint64
	// origins has the start of the control group that has allocated each ID since cluster version 5.
	origins ownership.Origins
	// groups includes the control group. It has every group that an entry, an open move or a tracker names.
	groups map[uint64]*group
	// removedGroupIDs is disjoint from groups.
	removedGroupIDs map[uint64]bool
	// reservedNames has the reserved_names of each removed group that has any.
	reservedNames map[uint64][]string
	entries       map[string]*clusterpb.DirectoryEntry
	ranges        ownership.RangeIndex
	moves         map[uint64]*clusterpb.MoveRecord
	// entryIndex indexes entries.
	entryIndex *entryindex.Index
	// entryChangedAt is when any entry last changed.
	entryChangedAt time.Time
	// openMoveIDs lists the queued and running moves, in ascending order. endedMoveIDs lists the others
	// in the order in which they ended.
	openMoveIDs  []uint64
	endedMoveIDs []uint64
	// openMoveIDByPartition indexes openMoveIDs; a partition has at most one open move.
	openMoveIDByPartition map[string]uint64
	moveIDByRequestID     map[string]uint64
	// groupChanges has at most maxGroupChanges elements, oldest first.
	groupChanges []*clusterpb.GroupChange
	// minSequenceNumbers has, by object, the lowest sequence number of a request that may change it.
	minSequenceNumbers map[string]uint64
	// reservation is durable, and covers every sequence number that has been used.
	reservation controlrecord.SequenceReservation
	// trackers has an element for each move for which ownership.NeedsTracker holds.
	trackers map[uint64]*moveTracker
	// intents has an element for each unfinished creation or drop, by operation ID.
	intents map[uint64]*partitionIntent
	// mergeCount is ownership.Records.MergeCount.
	mergeCount uint64
	// droppedAt has the time of each recent drop, by partition name. hasPredecessor is whether an earlier session can
	// have dropped others.
	droppedAt      map[string]time.Time
	hasPredecessor bool
	// joiningNodes maps the new node of each ReplaceNode call in progress to its group.
	joiningNodes map[*bulkmoverpb.NodeAddress]uint64
	// oldRecordsProof describes a group with an unknown_operation_id, or a rebuild in progress; empty if there is neither.
	oldRecordsProof string
	// foreignAnnouncement is zero if there was none.
	foreignAnnouncement foreignAnnouncement
	// permit is zero unless the loaded records were empty. They stay empty while it has a refusal.
	permit permitCheck
	// balancerSettings is never nil. balancerHistory has the balancer's latest actions other than moves.
	balancerSettings *bulkmoverpb.BalancerSettings
	balancerHistory  []*bulkmoverpb.BalancerAction
	// outages is immutable; watchOutages replaces it.
	outages outages
	// changed announces each change to a record or a tracker.
	changed notify.Signal
}

func newSession(ctx context.Context, config Config, term uint64) *session {
	s := &session{
		Config:                config,
		term:                  term,
		groups:                map[uint64]*group{},
		removedGroupIDs:       map[uint64]bool{},
		reservedNames:         map[uint64][]string{},
		entries:               map[string]*clusterpb.DirectoryEntry{},
		ranges:                ownership.RangeIndex{},
		entryIndex:            entryindex.New(),
		moves:                 map[uint64]*clusterpb.MoveRecord{},
		openMoveIDByPartition: map[string]uint64{},
		moveIDByRequestID:     map[string]uint64{},
		minSequenceNumbers:    map[string]uint64{},
		trackers:              map[uint64]*moveTracker{},
		intents:               map[uint64]*partitionIntent{},
		droppedAt:             map[string]time.Time{},
		discovery:             groupDiscovery{nodes: map[uint64][]*bulkmoverpb.NodeAddress{}},
		joiningNodes:          map[*bulkmoverpb.NodeAddress]uint64{},
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.balancer, s.balancerSettings = balancer.New(balancedCluster{s}, s.Logger), balancer.NewDefaultSettings()
	return s
}

// close ends the session and waits for its transaction in progress and for its workers.
func (s *session) close() {
	// The Write of a transaction in progress ends with ctx, and no later transaction starts a worker.
	s.cancel()
	s.writeMutex.Lock()
	s.Logger.Debug("control session ended", "term", s.term)
	s.writeMutex.Unlock()
	s.workers.Wait()
}

func (s *session) watchLeadership() {
	for notify.Sleep(s.ctx, leadershipPollInterval) == nil {
		if term, isLeader := s.Store.GetLeaderTerm(); !isLeader || term != s.term {
			s.cancel()
		}
	}
}

// writeBarrier must precede the load. A write that failed earlier in this term may still be in the log, uncommitted,
// where Load would not see it. The barrier commits after it. Without such a write, full disks do not prevent the load.
func (s *session) writeBarrier() error {
	err := s.writeMutations([]*bulkmoverpb.Mutation{{Key: []byte(controlrecord.BarrierKey), Delete: true}})
	if getReason(err) == bulkmoverpb.Refusal_REASON_OVERLOADED && s.unresolvedWriteTerm.Load() != s.term {
		// The load's own transaction can be refused too, so this limits the rate of loads.
		return notify.Sleep(s.ctx, retryInterval)
	}
	return err
}

// loadRecords reads every record and starts the workers.
func (s *session) loadRecords() error {
	if err := s.writeBarrier(); err != nil {
		return fmt.Errorf("write the barrier record: %w", err)
	}
	records := newChangeSet(0)
	if err := s.Store.Load(s.ctx, s.term, records.DecodeRecord); err != nil {
		return err
	}
	s.loadRebuild(records)
	reopenUnrevokedMoves(records)
	var upgradedGroupIDs []uint64
	for id, record := range records.Groups {
		if record.LastId == nil && !record.Removed {
			record.LastId, upgradedGroupIDs = new(records.LastID), append(upgradedGroupIDs, id)
		}
	}
	if !wereConfirmed(records.Groups, s.getUnprovenStartID()) {
		s.announcementDeadline = time.Now().Add(announcementPeriod)
	}
	records.Groups[controlGroupID] = s.getControlRecord()
	s.loadTime, s.recorder = time.Now(), logprogress.NewRecorder(records.Progress)
	s.sequence.raiseLast(computeSequenceStart(records, s.term))
	s.hasPredecessor = records.LastID > 0
	s.workers.Go(s.runProgressSaves)
	s.applyChanges(records)
	s.workers.Go(func() { s.balancer.Run(s.ctx) })
	s.Logger.Info("loaded the control records", "term", s.term, "group_count", len(records.Groups),
		"partition_count", len(records.Entries), "move_count", len(records.Moves))
	err := s.runTransaction(func(changes *changeSet) error {
		for _, id := range upgradedGroupIDs {
			changes.EditGroup(s.groups[id].record)
		}
		// The limits may be higher than those of the previous leader.
		s.admitMoves(changes)
		return nil
	})
	if getReason(err) == bulkmoverpb.Refusal_REASON_OVERLOADED && len(upgradedGroupIDs) == 0 {
		return nil // The next session repeats the admission, after refusedWriteReloadDelay.
	}
	return err
}

// runTransaction calls build with the records read-locked, and makes its changes durable and then
// visible. Transactions are serial. The write does not depend on a caller's context, so a caller
// that disconnects does not force a reload. A failed write ends the session, after
// refusedWriteReloadDelay if it was refused as an overload.
func (s *session) runTransaction(build func(changes *changeSet) error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.ctx.Err() != nil {
		return s.newEndedRefusal()
	}
	s.mutex.RLock()
	changes := newChangeSet(s.lastID)
	err := build(changes)
	if err == nil && len(changes.Moves) > 0 {
		s.admitMoves(changes)
		s.evictEndedMoves(changes)
	}
	s.mutex.RUnlock()
	if err != nil || changes.IsEmpty() {
		return err
	}
	if len(changes.Moves) > 0 {
		changes.Progress = s.recorder.GetUnsavedHistories()
	}
	mutations, err := changes.EncodeMutations()
	if err != nil {
		return bulkmoverpb.NewInvalid("%v", err)
	}
	if err := s.writeMutations(mutations); err != nil {
		if getReason(err) == bulkmoverpb.Refusal_REASON_OVERLOADED {
			// The write never applies, so the memory stays correct. The next session repeats the work that ends here.
			time.AfterFunc(refusedWriteReloadDelay, s.cancel)
		} else {
			s.cancel()
		}
		s.Logger.Warn("a write to the control partition failed", "term", s.term, "error", err)
		if bulkmoverpb.GetRefusal(err) != nil {
			return err
		}
		return newOutcomeUnknown("the control group did not confirm the request, which may still take effect: %s",
			getMessage(err))
	}
	s.applyChanges(changes)
	return nil
}

func (s *session) writeMutations(mutations []*bulkmoverpb.Mutation) error {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	err := s.Store.Write(ctx, s.term, mutations)
	if err == nil {
		s.unresolvedWriteTerm.Store(0)
	} else if bulkmoverpb.GetRefusal(err) == nil {
		s.unresolvedWriteTerm.Store(s.term)
	}
	return err
}

// applyChanges installs durable records in memory and starts the workers that they need.
func (s *session) applyChanges(changes *changeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID = changes.LastID
	s.applySequenceNumbers(changes)
	s.recorder.ReplaceProgress(changes.RebuiltProgress)
	if changes.Origins != nil {
		s.origins = changes.Origins
	}
	if changes.GroupChanges != nil {
		s.groupChanges = changes.GroupChanges
	}
	s.balancerSettings = cmp.Or(changes.BalancerSettings, s.balancerSettings)
	if changes.BalancerHistory != nil {
		s.balancerHistory = changes.BalancerHistory
	}
	for _, record := range changes.Groups {
		s.applyGroup(record)
	}
	for _, name := range slices.Sorted(maps.Keys(changes.Entries)) {
		s.applyEntry(name, changes.Entries[name], changes.intents[name])
	}
	for _, id := range slices.Sorted(maps.Keys(changes.Moves)) {
		s.applyMove(id, changes.Moves[id])
	}
	s.changed.Broadcast()
}

// applyMove requires mutex. A nil record evicts the move.
func (s *session) applyMove(id uint64, record *clusterpb.MoveRecord) {
	if previous := s.moves[id]; previous != nil {
		delete(s.moves, id)
		delete(s.moveIDByRequestID, previous.RequestId)
		if ownership.HasEnded(previous) {
			s.endedMoveIDs = slices.DeleteFunc(s.endedMoveIDs, func(other uint64) bool { return other == id })
		} else {
			s.openMoveIDs = removeSorted(s.openMoveIDs, id)
			delete(s.openMoveIDByPartition, previous.Move.Partition)
		}
	}
	if record != nil {
		s.moves[id] = record
		if record.RequestId != "" {
			s.moveIDByRequestID[record.RequestId] = id
		}
		if ownership.HasEnded(record) {
			index, _ := slices.BinarySearchFunc(s.endedMoveIDs, record.Move,
				func(otherID uint64, move *bulkmoverpb.Move) int {
					return cmp.Or(cmp.Compare(s.moves[otherID].Move.EndedUnixMs, move.EndedUnixMs),
						cmp.Compare(otherID, move.Id))
				})
			s.endedMoveIDs = slices.Insert(s.endedMoveIDs, index, id)
		} else {
			s.openMoveIDs = insertSorted(s.openMoveIDs, id)
			s.openMoveIDByPartition[record.Move.Partition] = id
		}
	}
	s.updateTracker(id, record)
}

// waitUntil evaluates condition with the records read-locked until it holds. It returns false if ctx,
// timeout or the session ends first.
func (s *session) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := s.newCallContext(ctx, timeout)
	defer cancel()
	return s.changed.WaitUntil(ctx, func() bool {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return condition()
	}) == nil
}

// newCallContext returns a context that ends with ctx, after timeout, or with the session.
func (s *session) newCallContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	stop := context.AfterFunc(s.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// newEndedRefusal returns the retryable refusal for a request that the session can no longer serve.
func (s *session) newEndedRefusal() error {
	if _, isLeader := s.Store.GetLeaderTerm(); !isLeader {
		return s.Store.NewNotLeaderError()
	}
	return bulkmoverpb.NewUnavailable("the control leader cannot confirm its records of term %d", s.term)
}

func insertSorted(ids []uint64, id uint64) []uint64 {
	index, _ := slices.BinarySearch(ids, id)
	return slices.Insert(ids, index, id)
}

func removeSorted(ids []uint64, id uint64) []uint64 {
	if index, found := slices.BinarySearch(ids, id); found {
		return slices.Delete(ids, index, index+1)
	}
	return ids
}
