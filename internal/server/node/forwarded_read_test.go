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

func TestForwardedReadReceivesOnlyWhatItHasReserved(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	defer server.Stop()
	bulkmoverpb.RegisterKVServer(server, &largeValueServer{})
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithChainUnaryInterceptor(applyResponseLimit))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	for _, refusal := range []error{nil, bulkmoverpb.NewUnavailable("no memory")} {
		response, reservedBytes := &bulkmoverpb.GetResponse{}, 0
		err := readWithReservation(t.Context(),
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
