package multiplex

import (
	"context"
	"time"
)

// A client echoes no time that is older than maxEchoAge, in which its clock could drift from the node's.
const maxEchoAge = time.Second

// echoClock is the client's half of the measurement of a round trip. Its owner provides the locking.
type echoClock struct {
	// sentAtUs is that of the first message since the latest echo, or 0. A stall delays that one most.
	sentAtUs   uint64
	receivedAt time.Time
}

func (c *echoClock) observeResults(sentAtUs uint64, now time.Time) {
	if c.sentAtUs == 0 || now.Sub(c.receivedAt) > maxEchoAge {
		c.sentAtUs, c.receivedAt = sentAtUs, now
	}
}

// takeEcho returns the value of CallBatch.EchoedSentAtUs.
func (c *echoClock) takeEcho(now time.Time) uint64 {
	sentAtUs, age := c.sentAtUs, now.Sub(c.receivedAt)
	if c.sentAtUs = 0; sentAtUs == 0 || age > maxEchoAge {
		return 0
	}
	return sentAtUs + uint64(age.Microseconds())
}

func (s *serverStream) getClockUs() uint64 { return uint64(time.Since(s.startedAt).Microseconds()) }

// newCallContext returns the context for the calls of a message. One without a valid echo keeps the previous round trip.
func (s *serverStream) newCallContext(echoedSentAtUs uint64) context.Context {
	if nowUs := s.getClockUs(); echoedSentAtUs != 0 && echoedSentAtUs <= nowUs {
		s.roundTrip = time.Duration(nowUs-echoedSentAtUs) * time.Microsecond
	}
	return context.WithValue(s.stream.Context(), roundTripKey{}, s.roundTrip)
}

type roundTripKey struct{}

// IsMultiplexed reports whether ctx is that of a call that a Server has passed to its handler.
func IsMultiplexed(ctx context.Context) bool { return ctx.Value(roundTripKey{}) != nil }

// GetRoundTrip returns the time that the messages of the call with ctx spend between the node and its client, or 0 if that
// is unknown. The client chooses the value.
func GetRoundTrip(ctx context.Context) time.Duration {
	roundTrip, _ := ctx.Value(roundTripKey{}).(time.Duration)
	return roundTrip
}
