package transport

import (
	"context"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// refusingServer refuses a read with its key as the message.
type refusingServer struct {
	bulkmoverpb.UnimplementedKVServer
}

func (refusingServer) Get(_ context.Context, request *bulkmoverpb.GetRequest) (*bulkmoverpb.GetResponse, error) {
	return nil, bulkmoverpb.NewUnavailable("%s", request.Key)
}

// gRPC sends a status in headers, and omits its details if its message is not UTF-8.
func TestRefusalWithAnyMessageReachesTheClient(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(Config{})
	defer server.Stop()
	bulkmoverpb.RegisterKVServer(server, refusingServer{})
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithMaxHeaderListSize(8<<10))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	for _, message := range []string{"\xff", strings.Repeat("\u20ac", 5000), strings.Repeat("\xff\x00", 5000)} {
		_, err := bulkmoverpb.NewKVClient(connection).Get(t.Context(), &bulkmoverpb.GetRequest{Key: []byte(message)})
		if bulkmoverpb.GetRefusal(err) == nil {
			t.Errorf("a refusal with a message of %d bytes arrived as %q, without its detail", len(message), err)
		}
	}
}
