package pacing

import (
	"context"
	"math"
	"sync/atomic"
)

// Limiter holds one job to a rate that an operator has chosen, and can change at any time. It admits the
// oldest of its streams first. It is safe for concurrent use.
type Limiter struct {
	bucket         *bucket
	bytesPerSecond atomic.Uint64
}

// NewLimiter returns a limiter without a limit.
func NewLimiter() *Limiter { return &Limiter{bucket: newBucket(math.MaxUint64)} }

// SetRate applies at once, also to the streams that are waiting. 0 removes the limit.
func (l *Limiter) SetRate(bytesPerSecond uint64) {
	if l.bytesPerSecond.Swap(bytesPerSecond) == bytesPerSecond {
		return
	}
	if bytesPerSecond == 0 {
		bytesPerSecond = math.MaxUint64
	}
	l.bucket.setRate(float64(bytesPerSecond))
}

// GetRate returns the limit in bytes per second, or 0 if there is none.
func (l *Limiter) GetRate() uint64 { return l.bytesPerSecond.Load() }

// NewPacer returns the pacer of one file.
func (l *Limiter) NewPacer(work Work) Pacer { return l.bucket.newPacer(work, 0) }

// Counting is a Pacer that also counts the bytes that it has admitted.
type Counting struct {
	Pacer
	AdmittedBytes *atomic.Uint64
}

// Wait implements Pacer.
func (c Counting) Wait(ctx context.Context, byteCount int) error {
	err := c.Pacer.Wait(ctx, byteCount)
	if err == nil {
		c.AdmittedBytes.Add(uint64(byteCount))
	}
	return err
}
