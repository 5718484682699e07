package transport

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

// Exactly admittedCallCount large messages fit in three quarters of testLimitBytes.
const (
	largeValueBytes   = 1 << 20
	testLimitBytes    = 6 * largeValueBytes
	admittedCallCount = 4
	offeredCallCount  = 32
	testWindowBytes   = 64 << 10
)

// blockingKVServer holds each Put that has a value until resume is closed, and answers each Get with a large value.
type blockingKVServer struct {
	bulkmoverpb.UnimplementedKVServer
	resume   chan struct{}
	putCount atomic.Int64
	// receivedBytes counts what the client has read from its connection.
	receivedBytes atomic.Int64
}

type countingConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConnection) Read(output []byte) (int, error) {
	byteCount, err := c.Conn.Read(output)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func (s *blockingKVServer) Put(_ context.Context, request *bulkmoverpb.PutRequest) (*bulkmoverpb.WriteResponse, error) {
	if len(request.Value) > 0 {
		s.putCount.Add(1)
		<-s.resume
	}
	return &bulkmoverpb.WriteResponse{}, nil
}

func (*blockingKVServer) Get(ctx context.Context, _ *bulkmoverpb.GetRequest) (*bulkmoverpb.GetResponse, error) {
	return &bulkmoverpb.GetResponse{Value: make([]byte, largeValueBytes)}, ReserveResponse(ctx, largeValueBytes)
}

func startLimitedServer(t *testing.T) (service *blockingKVServer, limiter *CallLimiter, connection *grpc.ClientConn) {
	service = &blockingKVServer{resume: make(chan struct{})}
	address := startServer(t, func(server *grpc.Server) {
		limiter = NewCallLimiter(server, &resources.Budget{RequestBytes: testLimitBytes, ResponseBytes: testLimitBytes})
		bulkmoverpb.RegisterKVServer(limiter, service)
	})
	connection, err := grpc.NewClient(address.GetHostPort(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(testWindowBytes), grpc.WithContextDialer(func(ctx context.Context, target string) (net.Conn, error) {
			dialed, err := new(net.Dialer).DialContext(ctx, "tcp", target)
			return countingConnection{dialed, &service.receivedBytes}, err
		}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return service, limiter, connection
}

// waitUntilReleased calls beforeCheck until limiter has no reservation.
func waitUntilReleased(t *testing.T, limiter *CallLimiter, beforeCheck func()) {
	t.Helper()
	for startedAt := time.Now(); ; time.Sleep(time.Millisecond) {
		beforeCheck()
		requestBytes, responseBytes := limiter.GetUsedBytes()
		if requestBytes == 0 && responseBytes == 0 {
			return
		}
		if time.Since(startedAt) > 30*time.Second {
			t.Fatalf("%d bytes of requests and %d of responses stay reserved", requestBytes, responseBytes)
		}
	}
}

func requireReason(t *testing.T, err error, expected bulkmoverpb.Refusal_Reason) {
	t.Helper()
	if bulkmoverpb.GetRefusal(err).GetReason() != expected {
		t.Fatalf("error = %v; expected %v", err, expected)
	}
}

func TestRequestsOverTheLimitAreRefused(t *testing.T) {
	service, limiter, connection := startLimitedServer(t)
	client, results := bulkmoverpb.NewKVClient(connection), make(chan error, offeredCallCount)
	for range offeredCallCount {
		go func() {
			_, err := client.Put(t.Context(), &bulkmoverpb.PutRequest{Value: make([]byte, largeValueBytes)})
			results <- err
		}()
	}
	for range offeredCallCount - admittedCallCount {
		requireReason(t, receiveValue(t, results), bulkmoverpb.Refusal_REASON_OVERLOADED)
	}
	if _, err := client.Get(t.Context(), &bulkmoverpb.GetRequest{}); err != nil {
		t.Errorf("a small request beside the large ones: %v", err)
	}
	close(service.resume)
	for range admittedCallCount {
		if err := receiveValue(t, results); err != nil {
			t.Error(err)
		}
	}
	if count := service.putCount.Load(); count != admittedCallCount {
		t.Errorf("%d requests reached the handler; expected %d", count, admittedCallCount)
	}
	waitUntilReleased(t, limiter, func() {})
}

func TestUnreceivedResponsesCountAgainstTheLimit(t *testing.T) {
	for _, ending := range []string{"receive", "cancel", "disconnect"} {
		t.Run(ending, func(t *testing.T) {
			service, limiter, connection := startLimitedServer(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var streams []grpc.ClientStream
			for range admittedCallCount {
				stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, bulkmoverpb.KV_Get_FullMethodName)
				if err == nil {
					err = stream.SendMsg(&bulkmoverpb.GetRequest{})
				}
				if err == nil {
					_, err = stream.Header()
				}
				if err != nil {
					t.Fatal(err)
				}
				streams = append(streams, stream)
			}
			client := bulkmoverpb.NewKVClient(connection)
			_, err := client.Get(ctx, &bulkmoverpb.GetRequest{})
			requireReason(t, err, bulkmoverpb.Refusal_REASON_OVERLOADED)
			if _, err := client.Put(ctx, &bulkmoverpb.PutRequest{}); err != nil {
				t.Errorf("a write beside the unreceived responses: %v", err)
			}
			beforeCheck := func() {}
			switch ending {
			case "receive":
				for _, stream := range streams {
					var response bulkmoverpb.GetResponse
					if err := stream.RecvMsg(&response); err != nil || len(response.Value) != largeValueBytes {
						t.Errorf("received %d bytes, error %v; expected %d bytes",
							len(response.Value), err, largeValueBytes)
					}
				}
			case "cancel":
				// gRPC leaves a response that crosses its cancellation to the garbage collector, as after a disconnection.
				for startedAt := time.Now(); service.receivedBytes.Load() < admittedCallCount*testWindowBytes; time.Sleep(time.Millisecond) {
					if time.Since(startedAt) > 30*time.Second {
						t.Fatalf("received %d bytes, expected the start of each response", service.receivedBytes.Load())
					}
				}
				cancel()
			case "disconnect":
				_, beforeCheck = connection.Close(), runtime.GC
			}
			waitUntilReleased(t, limiter, beforeCheck)
		})
	}
}

func TestMalformedRequestIsInvalid(t *testing.T) {
	_, limiter, connection := startLimitedServer(t)
	// The field numbers of Record.key and PutRequest.partition are equal, and only the second must be UTF-8.
	for _, request := range []*bulkmoverpb.Record{{Key: []byte{0xff}}, {Key: make([]byte, maxMessageBytes)}} {
		err := connection.Invoke(t.Context(), bulkmoverpb.KV_Put_FullMethodName, request, &bulkmoverpb.WriteResponse{})
		requireReason(t, err, bulkmoverpb.Refusal_REASON_INVALID)
	}
	waitUntilReleased(t, limiter, func() {})
}
