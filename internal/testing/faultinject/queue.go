package faultinject

import (
	"sync"
	"time"
)

// minSleep is the shortest delay that is applied: a sleep overshoots by about this much.
const minSleep = 25 * time.Microsecond

// rateQueue is a FIFO queue in front of a device that serves a fixed number of bytes per second.
// It holds no data and grants no burst after an idle period.
type rateQueue struct {
	mutex sync.Mutex
	// bytesPerSecond is 0 for no limit.
	bytesPerSecond uint64
	// busyUntil is when the device completes the last reservation.
	busyUntil time.Time
	// generation counts the changes of rate; each voids the earlier reservations.
	generation uint64
	// reservedBytes is the sum of all requests.
	reservedBytes int64
}

// reservation is one request's position in a rateQueue. The zero value is complete.
type reservation struct {
	byteCount   int64
	completesAt time.Time
	generation  uint64
}

func (q *rateQueue) setRate(bytesPerSecond uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.bytesPerSecond != bytesPerSecond {
		q.bytesPerSecond, q.busyUntil = bytesPerSecond, time.Time{}
		q.generation++
	}
}

// reserve queues a request that arrives at now.
func (q *rateQueue) reserve(now time.Time, byteCount int64) reservation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservedBytes += byteCount
	if q.bytesPerSecond == 0 {
		return reservation{byteCount, now, q.generation}
	}
	if q.busyUntil.Before(now) {
		q.busyUntil = now
	}
	q.busyUntil = q.busyUntil.Add(time.Duration(float64(byteCount) * float64(time.Second) / float64(q.bytesPerSecond)))
	return reservation{byteCount, q.busyUntil, q.generation}
}

// waitFor blocks until the request is complete. If the rate changes, it is queued again.
func (q *rateQueue) waitFor(request reservation) {
	for !sleepAtMost(pollInterval, request.completesAt) {
		q.mutex.Lock()
		isVoid := q.generation != request.generation
		q.mutex.Unlock()
		if isVoid {
			request = q.reserve(time.Now(), request.byteCount)
		}
	}
}

// sleepAtMost sleeps until deadline or for limit, and reports whether deadline was reached.
func sleepAtMost(limit time.Duration, deadline time.Time) bool {
	if time.Until(deadline) > limit {
		time.Sleep(limit / 2)
		return false
	}
	sleepUntil(deadline)
	return true
}

// isDue reports whether deadline is too near to sleep for.
func isDue(deadline time.Time) bool {
	return time.Until(deadline) < minSleep
}
