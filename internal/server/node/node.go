// Package node is one bulkmover process: it opens the data directory, connects the packages that
// make up a replica, and serves the gRPC and HTTP interfaces.
package node

import (
	"context"
	"errors"
	"log/slog"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/sharedport"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
	"github.com/porchester-graph/bulkmover/internal/server/keysample"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
	"github.com/porchester-graph/bulkmover/internal/server/readlimit"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
	"github.com/porchester-graph/bulkmover/internal/server/snapshots"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/bulk"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
)

const controlGroupID = 0

// node holds the parts of a running node.
type node struct {
	config     Config
	logger     *slog.Logger
	pool       *transport.Pool
	budget     *pacing.Budget
	staging    *staging.Area
	bulk       *bulk.Service
	replica    *replica.Replica
	load       *loadTracker
	keySampler keysample.Sampler
	warming    *cacheWarming
	router     *router
	// credentials is nil without TLS.
	credentials *security.Credentials
	requests    *requestMetrics
	multiplexer *multiplex.Server
	engine      *partition.Engine
	resources   *resources.Budget
	connections *transport.ConnectionLimiter
	dataLimiter *transport.CallLimiter
	// viewSlots bounds the memory of Scan and MultiGet calls, and readSlots the CPU use of all reads. A call that
	// needs both takes viewSlots first.
	viewSlots, readSlots *readlimit.Limiter
	shares               *fairshare.Scheduler
	snapshots            *snapshots.Registry
	// beginShutdown starts the shutdownTimeout.
	beginShutdown context.CancelCauseFunc
	// activeVersion started at loadedVersion, which the data directory records.
	activeVersion *clusterpb.ActiveVersion
	loadedVersion uint32
	// control is nil outside the control group.
	control       *control.Service
	clusterPermit clusterpb.ClusterPermit
}

// Run serves until ctx ends, and then hands over its leadership and returns nil. It returns an error
// if the node cannot start or must not continue, as after a failed log sync. The process must then exit,
// because files may still be open.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	// The credentials outlive a reopening, at which their files may be invalid.
	credentials, err := config.loadCredentials()
	if err != nil {
		return err
	}
	if config.IsSpare {
		if config, err = waitForGroup(ctx, config, credentials); errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return err
		}
	}
	for {
		err := runWithShutdownTimeout(ctx, func(beginShutdown context.CancelCauseFunc) error {
			return runOnce(ctx, config, credentials, beginShutdown)
		})
		switch {
		case errors.Is(err, replica.ErrRemoved):
			config.Logger.Warn("this node was removed from its group, by an operator or for a spare; its data directory can be deleted, " +
				"unless the group was restored from older disks: 'bulkmover node export' then saves the writes that those lack")
			return nil
		case !errors.Is(err, replica.ErrReopen):
			return err
		}
	}
}

// runOnce opens the node, serves, and closes it. The ports are bound first, so that a node that cannot
// listen does not change its data directory.
func runOnce(
	ctx context.Context, config Config, credentials *security.Credentials, beginShutdown context.CancelCauseFunc,
) (err error) {
	listener, httpListener, err := config.openListeners(ctx)
	if err != nil {
		return err
	}
	defer listener.Close()
	if httpListener != nil {
		defer httpListener.Close()
	}
	fs := config.FS
	lock, err := lockDataDirectory(fs, config)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := restrictDataDirectory(config.DataDirectory); err != nil {
		return err
	}
	activeVersion, err := loadActiveVersion(config)
	if err != nil {
		return err
	}
	resourceBudget, err := newResourceBudget(config)
	if err != nil {
		return err
	}
	configureAllocators(resourceBudget)

	address := clusterpb.NewPeerAddress(config.Group, config.ID, config.getAddress())
	transportConfig := transport.Config{
		ClusterID: config.ClusterID, Address: address, Credentials: credentials, ActiveVersion: activeVersion,
		Dial: sharedport.AddPeerMarker(config.Dial),
	}
	n := &node{
		activeVersion: activeVersion, loadedVersion: activeVersion.Get(),
		config: config, credentials: credentials, logger: config.Logger, pool: transport.NewPool(transportConfig),
		load:     newLoadTracker(),
		requests: newRequestMetrics(), budget: newPacingBudget(&config),
		beginShutdown: beginShutdown, resources: resourceBudget, snapshots: snapshots.NewRegistry(config.ID),
		connections: transport.NewConnectionLimiter(resourceBudget, config.Logger),
	}
	n.warming = newCacheWarming(resourceBudget, n.pool)
	n.shares = n.newShareScheduler()
	n.multiplexer = kvServer{node: n}.newMultiplexer()
	defer n.multiplexer.Close()
	defer n.pool.Close()
	if n.router, err = newRouter(config, n.pool.AddLocalDialing(config.Dial)); err != nil {
		return err
	}
	defer n.router.close()
	if n.staging, err = staging.Open(durablefs.Adapt(fs), fs.PathJoin(config.DataDirectory, "staging"),
		staging.WithWriteQueue(n.budget.RunWrite)); err != nil {
		return err
	}
	bulkTransport := transportConfig
	bulkTransport.Dial = sharedport.AddBulkMarker(config.Dial)
	n.bulk = bulk.NewService(bulk.Config{
		ClusterID: config.ClusterID, Address: address, Network: bulkTransport, Staging: n.staging, Budget: n.budget,
		MemoryBytes: resourceBudget.BulkBytes, Descriptors: resourceBudget.BulkDescriptors, ActiveVersion: activeVersion,
		ComputeChunkSummary: partition.ComputeChunkSummary,
	})
	defer n.bulk.Close()
	diskProbe := &leadership.DiskProbe{OnDiskRead: n.budget.RecordDiskRead}
	n.engine = partition.NewEngine(partition.EngineConfig{
		RetainedChangeIndexBytes: config.ChangeIndexBytes,
		FS:                       leadership.TimeReads(fs, diskProbe),
		Logger:                   n.logger, CacheBytes: resourceBudget.CacheBytes,
		MemtableBytes:    resourceBudget.MemtableBytes,
		CachedTableCount: resourceBudget.CachedTableCount, OpenTableCount: resourceBudget.OpenTableCount,
		ReadCount:       resourceBudget.ReadCount,
		StoreCount:      resourceBudget.StoreCount,
		CompactionCount: resourceBudget.CompactionCount,
		CompactionPacer: n.budget.NewCompactionPacer(),
		Priorities:      writePriorities{n},
	})
	defer n.engine.Close()
	n.viewSlots = readlimit.New(resourceBudget.ReadCount-1, func() int { return 0 }) // The limiter adds a spare.
	n.readSlots = readlimit.New(countReadSlots(), n.engine.CountBlockReads)
	marker, err := syncmarker.Open(config.DataDirectory, config.ClusterID, config.ID)
	if err != nil {
		n.logger.Warn("this node has no sync marker, so each of its starts counts as a restart of its host", "error", err)
	}
	defer marker.Close()
	replicaConfig := replica.Config{
		NodeID: config.ID, Group: config.Group, Address: config.getAddress(), Seeds: config.Peers,
		Zone: config.Zone, IsAnnounced: config.IsSpare,
		FS: fs, Directory: config.DataDirectory, Engine: n.engine, Staging: n.staging, Bulk: n.bulk, Pool: n.pool,
		Budget: n.budget, Logger: n.logger, ActiveVersion: activeVersion,
		Resources:       resourceBudget,
		ElectionTimeout: config.ElectionTimeout, LogRetentionBytes: config.LogRetentionBytes,
		Mover: mover.Config{
			FreezeTimeout: config.getFreezeTimeout(), MaxChunkBytes: config.MaxChunkBytes,
			LogChunkCount: config.LogChunkCount, IsDirect: config.IsDirect, CanRebuildGroups: true,
		},
		NewWarmer:     func(name string) move.Warmer { return n.warming.NewMove(name) },
		ScrubInterval: config.ScrubInterval,
		DiskProbe:     diskProbe, WarmSuccessor: n.warmSuccessor, IsStealTimeHidden: config.IsStealTimeHidden,
		IsControlGroup: config.Group == controlGroupID, CheckNewGroup: n.checkNewGroup, SyncMarker: marker,
		LogOrigin: raftlog.GetOrigin(fs.PathJoin(config.DataDirectory, "log")),
	}
	if config.Group != controlGroupID {
		replicaConfig.GetGroupProgress = n.getGroupProgress
	}
	n.replica, err = replica.Open(replicaConfig)
	if err != nil {
		return err
	}
	defer func() {
		if !errors.Is(err, replica.ErrReopen) {
			n.engine.PrepareExit()
		}
		if closeErr := n.replica.Close(); closeErr != nil && (err == nil || errors.Is(err, replica.ErrReopen)) {
			err = closeErr
		}
	}()
	if config.Group == controlGroupID {
		n.clusterPermit = claimClusterPermit(config, n.replica.GetStatus().ReplicaId)
		n.control = control.New(control.Config{
			ClusterID: config.ClusterID, Store: controlStore{n.replica}, Pool: n.pool, Logger: n.logger,
			MaxOutgoingMoves: config.MaxMovesPerGroup, MaxIncomingMoves: config.MaxMovesPerGroup,
			MaxRunningMoves: config.MaxMoves, Replacement: config.Replacement,
		})
	}
	return n.serve(ctx, transportConfig, config.WrapListener(listener), httpListener)
}
