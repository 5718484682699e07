package client

import (
	"context"
	"math"
	"time"

	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

const (
	// maxSentWrites leaves a quarter of a node's stream to reads.
	maxSentWrites = multiplex.MaxSentCalls * 3 / 4
	// minWriteLimitTimeout is the wait of a write that may not retry. A healthy group takes a burst within it.
	minWriteLimitTimeout = 500 * time.Millisecond
)

// attemptWithinLimit is attempt, after a call to a partition has passed its throttle, and a write has waited for target's
// write limit. It sends nothing, and sets isRerouted, if its range, route or preferred node changed during that wait.
func (c *call) attemptWithinLimit(ctx context.Context, owner *group, target *node) (result outcome, isRerouted bool) {
	if c.partition == "" {
		return c.attempt(ctx, owner, target), false
	}
	if refusal, isThrottled := c.checkThrottle(target); isThrottled {
		return refusal, false
	}
	if !c.isWrite() {
		result = c.attemptRead(ctx, owner, target)
		c.updateThrottle(target, result)
		return result, false
	}
	reservation := target.writeLimiter.Reserve(ctx, c.partition, c.requestBytes, c.getWriteLimitTimeout())
	if reservation == nil {
		return target.queueFull, false
	}
	// A response's bounds are recorded before its position. A position from after a split of the key is therefore never sent.
	c.updateWriteID()
	if reservation.HasWaited() && (c.entry.route.Load() != c.route || owner.selectNode() != target) || c.selectRange() {
		reservation.Release(false)
		return outcome{}, true
	}
	result = c.attempt(ctx, owner, target)
	reservation.Release(result.err == nil)
	c.updateThrottle(target, result)
	return result, false
}

func (c *call) getWriteLimitTimeout() time.Duration {
	switch {
	case c.disableRetries:
		return minWriteLimitTimeout
	case c.retryTimeout > 0:
		return max(c.retryTimeout-c.getRetryDuration(), minWriteLimitTimeout)
	}
	return math.MaxInt64
}
