package replica

import (
	"sync"
	"time"
)

const (
	// These bound the limit on the writes between admission and apply.
	minPendingWriteBytes, maxPendingWriteBytes = 4 << 20, 128 << 20
	// A write that takes over targetWriteDelay lowers the limit for writeLimitLifetime.
	targetWriteDelay   = 500 * time.Millisecond
	writeLimitLifetime = 5 * time.Second
)

// writeBudget bounds the writes in progress to what the group completes in targetWriteDelay. With a fixed
// limit, a group that is slightly too slow would apply every write after its client's deadline.
type writeBudget struct {
	mutex        sync.Mutex
	pendingBytes int64
	// limitBytes replaces maxPendingWriteBytes until limitedUntil.
	limitBytes   int64
	limitedUntil time.Time
}

// reserveBytes returns a nil release, and the bytes in progress, if it refuses the write.
func (b *writeBudget) reserveBytes(sizeBytes int64) (release func(), earlierBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	admittedAt, earlierBytes, queuedBytes := time.Now(), b.pendingBytes, b.pendingBytes+sizeBytes
	// Below half of the limit, a write of any size is admitted.
	if admittedAt.Before(b.limitedUntil) && queuedBytes > b.limitBytes && earlierBytes > b.limitBytes/2 {
		b.limitedUntil = admittedAt.Add(writeLimitLifetime)
		return nil, earlierBytes
	}
	if queuedBytes > maxPendingWriteBytes {
		return nil, earlierBytes
	}
	b.pendingBytes = queuedBytes
	return func() { b.releaseBytes(sizeBytes, queuedBytes, time.Since(admittedAt)) }, earlierBytes
}

// releaseBytes ends a write. The group completed queuedBytes, which include it, within delay.
func (b *writeBudget) releaseBytes(sizeBytes, queuedBytes int64, delay time.Duration) {
	capacityBytes := int64(min(float64(queuedBytes)*float64(targetWriteDelay)/float64(max(delay, 1)), maxPendingWriteBytes))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pendingBytes -= sizeBytes
	if delay > targetWriteDelay {
		b.limitBytes, b.limitedUntil = minPendingWriteBytes, time.Now().Add(writeLimitLifetime)
	}
	b.limitBytes = max(b.limitBytes, capacityBytes)
}
