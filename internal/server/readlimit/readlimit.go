// Package readlimit bounds the client reads that use the CPU at once, and refuses the excess under lasting overload.
//
// The other reads wait in a queue of their own instead of in the Go scheduler's, where Raft, the mover and a cutover
// would wait behind all of them. Partitions share the slots by the time for which they hold them. See
// journal/foreground-cost.md and journal/fair-shares.md.
package readlimit

import (
	"container/heap"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// A partition's queue that has not been empty for burstDuration is an overload, not a burst. Its reads then wait for
	// at most overloadDelay: a longer queue would delay each of them and serve no more.
	burstDuration = 500 * time.Millisecond
	overloadDelay = 20 * time.Millisecond
	// The reads of a write lose their slot after defaultWriteLease. Longer ones mostly wait for the disk, or for other limits.
	defaultWriteLease = time.Millisecond
	// maxFreeQueues bounds the queues that are kept for reuse, since most reads find none for their partition.
	maxFreeQueues = 64
)

var errOverloaded = bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
	"the node has received the partition's reads faster than it serves them for over %v", burstDuration)

// Limiter gives the next slot to the waiting partition that has held slots for the least time, and there to the read
// that arrived first. It is safe for concurrent use.
type Limiter struct {
	slotCount      int
	countDiskReads func() int
	writeLease     time.Duration

	mutex        sync.Mutex
	runningCount int
	// queues has the partitions with a running or waiting read, and backlogs those with a waiting one.
	queues     map[string]*queue
	backlogs   queueHeap
	freeQueues []*queue
	// unyieldedTime is how long slots have been held since the latest yield of YieldProcessorIfDue.
	unyieldedTime atomic.Int64
	// virtualTime is the highest usedTime at which a waiting read has started. A backlog begins there, so idle time
	// earns no credit.
	virtualTime time.Duration
}

// queue is the reads of one partition.
type queue struct {
	partition    string
	runningCount int
	usedTime     time.Duration
	// waiters is in order of arrivedAt, and can include cancelled reads.
	// Its length is bounded by the node's limits on calls in progress.
	waiters []*waiter
	// backlogSince is when waiters last became non-empty. While it is, heapIndex is the queue's index in backlogs.
	backlogSince time.Time
	heapIndex    int
}

type waiter struct {
	arrivedAt time.Time
	// hasBegun is true for a read that has yielded or is part of a committed write. It is not refused.
	hasBegun bool
	// result receives nil together with a slot, or a refusal. The limiter's mutex guards the send and isCancelled.
	result      chan error
	isCancelled bool
}

// Slot is the permission of one read to run.
type Slot struct {
	limiter *Limiter
	queue   *queue
	// The read has held the slot since startedAt, and for heldTime before it last yielded.
	startedAt time.Time
	heldTime  time.Duration
}

// New returns a limiter that runs slotCount reads, and one more for each that countDiskReads reports, because a read
// that waits for the disk uses no CPU. One spare slot is for a partition without another read, which therefore does
// not wait for the long reads of another partition.
func New(slotCount int, countDiskReads func() int) *Limiter {
	return &Limiter{slotCount: slotCount, countDiskReads: countDiskReads, writeLease: defaultWriteLease, queues: map[string]*queue{}}
}

// Acquire waits for a slot for a read of partition that has been ready to run since arrivedAt. The caller must Release
// it unless there is an error, which is a REASON_OVERLOADED refusal or the status of ctx.
func (l *Limiter) Acquire(ctx context.Context, partition string, arrivedAt time.Time) (Slot, error) {
	l.mutex.Lock()
	q := l.getQueueLocked(partition)
	if len(l.backlogs) == 0 && l.hasFreeSlotLocked(0) || q.isIdle() && l.hasFreeSlotLocked(1) {
		l.runningCount++
		q.runningCount++
		l.mutex.Unlock()
		return Slot{limiter: l, queue: q, startedAt: time.Now()}, nil
	}
	queued := l.enqueueLocked(q, &waiter{arrivedAt: arrivedAt})
	l.mutex.Unlock()
	if err := l.waitForResult(ctx, queued); err != nil {
		return Slot{}, err
	}
	return Slot{limiter: l, queue: q, startedAt: time.Now()}, nil
}

// RunForWrite calls read, the reads that a write needs, in a slot with a low priority. Those of a committed write go before
// the partition's other reads. The others run without a slot where a client's read would be refused: if they kept waiting,
// their backlog would have every such read refused.
func (l *Limiter) RunForWrite(partition string, isCommitted bool, read func()) {
	queued := &waiter{hasBegun: isCommitted}
	if !isCommitted {
		queued.arrivedAt = time.Now()
	}
	l.mutex.Lock()
	q := l.getQueueLocked(partition)
	l.enqueueLocked(q, queued)
	l.mutex.Unlock()
	if <-queued.result == nil {
		slot := Slot{limiter: l, queue: q, startedAt: time.Now()}
		slot.YieldProcessorIfDue()
		lease := time.AfterFunc(l.writeLease, func() { slot.Release() })
		defer func() {
			if lease.Stop() {
				slot.Release()
			}
		}()
	}
	read()
}

func (l *Limiter) waitForResult(ctx context.Context, queued *waiter) error {
	select {
	case err := <-queued.result:
		return err
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queued.isCancelled = true
	if len(queued.result) > 0 {
		return <-queued.result
	}
	return status.FromContextError(ctx.Err()).Err()
}

// Release ends a read, and returns the time for which it has held the slot.
func (s *Slot) Release() time.Duration {
	l, duration := s.limiter, time.Since(s.startedAt)
	l.unyieldedTime.Add(int64(duration))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freeSlotLocked(s.queue, duration)
	l.deleteIdleQueueLocked(s.queue)
	l.dispatchLocked()
	return s.heldTime + duration
}

// Yield lets the waiting reads run first. A long read calls it periodically, and holds a slot again on return.
func (s *Slot) Yield() {
	l := s.limiter
	l.mutex.Lock()
	if len(l.backlogs) == 0 && l.hasFreeSlotLocked(1) {
		l.mutex.Unlock()
		return
	}
	now := time.Now()
	s.heldTime += now.Sub(s.startedAt)
	l.freeSlotLocked(s.queue, now.Sub(s.startedAt))
	queued := l.enqueueLocked(s.queue, &waiter{arrivedAt: now, hasBegun: true})
	l.mutex.Unlock()
	<-queued.result //nolint:errcheck // A read that has begun is never refused.
	s.startedAt = time.Now()
}

// YieldProcessorIfDue lets all other work of the process go first, once for each pacing.YieldInterval of reads. A read
// with a low priority calls it after Acquire. The wait holds the slot, but does not count as the read's time.
func (s *Slot) YieldProcessorIfDue() {
	if unyieldedTime := &s.limiter.unyieldedTime; unyieldedTime.Load() >= int64(pacing.YieldInterval) {
		unyieldedTime.Store(0)
		pacing.YieldToRequests()
		s.startedAt = time.Now()
	}
}

// HasWaiters reports whether a read is waiting for a slot.
func (l *Limiter) HasWaiters() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.backlogs) > 0
}

func (q *queue) isIdle() bool { return q.runningCount == 0 && len(q.waiters) == 0 }

func (l *Limiter) hasFreeSlotLocked(spareCount int) bool {
	return l.runningCount < l.slotCount+spareCount || l.runningCount < l.slotCount+spareCount+l.countDiskReads()
}

func (l *Limiter) getQueueLocked(partition string) *queue {
	q := l.queues[partition]
	if q != nil {
		return q
	}
	if last := len(l.freeQueues) - 1; last >= 0 {
		q, l.freeQueues = l.freeQueues[last], l.freeQueues[:last]
	} else {
		q = &queue{}
	}
	*q = queue{partition: partition, usedTime: l.virtualTime}
	l.queues[partition] = q
	return q
}

func (l *Limiter) deleteIdleQueueLocked(q *queue) {
	if q.isIdle() {
		delete(l.queues, q.partition)
		if len(l.freeQueues) < maxFreeQueues {
			l.freeQueues = append(l.freeQueues, q)
		}
	}
}

// freeSlotLocked charges q for duration, unless no read was waiting: an idle share is lent, and not repaid.
func (l *Limiter) freeSlotLocked(q *queue, duration time.Duration) {
	l.runningCount--
	q.runningCount--
	if len(l.backlogs) > 0 {
		q.usedTime += duration
	}
	if len(q.waiters) > 0 {
		heap.Fix(&l.backlogs, q.heapIndex)
	}
}

func (l *Limiter) enqueueLocked(q *queue, queued *waiter) *waiter {
	if len(q.waiters) == 0 {
		q.backlogSince, q.usedTime = time.Now(), max(q.usedTime, l.virtualTime)
		heap.Push(&l.backlogs, q)
	}
	queued.result = make(chan error, 1)
	index := sort.Search(len(q.waiters), func(index int) bool {
		return q.waiters[index].arrivedAt.After(queued.arrivedAt)
	})
	q.waiters = slices.Insert(q.waiters, index, queued)
	l.dispatchLocked()
	return queued
}

// dispatchLocked refuses or starts the first waiter of the queue whose turn it is, until no slot is free.
func (l *Limiter) dispatchLocked() {
	if len(l.backlogs) == 0 {
		return
	}
	for now := time.Now(); len(l.backlogs) > 0; {
		q := l.backlogs[0]
		switch first := q.waiters[0]; {
		case first.isCancelled:
		case now.Sub(q.backlogSince) > burstDuration && !first.hasBegun && now.Sub(first.arrivedAt) > overloadDelay:
			first.result <- errOverloaded
		case l.hasFreeSlotLocked(0):
			l.runningCount++
			q.runningCount++
			l.virtualTime = max(l.virtualTime, q.usedTime)
			first.result <- nil
		default:
			return
		}
		if q.waiters[0], q.waiters = nil, q.waiters[1:]; len(q.waiters) == 0 {
			heap.Pop(&l.backlogs)
			l.deleteIdleQueueLocked(q)
		}
	}
}

// queueHeap implements heap.Interface, by usedTime. Among equals, the newest backlog is first.
type queueHeap []*queue

func (h queueHeap) Len() int { return len(h) }

func (h queueHeap) Less(first, second int) bool {
	a, b := h[first], h[second]
	return a.usedTime < b.usedTime || a.usedTime == b.usedTime && a.backlogSince.After(b.backlogSince)
}

func (h queueHeap) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	h[first].heapIndex, h[second].heapIndex = first, second
}

func (h *queueHeap) Push(value any) {
	q := value.(*queue)
	q.heapIndex, *h = len(*h), append(*h, q)
}

func (h *queueHeap) Pop() any {
	last := len(*h) - 1
	q := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return q
}
