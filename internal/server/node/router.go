package node

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

const (
	publicMethodPrefix = "/bulkmover.v1."
	kvMethodPrefix     = publicMethodPrefix + "KV/"
	proxyRetryTimeout  = 10 * time.Second
	// controlRefreshInterval spaces the calls of refreshControlAddresses.
	controlRefreshInterval = 2 * time.Second
)

// router validates the calls of the public API, and handles those that this node does not serve. The
// Go client gets a redirect. A call from any other gRPC client is forwarded.
type router struct {
	nodeID, group uint64
	// controlAddresses is the control group's latest known membership.
	controlAddresses    atomic.Pointer[[]string]
	isRefreshingControl atomic.Bool
	// isPolled is set once the control leader has polled this node, which shows that its group is registered.
	isPolled atomic.Bool
	// polledAt is the time of the latest poll; nil before the first.
	polledAt atomic.Pointer[time.Time]
	// proxy has the node role. It only repeats a method that transport has permitted to the caller.
	proxy     *client.Client
	forwarded forwardedCalls
	responses responsePredictor
}

func newRouter(config Config, dial transport.DialFunc) (*router, error) {
	// This node is an endpoint too, so that the proxy learns a new control membership from it.
	proxy, err := client.New(append([]string{config.getAddress()}, config.ControlAddresses...),
		client.WithClusterID(config.ClusterID), client.WithCertificates(config.CertificateDirectory),
		client.WithDialOptions(grpc.WithContextDialer(dial), grpc.WithChainUnaryInterceptor(applyResponseLimit),
			grpc.WithStaticStreamWindowSize(proxyStreamWindowBytes)),
		client.WithConnections(1),
		client.WithRetryTimeout(proxyRetryTimeout), client.WithoutRelays())
	if err != nil {
		return nil, fmt.Errorf("--control: %w", err)
	}
	r := &router{nodeID: config.ID, group: config.Group, proxy: proxy}
	r.controlAddresses.Store(&config.ControlAddresses)
	return r, nil
}

func (r *router) close() { r.proxy.Close() }

func (r *router) intercept(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (response any, err error) {
	if !strings.HasPrefix(info.FullMethod, publicMethodPrefix) {
		return handler(ctx, request)
	}
	if err = r.checkRequest(request, strings.HasPrefix(info.FullMethod, kvMethodPrefix)); err == nil {
		if response, err = handler(ctx, request); err == nil {
			return response, nil
		}
	}
	refusal := bulkmoverpb.GetRefusal(err)
	if refusal == nil || !refusal.IsRetryable() && refusal.RangeBounds == nil || refusal.Reason == bulkmoverpb.Refusal_REASON_OVERLOADED ||
		refusal.Reason == bulkmoverpb.Refusal_REASON_STALE_WRITE_ID ||
		len(metadata.ValueFromIncomingContext(ctx, client.DirectHeader)) > 0 {
		return nil, err
	}
	return r.forward(ctx, info.FullMethod, request)
}

// checkRequest returns a final refusal if request is invalid. It returns a redirect if a KV call has reached the
// control group, or another call a data group.
func (r *router) checkRequest(request any, isKV bool) error {
	switch _, err := bulkmoverpb.ValidateRequest(request); {
	case err != nil:
		return err
	case isKV && r.group == controlGroupID:
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_MOVED, nil,
			"node %d is in the control group, which owns no partition", r.nodeID)
	case !isKV && r.group != controlGroupID:
		r.refreshControlAddresses()
		route := &bulkmoverpb.Route{Group: controlGroupID, Addresses: *r.controlAddresses.Load()}
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, route,
			"node %d is not in the control group", r.nodeID)
	}
	return nil
}

// refreshControlAddresses updates controlAddresses in the background, because polls reach only a group's leader. If
// no former control node is left, the proxy finds the new ones through that leader.
func (r *router) refreshControlAddresses() {
	if r.isRefreshingControl.Swap(true) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), proxyRetryTimeout)
		defer cancel()
		route, err := bulkmoverpb.NewDirectoryClient(r.proxy).GetControlRoute(ctx, &bulkmoverpb.Empty{})
		if err == nil && len(route.Addresses) > 0 {
			r.controlAddresses.Store(&route.Addresses)
		}
		time.AfterFunc(controlRefreshInterval, func() { r.isRefreshingControl.Store(false) })
	}()
}

func (r *router) forward(ctx context.Context, method string, request any) (proto.Message, error) {
	if !r.forwarded.tryBegin() {
		return nil, bulkmoverpb.NewUnavailable("node %d is stopping, and has not forwarded the call", r.nodeID)
	}
	defer r.forwarded.inProgress.Done()
	return r.forwardWithinLimits(ctx, method, request, func(ctx context.Context, response proto.Message) error {
		return r.proxy.Invoke(ctx, method, request, response, listCallOptions(ctx)...)
	})
}

// forwardWithinLimits returns the response that send fills, and reserves the memory of both messages.
func (r *router) forwardWithinLimits(
	ctx context.Context, method string, request any, send func(ctx context.Context, response proto.Message) error,
) (proto.Message, error) {
	partition, _ := bulkmoverpb.ValidateRequest(request) // checkRequest has returned the error.
	if err := transport.ReserveForwarding(ctx, partition); err != nil {
		return nil, err
	}
	response, err := transport.NewResponse(method)
	if err != nil {
		return nil, err
	}
	invoke := func(ctx context.Context) error {
		return status.Convert(send(security.ForwardCaller(ctx), response)).Err()
	}
	switch response.(type) {
	case *bulkmoverpb.GetResponse, *bulkmoverpb.MultiGetResponse, *bulkmoverpb.ScanResponse:
		return response, r.responses.readResponse(ctx, method, partition, response, invoke, transport.ReserveResponse)
	}
	return response, invoke(ctx)
}

// waitForOtherLeader implements transport.LeaderWaiter.
func (n *node) waitForOtherLeader(ctx context.Context, leaderID uint64) {
	_ = n.replica.GetMoves().WaitUntil(ctx, func() bool { return n.replica.GetLeadership().NodeID != leaderID })
}
