package leadership

import (
	"sync"
	"sync/atomic"
	"time"
)

// idleValidity is how long the durations of a stopwatch's last operations describe its device.
const idleValidity = 10 * time.Second

// weightedMean is a mean of durations, each weighted by itself. It is what a request that arrives at a random
// time meets, and depends neither on the number of operations nor on the share that a cache answers.
type weightedMean struct{ sum, sumOfSquares float64 }

func (m *weightedMean) add(duration time.Duration) {
	m.sum += float64(duration)
	m.sumOfSquares += float64(duration) * float64(duration)
}

// take returns the mean, and empties it.
func (m *weightedMean) take() time.Duration {
	mean := time.Duration(m.sumOfSquares / max(m.sum, 1))
	*m = weightedMean{}
	return mean
}

// Stopwatch times the operations of one device, one at a time: an operation that starts while another is being
// timed is not. The zero value is ready to use, and it is safe for concurrent use.
type Stopwatch struct {
	isTiming atomic.Bool

	mutex sync.Mutex
	// startedAt is zero unless an operation is being timed. It includes the operation's allowance.
	startedAt time.Time
	completed weightedMean
	// lastDelays are the latest two results of TakeDelay that had operations, the latest at lastAt.
	lastDelays [2]time.Duration
	lastAt     time.Time
}

// Start begins to time an operation, of which the first allowance does not count, unless another is being
// timed. If it returns true, the caller must call Stop.
func (s *Stopwatch) Start(allowance time.Duration) bool {
	if !s.isTiming.CompareAndSwap(false, true) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedAt = time.Now().Add(allowance)
	return true
}

// Stop ends the operation.
func (s *Stopwatch) Stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// An operation within its allowance still has to replace the earlier results.
	s.completed.add(max(time.Since(s.startedAt), time.Nanosecond))
	s.startedAt = time.Time{}
	s.isTiming.Store(false)
}

// TakeDelay returns the duration of the operations since the previous call, or the age of the one in progress
// if that is more. Without an operation it returns the lesser of its last two results, so that a device which is
// seldom used stays slow, but not after a single slow operation.
func (s *Stopwatch) TakeDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	completed := s.completed.take()
	if completed > 0 {
		s.lastDelays, s.lastAt = [2]time.Duration{s.lastDelays[1], completed}, time.Now()
	} else if time.Since(s.lastAt) < idleValidity {
		completed = min(s.lastDelays[0], s.lastDelays[1])
	}
	if s.startedAt.IsZero() {
		return completed
	}
	return max(completed, time.Since(s.startedAt))
}
