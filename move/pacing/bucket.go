package pacing

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// lateTimerBurstDuration is the credit of a rate that is no device's limit. It covers a late timer on a busy machine.
	lateTimerBurstDuration = 10 * time.Millisecond
	// A waiter this old goes first, so that no stream is silent long enough to time out.
	starvationTimeout = time.Second
	// maxSurplusDuration bounds how long a job's bytes above its minimum rate count towards that rate.
	maxSurplusDuration = 100 * time.Millisecond
)

// bucket admits bytes at a rate: repair first, then the jobs in turn, and within a job the oldest
// stream first. Files therefore finish one after another, not all at once, and the window refills
// evenly. A job whose share is below its minimum rate gets the difference in addition.
type bucket struct {
	// blockBytes is the size of a block or a write, or 0 for any.
	blockBytes atomic.Int64

	mutex          sync.Mutex
	bytesPerSecond float64
	// burst is the credit that the bucket keeps while it is idle.
	burst time.Duration
	// nextAt is when the bytes admitted so far are within the rate.
	nextAt time.Time
	// resumeAt is the end of the latest pause.
	resumeAt time.Time
	waiters  []*waiter
	timer    *time.Timer
	// lastSequence numbers both streams and admissions. turns maps each job that was admitted since
	// the last takeUsage to its latest admission.
	lastSequence uint64
	turns        map[uint64]uint64
	// dueAt maps a job with a minimum rate to the time when its admitted bytes fall below that rate.
	dueAt map[uint64]time.Time
	// admittedBytes counts since the last takeUsage.
	admittedBytes int
	// waitTime is the time with a waiter from the last takeWaitTime until waitCountedAt.
	waitTime      time.Duration
	waitCountedAt time.Time
}

// stream is the Pacer of one file, export or scan.
type stream struct {
	bucket          *bucket
	jobID, sequence uint64
	rank            int
	// minBytesPerSecond, unless it is 0, is the rate below which the stream's job is admitted whatever the bucket's rate.
	minBytesPerSecond float64
}

type waiter struct {
	*stream
	byteCount int
	arrivedAt time.Time
	admitted  chan struct{}
}

func newBucket(bytesPerSecond float64) *bucket {
	b := &bucket{burst: lateTimerBurstDuration, bytesPerSecond: bytesPerSecond, turns: map[uint64]uint64{}, dueAt: map[uint64]time.Time{}}
	b.timer = time.AfterFunc(time.Hour, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.admitWaitersLocked()
	})
	b.timer.Stop()
	return b
}

func (b *bucket) newPacer(work Work, minBytesPerSecond float64) Pacer {
	jobID := work.GetStoreId()
	switch work.GetPriority() {
	case clusterpb.Priority_PRIORITY_CUTOVER:
		return Unlimited{}
	case clusterpb.Priority_PRIORITY_MOVE_CHANGES:
		// As a job of their own, change batches alternate with the move's chunks.
		jobID = ^jobID
	}
	pacer := b.newStream(jobID, work.GetPriority())
	pacer.minBytesPerSecond = minBytesPerSecond
	return pacer
}

func (b *bucket) newStream(jobID uint64, priority clusterpb.Priority) *stream {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastSequence++
	return &stream{bucket: b, jobID: jobID, sequence: b.lastSequence, rank: priority.GetRank()}
}

func (s *stream) Wait(ctx context.Context, byteCount int) error {
	b := s.bucket
	queued := &waiter{stream: s, byteCount: byteCount, arrivedAt: time.Now(), admitted: make(chan struct{})}
	b.mutex.Lock()
	b.countWaitTimeLocked()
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

// countWaitTimeLocked precedes each change of waiters.
func (b *bucket) countWaitTimeLocked() {
	now := time.Now()
	if len(b.waiters) > 0 && now.After(b.resumeAt) {
		b.waitTime += min(now.Sub(b.waitCountedAt), now.Sub(b.resumeAt))
	}
	b.waitCountedAt = now
}

// takeWaitTime returns the time since the previous call in which the bucket had a waiter and was not paused.
func (b *bucket) takeWaitTime() (waitTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.countWaitTimeLocked()
	waitTime, b.waitTime = b.waitTime, 0
	return waitTime
}

func (b *bucket) removeWaiterLocked(removed *waiter) {
	b.countWaitTimeLocked()
	b.waiters = slices.DeleteFunc(b.waiters, func(other *waiter) bool { return other == removed })
}

func (b *bucket) admitWaitersLocked() {
	now := time.Now()
	for len(b.waiters) > 0 {
		next, admitAt := b.selectWaiterLocked(now)
		if admitAt.After(now) {
			b.timer.Reset(admitAt.Sub(now))
			return
		}
		if regularAt := b.getRegularTimeLocked(); !regularAt.After(now) {
			b.nextAt = addTransferTime(regularAt, now.Add(-b.burst), next.byteCount, b.bytesPerSecond)
		}
		if next.minBytesPerSecond > 0 && b.dueAt[next.jobID].Sub(now) < maxSurplusDuration {
			b.dueAt[next.jobID] = addTransferTime(b.dueAt[next.jobID], now.Add(-lateTimerBurstDuration), next.byteCount, next.minBytesPerSecond)
		}
		b.lastSequence++
		b.turns[next.jobID] = b.lastSequence
		b.admittedBytes += next.byteCount
		b.removeWaiterLocked(next)
		close(next.admitted)
	}
}

// getRegularTimeLocked returns when the bucket next admits bytes that have no minimum rate.
func (b *bucket) getRegularTimeLocked() time.Time {
	if b.resumeAt.After(b.nextAt) {
		return b.resumeAt
	}
	return b.nextAt
}

// selectWaiterLocked returns the waiter to admit next, and the time for that.
func (b *bucket) selectWaiterLocked(now time.Time) (next *waiter, admitAt time.Time) {
	next, admitAt = b.waiters[0], b.getRegularTimeLocked()
	isRegularDue := !admitAt.After(now)
	if now.Sub(next.arrivedAt) < starvationTimeout {
		next = slices.MinFunc(b.waiters, func(x, y *waiter) int {
			return cmp.Or(cmp.Compare(y.rank, x.rank), cmp.Compare(b.turns[x.jobID], b.turns[y.jobID]), cmp.Compare(x.sequence, y.sequence))
		})
	}
	for _, queued := range b.waiters {
		if queued.minBytesPerSecond == 0 || isRegularDue {
			continue
		}
		if dueAt := b.dueAt[queued.jobID]; cmp.Or(dueAt.Compare(admitAt), cmp.Compare(queued.sequence, next.sequence)) < 0 {
			next, admitAt = queued, dueAt
		}
	}
	return next, admitAt
}

// addTransferTime returns when byteCount more bytes are within a rate that the earlier ones meet at endsAt.
// Time before earliest gives no credit.
func addTransferTime(endsAt, earliest time.Time, byteCount int, bytesPerSecond float64) time.Time {
	if endsAt.Before(earliest) {
		endsAt = earliest
	}
	return endsAt.Add(time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second)))
}

// addDebt delays the waiters for bytes that have used the device without the bucket, by at most maxSurplusDuration.
func (b *bucket) addDebt(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now := time.Now(); len(b.waiters) > 0 && b.nextAt.Sub(now) < maxSurplusDuration {
		b.nextAt = addTransferTime(b.nextAt, now.Add(-b.burst), byteCount, b.bytesPerSecond)
	}
}

func (b *bucket) pauseUntil(resumeAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if resumeAt.After(b.resumeAt) {
		b.resumeAt = resumeAt
	}
}

func (b *bucket) getRate() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.bytesPerSecond
}

func (b *bucket) setBurst(burst time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.burst = burst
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
	maps.DeleteFunc(b.dueAt, func(_ uint64, dueAt time.Time) bool { return time.Since(dueAt) > lateTimerBurstDuration })
	return admittedBytes
}
