package node

import (
	"context"
	"errors"
	"net"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/base/sharedport"
	"github.com/porchester-graph/bulkmover/internal/rpc/audit"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
)

// newPeerServer returns the server of other nodes' calls. They count against no limit of the clients, so no
// client can cause their refusal.
func (n *node) newPeerServer(config transport.Config, recorder *tokenHoldingRecorder) *grpc.Server {
	server := transport.NewServer(config, grpc.WaitForHandlers(true),
		grpc.ChainUnaryInterceptor(n.pool.NewForwarder(n.waitForOtherLeader), n.requests.intercept))
	n.registerPeerServices(server, recorder)
	return server
}

func (n *node) registerPeerServices(server *grpc.Server, recorder *tokenHoldingRecorder) {
	clustergrpc.RegisterPeerServer(server,
		peerServer{grpcpeer.Server{PeerService: n.replica.GetMoves().GetPeerService()}, n})
	if n.control != nil {
		clustergrpc.RegisterProgressRecorderServer(server, recorder)
		clustergrpc.RegisterSpareRegistryServer(server, control.SpareServer{Service: n.control})
	}
	n.replica.RegisterRaftReceiver(server)
}

func (n *node) newClientServer(config transport.Config, healthServer *healthService, recorder *tokenHoldingRecorder) *grpc.Server {
	server := transport.NewClientServer(config, grpc.WaitForHandlers(true),
		grpc.ChainUnaryInterceptor(audit.Intercept, n.interceptAcceptRestore, (&snapshotRouter{node: n}).routeSnapshotCall,
			n.pool.NewForwarder(n.waitForOtherLeader), n.requests.intercept, n.admitUnaryCall))
	// Reads and writes have a limiter of their own, so that an overloaded node still answers its operator.
	n.dataLimiter = transport.NewCallLimiter(server, n.resources)
	controlLimiter := transport.NewControlLimiter(server, n.resources)
	bulkmoverpb.RegisterKVServer(n.dataLimiter, kvServer{node: n})
	if n.control != nil {
		bulkmoverpb.RegisterAdminServer(controlLimiter, adminServer{n.control, n.replica, n.logger})
		bulkmoverpb.RegisterDirectoryServer(controlLimiter, n.control)
	} else {
		// The router answers for these before their handlers are reached.
		bulkmoverpb.RegisterAdminServer(controlLimiter, bulkmoverpb.UnimplementedAdminServer{})
		bulkmoverpb.RegisterDirectoryServer(controlLimiter, bulkmoverpb.UnimplementedDirectoryServer{})
	}
	grpc_health_v1.RegisterHealthServer(controlLimiter, healthServer)
	reflection.Register(controlLimiter)
	// The peer marker selects only the receive window, so a caller with the node role need not send it.
	n.registerPeerServices(server, recorder)
	clustergrpc.RegisterBackupServer(server,
		backupServer{Server: grpcpeer.Server{PeerService: n.replica.GetMoves().GetPeerService()}, node: n})
	return server
}

// serve runs the node until shutdown ends or a part of it fails.
func (n *node) serve(
	shutdown context.Context, transportConfig transport.Config, listener, httpListener net.Listener,
) error {
	// Both servers have the peer services, and must share the tokens.
	recorder := &tokenHoldingRecorder{RecorderServer: control.RecorderServer{Service: n.control}, replica: n.replica}
	healthServer := newHealthService()
	serverForClients, serverForPeers :=
		n.newClientServer(transportConfig, healthServer, recorder), n.newPeerServer(transportConfig, recorder)
	clientListener, peerListener, bulkListener := sharedport.SplitListener(n.connections.WrapListener(listener))
	httpServer := newHTTPServer(n.newHTTPHandler())
	running, stop := context.WithCancel(notify.WithActivity(context.WithoutCancel(shutdown), n.replica.GetActivity()))
	defer stop()
	workers, ctx := errgroup.WithContext(running)
	workers.Go(func() error { return n.replica.Run(ctx) })
	workers.Go(func() error { return serverForClients.Serve(clientListener) })
	workers.Go(func() error { return serverForPeers.Serve(peerListener) })
	workers.Go(func() error { return serverForClients.Serve(n.pool.GetLocalListener()) })
	if httpListener != nil {
		httpListener, httpServer.Handler = n.credentials.SecureHTTP(n.connections.WrapListener(httpListener),
			httpServer.Handler)
		workers.Go(func() error { return httpServer.Serve(httpListener) })
	}
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { n.bulk.Serve(bulkListener) })
	background.Go(func() { n.budget.Run(ctx) })
	background.Go(func() { n.storePacingHints(ctx) })
	background.Go(func() { n.measureClientRoundTrip(ctx) })
	background.Go(func() { n.load.run(ctx, n.shares) })
	background.Go(func() { n.observeFollowerReads(ctx) })
	background.Go(func() { n.storeActiveVersion(ctx) })
	background.Go(func() { n.runSnapshotLimits(ctx) })
	background.Go(func() { n.warnOfChangedAddress(ctx) })
	background.Go(func() { n.warnOfReplacement(ctx) })
	background.Go(func() {
		tuneHeap(ctx, n.resources, n.budget, func() bool { return n.replica.GetLeadership().IsLeader })
	})
	background.Go(func() { n.enforceMemoryLimit(ctx) })
	background.Go(func() { n.tuneCache(ctx) })
	background.Go(func() { tuneCores(ctx) })
	background.Go(func() { healthServer.publishReadiness(ctx, n.replica.CheckReady) })
	if n.control != nil {
		background.Go(func() { n.control.Run(ctx) })
	} else {
		background.Go(func() { n.registerGroup(ctx) })
		background.Go(func() { n.runAnnouncements(ctx) })
	}
	if n.credentials != nil {
		background.Go(func() { n.credentials.Watch(ctx, n.logger) })
	}
	n.logger.Info("node started", "address", n.config.getAddress(), "data_directory", n.config.DataDirectory,
		"tls", n.credentials != nil)

	isShutdown := false
	select {
	case <-ctx.Done():
		if cause := context.Cause(ctx); !errors.Is(cause, replica.ErrReopen) {
			n.beginShutdown(cause)
		}
	case <-shutdown.Done():
		isShutdown = true
		healthServer.Shutdown()
		n.replica.BeginShutdown(ctx)
		n.handOverLeadership(ctx)
	}
	n.router.forwarded.drainCalls()
	stop()
	_ = httpServer.Close()
	serverForClients.Stop()
	serverForPeers.Stop()
	if err := workers.Wait(); !isShutdown {
		return err
	}
	n.logger.Info("node stopped")
	return nil
}
