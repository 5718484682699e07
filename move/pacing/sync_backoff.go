package pacing

import (
	"cmp"
	"sync"
	"time"
)

const (
	// A sync is slow if it takes over slowSyncFactor times the median and slowSyncMargin.
	slowSyncFactor, slowSyncMargin = 3, 2 * time.Millisecond
	// Each sync moves the estimate of the median by 1/medianStepDivisor of it.
	medianStepDivisor = 128
	// A backoff lasts backoffFactor times as long as the two slow syncs that start it.
	backoffFactor = 10
	// Slow syncs may have another cause, so backoffs take at most 1/backoffShareDivisor of the time, after a burst of
	// maxBackoffBurst.
	backoffShareDivisor, maxBackoffBurst = 32, 2 * time.Second
)

// syncBackoff decides when a node stops its bulk writes because the syncs of its log have become slow. A disk can lose
// most of its throughput for a second without warning. The group's limit needs that long to react, and the requests of
// one second set the p99 of 100. It is safe for concurrent use, and reads no clock.
type syncBackoff struct {
	mutex            sync.Mutex
	median, previous time.Duration
	// endsAt is the end of the latest backoff. All backoffs so far are within their share of the time at repaidAt.
	endsAt, repaidAt time.Time
}

// recordSync takes a sync that ended at now. It returns the end of the backoff, and whether this sync has extended it.
func (s *syncBackoff) recordSync(now time.Time, duration time.Duration) (endsAt time.Time, isExtended bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, median := s.previous, cmp.Or(s.median, duration)
	if s.previous, s.median = duration, median-median/medianStepDivisor; duration > median {
		s.median = median + median/medianStepDivisor + 1
	}
	if min(previous, duration) <= slowSyncFactor*median+slowSyncMargin {
		return s.endsAt, false
	}
	remaining, debt := max(s.endsAt.Sub(now), 0), max(s.repaidAt.Sub(now), 0)
	extension := min(backoffFactor*(previous+duration)-remaining, maxBackoffBurst-debt/backoffShareDivisor)
	if extension <= 0 {
		return s.endsAt, false
	}
	s.endsAt, s.repaidAt = now.Add(remaining+extension), now.Add(debt+backoffShareDivisor*extension)
	return s.endsAt, true
}

// RecordLogSync takes the duration of a sync of the consensus log that has just ended. While the group serves
// requests, consecutive slow syncs pause this node's bulk writes.
func (b *Budget) RecordLogSync(duration time.Duration) {
	endsAt, isExtended := b.syncBackoff.recordSync(time.Now(), duration)
	if isExtended && b.GetReport().GroupBytesPerSecond > 0 {
		b.writes.bucket.pauseUntil(endsAt)
	}
}
