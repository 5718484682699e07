package client

import (
	"sync/atomic"
	"time"
)

// answerTimes holds when any node first and last answered a client: a call, a lookup or a probe. The retry timeout
// and the unreachable timeout count from these. Both are times since processStartedAt, and 0 before the first answer.
type answerTimes struct {
	first, latest atomic.Int64
}

func (a *answerTimes) recordAnswer() {
	if now := int64(time.Since(processStartedAt)); a.latest.Swap(now) == 0 {
		a.first.Store(now)
	}
}

func (a *answerTimes) getFirst() time.Time {
	return processStartedAt.Add(time.Duration(a.first.Load()))
}

func (a *answerTimes) getLatest() time.Time {
	return processStartedAt.Add(time.Duration(a.latest.Load()))
}

// getRetryDuration returns the time that counts against the call's retry timeout. It omits what a new client needed to
// reach its first node, which is 5 s while a name server is down.
func (c *call) getRetryDuration() time.Duration {
	return min(time.Since(c.startedAt), time.Since(c.client.settings.answers.getFirst()))
}

func (c *call) hasRetryTimeoutExpired() bool {
	return c.retryTimeout > 0 && c.getRetryDuration() >= c.retryTimeout
}

// isClusterSilent reports whether no node has answered the client since the call began.
func (c *call) isClusterSilent() bool {
	return c.client.settings.answers.getLatest().Before(c.startedAt)
}

// hasUnreachableTimeoutExpired reports whether timeout is set, has been waited for, and has passed without an answer.
func (c *Client) hasUnreachableTimeoutExpired(timeout, waited time.Duration) bool {
	return timeout > 0 && waited >= timeout && time.Since(c.settings.answers.getLatest()) >= timeout
}
