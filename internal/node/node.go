// Package node is one bulkmover process: it opens the data directory, connects the packages that
// make up a replica, and serves the gRPC and HTTP interfaces.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/control"
	"github.com/porchester-graph/bulkmover/internal/faultinject"
	"github.com/porchester-graph/bulkmover/internal/mover"
	"github.com/porchester-graph/bulkmover/internal/multiplex"
	"github.com/porchester-graph/bulkmover/internal/notify"
	"github.com/porchester-graph/bulkmover/internal/pacing"
	"github.com/porchester-graph/bulkmover/internal/partition"
	"github.com/porchester-graph/bulkmover/internal/replica"
	"github.com/porchester-graph/bulkmover/internal/security"
	"github.com/porchester-graph/bulkmover/internal/staging"
	"github.com/porchester-graph/bulkmover/internal/transfer"
	"github.com/porchester-graph/bulkmover/internal/transport"
)

const (
	controlGroupID = 0
	// handoverTimeout bounds the transfer of leadership at shutdown, and drainTimeout the wait for the
	// calls in progress after it.
	handoverTimeout = 3 * time.Second
	drainTimeout    = 300 * time.Millisecond
	healthInterval  = 200 * time.Millisecond
)

// node holds the parts of a running node.
type node struct {
	config  Config
	logger  *slog.Logger
	pool    *transport.Pool
	budget  *pacing.Budget
	staging *staging.Area
	exports *transfer.Exports
	replica *replica.Replica
	movers  *mover.Supervisor
	load    *loadTracker
	router  *router
	// credentials is nil without TLS.
	credentials *security.Credentials
	requests    *requestMetrics
	multiplexer *multiplex.Server
	// control is nil outside the control group.
	control *control.Service
}

// Run serves until ctx ends, and then hands over its leadership and returns nil. It returns an error
// if the node cannot start or must not continue, as after a failed log sync.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	injector, err := faultinject.New(faultinject.Config{NodeID: config.ID, Group: config.Group, Profile: config.Profile, FaultFile: config.FaultFile})
	if err != nil {
		return err
	}
	defer injector.Close()
	for {
		switch err := runOnce(ctx, config, injector); {
		case errors.Is(err, replica.ErrRemoved):
			config.Logger.Info("this node was removed from its group; its data directory can be deleted")
			return nil
		case !errors.Is(err, replica.ErrRejoined):
			return err
		}
	}
}

// runOnce opens the node, serves, and closes it. The ports are bound first, so that a node that cannot
// listen does not change its data directory.
func runOnce(ctx context.Context, config Config, injector *faultinject.Injector) (err error) {
	credentials, err := config.loadCredentials()
	if err != nil {
		return err
	}
	listener, err := config.openListener(ctx, config.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	var httpListener net.Listener
	if config.HTTPListenAddress != "" {
		if httpListener, err = config.openListener(ctx, config.HTTPListenAddress); err != nil {
			return fmt.Errorf("--http-listen: %w", err)
		}
		defer httpListener.Close()
	}
	fs := injector.WrapFS(vfs.Default)
	lock, err := lockDataDirectory(fs, config)
	if err != nil {
		return err
	}
	defer lock.Close()

	transportConfig := transport.Config{ClusterID: config.ClusterID, Credentials: credentials, Dial: injector.Dial}
	n := &node{
		config: config, credentials: credentials, logger: config.Logger, pool: transport.NewPool(transportConfig), exports: transfer.NewExports(), load: newLoadTracker(),
		requests: newRequestMetrics(), budget: pacing.NewBudget(pacing.Config{FixedBytesPerSecond: config.FixedBulkRate, Logger: config.Logger}),
	}
	n.multiplexer = kvServer{node: n}.newMultiplexer()
	defer n.multiplexer.Close()
	defer n.pool.Close()
	defer n.exports.Close()
	if n.router, err = newRouter(config); err != nil {
		return err
	}
	defer n.router.close()
	if n.staging, err = staging.Open(fs, fs.PathJoin(config.DataDirectory, "staging")); err != nil {
		return err
	}
	engine := partition.NewEngine(partition.EngineConfig{
		FS: fs, CacheBytes: int64(config.CacheBytes), Logger: n.logger, CompactionPacer: n.budget.NewCompactionPacer(),
	})
	defer engine.Close()
	n.replica, err = replica.Open(replica.Config{
		NodeID: config.ID, Group: config.Group, Address: config.getAddress(), Seeds: config.Peers,
		FS: fs, Directory: config.DataDirectory, Engine: engine, Staging: n.staging, Pool: n.pool, Budget: n.budget, Logger: n.logger,
		ElectionTimeout: config.ElectionTimeout, LogRetentionBytes: config.LogRetentionBytes, MaxChunkBytes: config.MaxChunkBytes,
	})
	if err != nil {
		return err
	}
	defer func() {
		if closeErr := n.replica.Close(); closeErr != nil && (err == nil || errors.Is(err, replica.ErrRejoined)) {
			err = closeErr
		}
	}()
	n.movers = mover.NewSupervisor(n.replica, mover.Config{
		NodeID: config.ID, Address: config.getAddress(), FreezeTimeout: config.getFreezeTimeout(), MaxChunkBytes: config.MaxChunkBytes,
		LogChunkCount: config.LogChunkCount,
	}, transfer.NewPeerExecutor(n.pool), n.logger)
	if config.Group == controlGroupID {
		n.control = control.New(control.Config{
			ClusterID: config.ClusterID, Store: controlStore{n.replica}, Pool: n.pool, Logger: n.logger,
			MaxOutgoingMoves: config.MaxMovesPerGroup, MaxIncomingMoves: config.MaxMovesPerGroup, MaxRunningMoves: config.MaxMoves,
		})
	}
	return n.serve(ctx, transportConfig, injector.WrapListener(listener), httpListener)
}

func (n *node) newServer(config transport.Config, healthServer *health.Server) *grpc.Server {
	server := transport.NewServer(config, grpc.WaitForHandlers(true), grpc.ChainUnaryInterceptor(n.router.intercept, n.requests.intercept))
	bulkmoverpb.RegisterKVServer(server, kvServer{node: n})
	if n.control != nil {
		bulkmoverpb.RegisterAdminServer(server, n.control)
		bulkmoverpb.RegisterDirectoryServer(server, n.control)
	} else {
		// The router answers for these before their handlers are reached.
		bulkmoverpb.RegisterAdminServer(server, bulkmoverpb.UnimplementedAdminServer{})
		bulkmoverpb.RegisterDirectoryServer(server, bulkmoverpb.UnimplementedDirectoryServer{})
	}
	clusterpb.RegisterPeerServer(server, peerServer{node: n})
	transport.RegisterRaftReceiver(server, n.replica.Deliver)
	transport.RegisterFileSource(server, n.sendFile)
	grpc_health_v1.RegisterHealthServer(server, healthServer)
	reflection.Register(server)
	return server
}

// serve runs the node until shutdown ends or a part of it fails.
func (n *node) serve(shutdown context.Context, transportConfig transport.Config, listener, httpListener net.Listener) error {
	healthServer := health.NewServer()
	server := n.newServer(transportConfig, healthServer)
	httpServer := &http.Server{Handler: n.newHTTPHandler(), ReadHeaderTimeout: 10 * time.Second}
	running, stop := context.WithCancel(context.WithoutCancel(shutdown))
	defer stop()
	workers, ctx := errgroup.WithContext(running)
	workers.Go(func() error { return n.replica.Run(ctx) })
	workers.Go(func() error { return server.Serve(listener) })
	if httpListener != nil {
		httpListener, httpServer.Handler = n.credentials.SecureHTTP(httpListener, httpServer.Handler)
		workers.Go(func() error { return httpServer.Serve(httpListener) })
	}
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { n.budget.Run(ctx) })
	background.Go(func() { n.movers.Run(ctx) })
	background.Go(func() { n.load.run(ctx) })
	background.Go(func() { tuneHeap(ctx) })
	background.Go(func() { n.publishHealth(ctx, healthServer) })
	if n.control != nil {
		background.Go(func() { n.control.Run(ctx) })
	} else {
		background.Go(func() { n.registerGroup(ctx) })
	}
	if n.credentials != nil {
		background.Go(func() { n.credentials.Watch(ctx, n.logger) })
	}
	n.logger.Info("node started", "address", n.config.getAddress(), "data_directory", n.config.DataDirectory, "tls", n.credentials != nil)

	isShutdown := false
	select {
	case <-ctx.Done():
	case <-shutdown.Done():
		isShutdown = true
		healthServer.Shutdown()
		n.handOverLeadership(ctx)
	}
	stop()
	_ = httpServer.Close()
	server.Stop()
	if err := workers.Wait(); !isShutdown {
		return err
	}
	n.logger.Info("node stopped")
	return nil
}

// handOverLeadership lets the group continue without an election, and the calls in progress finish.
func (n *node) handOverLeadership(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	if !n.replica.GetLeadership().IsLeader {
		return
	}
	for n.replica.GetLeadership().IsLeader && ctx.Err() == nil {
		err := n.replica.TransferLeader(ctx, 0)
		if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
			return
		}
		if err != nil {
			_ = notify.Sleep(ctx, healthInterval)
		}
	}
	_ = notify.Sleep(ctx, drainTimeout)
}

// checkReadiness returns why the node cannot take over from another member, or nil.
func (n *node) checkReadiness() error {
	if !n.replica.IsRunning() {
		return errors.New("the replica has not been admitted by its group")
	}
	return n.replica.CheckCurrent()
}

func (n *node) publishHealth(ctx context.Context, server *health.Server) {
	_ = notify.RunPeriodically(ctx, healthInterval, func() error {
		status := grpc_health_v1.HealthCheckResponse_SERVING
		if n.checkReadiness() != nil {
			status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}
		server.SetServingStatus("", status)
		return nil
	})
}
