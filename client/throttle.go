package client

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// A throttle sends sentFactor times as many attempts as the node accepts, and freeAttemptCount more, in
	// throttleTimeConstant. That number grows with the time since the node's latest refusal.
	sentFactor, freeAttemptCount = 1.5, 32
	throttleTimeConstant         = 250 * time.Millisecond
	// throttleTimeout outlasts the backoff, after which the refused calls would otherwise all be sent at once.
	throttleTimeout = 2 * maxOverloadWriteBackoff
)

// throttle refuses in the client most of the attempts that an overloaded node would refuse, because that costs the node
// CPU time and bandwidth which its other partitions need. It applies to one partition at one node.
type throttle struct {
	node *node

	mutex sync.Mutex
	// refusal is the node's latest, which arrived at refusedAt.
	refusal   outcome
	refusedAt time.Time
	flows     map[throttleKey]*attemptCounts
}

// throttleKey separates the calls that a node limits separately: by method, and writes by the power of 4 of their size.
type throttleKey struct {
	method    string
	sizeClass int
}

// attemptCounts decays with throttleTimeConstant. It is the value at decayedAt. total counts an attempt at its start.
type attemptCounts struct {
	total, accepted float64
	decayedAt       time.Time
}

func (t *throttle) getCountsLocked(key throttleKey, now time.Time) *attemptCounts {
	counts := t.flows[key]
	if counts == nil {
		counts = &attemptCounts{decayedAt: now}
		t.flows[key] = counts
	}
	if elapsed := now.Sub(counts.decayedAt); elapsed >= time.Millisecond {
		decay := math.Exp(-float64(elapsed) / float64(throttleTimeConstant))
		*counts = attemptCounts{counts.total * decay, counts.accepted * decay, now}
	}
	return counts
}

func (c *call) getThrottleKey() throttleKey {
	if c.isWrite() {
		return throttleKey{c.method, (bits.Len(uint(c.requestBytes)) + 1) / 2}
	}
	return throttleKey{method: c.method}
}

// checkThrottle returns the refusal of an attempt that must not be sent to target.
func (c *call) checkThrottle(target *node) (_ outcome, isThrottled bool) {
	t := c.entry.throttle.Load()
	if t == nil || t.node != target {
		return outcome{}, false
	}
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.refusedAt) > throttleTimeout {
		c.entry.throttle.CompareAndSwap(t, nil)
		return outcome{}, false
	}
	counts := t.getCountsLocked(c.getThrottleKey(), now)
	counts.total++
	growth := math.Exp(float64(now.Sub(t.refusedAt)) / float64(throttleTimeConstant))
	return t.refusal, rand.Float64()*counts.total > growth*(sentFactor*counts.accepted+freeAttemptCount)
}

// updateThrottle counts an attempt that was sent to target.
func (c *call) updateThrottle(target *node, result outcome) {
	isOverloaded := result.isAnswered && result.refusal.GetReason() == bulkmoverpb.Refusal_REASON_OVERLOADED
	t := c.entry.throttle.Load()
	if t == nil || t.node != target {
		if !isOverloaded {
			return
		}
		t = &throttle{node: target, flows: map[throttleKey]*attemptCounts{}}
		defer c.entry.throttle.Store(t)
	}
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isOverloaded {
		t.refusal, t.refusedAt = outcome{err: result.err, refusal: result.refusal}, now
	} else {
		t.getCountsLocked(c.getThrottleKey(), now).accepted++
	}
}
