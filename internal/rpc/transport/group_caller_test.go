package transport

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

type fakePeer struct {
	clustergrpc.UnimplementedPeerServer
	address   clusterpb.PeerAddress
	callCount atomic.Uint64
	// handle returns the error of a call; nil answers it with index 42.
	handle func(ctx context.Context, callCount uint64) error
}

func (p *fakePeer) Propose(ctx context.Context, _ *clusterpb.Command) (*clusterpb.ProposeResponse, error) {
	return &clusterpb.ProposeResponse{Index: 42}, p.handle(ctx, p.callCount.Add(1))
}

func startPeer(t *testing.T, handle func(ctx context.Context, callCount uint64) error) *fakePeer {
	peer := &fakePeer{handle: handle}
	peer.address = startServer(t, func(server *grpc.Server) { clustergrpc.RegisterPeerServer(server, peer) })
	return peer
}

func startFixedPeer(t *testing.T, err error) *fakePeer {
	return startPeer(t, func(context.Context, uint64) error { return err })
}

func newRedirect(leader *fakePeer) error {
	hostPort := leader.address.GetHostPort()
	route := &bulkmoverpb.Route{
		Group: leader.address.GetGroup(), Addresses: []string{hostPort}, NodeIds: []uint64{leader.address.GetNodeID()},
		LeaderAddress: hostPort,
	}
	return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, route, "not the leader")
}

func expectAnswer(t *testing.T, caller *GroupCaller) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if response, err := clustergrpc.NewPeerClient(caller).Propose(ctx,
		&clusterpb.Command{}); response.GetIndex() != 42 {
		t.Fatalf("response %v, error %v; expected index 42", response, err)
	}
}

func TestGroupCallerFindsAndRemembersLeader(t *testing.T) {
	leader := startFixedPeer(t, nil)
	starting, follower :=
		startFixedPeer(t, bulkmoverpb.NewUnavailable("starting")), startFixedPeer(t, newRedirect(leader))
	unresponsive := newTestAddress(listenOnLoopback(t).Addr().String())
	caller := newTestPool(t, testConfig).NewGroupCaller([]clusterpb.PeerAddress{
		startFailingServer(t), unresponsive, starting.address, follower.address,
	})
	expectAnswer(t, caller)
	if address := caller.selectAddress(nil, nil); address != leader.address {
		t.Errorf("the next call starts at %s; expected the leader %s", address, leader.address)
	}
}

func TestGroupCallerLeavesPausedLeaderForNewOne(t *testing.T) {
	paused := startPeer(t, func(ctx context.Context, _ uint64) error {
		<-ctx.Done()
		return ctx.Err()
	})
	successor := startPeer(t, func(_ context.Context, callCount uint64) error {
		if callCount < 3 {
			return newRedirect(paused)
		}
		return nil
	})
	expectAnswer(t,
		newTestPool(t, testConfig).NewGroupCaller([]clusterpb.PeerAddress{paused.address, successor.address}))
	if count := paused.callCount.Load(); count > 1 {
		t.Errorf("the paused leader got %d calls; expected at most 1", count)
	}
}

func TestGroupCallerKeepsSlowCallRunning(t *testing.T) {
	polled := make(chan struct{})
	leader := startPeer(t, func(context.Context, uint64) error {
		<-polled
		return nil
	})
	follower := startPeer(t, func(_ context.Context, callCount uint64) error {
		if callCount == 3 {
			close(polled)
		}
		return newRedirect(leader)
	})
	expectAnswer(t,
		newTestPool(t, testConfig).NewGroupCaller([]clusterpb.PeerAddress{leader.address, follower.address}))
	if count := leader.callCount.Load(); count != 1 {
		t.Errorf("the leader got %d calls; expected 1", count)
	}
}

func TestGroupCallerReturnsFinalErrors(t *testing.T) {
	caller := newTestPool(t, testConfig).NewGroupCaller([]clusterpb.PeerAddress{
		startFixedPeer(t, bulkmoverpb.NewInvalid("rejected")).address,
	})
	_, err := clustergrpc.NewPeerClient(caller).Propose(t.Context(), &clusterpb.Command{})
	if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_INVALID {
		t.Errorf("error = %v; expected REASON_INVALID", err)
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	caller.SetAddresses([]clusterpb.PeerAddress{startPeer(t, func(_ context.Context, callCount uint64) error {
		if callCount == 2 {
			cancel()
		}
		return bulkmoverpb.NewUnavailable("starting")
	}).address})
	_, err = clustergrpc.NewPeerClient(caller).Propose(ctx, &clusterpb.Command{})
	if status.Code(err) != codes.Canceled || bulkmoverpb.GetRefusal(err) != nil ||
		!strings.Contains(err.Error(), "starting") {
		t.Errorf("error = %v; expected Canceled with the last failure and an unknown outcome", err)
	}
}

func TestGroupCallerAsksEachNodeOnceInASingleRound(t *testing.T) {
	first, second := startFixedPeer(t, bulkmoverpb.NewUnavailable("waiting")), startFixedPeer(t, bulkmoverpb.NewUnavailable("waiting"))
	caller := newTestPool(t, testConfig).NewGroupCaller([]clusterpb.PeerAddress{first.address, second.address})
	_, err := clustergrpc.NewPeerClient(caller).Propose(WithSingleRound(t.Context()), &clusterpb.Command{})
	if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "waiting") || first.callCount.Load() != 1 || second.callCount.Load() != 1 {
		t.Errorf("error = %v after %d and %d calls; expected Unavailable after one each", err, first.callCount.Load(), second.callCount.Load())
	}
}
