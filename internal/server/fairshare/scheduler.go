// Package fairshare keeps one partition's overload from delaying the other partitions of its node.
//
// Fair queues divide a saturated resource, but most of a node's queues cannot be made fair: the Go scheduler, the garbage
// collector, the Raft log, the disk and the network. So beside a light neighbor each partition has a window, which bounds
// the cost of its started calls, and with that what a neighbor can wait behind in any of those queues. Further calls wait
// here, or are refused. The bound holds from a partition's first call. See journal/fair-shares.md.
package fairshare

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// ErrOverShare is the refusal of a call that Admit has not admitted.
var ErrOverShare = bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
	"the partition is over its share of the node")

// Scheduler has a share for each partition that the node has served lately. Its methods take the name of any of the
// partition's ranges. It starts no goroutine and reads no clock, so its decisions are a function of the calls that it is
// told of. It is safe for concurrent use.
type Scheduler struct {
	host Host
	// shares maps the user's name of a partition to its *share. Each was owned or served when it was added.
	shares sync.Map
	// lightCount is the number of shares with isLight.
	lightCount atomic.Int64
	// lowPriorityNames is never nil.
	lowPriorityNames atomic.Pointer[[]string]
	// windows and slowdown hold the controller's latest decision.
	windows  atomic.Pointer[windows]
	slowdown atomic.Uint32
	// hasFollowerReads is true if any share has a followerPercent. leaderReport is nil unless the node is a follower.
	hasFollowerReads atomic.Bool
	leaderReport     atomic.Pointer[clusterpb.FollowerReadReport]

	// updateMutex serializes update, guards controller, and precedes the mutex of a share. updatedAt is nil before the first call.
	updateMutex sync.Mutex
	controller  controller
	updatedAt   atomic.Pointer[time.Time]
}

// Host is what a scheduler needs of its node.
type Host struct {
	CoreCount int
	// IsOwned reports whether the node's group owns the range rangeName.
	IsOwned func(rangeName string) bool
	// TakeWriteTime returns the time that the range's store has spent on writes since the previous call.
	TakeWriteTime func(rangeName string) time.Duration
}

// New returns a scheduler without shares.
func New(host Host) *Scheduler {
	s := &Scheduler{host: host, controller: newController(host.CoreCount)}
	s.windows.Store(new(s.controller.computeWindows(0)))
	s.lowPriorityNames.Store(new([]string))
	return s
}

// Call describes a call to Admit.
type Call struct {
	RangeName    string
	Kind         Kind
	RequestBytes int
	// If the call has to wait, Starter later gets it back with Payload.
	Starter Starter
	Payload any
}

// Starter starts calls that have waited.
type Starter interface {
	// StartCalls must not block, and must not Finish a ticket before it returns. It can precede the return of Admit.
	StartCalls(calls []StartedCall)
}

// StartedCall is a call whose wait has ended.
type StartedCall struct {
	Ticket  Ticket
	Payload any
}

// Admission is the result of Admit.
type Admission int

// The caller must Finish the ticket of a call that is Started. A Queued one gets its ticket through its Starter.
const (
	Started Admission = iota
	Queued
	Refused
)

// Ticket is a started call. The zero value is one that is not counted.
type Ticket struct {
	share     *share
	flowIndex int
	unitCount int
	cost      time.Duration
}

func (s *Scheduler) getShare(rangeName string) *share {
	value, _ := s.shares.Load(messagepb.GetPartitionName(rangeName))
	found, _ := value.(*share)
	return found
}

func (s *Scheduler) addShare(now time.Time, rangeName string) *share {
	name := messagepb.GetPartitionName(rangeName)
	value, _ := s.shares.LoadOrStore(name, &share{scheduler: s, name: name, calledAt: now, weight: 1, stores: map[string]*storeUsage{}})
	return value.(*share)
}

// Admit decides whether call starts now, later or never.
func (s *Scheduler) Admit(now time.Time, call Call) (Ticket, Admission) {
	s.updateIfOlder(now, maxUpdateAge)
	found := s.getShare(call.RangeName)
	if found == nil {
		if !s.host.IsOwned(call.RangeName) {
			return Ticket{}, Started
		}
		found = s.addShare(now, call.RangeName)
	}
	found.mutex.Lock()
	ticket, admission := found.admitCall(now, call)
	released := found.releaseCalls()
	found.mutex.Unlock()
	released.startCalls()
	return ticket, admission
}

// Finish ends the call, whatever its result.
func (t Ticket) Finish() {
	if t.share == nil {
		return
	}
	t.share.mutex.Lock()
	t.share.finishCall(t)
	released := t.share.releaseCalls()
	t.share.mutex.Unlock()
	released.startCalls()
}

// RecordSuccess counts a call that has succeeded latency after its start, of which it used a core or the disk for
// workTime. A write's workTime comes from TakeWriteTime instead. The result reports whether the partition is limited.
func (s *Scheduler) RecordSuccess(now time.Time, rangeName string, kind Kind, latency, workTime time.Duration) (isLimited bool) {
	found := s.getShare(rangeName)
	if found == nil {
		found = s.addShare(now, rangeName)
	}
	found.mutex.Lock()
	found.recordSuccess(now, rangeName, kind, latency, workTime)
	isLimited = found.isLimited()
	found.mutex.Unlock()
	s.updateIfOlder(now, updateInterval)
	return isLimited
}

// RecordFailure counts a call that has timed out or, if isRefused, that another limit of the node has refused as
// overloaded. The result reports whether the partition is limited.
func (s *Scheduler) RecordFailure(rangeName string, isRefused bool) (isLimited bool) {
	found := s.getShare(rangeName)
	if found == nil {
		return false
	}
	found.mutex.Lock()
	defer found.mutex.Unlock()
	if isRefused {
		found.refusalCount++
	}
	return found.isLimited()
}

// HasLightNeighbor reports whether another partition serves reads or small writes, and is not overloaded itself.
func (s *Scheduler) HasLightNeighbor(rangeName string) bool {
	return s.hasLightNeighbor(s.getShare(rangeName))
}

func (s *Scheduler) hasLightNeighbor(own *share) bool {
	count := s.lightCount.Load()
	if own != nil && own.isLight.Load() {
		count--
	}
	return count > 0 || s.hasLightNeighborAtLeader(own)
}

// Status describes one partition.
type Status struct {
	Partition string
	// Window is 0 unless the partition is limited: its calls have lately waited for its window.
	Window time.Duration
	// RefusalCount counts from the partition's first call, or its first after shareIdleTimeout without any.
	RefusalCount uint64
}

// ListStatuses describes the partitions that the node has served lately, in no order.
func (s *Scheduler) ListStatuses(now time.Time) (statuses []Status) {
	s.updateIfOlder(now, maxUpdateAge)
	for _, value := range s.shares.Range {
		found := value.(*share)
		found.mutex.Lock()
		status := Status{Partition: found.name, RefusalCount: found.refusalCount}
		if found.isLimited() {
			status.Window = found.getWindow()
		}
		found.mutex.Unlock()
		statuses = append(statuses, status)
	}
	return statuses
}

// TakeWorkTimes returns the measured time of each range's calls since the previous call.
func (s *Scheduler) TakeWorkTimes() map[string]time.Duration {
	workTimes := map[string]time.Duration{}
	for _, value := range s.shares.Range {
		found := value.(*share)
		found.mutex.Lock()
		for rangeName, usage := range found.stores {
			if workTimes[rangeName] = usage.untakenWorkTime; usage.untakenWorkTime == 0 {
				delete(found.stores, rangeName)
			}
			usage.untakenWorkTime = 0
		}
		found.mutex.Unlock()
	}
	return workTimes
}

func (s *Scheduler) updateIfOlder(now time.Time, age time.Duration) {
	if updatedAt := s.updatedAt.Load(); updatedAt == nil || now.Sub(*updatedAt) >= age {
		s.update(now)
	}
}

// update ends an interval: it measures each share, and decides on the windows.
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
	var startedCost time.Duration
	for name, value := range s.shares.Range {
		found := value.(*share)
		found.collectWriteTimes(now)
		found.mutex.Lock()
		// An idle partition is measured until its normal usage is 0.
		if idleTime := now.Sub(found.calledAt); idleTime <= (periodCount+1)*periodDuration || found.needsMeasurement() {
			shares, observations = append(shares, found), append(observations, found.endInterval(now, elapsed))
			startedCost += found.startedCost
		} else if idleTime > shareIdleTimeout {
			s.shares.Delete(name)
		}
		found.mutex.Unlock()
	}
	decided := s.controller.decideWindows(observations, elapsed)
	s.windows.Store(&decided.windows)
	s.slowdown.Store(uint32(decided.slowdown))
	isNodeBusy, hasFollowerReads := startedCost > busyWindowCount*decided.windows.ordinary, false
	var lowPriorityNames []string
	for index, found := range shares {
		found.mutex.Lock()
		found.updateCreditRate(&observations[index], &decided)
		found.updateFollowerPercent(&observations[index], observations[index].isBusy(decided.maxUsage, isNodeBusy, found.equalUsage), elapsed)
		hasFollowerReads = hasFollowerReads || found.exactFollowerPercent > 0
		if found.updatePriority(now, &observations[index], &decided) && len(lowPriorityNames) < maxLowPriorityCount {
			lowPriorityNames = append(lowPriorityNames, found.name)
		}
		found.updateLightness(now, observations[index].isLight(decided.maxUsage))
		found.weight = observations[index].computeWeight(found.weight, decided.meanUsage, elapsed)
		found.updatePeriod(&observations[index], &decided, elapsed)
		found.mutex.Unlock()
	}
	s.hasFollowerReads.Store(hasFollowerReads)
	s.lowPriorityNames.Store(&lowPriorityNames)
}
