// Package replica is one member of one Raft group.
//
// One goroutine, the Raft loop, owns the raft.RawNode and applies committed entries to the catalog.
// It does no write to disk: an append worker syncs the log, and package move applies store commands.
// An entry is applied only once it is durable in this replica's log. The log is the write-ahead log
// of the catalog and of every store.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/rpc/writelimit"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
	"github.com/porchester-graph/bulkmover/internal/server/scrub"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/bulk"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/origin"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
)

var (
	// ErrReopen means that the caller must close the replica and open it again: the group has admitted a new
	// replica ID in place of an outdated log, or an operator has accepted a restore of the group.
	ErrReopen = errors.New("the replica must be opened again")
	// ErrRemoved means that the node is no longer a member of its group.
	ErrRemoved = errors.New("the node was removed from its group")
)

// Config describes a replica and holds its node's resources.
type Config struct {
	NodeID, Group uint64
	Address, Zone string
	// IsAnnounced is set if the group had this node among its members before it started. A refusal to join then means a removal.
	IsAnnounced bool
	// Seeds are the members that form a new group, and the first nodes that a replica without a
	// log asks.
	Seeds     []*bulkmoverpb.NodeAddress
	FS        vfs.FS
	Directory string
	Engine    *partition.Engine
	Staging   *staging.Area
	Bulk      *bulk.Service
	Pool      *transport.Pool
	Budget    *pacing.Budget
	// Resources is nil for the budget of defaultLimits.
	Resources *resources.Budget
	Logger    *slog.Logger
	// GetGroupProgress calls the control group. It is nil in that group, whose replicas check their logs
	// only with each other.
	GetGroupProgress func(context.Context, *clusterpb.GetGroupProgressRequest) (*clusterpb.GroupProgress, error)
	IsControlGroup   bool
	// CheckNewGroup returns an error unless the cluster permits the Seeds to form the group. It returns the
	// cluster's version, or 0 for a new cluster. It may be nil.
	CheckNewGroup func(context.Context) (clusterVersion uint32, err error)
	// ActiveVersion is as in move.Config.
	ActiveVersion *clusterpb.ActiveVersion
	// SyncMarker is nil if the host has none. The log is then unproven at each start.
	SyncMarker *syncmarker.Marker
	// LogOrigin shows whether the log is a file copy. It may be nil.
	LogOrigin *origin.Record
	// DiskProbe times the Engine's reads from the disk. It is nil if nothing does.
	DiskProbe *leadership.DiskProbe
	// IsStealTimeHidden is the argument of leadership.CPUProbe.Run.
	IsStealTimeHidden func() bool
	// WarmSuccessor returns once the cache of node nodeID is warm, or after timeout. It may be nil.
	WarmSuccessor func(ctx context.Context, nodeID uint64, timeout time.Duration)
	// An election starts after a time drawn from [ElectionTimeout, 2*ElectionTimeout).
	ElectionTimeout time.Duration
	// LogRetentionBytes is how much log is kept for a lagging follower. Writes are refused at
	// LogCapFactor times as much, unless enforceLogCap raises that cap.
	LogRetentionBytes uint64
	// Mover and NewWarmer are as in move.Config.
	Mover     mover.Config
	NewWarmer func(partition string) move.Warmer
	// ScrubInterval is the time between two readings of a store's files; 0 selects the default.
	ScrubInterval time.Duration
}

var defaultLimits = resources.Limits{MemoryBytes: 8 << 30, DescriptorCount: 1 << 16}

// Leadership is a replica's view of its group's leader.
type Leadership = move.Leadership

// Replica is safe for concurrent use. It refuses requests until Run has joined it to the group.
type Replica struct {
	config Config
	logger *slog.Logger
	log    *raftlog.Log
	// logDamage is the error for which the log was opened read-only, or nil.
	logDamage error
	// isLogNew is whether Open has created the log, and drawn its replica ID.
	isLogNew bool
	// isLogObsolete is set once the group has admitted a new replica ID. Close then discards the log.
	isLogObsolete bool
	// moves holds the catalog and the stores.
	moves    *move.Replica
	scrubber *scrub.Scrubber
	peers    *peerSet
	holder   tokenHolder
	sender   *transport.RaftSender

	// stopped is closed when the Raft loop has ended or will never start.
	stopped    *notify.Latch
	isRunning  atomic.Bool
	leadership atomic.Pointer[Leadership]
	// decision is the latest of package admission, and is never nil.
	decision atomic.Pointer[admission.Decision]
	// hasDetectedRollback is set once this replica, as the leader, has contradicted the control group's record.
	hasDetectedRollback atomic.Bool
	// describedIndex is the highest synced index that DescribeGroup has returned for this replica.
	describedIndex atomic.Uint64
	// rollbackIndex is nil until this replica or its leader has set ReplicaStatus.rollback_index.
	rollbackIndex atomic.Pointer[uint64]
	// truncatedIndex is this process's latest truncation; a restored snapshot does not count.
	truncatedIndex atomic.Uint64
	// peerLogBytes estimates how much of the log through truncatedIndex a peer still holds; see getPeerLogBytes.
	// It counts towards the log's cap.
	peerLogBytes atomic.Uint64
	// raisedLogCapBytes is 0 unless enforceLogCap has raised the log's cap.
	raisedLogCapBytes atomic.Uint64

	// Only the Raft loop modifies these fields, and reads them without the mutex. It holds the mutex while it
	// changes the catalog.
	appliedMutex sync.RWMutex
	// appliedIndex and appliedTerm identify the catalog's last entry. Every store command through it
	// has been enqueued. appliedBytes counts the bytes of all entries applied by this process.
	appliedIndex, appliedTerm, appliedBytes uint64

	// heartbeats holds the messages that keep or elect a leader, which the loop takes ahead of all other work.
	heartbeats chan *raftpb.Message
	messages   chan *raftpb.Message
	proposals  chan *proposal
	requests   chan func(*loop)
	// writeLimiter counts the writes between admission and apply, by their encoded size.
	writeLimiter writelimit.Limiter
	reads        readQueue

	// membershipMutex serializes configuration changes: raft ignores a second one in progress.
	membershipMutex sync.Mutex
	// stoppingPeers has the ID of each node that has announced its stop, and has not followed a leader since.
	stoppingPeers  sync.Map
	isShuttingDown atomic.Bool
	// joinWarning logs the first refusal of checkJoinAbandonsNoStore, which a joining node repeats until it passes.
	joinWarning sync.Once
	// metadataMutex keeps an older copy of the metadata from being stored after a newer one.
	metadataMutex sync.Mutex
	disk          atomic.Pointer[diskSpace]
	// unappendedTerm is that of the last leader whose message was dropped for lack of space; 0 once there is space.
	unappendedTerm atomic.Uint64
	// syncTimer times the append worker's synced writes of entries.
	syncTimer leadership.Stopwatch
	// unflushed is a truncation point whose flush is running or has failed, or nil.
	unflushed  atomic.Pointer[flushRequest]
	succession succession
	activity   notify.Activity
	fences     fenceSchedule
}

// Open loads the replica's durable state and starts to open its stores.
func Open(config Config) (*Replica, error) {
	if config.Resources == nil {
		config.Resources = resources.NewBudget(defaultLimits)
	}
	if config.DiskProbe == nil {
		config.DiskProbe = &leadership.DiskProbe{}
	}
	r := &Replica{
		heartbeats: make(chan *raftpb.Message, inboxLength),
		config:     config, logger: config.Logger, stopped: notify.NewLatch(),
		messages: make(chan *raftpb.Message, inboxLength), proposals: make(chan *proposal, inboxLength),
		requests: make(chan func(*loop)),
		reads:    readQueue{wake: make(chan struct{}, 1)},
		writeLimiter: writelimit.Limiter{
			MaxCount: config.Resources.WriteCount, MaxWaitingBytes: config.Resources.WaitingWriteBytes,
		},
	}
	r.leadership.Store(&Leadership{})
	r.disk.Store(&diskSpace{})
	r.decision.Store(&admission.Decision{})
	r.holder.tokens = admission.TokenTable{}
	if err := durablefs.CreateDirectory(config.FS, r.getStoresDirectory()); err != nil {
		return nil, err
	}
	metadata, proof, err := r.openLog()
	if err != nil {
		return nil, err
	}
	r.log.SetCacheLimit(uint64(config.Resources.LogCacheBytes))
	r.peers = newPeerSet(config, metadata, proof)
	r.sender = transport.NewRaftSender(config.Pool, r.Deliver, r.reportSendFailure)
	moveConfig := r.newMoveConfig()
	r.moves = move.New(moveConfig)
	r.scrubber = scrub.New(r.moves, moveConfig, config.ScrubInterval, r.fetchGroupAddress)
	snapshot, err := r.log.Snapshot()
	if err == nil && snapshot.GetMetadata().GetIndex() > 0 {
		err = r.installSnapshot(snapshot)
	}
	if err == nil {
		err = r.measureDisk()
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Replica) getStoresDirectory() string {
	return r.config.FS.PathJoin(r.config.Directory, "stores")
}

// Close releases the replica's files. Run must have returned.
func (r *Replica) Close() error {
	r.moves.Close()
	r.sender.Close()
	if err := r.log.Close(); err != nil || !r.isLogObsolete {
		return err
	}
	return r.discardObsoleteLog()
}

// Run takes part in the group until ctx ends or the replica cannot continue, as after a failed log
// sync.
func (r *Replica) Run(ctx context.Context) error {
	if err := r.replaceLostTerm(); err != nil {
		return err
	}
	r.recordStart()
	ctx, cancel := context.WithCancel(notify.WithActivity(ctx, &r.activity))
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	defer cancel()
	exchanges.Go(func() { r.peers.run(ctx, r.GetStatus) })
	exchanges.Go(func() { r.runControlCalls(ctx) })

	err := r.waitForAdmission(ctx)
	if err == nil {
		err = r.runAdmitted(ctx)
	}
	r.isRunning.Store(false)
	r.activity.MarkActive()
	r.leadership.Store(&Leadership{})
	r.stopped.Close()
	r.moves.NotifyChange()
	if errors.Is(err, context.Canceled) {
		cancel()
		exchanges.Wait()
		r.storeShutdownToken(context.WithoutCancel(ctx))
	}
	return r.handleStop(ctx, err)
}

func (r *Replica) runAdmitted(ctx context.Context) error {
	raftLoop, err := newLoop(r)
	if err != nil {
		return err
	}
	r.isRunning.Store(true)
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error { return raftLoop.run(ctx) })
	workers.Go(func() error { return raftLoop.appender.run(ctx) })
	workers.Go(func() error { return (&truncator{replica: r}).run(ctx) })
	workers.Go(func() error { return r.runAdmissionChecks(ctx) })
	workers.Go(func() error { return notify.RunPeriodically(ctx, exchangeInterval, r.checkCatalog) })
	workers.Go(func() error { return r.runLeaderTasks(ctx) })
	workers.Go(func() error { return r.runIdleChecks(ctx) })
	workers.Go(func() error { return r.runLeadershipRule(ctx) })
	workers.Go(func() error { r.moves.Run(ctx); return nil })
	workers.Go(func() error { return r.scrubber.RunScrub(ctx) })
	workers.Go(func() error { return r.scrubber.RunRangeRepairs(ctx) })
	workers.Go(func() error { return r.runDiskMeasurement(ctx) })
	workers.Go(func() error { return r.runEarlyStoreRemoval(ctx) })
	return workers.Wait()
}

// IsRunning reports whether the replica takes part in Raft.
func (r *Replica) IsRunning() bool { return r.isRunning.Load() }

// GetLeadership returns the current view of the leader.
func (r *Replica) GetLeadership() Leadership { return *r.leadership.Load() }

// GetMoves returns the replica's instance of the move library, which holds the catalog and the stores.
func (r *Replica) GetMoves() *move.Replica { return r.moves }

// InspectCatalog calls inspect with the catalog and its applied index, which can be stale. inspect
// must be quick, and must not retain or modify the catalog.
func (r *Replica) InspectCatalog(inspect func(current *catalog.Catalog, appliedIndex uint64)) {
	r.moves.InspectCatalog(inspect)
}

func (r *Replica) getAppliedIndex() uint64 {
	r.appliedMutex.RLock()
	defer r.appliedMutex.RUnlock()
	return r.appliedIndex
}

// GetMembers returns the members in the local catalog.
func (r *Replica) GetMembers() []*clusterpb.Member { return r.moves.GetMembers() }

// GetGroupAddress returns the newest membership that this replica has heard of.
func (r *Replica) GetGroupAddress() *clusterpb.GroupAddress {
	return &clusterpb.GroupAddress{Id: r.config.Group, Nodes: r.peers.listNodes()}
}

// GetJoinedAddress is GetGroupAddress without the nodes that have been announced and have not joined. Those can be
// anything, even another group with the same ID, so no request may be routed to them.
func (r *Replica) GetJoinedAddress() *clusterpb.GroupAddress {
	members, _ := r.peers.getNewestMembers()
	if members == nil {
		return r.GetGroupAddress()
	}
	return clusterpb.NewGroupAddress(r.config.Group,
		slices.DeleteFunc(slices.Clone(members), func(member *clusterpb.Member) bool { return member.ReplicaId == 0 }))
}

// NewNotLeaderError returns the refusal that sends a caller to the leader.
func (r *Replica) NewNotLeaderError() error {
	leader := r.GetLeadership()
	if leader.IsLeader {
		return r.newRedirect(0)
	}
	return r.newRedirect(leader.NodeID)
}

func (r *Replica) newRedirect(nodeID uint64) error {
	route := r.GetJoinedAddress().NewRoute()
	route.LeaderAddress = r.peers.getAddress(nodeID).GetHostPort()
	message := fmt.Sprintf("group %d has no leader that node %d knows of", r.config.Group, r.config.NodeID)
	if route.LeaderAddress != "" {
		message = fmt.Sprintf("node %d does not serve this request; send it to %s",
			r.config.NodeID, route.LeaderAddress)
	} else if reason := r.getReportedWait(); reason != "" {
		message += "; that node is fenced: " + reason
	}
	return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, route, "%s", message)
}

// getNodeID returns the node that a replica ID belongs to: its upper 32 bits.
func getNodeID(replicaID uint64) uint64 { return admission.GetNodeID(replicaID) }
