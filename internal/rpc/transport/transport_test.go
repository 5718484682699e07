package transport

import (
	"bytes"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

var testConfig = Config{ClusterID: "tëst", Address: newTestAddress("own:1")}

// newTestAddress names the node that every test server is, unless the test configures another.
func newTestAddress(hostPort string) clusterpb.PeerAddress {
	return clusterpb.NewPeerAddress(2, 7, hostPort)
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startServer(t testing.TB, register func(*grpc.Server)) (address clusterpb.PeerAddress) {
	return startConfiguredServer(t, testConfig, register)
}

func startConfiguredServer(t testing.TB, config Config, register func(*grpc.Server)) (address clusterpb.PeerAddress) {
	listener := listenOnLoopback(t)
	config.Address = newTestAddress(listener.Addr().String())
	server := NewServer(config)
	register(server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return newTestAddress(listener.Addr().String())
}

// startFailingServer closes every connection that it accepts.
func startFailingServer(t testing.TB) (address clusterpb.PeerAddress) {
	listener := listenOnLoopback(t)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_ = connection.Close()
		}
	}()
	return newTestAddress(listener.Addr().String())
}

func newTestPool(t testing.TB, config Config) *Pool {
	config.Address = clusterpb.NewPeerAddress(1, 1, "caller:1")
	pool := NewPool(config)
	t.Cleanup(pool.Close)
	return pool
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(time.Minute):
		t.Fatal("timed out waiting on a channel")
		panic("unreachable")
	}
}

func TestPoolSeparatesClasses(t *testing.T) {
	pool, address := newTestPool(t, testConfig), startFailingServer(t)
	connections := map[*grpc.ClientConn]bool{}
	for range 3 {
		for _, key := range []connectionKey{
			{address: address, class: ClassRaft}, {address: address, class: ClassControl},
			{address: address, class: classRaftAppend},
		} {
			connection, err := pool.getConnection(key)
			if err != nil {
				t.Fatal(err)
			}
			connections[connection] = true
		}
	}
	if len(connections) != 3 {
		t.Errorf("the pool has %d connections; expected 3", len(connections))
	}
	pool.Close()
	if _, err := pool.Get(address, ClassRaft); !errors.Is(err, ErrClosed) {
		t.Errorf("Get after Close: %v; expected ErrClosed", err)
	}
}

func TestCodecRoundTripsAtPoolBoundaries(t *testing.T) {
	for exponent := 3; exponent <= maxPoolExponent+1; exponent++ {
		for size := 1<<exponent - 6; size <= 1<<exponent+1; size++ {
			expected := bytes.Repeat([]byte{byte(size)}, size)
			encoded, err := codec{}.Marshal(&clusterpb.File{InlineData: expected})
			if err != nil {
				t.Fatal(err)
			}
			var decoded clusterpb.File
			if err := (codec{}).Unmarshal(encoded, &decoded); err != nil || !bytes.Equal(decoded.InlineData, expected) {
				t.Fatalf("size %d: decoded %d bytes, error %v", size, len(decoded.InlineData), err)
			}
			encoded.Free()
		}
	}
}

// BenchmarkSmallCall makes one call at a time, so that no two share a TLS record.
func BenchmarkSmallCall(b *testing.B) {
	for name, config := range map[string]Config{"plaintext": testConfig, "tls": newTLSConfig(b)} {
		b.Run(name, func(b *testing.B) {
			address := startConfiguredServer(b, config,
				func(server *grpc.Server) { grpc_health_v1.RegisterHealthServer(server, health.NewServer()) })
			connection, err := newTestPool(b, config).Get(address, ClassControl)
			startSeconds := getCPUSeconds()
			for b.Loop() {
				if err == nil {
					_, err = grpc_health_v1.NewHealthClient(connection).Check(b.Context(),
						&grpc_health_v1.HealthCheckRequest{})
				}
			}
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric((getCPUSeconds()-startSeconds)*1e6/float64(b.N), "cpu-µs/op")
		})
	}
}

func getCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}
