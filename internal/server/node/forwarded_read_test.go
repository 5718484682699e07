package node

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

type largeValueServer struct {
	bulkmoverpb.UnimplementedKVServer
	callCount atomic.Int64
}

// Get returns a value that is one byte longer at each call.
func (s *largeValueServer) Get(context.Context, *bulkmoverpb.GetRequest) (*bulkmoverpb.GetResponse, error) {
	return &bulkmoverpb.GetResponse{Value: make([]byte, 1<<20+s.callCount.Add(1))}, nil
}

func connectToServer(t *testing.T, service bulkmoverpb.KVServer) *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	t.Cleanup(server.Stop)
	bulkmoverpb.RegisterKVServer(server, service)
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithChainUnaryInterceptor(applyResponseLimit))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestForwardedReadReceivesOnlyWhatItHasReserved(t *testing.T) {
	connection := connectToServer(t, &largeValueServer{})
	for _, refusal := range []error{nil, bulkmoverpb.NewUnavailable("no memory")} {
		response, reservedBytes := &bulkmoverpb.GetResponse{}, 0
		err := readWithReservation(t.Context(), maxUnreservedResponseBytes,
			func(ctx context.Context) error {
				return connection.Invoke(ctx, bulkmoverpb.KV_Get_FullMethodName, &bulkmoverpb.GetRequest{}, response)
			},
			func(_ context.Context, totalBytes int) error {
				if refusal == nil {
					reservedBytes = totalBytes
				}
				return refusal
			})
		if (err == nil) != (refusal == nil) || (err == nil) != (len(response.Value) > 1<<20) ||
			len(response.Value) > reservedBytes {
			t.Errorf("with the refusal %v, the read reserved %d bytes, received %d and returned %v",
				refusal, reservedBytes, len(response.Value), err)
		}
	}
}

func TestOwnerServesEachLargeForwardedReadOnceAfterTheFirst(t *testing.T) {
	var predictor responsePredictor
	server := &largeValueServer{}
	connection := connectToServer(t, server)
	for readIndex := range 5 {
		response, reservedBytes, previousCount := &bulkmoverpb.GetResponse{}, 0, server.callCount.Load()
		err := predictor.readResponse(t.Context(), "Get", "users", response,
			func(ctx context.Context) error {
				err := connection.Invoke(ctx, bulkmoverpb.KV_Get_FullMethodName, &bulkmoverpb.GetRequest{}, response)
				if len(response.Value) > reservedBytes || readIndex > 0 && len(listCallOptions(ctx)) == 0 {
					t.Errorf("read %d received %d bytes with %d reserved and the options %v",
						readIndex, len(response.Value), reservedBytes, listCallOptions(ctx))
				}
				return err
			},
			func(_ context.Context, totalBytes int) error {
				reservedBytes = max(reservedBytes, totalBytes)
				return nil
			})
		if callCount := server.callCount.Load() - previousCount; err != nil || readIndex > 0 && callCount != 1 {
			t.Errorf("read %d took %d calls, and returned %v", readIndex, callCount, err)
		}
	}
}

func TestReadsFromASilentOwnerReserveAtMostMaxPredictedBytes(t *testing.T) {
	var predictor responsePredictor
	response, reservedBytes := &bulkmoverpb.GetResponse{Value: make([]byte, 1<<20)}, 0
	// Each read starts the next, so that all are in progress at once. None gets an answer unless depth is 0.
	var startReads func(depth int) error
	startReads = func(depth int) error {
		return predictor.readResponse(t.Context(), "Get", "users", response,
			func(context.Context) error {
				if depth > 1 {
					return startReads(depth - 1)
				} else if depth == 1 {
					return context.DeadlineExceeded
				}
				return nil
			},
			func(_ context.Context, totalBytes int) error {
				reservedBytes += totalBytes
				return nil
			})
	}
	if err := startReads(0); err != nil {
		t.Fatal(err)
	}
	reservedBytes = 0
	if err := startReads(100); err == nil || reservedBytes > maxPredictedBytes || reservedBytes < maxPredictedBytes/2 {
		t.Errorf("100 reads reserved %d bytes and returned %v; expected about %d and an error", reservedBytes, err, maxPredictedBytes)
	}
	if remainingBytes := predictor.reservedBytes.Load(); remainingBytes != 0 {
		t.Errorf("%d bytes are still counted after the reads", remainingBytes)
	}
}
