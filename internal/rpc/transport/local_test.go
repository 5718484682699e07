package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

func TestCallToOwnAddressUsesNoNetwork(t *testing.T) {
	config := newTLSConfig(t)
	config.Address = newTestAddress("127.0.0.1:1")
	config.Dial = func(context.Context, string) (net.Conn, error) {
		t.Error("the pool dialed its own address")
		return nil, net.ErrClosed
	}
	pool, server := NewPool(config), NewServer(config)
	defer pool.Close()
	defer server.Stop()
	clustergrpc.RegisterPeerServer(server, &fakePeer{handle: func(context.Context, uint64) error { return nil }})
	go func() { _ = server.Serve(pool.GetLocalListener()) }()
	expectAnswer(t, pool.NewGroupCaller([]clusterpb.PeerAddress{config.Address}))
}

func newTLSConfig(t testing.TB) Config {
	config, directory := testConfig, t.TempDir()
	authority, err := security.OpenAuthority(t.TempDir(), config.ClusterID)
	if err == nil {
		err = authority.Issue(directory,
			security.Request{Role: security.RoleNode, Name: "node", Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour})
	}
	if err == nil {
		config.Credentials, err = security.Load(directory)
	}
	if err != nil {
		t.Fatal(err)
	}
	return config
}
