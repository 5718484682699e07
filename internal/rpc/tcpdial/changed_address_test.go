package tcpdial_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/tcpdial"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

// fakeNode answers as the control group's leader, or redirects to leaderAddress if that is set.
type fakeNode struct {
	bulkmoverpb.UnimplementedAdminServer
	leaderAddress string
}

func (n fakeNode) GetStatus(context.Context, *bulkmoverpb.GetStatusRequest) (*bulkmoverpb.ClusterStatus, error) {
	if n.leaderAddress != "" {
		route := &bulkmoverpb.Route{Addresses: []string{n.leaderAddress}}
		return nil, bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, route, "not the leader")
	}
	return &bulkmoverpb.ClusterStatus{}, nil
}

type fakePeer struct {
	clustergrpc.UnimplementedPeerServer
}

func (fakePeer) ExchangeStatus(context.Context, *clusterpb.ReplicaStatus) (*clusterpb.ReplicaStatus, error) {
	return &clusterpb.ReplicaStatus{}, nil
}

// startNodes starts node 2 at 127.0.0.2, which host names, and node 1 at 127.0.0.1, and returns host with their port.
func startNodes(t *testing.T, host string) (hostPort string) {
	port := "0"
	for index, ipAddress := range []string{"127.0.0.1", "127.0.0.2"} {
		listener, err := net.Listen("tcp", net.JoinHostPort(ipAddress, port))
		if err != nil {
			t.Fatal(err)
		}
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		node := fakeNode{leaderAddress: hostPort}
		hostPort = net.JoinHostPort(host, port)
		server := transport.NewServer(transport.Config{ClusterID: "test", Address: clusterpb.NewPeerAddress(0, uint64(index+1), hostPort)})
		bulkmoverpb.RegisterAdminServer(server, node)
		clustergrpc.RegisterPeerServer(server, fakePeer{})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	tcpdial.SetHostAddress(host, "127.0.0.2")
	return hostPort
}

func TestCallerReachesANodeOnceItsNameHasItsNewAddress(t *testing.T) {
	t.Parallel()
	for host, connect := range map[string]func(t *testing.T, hostPort string) (call func(context.Context) error){
		"peer.test": func(t *testing.T, hostPort string) func(context.Context) error {
			pool := transport.NewPool(transport.Config{ClusterID: "test", Dial: tcpdial.Dial})
			t.Cleanup(pool.Close)
			return func(ctx context.Context) error {
				connection, err := pool.Get(clusterpb.NewPeerAddress(0, 1, hostPort), transport.ClassControl)
				if err == nil {
					_, err = clustergrpc.NewPeerClient(connection).ExchangeStatus(ctx, &clusterpb.ReplicaStatus{})
				}
				return err
			}
		},
		"client.test": func(t *testing.T, hostPort string) func(context.Context) error {
			caller, err := client.New([]string{hostPort}, client.WithClusterID("test"))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(caller.Close)
			return func(ctx context.Context) error {
				_, err := caller.Admin().GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
				return err
			}
		},
	} {
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			call := connect(t, startNodes(t, host))
			tryCall := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancel()
				return call(ctx)
			}
			if tryCall() == nil {
				t.Fatal("the wrong node has answered")
			}
			tcpdial.SetHostAddress(host, "127.0.0.1")
			for deadline, err := time.Now().Add(20*time.Second), tryCall(); err != nil; err = tryCall() {
				if time.Sleep(20 * time.Millisecond); time.Now().After(deadline) {
					t.Fatalf("the call still returns %v", err)
				}
			}
		})
	}
}
