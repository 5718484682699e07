package move

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	cleanUpInterval      = 250 * time.Millisecond
	defaultFreezeTimeout = 500 * time.Millisecond
)

// Config connects a Replica to its host. The fields through Logger are required.
type Config struct {
	// Address is this member's own.
	Address  clusterpb.PeerAddress
	Group    Group
	Storage  Storage
	CallPeer transfer.Executor
	Bulk     Bulk
	Staging  Staging
	Budget   *pacing.Budget
	Logger   *slog.Logger

	// ActiveVersion, unless it is nil, is raised to the catalog's cluster version before any caller can see that.
	ActiveVersion *clusterpb.ActiveVersion
	// Mover tunes the moves. New sets its Address, and a FreezeTimeout of 0 selects 500 ms.
	Mover mover.Config
	// NewWarmer is called for each outgoing move. If it is nil, a cutover waits for no cache.
	NewWarmer func(partition string) Warmer
	// MaxQueuedBytes bounds the commands in all stores' queues; 0 selects 128 MiB.
	MaxQueuedBytes int64
}

// Bulk carries files between members. A *bulk.Service implements it, and documents the methods.
type Bulk interface {
	Export(
		ctx context.Context, request *clusterpb.ExportRequest, openView func() (View, error), pacer pacing.Pacer,
	) (*clusterpb.ExportResponse, error)
	Release(file *clusterpb.File)
	StageFile(ctx context.Context, request *clusterpb.StageFileRequest, arrivedBytes *atomic.Uint64) error
	LimitStagingRate(request *clusterpb.LimitStagingRateRequest)
}

// Staging holds the files that Bulk has received. A *staging.Area implements it, and documents the methods.
type Staging interface {
	Has(storeID uint64, file *clusterpb.File) bool
	GetPath(storeID uint64, file *clusterpb.File) string
	RecordUse(storeID uint64, file *clusterpb.File) (isHeld bool)
	MarkApplied(storeID uint64, file *clusterpb.File)
	ExpireApplied(storeID uint64, appliedBefore time.Time)
	Discard(storeID uint64, file *clusterpb.File)
	Collect(ctx context.Context, now time.Time, isIdle func(storeID uint64) bool, pacer pacing.Pacer) error
	ListStores() []uint64
	RemoveStore(ctx context.Context, storeID uint64, pacer pacing.Pacer) error
}

// Replica is one member's instance of its group's state: the catalog, and a copy of each store in it. One goroutine
// at a time may call Apply and Restore. The other methods are safe for concurrent use.
//
// The host's log is the write-ahead log of that state. After a start, the host calls Restore with its latest
// snapshot, and then Apply with every later entry. A store skips the commands that it has already.
type Replica struct {
	config Config

	// ctx ends at Close, which waits for running: the goroutines of the copies and of their removals.
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// changed announces each change of leadership and each accepted command other than a write.
	changed notify.Signal
	// progress maps the move ID of each running mover to its immutable report after its latest Step.
	progress sync.Map
	// chunkExportedAt is the end of the latest export of a chunk, or nil.
	chunkExportedAt atomic.Pointer[time.Time]
	// isRunning is true from the start of Run until its context ends. wasCatalogCurrent is true once Run has seen
	// Group.IsCatalogCurrent, which shows that the catalog has the group's history.
	isRunning, wasCatalogCurrent atomic.Bool
	// ownershipSample is that of the latest SampleDigests command, or nil. isOwnershipDisputed is true while a peer's
	// differs and no majority confirms it. isCatalogRefuted makes that permanent.
	ownershipSample                       atomic.Pointer[clusterpb.DigestSample]
	isOwnershipDisputed, isCatalogRefuted atomic.Bool

	// catalogMutex is ordered before copiesMutex. Every store command through appliedIndex has been enqueued.
	catalogMutex sync.RWMutex
	catalog      *catalog.Catalog
	appliedIndex uint64
	// Every entry after lastNonWriteIndex is a client's write.
	lastNonWriteIndex uint64

	copiesMutex sync.RWMutex
	copies      map[uint64]*StoreReplica
	// removing has a channel for each store whose files are being deleted, which is closed when that has ended.
	// Its keys come from getRemovalKey.
	removing map[uint64]chan struct{}

	cloneMutexes [16]sync.Mutex

	openSlots, repairSlots, verificationSlots, digestScanSlots *semaphore.Weighted
	// queuedBytes is the size of the commands that the queues hold in memory.
	queuedBytes atomic.Int64
}

// New returns a replica whose catalog is empty and has no member.
func New(config Config) *Replica {
	ctx, cancel := context.WithCancel(context.Background())
	config.Mover.Address = config.Address
	config.Mover.FreezeTimeout = cmp.Or(config.Mover.FreezeTimeout, defaultFreezeTimeout)
	return &Replica{
		config: config, ctx: ctx, cancel: cancel, catalog: catalog.New(nil),
		copies: map[uint64]*StoreReplica{}, removing: map[uint64]chan struct{}{},
		openSlots: semaphore.NewWeighted(maxConcurrentOpens), repairSlots: semaphore.NewWeighted(maxConcurrentRepairs),
		verificationSlots: semaphore.NewWeighted(maxConcurrentVerifications),
		digestScanSlots:   semaphore.NewWeighted(maxConcurrentVerifications),
	}
}

// Run runs the moves while this member leads, compares digests with its peers, and deletes the files that are no
// longer needed. It returns once ctx has ended and that work has stopped.
//
// The PeerService answers about stores, moves and digests only while Run is running. A host therefore starts it once
// its group has admitted the member, and ends ctx when it finds the member's log outdated or diverged.
func (r *Replica) Run(ctx context.Context) {
	r.isRunning.Store(true)
	context.AfterFunc(ctx, func() { r.isRunning.Store(false) })
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { r.runMovers(ctx) })
	workers.Go(func() { r.runDigestSampling(ctx) })
	workers.Go(func() { r.runDigestComparison(ctx) })
	workers.Go(func() { r.runRescans(ctx) })
	workers.Go(func() { r.runFileExpiry(ctx) })
	workers.Go(func() { r.runBlockedCopyReleases(ctx) })
	for ; ctx.Err() == nil; _ = notify.WaitForNextPoll(ctx, nil, cleanUpInterval) {
		isCatalogCurrent := r.config.Group.IsCatalogCurrent()
		if isCatalogCurrent {
			r.wasCatalogCurrent.Store(true)
		}
		err := r.collectFiles(ctx, isCatalogCurrent)
		if err == nil && isCatalogCurrent {
			err = r.removeOrphans()
		}
		if err != nil && ctx.Err() == nil {
			r.config.Logger.Error("disk maintenance failed", "error", err)
		}
	}
}

// Close stops every copy and closes its store. Run must have returned.
func (r *Replica) Close() {
	r.cancel()
	r.running.Wait()
}

// Entry is a committed entry of the host's log.
type Entry struct {
	Index uint64
	// Term is that of the leader that created the entry. It lets the replica recognize a store or a peer from another
	// history, as after a restore from old disks. With a term of 0, only indexes are compared.
	Term uint64
	// Command is nil for an entry of the host's own, which only advances the index.
	Command *clusterpb.Command
	// SizeBytes is the command's encoded size.
	SizeBytes int
	// Done, if set, is called once, and must not block or call the Replica. For an accepted write it is called when
	// the store has applied it, and otherwise during Apply. A *messagepb.RefusalError means that the command had no
	// effect. storemachine.ErrResultUnavailable means that the command is committed, and its result is unknown here.
	Done func(Result, error)
}

// Result describes an applied command.
type Result struct {
	Index uint64
	// StoreID is the store that the command concerns. StoreLastIndex is its last index after a
	// command other than a write.
	StoreID, StoreLastIndex uint64
	Write                   storemachine.WriteResult
}

// Apply applies entries, whose indexes must ascend, to the catalog, and queues the commands of stores. It does not
// wait for I/O. The entries of one call share one lock, which is faster under concurrent reads. It ignores an
// entry that it has applied already, as one that follows an outdated snapshot.
//
// It panics at a command that fails catalog.CheckKnownCommand, because the member would diverge if it continued.
func (r *Replica) Apply(entries ...Entry) {
	r.catalogMutex.Lock()
	defer r.catalogMutex.Unlock()
	now := time.Now()
	for _, entry := range entries {
		if entry.Index <= r.appliedIndex {
			if entry.Done != nil {
				entry.Done(Result{}, storemachine.ErrResultUnavailable)
			}
			continue
		}
		if entry.Term > r.catalog.GetLastTerm() {
			r.catalog.RecordTerm(entry.Index, entry.Term)
			r.announceTerm()
		}
		if r.appliedIndex = entry.Index; entry.Command.GetWrite() == nil {
			r.lastNonWriteIndex = entry.Index
		}
		if entry.Command != nil {
			r.applyCommand(entry, now)
		}
	}
}

func (r *Replica) applyCommand(entry Entry, now time.Time) {
	effect, err := r.applyToCatalog(entry)
	if err != nil {
		if entry.Done != nil {
			entry.Done(Result{}, err)
		}
		return
	}
	if effect.RemovedStoreID != 0 {
		r.applyRemoval(effect.RemovedStoreID)
	}
	if entry.Command.GetSampleDigests() != nil {
		r.requestSamples(&clusterpb.LogPosition{Index: entry.Index, Term: entry.Term}, r.catalog.GetOwnedLastIndexes())
	}
	isWrite := entry.Command.GetWrite() != nil
	queued := storemachine.Entry{
		Index: entry.Index, Command: entry.Command, SizeBytes: int32(entry.SizeBytes),
		RetainChanges: now.UnixMilli() < effect.RetainChangesUntilUnixMs,
		HoldsChanges:  now.UnixMilli() < effect.HoldChangesUntilUnixMs,
	}
	if isWrite && entry.Done != nil {
		queued.Done = func(write storemachine.WriteResult, err error) {
			entry.Done(Result{Index: entry.Index, StoreID: effect.StoreID, Write: write}, err)
		}
	}
	if effect.IsStoreCommand {
		r.getOrStartCopy(effect.StoreID, 0).enqueueEntry(queued)
	}
	if effect.SecondStoreID != 0 {
		r.getOrStartCopy(effect.SecondStoreID, effect.SecondStoreBaseIndex).enqueueEntry(queued)
	}
	if isWrite {
		return
	}
	r.changed.Broadcast()
	if entry.Done != nil {
		lastIndex := r.catalog.GetStore(effect.StoreID).GetLastIndex()
		entry.Done(Result{Index: entry.Index, StoreID: effect.StoreID, StoreLastIndex: lastIndex}, nil)
	}
}

// Restore replaces the catalog with restored, whose last entry has index: a decoded snapshot, or the catalog.New of
// a new group. A snapshot holds no records. A store that is behind it is repaired from the peers. Restore
// ignores a snapshot of an earlier state of the catalog, as from a delayed message.
func (r *Replica) Restore(restored *catalog.Catalog, index uint64) {
	r.catalogMutex.Lock()
	defer r.catalogMutex.Unlock()
	if index < r.appliedIndex &&
		r.catalog.ClassifyPosition(index, restored.GetLastTerm(), r.appliedIndex) != catalog.PositionForeign {
		return
	}
	previous := restored.ClassifyPosition(r.appliedIndex, r.catalog.GetLastTerm(), index)
	// Before Run, a snapshot is from the member's own log, which its stores have followed.
	isNewLog := r.isRunning.Load() && restored.GetLastTerm() != 0 && (r.appliedIndex == 0 || previous != catalog.PositionConfirmed)
	replaced := r.catalog
	r.catalog, r.appliedIndex, r.lastNonWriteIndex = restored, index, index
	r.config.ActiveVersion.Raise(restored.GetClusterVersion())
	r.restoreCopies(replaced, restored.GetLastIndexes(), previous == catalog.PositionConfirmed)
	if isNewLog {
		for _, existing := range r.ListCopies() {
			existing.hasNewLog.Store(true)
		}
	}
	r.announceTerm()
	r.changed.Broadcast()
}

// InspectCatalog calls inspect with the catalog and its applied index, which can be stale. inspect must be quick,
// and must not retain or modify the catalog. The host's snapshot at that index is the catalog's Encode.
func (r *Replica) InspectCatalog(inspect func(current *catalog.Catalog, appliedIndex uint64)) {
	r.catalogMutex.RLock()
	defer r.catalogMutex.RUnlock()
	inspect(r.catalog, r.appliedIndex)
}

// GetMembers returns the members in the catalog.
func (r *Replica) GetMembers() (members []*clusterpb.Member) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { members = current.GetMembers() })
	return members
}

// GetPeers is Group.GetGroupAddress without this member.
func (r *Replica) GetPeers() *clusterpb.GroupAddress {
	group := r.config.Group.GetGroupAddress()
	isOwn := func(node *messagepb.NodeAddress) bool { return node.Id == r.config.Address.GetNodeID() }
	return &clusterpb.GroupAddress{Id: group.Id, Nodes: slices.DeleteFunc(slices.Clone(group.Nodes), isOwn)}
}

// Read calls read with the store of partition name. read must take all that it returns from one snapshot of the
// store, and the caller must discard that unless the error is nil. A refusal has the route of a moved partition.
//
// The read is linearizable if Apply has received the entries through readIndex, and those include all that were
// committed when the read began. After Group.ConfirmLeader, math.MaxUint64 is such an index. An exact one is faster:
// a busy store is nearly always applying later writes, and the read does not wait for them.
func (r *Replica) Read(
	ctx context.Context, name string, readIndex uint64, read func(Store) error,
) (catalog.Ownership, error) {
	r.catalogMutex.RLock()
	owned, err := r.catalog.ResolveRead(name)
	local, requiredIndex := r.GetCopy(owned.StoreID), r.getRequiredIndexLocked(owned, readIndex)
	r.catalogMutex.RUnlock()
	if err != nil {
		return owned, err
	}
	// The check is part of the read, so it cannot miss a rescan that has just ended the store's usable period.
	var isWithheld bool
	readError := local.Read(ctx, requiredIndex, func(store Store) error {
		err := read(store)
		isWithheld = local.isAwaitingVerification()
		return err
	})
	if isWithheld {
		readError = messagepb.NewUnavailable("this replica's copy of store %d is not verified", local.id)
	}
	r.catalogMutex.RLock()
	defer r.catalogMutex.RUnlock()
	return owned, cmp.Or(r.catalog.ConfirmRead(name, owned), readError)
}

// getRequiredIndexLocked returns the index that a store must have applied for a read with readIndex. The read waits
// for every command other than a write, since one may have activated the partition.
func (r *Replica) getRequiredIndexLocked(owned catalog.Ownership, readIndex uint64) uint64 {
	return min(owned.LastIndex, max(readIndex, r.lastNonWriteIndex))
}

// NotifyChange tells the replica that Group.GetLeadership has a new result.
func (r *Replica) NotifyChange() { r.changed.Broadcast() }

// WaitUntil evaluates condition now, after each NotifyChange, and after each accepted command other than a write,
// until it holds or ctx ends.
func (r *Replica) WaitUntil(ctx context.Context, condition func() bool) error {
	return r.changed.WaitUntil(ctx, condition)
}
