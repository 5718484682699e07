// Package readlimit bounds the client reads that use the CPU at once, and refuses the excess under lasting overload.
//
// The other reads wait in a queue of their own instead of in the Go scheduler's, where Raft, the mover and a cutover
// would wait behind all of them. See journal/foreground-cost.md.
package readlimit

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// A queue that has not been empty for burstDuration is an overload, not a burst. A read then waits for at most
	// overloadDelay: a longer queue would delay every read and serve no more of them.
	burstDuration = 500 * time.Millisecond
	overloadDelay = 20 * time.Millisecond
)

var errOverloaded = bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
	"the node has received reads faster than it serves them for over %v", burstDuration)

// Limiter admits reads in their order of arrival. It is safe for concurrent use.
type Limiter struct {
	slotCount      int
	countDiskReads func() int

	mutex        sync.Mutex
	runningCount int
	// waiters is in order of arrivedAt, and can include cancelled reads.
	// Its length is bounded by the node's limits on calls in progress.
	waiters []*waiter
	// backlogSince is when waiters last became non-empty.
	backlogSince time.Time
}

type waiter struct {
	arrivedAt time.Time
	// hasBegun is true for a read that has yielded, which is not refused any more.
	hasBegun bool
	// result receives nil together with a slot, or a refusal. The limiter's mutex guards the send and isCancelled.
	result      chan error
	isCancelled bool
}

// New returns a limiter that runs slotCount reads, and one more for each that countDiskReads reports, because a read
// that waits for the disk uses no CPU.
func New(slotCount int, countDiskReads func() int) *Limiter {
	return &Limiter{slotCount: slotCount, countDiskReads: countDiskReads}
}

// Acquire waits for a slot, which the caller must Release unless there is an error.
// The error is a REASON_OVERLOADED refusal, or the status of ctx.
func (l *Limiter) Acquire(ctx context.Context) error { return l.AcquireSince(ctx, time.Now()) }

// AcquireSince is Acquire for a read that has been ready to run since arrivedAt.
func (l *Limiter) AcquireSince(ctx context.Context, arrivedAt time.Time) error {
	l.mutex.Lock()
	if len(l.waiters) == 0 && l.hasFreeSlotLocked() {
		l.runningCount++
		l.mutex.Unlock()
		return nil
	}
	queued := l.enqueueLocked(&waiter{arrivedAt: arrivedAt})
	l.mutex.Unlock()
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

// Release ends a read.
func (l *Limiter) Release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	l.dispatchLocked()
}

// Yield lets the waiting reads run first. A long read calls it periodically, and holds a slot again on return.
func (l *Limiter) Yield() {
	l.mutex.Lock()
	if len(l.waiters) == 0 {
		l.mutex.Unlock()
		return
	}
	l.runningCount--
	queued := l.enqueueLocked(&waiter{arrivedAt: time.Now(), hasBegun: true})
	l.mutex.Unlock()
	<-queued.result //nolint:errcheck // A read that has begun is never refused.
}

// HasWaiters reports whether a further read would have to wait.
func (l *Limiter) HasWaiters() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.waiters) > 0
}

func (l *Limiter) hasFreeSlotLocked() bool {
	return l.runningCount < l.slotCount || l.runningCount < l.slotCount+l.countDiskReads()
}

func (l *Limiter) enqueueLocked(queued *waiter) *waiter {
	if len(l.waiters) == 0 {
		l.backlogSince = time.Now()
	}
	queued.result = make(chan error, 1)
	index := sort.Search(len(l.waiters), func(index int) bool {
		return l.waiters[index].arrivedAt.After(queued.arrivedAt)
	})
	l.waiters = slices.Insert(l.waiters, index, queued)
	l.dispatchLocked()
	return queued
}

// dispatchLocked refuses or starts waiters from the front of the queue.
func (l *Limiter) dispatchLocked() {
	if len(l.waiters) == 0 {
		return
	}
	now := time.Now()
	isOverloaded := now.Sub(l.backlogSince) > burstDuration
	for ; len(l.waiters) > 0; l.waiters[0], l.waiters = nil, l.waiters[1:] {
		switch first := l.waiters[0]; {
		case first.isCancelled:
		case isOverloaded && !first.hasBegun && now.Sub(first.arrivedAt) > overloadDelay:
			first.result <- errOverloaded
		case l.hasFreeSlotLocked():
			l.runningCount++
			first.result <- nil
		default:
			return
		}
	}
}
