package transport

import (
	"hash/crc32"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

// partitionCounterCount bounds the counters of forwarded bytes. Partitions whose names collide share one.
const partitionCounterCount = 1024

// callLimits is what one set of callers may hold.
type callLimits struct {
	// The budgets are separate, so stalled writes cannot block reads, unreceived responses cannot block writes, and
	// calls that wait for another group cannot block those of this node's group.
	requests, responses, forwarded byteBudget
	// forwardedBytes is the use of forwarded by each partition, indexed by a hash of its name.
	forwardedBytes [partitionCounterCount]atomic.Int64
	// clientStreams counts the calls in which the client can send more than one message, and serverStreams the other
	// streaming calls. A stream can last for ever, so it holds no reservation between two messages.
	clientStreams, serverStreams streamLimit
}

// streamLimit bounds the number of open streams of one kind.
type streamLimit struct {
	count    atomic.Int64
	maxCount int64
	refusal  error
}

// newCallLimits returns one of shareCount equal shares of budget.
func newCallLimits(budget *resources.Budget, shareCount int64) *callLimits {
	newLimit := func(limit int64, subject string) (int64, error) {
		return limit, bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"the node is near its limit of %d %s (%v)", limit, subject, budget)
	}
	const shareText = ", of which one connection may hold half"
	l := &callLimits{}
	l.requests.limitBytes, l.requests.refusal = newLimit(budget.RequestBytes/shareCount,
		"bytes of requests in progress"+shareText)
	l.responses.limitBytes, l.responses.refusal = newLimit(budget.ResponseBytes/shareCount,
		"bytes of responses that clients have not received"+shareText)
	l.forwarded.limitBytes, l.forwarded.refusal = newLimit(budget.ForwardedBytes/shareCount,
		"bytes of requests that it forwards, of which one partition may hold half")
	l.clientStreams.maxCount, l.clientStreams.refusal = newLimit(int64(budget.StreamCount)/shareCount,
		"streams; use unary calls")
	// A client with gRPC's health checking keeps one on each connection. They have no buffers.
	l.serverStreams.maxCount, l.serverStreams.refusal = newLimit(int64(budget.ClientConnectionCount),
		"health watches")
	return l
}

func (l *callLimits) getForwardedCounter(partition string) *atomic.Int64 {
	return &l.forwardedBytes[crc32.ChecksumIEEE([]byte(partition))%partitionCounterCount]
}
