package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/sharedport"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/webui"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// startServers serves on the node's ports until stop is called, which frees them.
func (s *waitingSpare) startServers(ctx context.Context, config transport.Config) (stop func(), err error) {
	listener, httpListener, err := s.config.openListeners(ctx)
	if err != nil {
		return nil, err
	}
	server := transport.NewServer(config, grpc.ChainUnaryInterceptor(s.refuseMemberCall), grpc.UnknownServiceHandler(s.redirectCall))
	clustergrpc.RegisterPeerServer(server, sparePeerServer{spare: s})
	healthServer := health.NewServer()
	healthServer.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	grpc_health_v1.RegisterHealthServer(server, healthServer)

	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	// After a failed listener the control leader cannot call the spare, and reports that.
	clientListener, peerListener, _ := sharedport.SplitListener(s.config.WrapListener(listener))
	for _, branch := range []net.Listener{clientListener, peerListener} {
		workers.Go(func() { _ = server.Serve(branch) })
	}
	httpServer := newHTTPServer(s.newHTTPHandler())
	if httpListener != nil {
		httpListener, httpServer.Handler = s.credentials.SecureHTTP(httpListener, httpServer.Handler)
		workers.Go(func() { _ = httpServer.Serve(httpListener) })
	}
	if s.credentials != nil {
		workers.Go(func() { s.credentials.Watch(ctx, s.logger) })
	}
	return func() {
		cancel()
		_ = httpServer.Close()
		server.Stop()
		workers.Wait()
	}, nil
}

// redirectCall answers the public API, so that a spare can be an endpoint of the Go client.
func (s *waitingSpare) redirectCall(_ any, stream grpc.ServerStream) error {
	switch method, _ := grpc.MethodFromServerStream(stream); {
	case strings.HasPrefix(method, kvMethodPrefix):
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_MOVED, nil, "node %d is a spare, which owns no partition", s.config.ID)
	case strings.HasPrefix(method, publicMethodPrefix):
		route := &bulkmoverpb.Route{Group: controlGroupID, Addresses: *s.router.controlAddresses.Load()}
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, route, "node %d is a spare", s.config.ID)
	}
	return s.newRefusal()
}

func (s *waitingSpare) newRefusal() error {
	return bulkmoverpb.NewUnavailable("node %d is a spare that has not joined a group", s.config.ID)
}

// refuseMemberCall makes a caller try the group's next node, which it does not after codes.Unimplemented.
func (s *waitingSpare) refuseMemberCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	switch info.FullMethod {
	case clustergrpc.Peer_GetNodeStatus_FullMethodName, clustergrpc.Peer_ExchangeStatus_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
		return handler(ctx, request)
	}
	return nil, s.newRefusal()
}

type sparePeerServer struct {
	clustergrpc.UnimplementedPeerServer
	spare *waitingSpare
}

func (s sparePeerServer) GetNodeStatus(context.Context, *bulkmoverpb.Empty) (*bulkmoverpb.NodeStatus, error) {
	return &bulkmoverpb.NodeStatus{Zone: s.spare.config.Zone}, nil
}

// ExchangeStatus finds the spare's group without the control group, whose addresses a spare that has lost its disk can lack.
// Only a leader's members count, because a node that was removed long ago can still list the spare.
func (s sparePeerServer) ExchangeStatus(_ context.Context, other *clusterpb.ReplicaStatus) (*clusterpb.ReplicaStatus, error) {
	config := &s.spare.config
	if other.LeaderNodeId == other.NodeId && catalog.FindMember(other.Members, config.ID).GetAddress() == config.getAddress() {
		select {
		case s.spare.assignments <- clusterpb.NewGroupAddress(other.Group, other.Members):
		default:
		}
	}
	return nil, s.spare.newRefusal()
}

// newHTTPHandler reports a waiting spare as ready, so that a rolling restart passes it.
func (s *waitingSpare) newHTTPHandler() http.Handler {
	registry := prometheus.NewRegistry()
	labels := prometheus.Labels{"cluster_id": strings.ToValidUTF8(s.config.ClusterID, "?"), "node": strconv.FormatUint(s.config.ID, 10)}
	prometheus.WrapRegistererWith(labels, registry).MustRegister(spareCollector{s.node})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if !s.isAccepted.Load() {
			http.Error(writer, "the control group has not accepted this spare", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "spare")
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	webui.Register(mux, s.router.proxy.Admin())
	return mux
}

type spareCollector struct{ *node }

// Describe sends nothing, as stateCollector's does.
func (spareCollector) Describe(chan<- *prometheus.Desc) {}

func (c spareCollector) Collect(output chan<- prometheus.Metric) {
	c.collectCertificateExpiry(output)
}
