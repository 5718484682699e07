package pacing

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// burstDuration is the credit that an idle bucket keeps. It covers the delay of a timer.
	burstDuration = 2 * time.Millisecond
	// A waiter this old goes first, so that no stream is silent long enough to time out.
	starvationTimeout = time.Second
)

// bucket admits bytes at a rate: repair first, then the jobs in turn, and within a job the oldest
// stream first. Files therefore finish one after another, not all at once, and the window refills
// evenly.
type bucket struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	// nextAt is when the bytes admitted so far are within the rate.
	nextAt  time.Time
	waiters []*waiter
	timer   *time.Timer
	// lastSequence numbers both streams and admissions. turns maps each job that was admitted since
	// the last takeUsage to its latest admission.
	lastSequence uint64
	turns        map[uint64]uint64
	// admittedBytes counts since the last takeUsage.
	admittedBytes int
}

// stream is the Pacer of one file, export or scan.
type stream struct {
	bucket          *bucket
	jobID, sequence uint64
	priority        clusterpb.Priority
}

type waiter struct {
	*stream
	byteCount int
	arrivedAt time.Time
	admitted  chan struct{}
}

func newBucket(bytesPerSecond float64) *bucket {
	b := &bucket{bytesPerSecond: bytesPerSecond, turns: map[uint64]uint64{}}
	b.timer = time.AfterFunc(time.Hour, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.admitWaitersLocked()
	})
	b.timer.Stop()
	return b
}

func (b *bucket) newPacer(jobID uint64, priority clusterpb.Priority) Pacer {
	if priority == clusterpb.Priority_PRIORITY_CUTOVER {
		return Unlimited{}
	}
	if priority.IsForMoveChanges() {
		// As a job of their own, change batches alternate with the move's chunks.
		jobID, priority = ^jobID, clusterpb.Priority_PRIORITY_MOVE
	}
	return b.newStream(jobID, priority)
}

func (b *bucket) newStream(jobID uint64, priority clusterpb.Priority) *stream {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastSequence++
	return &stream{bucket: b, jobID: jobID, sequence: b.lastSequence, priority: priority}
}

func (s *stream) Wait(ctx context.Context, byteCount int) error {
	b := s.bucket
	queued := &waiter{stream: s, byteCount: byteCount, arrivedAt: time.Now(), admitted: make(chan struct{})}
	b.mutex.Lock()
	b.waiters = append(b.waiters, queued)
	b.admitWaitersLocked()
	b.mutex.Unlock()
	select {
	case <-queued.admitted:
	case <-ctx.Done():
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.removeWaiterLocked(queued)
	}
	return ctx.Err()
}

func (b *bucket) removeWaiterLocked(removed *waiter) {
	b.waiters = slices.DeleteFunc(b.waiters, func(other *waiter) bool { return other == removed })
}

func (b *bucket) admitWaitersLocked() {
	now := time.Now()
	for len(b.waiters) > 0 {
		if b.nextAt.After(now) {
			b.timer.Reset(b.nextAt.Sub(now))
			return
		}
		next := b.waiters[0]
		if now.Sub(next.arrivedAt) < starvationTimeout {
			next = slices.MinFunc(b.waiters, func(x, y *waiter) int {
				return cmp.Or(cmp.Compare(y.priority, x.priority), cmp.Compare(b.turns[x.jobID], b.turns[y.jobID]), cmp.Compare(x.sequence, y.sequence))
			})
		}
		if earliest := now.Add(-burstDuration); b.nextAt.Before(earliest) {
			b.nextAt = earliest
		}
		b.nextAt = b.nextAt.Add(time.Duration(float64(next.byteCount) / b.bytesPerSecond * float64(time.Second)))
		b.lastSequence++
		b.turns[next.jobID] = b.lastSequence
		b.admittedBytes += next.byteCount
		b.removeWaiterLocked(next)
		close(next.admitted)
	}
}

func (b *bucket) getRate() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.bytesPerSecond
}

func (b *bucket) setRate(bytesPerSecond float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Bytes that were admitted ahead of the old rate are repaid at the new one.
	if remaining := time.Until(b.nextAt); remaining > 0 {
		b.nextAt = b.nextAt.Add(time.Duration(float64(remaining) * (b.bytesPerSecond/bytesPerSecond - 1)))
	}
	b.bytesPerSecond = bytesPerSecond
	b.admitWaitersLocked()
}

// takeUsage returns the bytes admitted since the previous call.
func (b *bucket) takeUsage() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	admittedBytes := b.admittedBytes
	b.admittedBytes = 0
	if len(b.waiters) == 0 {
		clear(b.turns)
	}
	return admittedBytes
}
