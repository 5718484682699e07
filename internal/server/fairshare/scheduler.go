// Package fairshare keeps one partition's overload from delaying the other partitions of its node.
//
// Fair queues divide a saturated resource, but most of a node's queues cannot be made fair: the Go scheduler, the garbage
// collector, the Raft log, the disk and the network. They are short only while the node is not saturated. So a partition
// that has a backlog and delays its neighbors gets a rate limit, before its calls reach any of them. The limit is in
// measured time, and follows the neighbors' latency. See journal/fair-shares.md.
package fairshare

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// ErrOverShare is the refusal of a call that Admit has not admitted.
var ErrOverShare = bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
	"the partition is over its share of the node")

// Scheduler has a share for each partition that the node has served lately. It starts no goroutine and reads no clock,
// so its decisions are a function of the calls that it is told of. It is safe for concurrent use.
type Scheduler struct {
	host Host
	// shares maps a client-visible name to its *share. Each was owned or served when it was added.
	shares sync.Map
	// interactiveCount is the number of shares with isInteractive.
	interactiveCount atomic.Int64

	// updateMutex serializes update, guards controller, and precedes the mutex of a share. updatedAt is nil before the first call.
	updateMutex sync.Mutex
	controller  controller
	updatedAt   atomic.Pointer[time.Time]
}

// Host is what a scheduler needs of its node.
type Host struct {
	CoreCount int
	// IsOwned reports whether the node's group owns partition.
	IsOwned func(partition string) bool
	// TakeWriteTime returns the time that the partition's store has spent on writes since the previous call.
	TakeWriteTime func(partition string) time.Duration
}

// New returns a scheduler without shares.
func New(host Host) *Scheduler {
	return &Scheduler{host: host, controller: controller{coreCount: float64(host.CoreCount)}}
}

// Ticket is an admitted call. The zero value is one that is not counted.
type Ticket struct {
	// Delay is how long the call must wait before it starts.
	Delay time.Duration

	share        *share
	kind         Kind
	unitCount    int
	waitingBytes int
	isUnlimited  bool
}

func (s *Scheduler) getShare(partition string) *share {
	value, _ := s.shares.Load(partition)
	found, _ := value.(*share)
	return found
}

// Admit decides on a call whose encoded request has requestBytes. Unless it is refused, the caller must Finish the ticket.
func (s *Scheduler) Admit(now time.Time, partition string, kind Kind, requestBytes int) (_ Ticket, isAdmitted bool) {
	s.updateIfOlder(now, maxUpdateAge)
	found := s.getShare(partition)
	if found == nil {
		if !s.host.IsOwned(partition) {
			return Ticket{}, true
		}
		found = s.addShare(now, partition)
	}
	hasNeighbor := s.hasInteractiveNeighbor(found)
	found.mutex.Lock()
	defer found.mutex.Unlock()
	return found.admitCall(now, kind, requestBytes, hasNeighbor)
}

func (s *Scheduler) addShare(now time.Time, partition string) *share {
	added := &share{name: partition, calledAt: now}
	added.setLimit(now, 0, s.controller.computeBurstLimit(observation{}))
	value, _ := s.shares.LoadOrStore(partition, added)
	return value.(*share)
}

// Wait returns once the call may start, or ErrOverShare if ctx ends before that.
func (t Ticket) Wait(ctx context.Context) error {
	if t.Delay > 0 && notify.Sleep(ctx, t.Delay) != nil {
		return ErrOverShare
	}
	return nil
}

// Finish ends the call, whatever its result.
func (t Ticket) Finish() {
	if t.share != nil {
		t.share.mutex.Lock()
		defer t.share.mutex.Unlock()
		t.share.finishCall(t)
	}
}

// RecordSuccess counts a call that has succeeded after latency, of which it used a core or the disk for workTime. A
// write's workTime comes from TakeWriteTime instead. The result reports whether the partition has a limit.
func (s *Scheduler) RecordSuccess(now time.Time, partition string, kind Kind, latency, workTime time.Duration) (isLimited bool) {
	found := s.getShare(partition)
	if found == nil {
		found = s.addShare(now, partition)
	}
	found.mutex.Lock()
	found.recordSuccess(now, kind, latency, workTime)
	isLimited = found.limit > 0
	found.mutex.Unlock()
	s.updateIfOlder(now, updateInterval)
	return isLimited
}

// RecordFailure counts a call that has timed out or, if isRefused, that another limit of the node has refused as
// overloaded. The result reports whether the partition has a limit.
func (s *Scheduler) RecordFailure(partition string, isRefused bool) (isLimited bool) {
	found := s.getShare(partition)
	if found == nil {
		return false
	}
	found.mutex.Lock()
	defer found.mutex.Unlock()
	if isRefused {
		found.refusalCount++
	}
	return found.limit > 0
}

// HasInteractiveNeighbor reports whether another partition serves reads or small writes, which a large write would delay.
func (s *Scheduler) HasInteractiveNeighbor(partition string) bool {
	return s.hasInteractiveNeighbor(s.getShare(partition))
}

func (s *Scheduler) hasInteractiveNeighbor(own *share) bool {
	count := s.interactiveCount.Load()
	if own != nil && own.isInteractive.Load() {
		count--
	}
	return count > 0
}

// Status describes one partition.
type Status struct {
	Partition string
	// Limit is in seconds of work per second, and 0 if there is none.
	Limit float64
	// RefusalCount counts from the partition's first call, or its first after shareIdleTimeout without any.
	RefusalCount uint64
}

// ListStatuses describes the partitions that the node has served lately, in no order.
func (s *Scheduler) ListStatuses(now time.Time) (statuses []Status) {
	s.updateIfOlder(now, maxUpdateAge)
	for _, value := range s.shares.Range {
		found := value.(*share)
		found.mutex.Lock()
		statuses = append(statuses, Status{found.name, found.limit, found.refusalCount})
		found.mutex.Unlock()
	}
	return statuses
}

// TakeWorkTimes returns the measured time of each partition's calls since the previous call.
func (s *Scheduler) TakeWorkTimes() map[string]time.Duration {
	workTimes := map[string]time.Duration{}
	for _, value := range s.shares.Range {
		found := value.(*share)
		found.mutex.Lock()
		workTimes[found.name], found.untakenWorkTime = found.untakenWorkTime, 0
		found.mutex.Unlock()
	}
	return workTimes
}

func (s *Scheduler) updateIfOlder(now time.Time, age time.Duration) {
	if updatedAt := s.updatedAt.Load(); updatedAt == nil || now.Sub(*updatedAt) >= age {
		s.update(now)
	}
}

// update ends an interval: it measures each share, decides on the limits, and applies them.
func (s *Scheduler) update(now time.Time) {
	if !s.updateMutex.TryLock() {
		return
	}
	defer s.updateMutex.Unlock()
	previous := s.updatedAt.Load()
	if previous != nil && now.Sub(*previous) < updateInterval {
		return
	}
	if s.updatedAt.Store(&now); previous == nil {
		return
	}
	elapsed := now.Sub(*previous)
	var shares []*share
	var observations []observation
	var interactiveCount int64
	for name, value := range s.shares.Range {
		found := value.(*share)
		var writeTime time.Duration
		if found.hasNewWrites.Swap(false) {
			// After a long gap, the store's count can be from the time when this node was a follower.
			if writeTime = s.host.TakeWriteTime(found.name); now.Sub(found.writeTimeTakenAt) > maxWriteTimeAge {
				writeTime = 0
			}
			found.writeTimeTakenAt = now
		}
		found.mutex.Lock()
		idleTime := now.Sub(found.calledAt)
		if idleTime > shareIdleTimeout {
			s.shares.Delete(name)
		} else if idleTime <= (periodCount+1)*periodDuration || found.limit > 0 {
			// An idle partition is measured until its normal usage is 0.
			shares, observations = append(shares, found), append(observations, found.endInterval(now, elapsed, writeTime))
		}
		isInteractive := now.Sub(found.interactiveAt) <= activeDuration && now.Sub(found.servedAt) <= activeDuration
		found.mutex.Unlock()
		if found.isInteractive.Store(isInteractive); isInteractive {
			interactiveCount++
		}
	}
	s.interactiveCount.Store(interactiveCount)
	decided := s.controller.decideLimits(observations, elapsed)
	for index, found := range shares {
		found.mutex.Lock()
		found.setLimit(now, decided.limits[index], s.controller.computeBurstLimit(observations[index]))
		found.updateBaselines(now, elapsed, decided.load)
		found.mutex.Unlock()
	}
}
