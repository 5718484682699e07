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
	// throttleTimeConstant. It ends once the node has refused nothing for that long.
	sentFactor, freeAttemptCount = 1.5, 32
	throttleTimeConstant         = 250 * time.Millisecond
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

// attemptCounts decays with throttleTimeConstant. It is the value at decayedAt, and counts an attempt when that ends.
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
	if now.Sub(t.refusedAt) > throttleTimeConstant {
		c.entry.throttle.CompareAndSwap(t, nil)
		return outcome{}, false
	}
	counts := t.getCountsLocked(c.getThrottleKey(), now)
	if rand.Float64()*counts.total <= sentFactor*counts.accepted+freeAttemptCount {
		return outcome{}, false
	}
	counts.total++
	return t.refusal, true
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
	counts := t.getCountsLocked(c.getThrottleKey(), now)
	if counts.total++; isOverloaded {
		t.refusal, t.refusedAt = outcome{err: result.err, refusal: result.refusal}, now
	} else {
		counts.accepted++
	}
}
