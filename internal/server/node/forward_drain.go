package node

import (
	"sync"
	"time"
)

const (
	// forwardDrainTimeout bounds the wait for the forwarded calls in progress when the node stops or reopens.
	forwardDrainTimeout = 2 * time.Second
	// responseFlushDelay lets gRPC write a response, which it does only after the handler has returned.
	responseFlushDelay = 100 * time.Millisecond
)

// forwardedCalls tracks the calls that the router forwards. Another node applies them, so closing their connections
// would leave their callers without the outcome.
type forwardedCalls struct {
	mutex      sync.Mutex
	isDraining bool
	hasStarted bool
	inProgress sync.WaitGroup
}

// tryBegin reports false once the drain has begun. Otherwise the caller must call inProgress.Done.
func (f *forwardedCalls) tryBegin() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isDraining {
		f.hasStarted = true
		f.inProgress.Add(1)
	}
	return !f.isDraining
}

// drainCalls refuses new calls, and returns once the others are answered or after forwardDrainTimeout.
func (f *forwardedCalls) drainCalls() {
	f.mutex.Lock()
	f.isDraining = true
	hasStarted := f.hasStarted
	f.mutex.Unlock()
	if !hasStarted {
		return
	}
	drained := make(chan struct{})
	go func() { f.inProgress.Wait(); close(drained) }()
	select {
	case <-drained:
		time.Sleep(responseFlushDelay)
	case <-time.After(forwardDrainTimeout):
	}
}
