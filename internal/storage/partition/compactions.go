package partition

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// maxPacingDelay bounds one wait for a pacer, so that a compaction notices a new backlog.
const maxPacingDelay = time.Second

// compactionLimiter bounds the concurrent compactions of all stores, and grants free slots to the
// waiting stores in round-robin order. Its mutex is ordered after the mutex of a database.
type compactionLimiter struct {
	limit  int
	pacer  pacing.Pacer
	wakeup chan struct{}

	mutex        sync.Mutex
	runningCount int
	// waiting holds each scheduler that was refused a slot at most once.
	waiting []*compactionScheduler
}

func newCompactionLimiter(limit int, pacer pacing.Pacer) *compactionLimiter {
	return &compactionLimiter{limit: limit, pacer: pacer, wakeup: make(chan struct{}, 1)}
}

func (l *compactionLimiter) wakeDispatcher() { notify.Wake(l.wakeup) }

func (l *compactionLimiter) runDispatcher(ctx context.Context) {
	ticker := time.NewTicker(deferralCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wakeup:
		case <-ticker.C:
		}
		for slot := l.reserveNextSlot(); slot != nil; slot = l.reserveNextSlot() {
			slot.scheduler.offerSlot(slot)
		}
	}
}

// reserveNextSlot reserves a slot for the first waiting scheduler that may use one, if any.
func (l *compactionLimiter) reserveNextSlot() *compactionSlot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, scheduler := range l.waiting {
		if slot := scheduler.reserveSlotLocked(); slot != nil {
			l.waiting = slices.Delete(l.waiting, index, index+1)
			scheduler.offers.Add(1)
			return slot
		}
	}
	return nil
}

// compactionScheduler connects one database to the limiter. It implements pebble.CompactionScheduler.
type compactionScheduler struct {
	limiter  *compactionLimiter
	deferral *compactionDeferral
	sweep    *sweepState
	// ctx is cancelled, under the limiter's mutex, when the database closes.
	ctx    context.Context
	cancel context.CancelFunc
	// offers counts the dispatcher's calls into database that are in progress.
	offers sync.WaitGroup

	// The limiter's mutex guards these fields.
	database pebble.DBForCompaction
	slots    []*compactionSlot
}

func (l *compactionLimiter) newScheduler(deferral *compactionDeferral, sweep *sweepState) *compactionScheduler {
	ctx, cancel := context.WithCancel(context.Background())
	return &compactionScheduler{limiter: l, deferral: deferral, sweep: sweep, ctx: ctx, cancel: cancel}
}

// paceWrite waits until a compaction may write byteCount bytes. Urgency measures the compaction backlog of this
// database, or of one that waits for a slot. Each level halves what the pacer is charged, so compactions settle at
// the slowest rate that keeps up. At maxUrgency they do not wait.
func (s *compactionScheduler) paceWrite(byteCount int) {
	s.limiter.mutex.Lock()
	urgency := s.updateUrgencyLocked()
	for _, waiting := range s.limiter.waiting {
		urgency = max(urgency, waiting.updateUrgencyLocked())
	}
	s.limiter.mutex.Unlock()
	if urgency >= maxUrgency {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, maxPacingDelay)
	defer cancel()
	// The write proceeds after a timeout too.
	_ = s.limiter.pacer.Wait(ctx, int(float64(byteCount)/math.Exp2(urgency)))
}

// updateUrgencyLocked records the database's backlog in its running compactions, and returns their highest urgency.
func (s *compactionScheduler) updateUrgencyLocked() float64 {
	if urgency := s.sweep.urgency.Load(); urgency != nil {
		return *urgency
	}
	current := s.database.GetAllowedWithoutPermission() - 1
	highest := current
	for _, slot := range s.slots {
		slot.backlogSteps = max(slot.backlogSteps, current)
		highest = max(highest, slot.backlogSteps)
	}
	return min(math.Floor(float64(highest)/s.deferral.getStepsPerUrgency(time.Now())), maxUrgency)
}

// reserveSlotLocked returns nil if no slot is free, or if the backlog is small enough to stay deferred.
func (s *compactionScheduler) reserveSlotLocked() *compactionSlot {
	if s.ctx.Err() != nil || s.limiter.runningCount >= s.limiter.limit {
		return nil
	}
	deferredSteps := int(s.deferral.getStepsPerUrgency(time.Now())) - 1
	if s.sweep.urgency.Load() != nil {
		deferredSteps = 0
	}
	if len(s.slots) >= min(s.database.GetAllowedWithoutPermission()-deferredSteps, maxStoreCompactions) {
		return nil
	}
	slot := &compactionSlot{scheduler: s}
	s.slots = append(s.slots, slot)
	s.updateUrgencyLocked()
	s.limiter.runningCount++
	return slot
}

func (s *compactionScheduler) enqueueLocked() {
	if s.ctx.Err() == nil && !slices.Contains(s.limiter.waiting, s) {
		s.limiter.waiting = append(s.limiter.waiting, s)
	}
}

// offerSlot passes a reserved slot to the database, or frees it.
func (s *compactionScheduler) offerSlot(slot *compactionSlot) {
	defer s.offers.Done()
	if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting || !s.database.Schedule(slot) {
		slot.Done()
		return
	}
	// The database does not call TrySchedule again until it has declined a slot.
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.enqueueLocked()
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.database = database
}

func (s *compactionScheduler) Unregister() {
	s.limiter.mutex.Lock()
	s.cancel()
	s.limiter.waiting = slices.DeleteFunc(s.limiter.waiting,
		func(other *compactionScheduler) bool { return other == s })
	s.limiter.mutex.Unlock()
	s.offers.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if len(s.limiter.waiting) == 0 {
		if slot := s.reserveSlotLocked(); slot != nil {
			return true, slot
		}
	}
	s.enqueueLocked()
	s.limiter.wakeDispatcher()
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { s.limiter.wakeDispatcher() }

// compactionSlot is the permission to run one compaction. It implements pebble.CompactionGrantHandle.
type compactionSlot struct {
	scheduler *compactionScheduler
	// backlogSteps is the database's highest since the slot was reserved: Pebble's measure omits the inputs of
	// running compactions. The limiter's mutex guards it.
	backlogSteps int
}

func (c *compactionSlot) Done() {
	s := c.scheduler
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.slots = slices.DeleteFunc(s.slots, func(other *compactionSlot) bool { return other == c })
	s.limiter.runningCount--
	s.limiter.wakeDispatcher()
}

func (*compactionSlot) Started()                                          {}
func (*compactionSlot) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionSlot) CumulativeStats(pebble.CompactionGrantHandleStats) {}
