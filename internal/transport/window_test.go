package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestWindowGrowsWithRoundTripAndRate(t *testing.T) {
	for _, test := range []struct {
		roundTrip      time.Duration
		bytesPerSecond float64
		expected       int32
	}{
		{0, 1e9, 256 << 10},
		{2 * time.Millisecond, 250e6, 256 << 10},
		{20 * time.Millisecond, 80e6, 512 << 10},
		{20 * time.Millisecond, 400e6, 2 << 20},
		{time.Second, 80e6, 8 << 20},
	} {
		if actual := getBulkWindow(test.roundTrip, test.bytesPerSecond); actual != test.expected {
			t.Errorf("the window for %+v is %d bytes", test, actual)
		}
	}
}

func TestAverageRoundTripIgnoresDialAndStall(t *testing.T) {
	var average time.Duration
	for _, measuredMs := range []time.Duration{300, 20, 20, 20, 900, 20} {
		average = averageRoundTrip(average, measuredMs*time.Millisecond)
	}
	if average < 20*time.Millisecond || average > 35*time.Millisecond {
		t.Errorf("the average is %v; expected 20 to 35 ms", average)
	}
}

// delayedPeer serves empty files in memory, and answers each round trip measurement after 20 ms.
type delayedPeer struct {
	pool                        *Pool
	dialCount, measurementCount atomic.Int64
}

func startDelayedPeer(t *testing.T) *delayedPeer {
	peer, listener, config := &delayedPeer{}, bufconn.Listen(1<<20), testConfig
	server := NewServer(config, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		peer.measurementCount.Add(1)
		time.Sleep(20 * time.Millisecond)
		return handler(ctx, request)
	}))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	RegisterFileSource(server, func(context.Context, *clusterpb.ReadFileRequest, func([]byte) error) error { return nil })
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
		peer.dialCount.Add(1)
		return listener.DialContext(ctx)
	}
	peer.pool = newTestPool(t, config)
	return peer
}

func (p *delayedPeer) downloadFile(t *testing.T, priority clusterpb.Priority, bytesPerSecond float64) {
	reader, err := p.pool.OpenFile(t.Context(), newTestAddress("in-memory:1"), &clusterpb.ReadFileRequest{Priority: priority}, bytesPerSecond)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if _, err := io.ReadAll(reader); err != nil {
		t.Fatal(err)
	}
}

func TestRoundTripIsMeasuredOncePerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := startDelayedPeer(t)
		for range 25 {
			peer.downloadFile(t, clusterpb.Priority_PRIORITY_MOVE_CHANGES, 60e6)
			time.Sleep(100 * time.Millisecond)
		}
		if count := peer.measurementCount.Load(); count != 3 {
			t.Errorf("25 files in 2.5 s caused %d measurements, expected 3", count)
		}
	})
}

func TestCutoverFileDoesNotDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := startDelayedPeer(t)
		for range bulkConnectionCount {
			peer.downloadFile(t, clusterpb.Priority_PRIORITY_MOVE_CHANGES, 60e6)
		}
		peer.dialCount.Store(0)
		peer.downloadFile(t, clusterpb.Priority_PRIORITY_CUTOVER, 256<<20)
		if count := peer.dialCount.Load(); count != 0 {
			t.Errorf("the cutover's file caused %d dials, expected none", count)
		}
	})
}
