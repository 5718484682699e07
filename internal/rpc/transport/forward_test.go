package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// forwardingGroup is three nodes with forwarders, connected in memory so that a test can run in simulated time.
type forwardingGroup struct {
	address   *clusterpb.GroupAddress
	listeners map[string]*bufconn.Listener
	leaderID  atomic.Uint64
	// servedCount counts the calls that a leader has begun to serve.
	servedCount atomic.Uint64
}

// startForwardingGroup makes node 1 the leader. serve is each leader's handler.
func startForwardingGroup(t *testing.T, serve func(ctx context.Context, nodeID uint64) error) *forwardingGroup {
	g := &forwardingGroup{listeners: map[string]*bufconn.Listener{},
		address: clusterpb.NewGroupAddress(5, []*clusterpb.Member{
			{NodeId: 1, Address: "first:1"}, {NodeId: 2, Address: "second:1"}, {NodeId: 3, Address: "third:1"},
		})}
	g.leaderID.Store(1)
	for _, address := range g.address.ListAddresses() {
		config := Config{Address: address, Dial: g.dial}
		pool, listener := NewPool(config), bufconn.Listen(1<<20)
		t.Cleanup(pool.Close)
		server := NewServer(config, grpc.UnaryInterceptor(pool.NewForwarder(g.waitForOtherLeader)))
		clustergrpc.RegisterPeerServer(server, &fakePeer{handle: func(ctx context.Context, _ uint64) error {
			if leaderID := g.leaderID.Load(); leaderID != address.GetNodeID() {
				route := g.address.NewRoute()
				route.LeaderAddress = route.Addresses[leaderID-1]
				return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, route, "not the leader")
			}
			g.servedCount.Add(1)
			return serve(ctx, address.GetNodeID())
		}})
		g.listeners[address.GetHostPort()] = listener
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	return g
}

func (g *forwardingGroup) dial(ctx context.Context, hostPort string) (net.Conn, error) {
	return g.listeners[hostPort].DialContext(ctx)
}

func (g *forwardingGroup) waitForOtherLeader(ctx context.Context, leaderID uint64) {
	for g.leaderID.Load() == leaderID && notify.Sleep(ctx, 10*time.Millisecond) == nil {
	}
}

// newCaller returns a caller whose dials to blockedHostPort never complete.
func (g *forwardingGroup) newCaller(t *testing.T, blockedHostPort string) *GroupCaller {
	return newTestPool(t, Config{Dial: func(ctx context.Context, hostPort string) (net.Conn, error) {
		if hostPort == blockedHostPort {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return g.dial(ctx, hostPort)
	}}).NewGroupCaller(g.address.ListAddresses())
}

func expectAnswerWithin(t *testing.T, caller *GroupCaller, limit time.Duration) {
	t.Helper()
	startedAt := time.Now()
	expectAnswer(t, caller)
	if elapsed := time.Since(startedAt); elapsed > limit {
		t.Errorf("the call took %v; expected at most %v", elapsed, limit)
	}
}

func TestFollowerForwardsToAnUnreachableLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := startForwardingGroup(t, func(context.Context, uint64) error { return nil })
		caller := group.newCaller(t, "first:1")
		expectAnswerWithin(t, caller, 2*hedgeDelay+maxRetryDelay)
		expectAnswerWithin(t, caller, 0)
		if count := group.servedCount.Load(); count != 2 {
			t.Errorf("the leader served %d calls; expected 2", count)
		}
	})
}

func TestSlowCallToAReachableLeaderIsNotForwarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := startForwardingGroup(t,
			func(ctx context.Context, _ uint64) error { return notify.Sleep(ctx, 3*time.Second) })
		expectAnswer(t, group.newCaller(t, ""))
		if count := group.servedCount.Load(); count != 1 {
			t.Errorf("the leader served %d calls; expected 1", count)
		}
	})
}

func TestForwardedCallLeavesAPausedLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := startForwardingGroup(t, func(ctx context.Context, nodeID uint64) error {
			if nodeID == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		time.AfterFunc(2*time.Second, func() { group.leaderID.Store(3) })
		expectAnswerWithin(t, group.newCaller(t, "first:1"), 2*time.Second+2*hedgeDelay)
	})
}
