package multiplex

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

type streamWithContext struct{ bulkmoverpb.KV_MultiplexServer }

func (streamWithContext) Context() context.Context { return context.Background() }

func TestRoundTripOmitsTheTimeUntilTheClientsNextMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, client := &serverStream{stream: streamWithContext{}, startedAt: time.Now()}, &echoClock{}
		expectRoundTrip := func(description string, echoedSentAtUs uint64, expected time.Duration) {
			t.Helper()
			if actual := GetRoundTrip(node.newCallContext(echoedSentAtUs)); actual != expected {
				t.Errorf("%s: the round trip is %v; expected %v", description, actual, expected)
			}
		}
		exchange := func(delay, idleTime time.Duration) uint64 {
			sentAtUs := node.getClockUs()
			time.Sleep(delay)
			client.observeResults(sentAtUs, time.Now())
			time.Sleep(idleTime)
			defer time.Sleep(delay)
			return client.takeEcho(time.Now())
		}
		time.Sleep(time.Second)
		expectRoundTrip("no results yet", client.takeEcho(time.Now()), 0)
		expectRoundTrip("an idle time of 40 ms", exchange(2*time.Millisecond, 40*time.Millisecond), 4*time.Millisecond)
		expectRoundTrip("a second message", client.takeEcho(time.Now()), 4*time.Millisecond)
		expectRoundTrip("an old result", exchange(9*time.Millisecond, 2*maxEchoAge), 4*time.Millisecond)
		expectRoundTrip("an echo from the future", math.MaxUint64, 4*time.Millisecond)
		expectRoundTrip("a faster network", exchange(time.Millisecond, 0), 2*time.Millisecond)
	})
}

type delayedStream struct {
	bulkmoverpb.KV_MultiplexServer
	delay time.Duration
}

func (s delayedStream) Send(batch *bulkmoverpb.ResultBatch) error {
	time.Sleep(s.delay)
	return s.KV_MultiplexServer.Send(batch)
}

// An echo can be too old on a busy machine, so the calls continue until one has it.
func TestHandlerGetsTheRoundTripOfItsStream(t *testing.T) {
	const delay = 5 * time.Millisecond
	roundTrips := make(chan time.Duration, 1)
	server := newTestServer(t, func(ctx context.Context, _ Method, _ []byte) (proto.Message, error) {
		roundTrips <- GetRoundTrip(ctx)
		return &bulkmoverpb.GetResponse{}, nil
	})
	client := openClient(t, func(stream bulkmoverpb.KV_MultiplexServer) error { return server.Serve(delayedStream{stream, delay}) })
	var roundTrip time.Duration
	waitUntil(t, "a call has a round trip", func() bool {
		_, err := invokeWithValue(t.Context(), client, methodGet, nil)
		requireNoError(t, err)
		roundTrip = <-roundTrips
		return roundTrip != 0
	})
	if roundTrip < delay {
		t.Errorf("the round trip is %v; expected at least the delay of %v", roundTrip, delay)
	}
}
