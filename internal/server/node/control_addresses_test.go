package node

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/tcpdial"
)

type controlRouteServer struct {
	bulkmoverpb.UnimplementedDirectoryServer
	addresses []string
}

func (s controlRouteServer) GetControlRoute(context.Context, *bulkmoverpb.Empty) (*bulkmoverpb.Route, error) {
	return &bulkmoverpb.Route{Addresses: s.addresses}, nil
}

func TestUnpolledNodeLearnsTheControlMembershipForItsRedirects(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	expected, server := []string{address, "replacement.invalid:1"}, grpc.NewServer()
	bulkmoverpb.RegisterDirectoryServer(server, controlRouteServer{addresses: expected})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	follower, err := newRouter(Config{
		ID: 4, Group: 1, Peers: []*bulkmoverpb.NodeAddress{{Id: 4, Address: address}}, ControlAddresses: []string{address},
	}, tcpdial.Dial)
	if err != nil {
		t.Fatal(err)
	}
	defer follower.close()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		refusal := bulkmoverpb.GetRefusal(follower.checkRequest(&bulkmoverpb.GetStatusRequest{}, false))
		if slices.Equal(refusal.GetRoute().GetAddresses(), expected) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the redirect is {%v}; expected the addresses %q", refusal, expected)
		}
	}
}
