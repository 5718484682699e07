package partition

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/internal/notify"
	"github.com/porchester-graph/bulkmover/internal/pacing"
)

// maxPacingDelay bounds one wait for a pacer, so that a compaction notices a new backlog.
const maxPacingDelay = time.Second

// compactionLimiter bounds the concurrent compactions of all stores, and grants free slots to the
// waiting stores in round-robin order. Its mutex is ordered after the mutex of a database.
type compactionLimiter struct {
	limit               int
	pacer, routinePacer pacing.Pacer
	wakeup              chan struct{}

	mutex        sync.Mutex
	runningCount int
	// waiting holds each scheduler that was refused a slot at most once.
	waiting []*compactionScheduler
}

func newCompactionLimiter(limit int, pacer, routinePacer pacing.Pacer) *compactionLimiter {
	return &compactionLimiter{limit: limit, pacer: pacer, routinePacer: routinePacer, wakeup: make(chan struct{}, 1)}
}

func (l *compactionLimiter) wakeDispatcher() { notify.Wake(l.wakeup) }

func (l *compactionLimiter) runDispatcher(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wakeup:
		}
		for scheduler := l.reserveNextSlot(); scheduler != nil; scheduler = l.reserveNextSlot() {
			scheduler.offerSlot()
		}
	}
}

// reserveNextSlot reserves a slot for the first waiting scheduler that may use one, if any.
func (l *compactionLimiter) reserveNextSlot() *compactionScheduler {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, scheduler := range l.waiting {
		if scheduler.tryReserveLocked() {
			l.waiting = slices.Delete(l.waiting, index, index+1)
			scheduler.offers.Add(1)
			return scheduler
		}
	}
	return nil
}

// compactionScheduler connects one database to the limiter. It implements
// pebble.CompactionScheduler, and pebble.CompactionGrantHandle for each of its slots.
type compactionScheduler struct {
	limiter *compactionLimiter
	// ctx is cancelled, under the limiter's mutex, when the database closes.
	ctx    context.Context
	cancel context.CancelFunc
	// offers counts the dispatcher's calls into database that are in progress.
	offers sync.WaitGroup

	// The limiter's mutex guards these fields.
	database     pebble.DBForCompaction
	runningCount int
	// hasBacklog stays set until no compaction runs: Pebble's measure omits the running ones' inputs.
	hasBacklog bool
}

func (l *compactionLimiter) newScheduler() *compactionScheduler {
	ctx, cancel := context.WithCancel(context.Background())
	return &compactionScheduler{limiter: l, ctx: ctx, cancel: cancel}
}

// paceWrite waits for the pacer, unless this database or one that waits for a slot has a backlog.
func (s *compactionScheduler) paceWrite(byteCount int) {
	s.limiter.mutex.Lock()
	isUrgent := s.checkBacklogLocked() || slices.ContainsFunc(s.limiter.waiting, (*compactionScheduler).checkBacklogLocked)
	isRoutine := !s.isBehindLocked() && !slices.ContainsFunc(s.limiter.waiting, (*compactionScheduler).isBehindLocked)
	s.limiter.mutex.Unlock()
	if isUrgent {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, maxPacingDelay)
	defer cancel()
	pacer := s.limiter.pacer
	if isRoutine {
		pacer = s.limiter.routinePacer
	}
	_ = pacer.Wait(ctx, byteCount) // The write proceeds after a timeout too.
}

// isBehindLocked reports whether Pebble asks for a second compaction, at 4 sublevels of L0 or 1 GiB of compaction debt.
func (s *compactionScheduler) isBehindLocked() bool {
	return s.database.GetAllowedWithoutPermission() > 1
}

// checkBacklogLocked updates and returns hasBacklog. A backlog begins when Pebble asks for its
// highest concurrency, at 12 sublevels of L0 or 3 GiB of compaction debt, long before writes stall.
func (s *compactionScheduler) checkBacklogLocked() bool {
	s.hasBacklog = s.hasBacklog && s.runningCount > 0 || s.database.GetAllowedWithoutPermission() >= maxStoreCompactions
	return s.hasBacklog
}

func (s *compactionScheduler) tryReserveLocked() bool {
	if s.ctx.Err() != nil || s.limiter.runningCount >= s.limiter.limit ||
		s.runningCount >= s.database.GetAllowedWithoutPermission() {
		return false
	}
	s.checkBacklogLocked()
	s.runningCount++
	s.limiter.runningCount++
	return true
}

func (s *compactionScheduler) enqueueLocked() {
	if s.ctx.Err() == nil && !slices.Contains(s.limiter.waiting, s) {
		s.limiter.waiting = append(s.limiter.waiting, s)
	}
}

// offerSlot passes a reserved slot to the database, or frees it.
func (s *compactionScheduler) offerSlot() {
	defer s.offers.Done()
	if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting || !s.database.Schedule(s) {
		s.Done()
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
	s.limiter.waiting = slices.DeleteFunc(s.limiter.waiting, func(other *compactionScheduler) bool { return other == s })
	s.limiter.mutex.Unlock()
	s.offers.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if len(s.limiter.waiting) == 0 && s.tryReserveLocked() {
		return true, s
	}
	s.enqueueLocked()
	s.limiter.wakeDispatcher()
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { s.limiter.wakeDispatcher() }

func (s *compactionScheduler) Done() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.runningCount--
	s.limiter.runningCount--
	s.limiter.wakeDispatcher()
}

func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
