// Package notify has the waiting primitives that goroutines of a node share.
package notify

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Signal wakes every goroutine that waits for a change. The zero value is ready to use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next Broadcast closes.
func (s *Signal) GetChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Broadcast announces a change, which must already be visible.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// WaitUntil evaluates condition now and after each Broadcast, until it holds or ctx ends.
func (s *Signal) WaitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		changed := s.GetChannel()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Latch replaces a channel that is closed once, if very many goroutines select on it. A select locks
// its channels, and a contended channel lock blocks whole threads (journal/request-path.md).
type Latch [64]chan struct{}

// NewLatch returns a latch that is not closed.
func NewLatch() *Latch {
	latch := &Latch{}
	for index := range latch {
		latch[index] = make(chan struct{})
	}
	return latch
}

// GetChannel returns a channel that Close closes.
func (l *Latch) GetChannel() <-chan struct{} { return l[rand.IntN(len(l))] }

// Close may be called once.
func (l *Latch) Close() {
	for _, channel := range l {
		close(channel)
	}
}

// Wake makes a receive on channel, which must have capacity 1, succeed. It never blocks.
func Wake(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Sleep waits for duration, or returns ctx's error if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	return WaitForWakeup(ctx, nil, duration)
}

// WaitForWakeup waits until a receive on wakeup succeeds, timeout passes or ctx ends. It returns ctx's error.
func WaitForWakeup(ctx context.Context, wakeup <-chan struct{}, timeout time.Duration) error {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wakeup:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// RunPeriodically calls step now and then interval after each return, until it fails or ctx ends. It slows as
// WaitForNextPoll does.
func RunPeriodically(ctx context.Context, interval time.Duration, step func() error) error {
	for {
		if err := step(); err != nil {
			return err
		}
		if err := WaitForNextPoll(ctx, nil, interval); err != nil {
			return err
		}
	}
}
