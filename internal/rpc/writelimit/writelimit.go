// Package writelimit bounds the writes in progress to what their group completes in a fraction of a
// second, and shares that fairly. The excess waits before admission, where it can still be refused. A
// replica has one Limiter, and a client has one per node. See journal/overload.md.
package writelimit

import (
	"container/list"
	"context"
	"math"
	"math/bits"
	"time"
)

const (
	// The limit is minLimitBytes plus what was completed in the last targetDelay, up to maxLimitBytes.
	minLimitBytes, maxLimitBytes = 4 << 20, 64 << 20
	targetDelay                  = 250 * time.Millisecond
	// maxPendingBytes bounds the writes that their flow's share admits over the limit.
	maxPendingBytes = 2 * maxLimitBytes
	// writeOverheadBytes is the cost of an admitted write beyond its size, and waiterOverheadBytes the stack of a
	// waiting one.
	writeOverheadBytes, waiterOverheadBytes = 2 << 10, 8 << 10
	// maxWriteCostBytes lets two of the largest batches overlap, if one alone takes under 0.5 s.
	maxWriteCostBytes = 20 << 20
)

// Limiter admits a write if the writes in progress are under the limit, or if its flow stays within
// an equal share of the limit. Other writes wait: in order within a flow, and round-robin between flows.
// It is safe for concurrent use.
type Limiter struct {
	// MaxCount is the limit on the number of writes in progress.
	MaxCount int
	// MaxWaitingBytes, unless 0, bounds the waiting writes other than the first of each flow.
	MaxWaitingBytes int

	// executor runs every unexported method, and so guards the fields below.
	executor serialExecutor
	pending  usage
	// completedBytes decays with the time constant targetDelay. It is the value at decayedAt.
	completedBytes float64
	decayedAt      time.Time
	// flows holds the flows with a write in progress or waiting.
	flows map[flowKey]*flow
	// waitingFlows holds each *flow with a waiter, next turn first. It is empty unless isFull.
	waitingFlows list.List
	waitingBytes int
}

type usage struct{ sizeBytes, costBytes, count int }

// addWrites returns u with count more writes of sizeBytes each. count may be negative.
func (u usage) addWrites(sizeBytes, count int) usage {
	return usage{u.sizeBytes + count*sizeBytes, u.costBytes +
		count*min(sizeBytes+writeOverheadBytes, maxWriteCostBytes), u.count + count}
}

// flowKey identifies a flow: the writes to one partition whose sizes are between the same powers of 4.
type flowKey struct {
	partition string
	sizeClass int
}

type flow struct {
	key     flowKey
	pending usage
	waiters list.List     // of *Reservation
	turn    *list.Element // in waitingFlows; nil without waiters
}

// Reservation is one write's part of the limit.
type Reservation struct {
	// EarlierBytes is the size of the other writes in progress at the admission.
	EarlierBytes int

	limiter    *Limiter
	flow       *flow
	sizeBytes  int
	admittedAt time.Time
	// position is set while the write waits.
	position *list.Element
	// decided is closed once isAdmitted and hasWaited are final.
	decided               chan struct{}
	isAdmitted, hasWaited bool
}

// Reserve admits a write of sizeBytes to partition, or returns nil. It waits for at most timeout, and
// for at most half of the time until ctx's deadline, which leaves the other half to complete the write.
func (l *Limiter) Reserve(ctx context.Context, partition string, sizeBytes int, timeout time.Duration) *Reservation {
	r := &Reservation{limiter: l, sizeBytes: sizeBytes, decided: make(chan struct{})}
	l.executor.submitTask(func() { l.addWrite(r, flowKey{partition, (bits.Len(uint(sizeBytes)) + 1) / 2}) })
	select {
	case <-r.decided:
	default:
		r.waitForDecision(ctx, timeout)
	}
	if !r.isAdmitted {
		return nil
	}
	return r
}

func (r *Reservation) waitForDecision(ctx context.Context, timeout time.Duration) {
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-r.decided:
		return
	case <-timer.C:
	case <-ctx.Done():
	}
	r.limiter.executor.submitTask(func() { r.limiter.refuseIfWaiting(r) })
	<-r.decided
}

// HasWaited reports whether the write was not admitted immediately.
func (r *Reservation) HasWaited() bool { return r.hasWaited }

// Release ends the write, and must be called once. Only a completed write raises the limit.
func (r *Reservation) Release(isCompleted bool) {
	r.limiter.executor.submitTask(func() { r.limiter.removeWrite(r, isCompleted) })
}

// addWrite admits, queues or refuses r.
func (l *Limiter) addWrite(r *Reservation, key flowKey) {
	l.decayCompletedBytes()
	if l.flows == nil {
		l.flows = map[flowKey]*flow{}
	}
	r.flow = l.flows[key]
	if r.flow == nil {
		r.flow = &flow{key: key}
		l.flows[key] = r.flow
	}
	switch isFirst := r.flow.turn == nil; {
	case !l.isFull() || isFirst && l.isWithinShare(r):
		l.admitWrite(r)
		return
	case isFirst:
		r.flow.turn = l.waitingFlows.PushBack(r.flow)
	case l.MaxWaitingBytes > 0 && l.waitingBytes >= l.MaxWaitingBytes:
		close(r.decided)
		return
	}
	r.hasWaited, r.position = true, r.flow.waiters.PushBack(r)
	l.waitingBytes += r.sizeBytes + waiterOverheadBytes
}

func (l *Limiter) refuseIfWaiting(r *Reservation) {
	if r.position != nil {
		l.dequeueWaiter(r)
		l.deleteIdleFlow(r.flow)
		close(r.decided)
	}
}

func (l *Limiter) removeWrite(r *Reservation, isCompleted bool) {
	l.decayCompletedBytes()
	if isCompleted {
		// Only part of a slower write was completed in the last targetDelay.
		fraction := float64(targetDelay) / float64(max(l.decayedAt.Sub(r.admittedAt), targetDelay))
		l.completedBytes += fraction * float64(r.sizeBytes+writeOverheadBytes)
	}
	l.pending, r.flow.pending = l.pending.addWrites(r.sizeBytes, -1), r.flow.pending.addWrites(r.sizeBytes, -1)
	l.deleteIdleFlow(r.flow)
	for next := l.selectWaiter(r.flow); next != nil; next = l.selectWaiter(r.flow) {
		l.dequeueWaiter(next)
		l.admitWrite(next)
	}
}

// selectWaiter returns the next waiter to admit after a write of released has ended, or nil.
func (l *Limiter) selectWaiter(released *flow) *Reservation {
	if released.turn != nil && l.isWithinShare(released.getFirstWaiter()) {
		return released.getFirstWaiter()
	}
	turn := l.waitingFlows.Front()
	if turn == nil || l.isFull() {
		return nil
	}
	l.waitingFlows.MoveToBack(turn)
	return turn.Value.(*flow).getFirstWaiter()
}

func (f *flow) getFirstWaiter() *Reservation { return f.waiters.Front().Value.(*Reservation) }

func (l *Limiter) decayCompletedBytes() {
	now := time.Now()
	l.completedBytes *= math.Exp(-float64(now.Sub(l.decayedAt)) / float64(targetDelay))
	l.decayedAt = now
}

func (l *Limiter) getLimitBytes() int {
	return min(minLimitBytes+int(l.completedBytes), maxLimitBytes)
}

func (l *Limiter) isFull() bool {
	return l.pending.costBytes >= l.getLimitBytes() || l.pending.count >= l.MaxCount
}

func (l *Limiter) isWithinShare(r *Reservation) bool {
	used := r.flow.pending.addWrites(r.sizeBytes, 1)
	return used.costBytes <= l.getLimitBytes()/len(l.flows) && used.count <= l.MaxCount/len(l.flows) &&
		l.pending.sizeBytes+r.sizeBytes <= maxPendingBytes
}

func (l *Limiter) admitWrite(r *Reservation) {
	r.EarlierBytes, r.admittedAt = l.pending.sizeBytes, l.decayedAt
	l.pending, r.flow.pending = l.pending.addWrites(r.sizeBytes, 1), r.flow.pending.addWrites(r.sizeBytes, 1)
	r.isAdmitted = true
	close(r.decided)
}

func (l *Limiter) dequeueWaiter(r *Reservation) {
	r.flow.waiters.Remove(r.position)
	r.position = nil
	l.waitingBytes -= r.sizeBytes + waiterOverheadBytes
	if r.flow.waiters.Len() == 0 {
		l.waitingFlows.Remove(r.flow.turn)
		r.flow.turn = nil
	}
}

func (l *Limiter) deleteIdleFlow(f *flow) {
	if f.pending.count == 0 && f.turn == nil {
		delete(l.flows, f.key)
	}
}
