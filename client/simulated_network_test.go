package client

import (
	"context"
	"net"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
)

// The client takes a node for stalled after 100 ms, which a mock node on a loaded machine can exceed. So the tests of
// mock nodes use a virtual clock, and therefore connections in memory.

// The virtual clock starts in 2000, and times since processStartedAt must be positive.
func init() { processStartedAt = time.Date(1999, time.January, 1, 0, 0, 0, 0, time.UTC) }

// runSimulated runs test with a virtual clock.
func runSimulated(t *testing.T, test func(*testing.T)) {
	// Go 1.26 runs an expired timer on the goroutine that uses it, with one race context for the whole bubble. Two
	// threads that do so at once crash the race detector.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The clock stops with the test, so sleeping goroutines end first.
		test(t)
	})
}

func runSimulatedSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { runSimulated(t, test) })
}

var (
	memoryListeners sync.Map // port -> *bufconn.Listener
	lastMemoryPort  atomic.Int64
)

type memoryListener struct {
	*bufconn.Listener
	port int
}

func (l memoryListener) Addr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: l.port}
}

// listenInMemory returns a listener that only dialInMemory reaches.
func listenInMemory(t testing.TB) net.Listener {
	listener := memoryListener{bufconn.Listen(64 << 10), int(lastMemoryPort.Add(1))}
	memoryListeners.Store(strconv.Itoa(listener.port), listener.Listener)
	t.Cleanup(func() {
		memoryListeners.Delete(strconv.Itoa(listener.port))
		_ = listener.Close()
	})
	return listener
}

func dialInMemory(ctx context.Context, address string) (net.Conn, error) {
	_, port, _ := net.SplitHostPort(address)
	if listener, exists := memoryListeners.Load(port); exists {
		return listener.(*bufconn.Listener).DialContext(ctx)
	}
	return nil, syscall.ECONNREFUSED
}

// delayCall makes a call take time, because the client orders lookups and calls by the clock.
func delayCall(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	time.Sleep(time.Microsecond)
	return invoke(ctx, method, request, response, connection, options...)
}
