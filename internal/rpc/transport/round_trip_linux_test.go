package transport

import (
	"net"
	"testing"
)

func TestClientRoundTripIsThatOfTheNearestBusyConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	pipe, _ := net.Pipe()
	limiter, remote, local := &ConnectionLimiter{}, &limitedConnection{Conn: socket}, &limitedConnection{Conn: pipe}
	remote.moveToLocked(&limiter.clients)
	local.moveToLocked(&limiter.clients)
	for _, step := range []struct {
		remoteBytes, localBytes int64
		hasRoundTrip            bool
	}{{1000, 10, true}, {0, 0, false}, {1000, 500, false}, {1000, 0, true}} {
		remote.movedBytes.Add(step.remoteBytes)
		local.movedBytes.Add(step.localBytes)
		roundTrip, isMeasured := limiter.MeasureClientRoundTrip()
		if roundTrip > 0 != step.hasRoundTrip || isMeasured != (step.remoteBytes > 0) {
			t.Errorf("after %+v, the round trip is %v and isMeasured is %v", step, roundTrip, isMeasured)
		}
	}
}
