package move

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	errorBackoff = 250 * time.Millisecond
	// A store counts as damaged after this many attempts to open it have said so. A read error can be transient.
	maxOpenAttempts = 3
)

// StoreReplica is one member's replica of one store. Comments call it a copy, to tell it from the Replica.
//
// Each copy applies its own queue on its own goroutine, so one that waits for a file, is under repair or fails
// delays no other. Such a copy is lagging: it serves nothing, and is not counted as durable. Package storemachine
// decides each step, and the copy performs it.
type StoreReplica struct {
	replica *Replica
	id      uint64
	logger  *slog.Logger

	// ctx ends when the store is removed or the replica is closed; stopped is closed once run returns.
	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}
	wake    chan struct{}
	// changed announces each change of usable, of the store's state and of the lagging flags.
	changed notify.Signal

	// store is nil until it is opened, and if it cannot be. Only run's goroutine and the repair that
	// it waits for replace or mutate it.
	store atomic.Pointer[Store]
	// isDamaged is true while the store is no basis for a repair, and must be replaced.
	isDamaged atomic.Bool
	// isDiscarded is true from DiscardCopy until announceTerm. The copy is lagging and has no files during that time.
	isDiscarded atomic.Bool
	// keepsFiles is true if the copy has been removed, and its files stay for the stores that succeed it.
	keepsFiles atomic.Bool
	// isHistoryChecked is true once checkHistory has decided.
	isHistoryChecked atomic.Bool
	// hasNewLog is true from a peer's snapshot that does not continue the catalog until compareUnknownHistory.
	hasNewLog atomic.Bool
	// termStart is the first entry of the catalog's last term, or nil. A copy that Restore has replaced keeps that
	// of its own history.
	termStart atomic.Pointer[clusterpb.LogPosition]
	// usable is non-nil while the store is exact at its applied index and follows the log. A repair sets it to nil,
	// and then to a new pointer. So if a read finds the same pointer before and after, no repair overlapped it.
	usable                        atomic.Pointer[usablePeriod]
	isRepairing, isWaitingForFile atomic.Bool
	// isFailing is true from a failed step, as on a full disk, until the copy advances or is idle.
	isFailing    atomic.Bool
	blockedTimer mover.BlockedTimer
	// isDisputed mirrors the machine's IsDisputed.
	isDisputed atomic.Bool
	// pendingTask is nil unless RunTask is waiting for run's goroutine.
	pendingTask atomic.Pointer[task]
	// taskMutex serializes the calls of RunTask.
	taskMutex sync.Mutex
	// isRescanRequested is true from a peer's request until a rescan has ended. storeWithWrongRecords is the
	// latest store whose records a scan has found to differ from its digest, or nil.
	isRescanRequested     atomic.Bool
	storeWithWrongRecords atomic.Pointer[Store]
	// isRescanning is true while a goroutine of runRescans works for this copy.
	isRescanning atomic.Bool
	// hasSuperseded is true while the storage keeps a store that a repair has superseded. supersededMutex is held
	// while that store is created, read or deleted.
	hasSuperseded   atomic.Bool
	supersededMutex sync.Mutex
	// supersededIndex is the getIntactIndex of that store, or 0 if an earlier process superseded it.
	supersededIndex atomic.Uint64
	// truncatedIndex is the index of a command of the store through which the log has been truncated, or 0.
	truncatedIndex atomic.Uint64
	// appliedFileCount is the number of files that the copy has marked as applied. expiredFileCount is how many of them
	// runFileExpiry has dealt with.
	appliedFileCount, expiredFileCount atomic.Uint64
	// expiryPoints holds those that a peer has not reached, oldest first. Only expireAppliedFiles uses it.
	expiryPoints []expiryPoint
	// latestFileWait is nil until a file has been missing.
	latestFileWait atomic.Pointer[fileWait]
	prefetches     prefetches
	// repairExportedAt is the time of the latest export for a peer's repair, or nil.
	repairExportedAt atomic.Pointer[time.Time]
	// mayHaveClone is true until useClone has looked for the store's latest clone.
	mayHaveClone atomic.Bool
	// parentLaggingSince is zero until isCloneExpected has found a lagging parent. Only run's goroutine uses it.
	parentLaggingSince time.Time
	// requestedScanIndex is the provisional index of the latest summary whose correction the leader has requested.
	requestedScanIndex atomic.Uint64
	// preparation is nil unless a split or a merge of the store is being prepared.
	preparation atomic.Pointer[runningPreparation]

	mutex sync.Mutex
	// machine decides every step. Only withMachine uses it.
	machine *storemachine.Machine
	// snapshots holds the views that VerifyPartition commands took, by index.
	snapshots map[uint64]View
}

type usablePeriod struct {
	store Store
	// isDamaged is true once a read has returned ErrDamaged.
	isDamaged atomic.Bool
	// incompleteRescan is the result of the latest rescan. It is nil if there was none, or if it matched the digest.
	incompleteRescan atomic.Pointer[incompleteRescan]
	// digestCorrection is the result of the latest scan of a provisional summary, or nil.
	digestCorrection atomic.Pointer[clusterpb.DigestCorrection]
	// catchUpIndex is the store's last command at the first collectSuperseded of the period, or 0. Only that uses it.
	catchUpIndex uint64
}

// GetID returns the store's ID.
func (c *StoreReplica) GetID() uint64 { return c.id }

// getOpenStore returns the store, which may be under repair, or nil.
func (c *StoreReplica) getOpenStore() Store {
	if store := c.store.Load(); store != nil {
		return *store
	}
	return nil
}

// GetStore returns the store if it is usable, and otherwise nil. It can be behind the catalog.
func (c *StoreReplica) GetStore() Store {
	if c == nil {
		return nil
	}
	if period := c.usable.Load(); period != nil {
		return period.store
	}
	return nil
}

// getState returns the state of the store if it is usable, and otherwise nil.
func (c *StoreReplica) getState() *clusterpb.StoreState {
	if store := c.GetStore(); store != nil {
		return store.GetState()
	}
	return nil
}

// IsLagging reports whether the copy answers no client: it is under repair, waiting for a file, failing, disputed or
// not verified.
func (c *StoreReplica) IsLagging() bool { return c.isUnreliable() || c.isAwaitingVerification() }

// isUnreliable reports whether the copy may never hold the commands that it has been given.
func (c *StoreReplica) isUnreliable() bool {
	return c.isRepairing.Load() || c.isWaitingForFile.Load() || c.isFailing.Load() || c.isDisputed.Load()
}

// IsDisputed reports whether another replica has another digest, and no majority confirms this one.
func (c *StoreReplica) IsDisputed() bool { return c.isDisputed.Load() }

// FillReport sets the fields of report that describe the copy. The copy and request may be nil.
func (c *StoreReplica) FillReport(request *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	if c == nil {
		return
	}
	report.IsLagging = c.IsLagging()
	report.WaitingForFile, report.IsDisputed = c.isWaitingForFile.Load(), c.isDisputed.Load()
	store := c.getOpenStore()
	if store == nil {
		return
	}
	state := store.GetState()
	report.CopiedBytes, report.HasFullCoverage = state.Summary.EstimateLogicalBytes(), keyrange.IsFull(state.Coverage)
	if c.GetStore() == store && !c.isFoundDamaged(store) && state.Repair == nil && state.AppliedIndex > 0 {
		report.State = state
	} else if c.isOutdatedCopy(store, state) {
		report.OutdatedState = state
	}
	if store.FillReport(request, report); report.State == nil || state.PendingRescanCount > 0 {
		report.ReadBackIndex = 0
	}
	if period := c.usable.Load(); period != nil {
		if rescan := period.incompleteRescan.Load(); rescan != nil {
			report.UnreadableRecords = rescan.unreadableRecords
		}
		report.DigestCorrection = period.getDigestCorrection(report.State)
	}
	// A copy that the damage stops waits for the file that replaces the table.
	report.WaitingForFile = report.WaitingForFile || report.HasDamagedTable && c.isFailing.Load()
	c.blockedTimer.FillReport(time.Now(), report)
}

// isFoundDamaged reports whether store, which is open, or a read of it has found that it must be replaced.
func (c *StoreReplica) isFoundDamaged(store Store) bool {
	period := c.usable.Load()
	return store.IsDamaged() || period != nil && period.isDamaged.Load()
}

// recordDamage starts the replacement of the store if err, from a read during period, is ErrDamaged.
func (c *StoreReplica) recordDamage(period *usablePeriod, err error) {
	if period != nil && errors.Is(err, ErrDamaged) && !period.isDamaged.Swap(true) {
		c.logger.Error("a read found the store damaged, and it will be copied again", "error", err)
		notify.Wake(c.wake)
	}
}

// HasApplied reports whether the copy is usable and has applied index.
func (c *StoreReplica) HasApplied(index uint64) bool {
	store := c.GetStore()
	return store != nil && store.GetState().AppliedIndex >= index
}

// waitForIndex returns the usable period in which the copy has applied index. It refuses once the
// copy is lagging or removed.
func (c *StoreReplica) waitForIndex(ctx context.Context, index uint64) (*usablePeriod, error) {
	if err := c.changed.WaitUntil(ctx, func() bool {
		return c.HasApplied(index) || c.isUnreliable() || c.ctx.Err() != nil
	}); err != nil {
		return nil, err
	}
	if period := c.usable.Load(); period != nil && period.store.GetState().AppliedIndex >= index {
		return period, nil
	}
	return nil, c.newUnavailableError()
}

func (c *StoreReplica) newUnavailableError() error {
	return messagepb.NewUnavailable("this replica's copy of store %d is lagging or removed", c.id)
}

// Read calls read with the store once it has applied index. The caller must discard what it read
// unless Read returns nil.
func (c *StoreReplica) Read(ctx context.Context, index uint64, read func(Store) error) error {
	return c.useStore(ctx, index, func(store Store) error {
		// A stored dispute is known only once the store is usable.
		if c.isDisputed.Load() {
			return messagepb.NewUnavailable("this replica's copy of store %d differs from another replica's", c.id)
		}
		return read(store)
	})
}

// useStore is Read without the refusal of a disputed copy. It is for exports and flushes, which answer no client.
func (c *StoreReplica) useStore(ctx context.Context, index uint64, read func(Store) error) error {
	period, err := c.waitForIndex(ctx, index)
	if err != nil {
		return err
	}
	err = read(period.store)
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrRangeDamaged) {
		c.recordDamage(period, err)
		return c.newUnavailableError()
	}
	if c.usable.Load() != period {
		return c.newUnavailableError()
	}
	return err
}

// openView returns a snapshot for an export, at or past index.
func (c *StoreReplica) openView(ctx context.Context, index uint64) (View, error) {
	var view View
	err := c.useStore(ctx, index, func(store Store) (err error) {
		view, err = store.OpenView()
		return err
	})
	if err != nil && view != nil {
		view.Close()
		view = nil
	}
	return view, err
}

// flushThrough makes the copy durable through index, at which its last command was lastIndex. It does
// nothing if the copy is lagging.
func (c *StoreReplica) flushThrough(ctx context.Context, index, lastIndex uint64) error {
	err := c.useStore(ctx, lastIndex, func(store Store) error {
		if store.GetDurableIndex() >= lastIndex {
			return nil
		}
		return store.Flush()
	})
	if err != nil {
		if messagepb.GetRefusal(err) != nil {
			return nil
		}
		return err
	}
	c.withMachine(func(machine *storemachine.Machine) { machine.RecordFlush(index) })
	return nil
}

func (c *StoreReplica) run() {
	defer close(c.stopped)
	for c.ctx.Err() == nil {
		err := c.step()
		switch {
		case err == nil || c.ctx.Err() != nil:
			c.isFailing.Store(false)
		case errors.Is(err, ErrDamaged):
			c.logger.Error("the store is damaged and will be copied again", "error", err)
			c.isDamaged.Store(true)
		default:
			if !c.isFailing.Swap(true) {
				c.logger.Error("applying to the store failed, and will be retried", "error", err)
			}
			c.changed.Broadcast()
			c.withMachine((*storemachine.Machine).ReleaseWriters)
			_ = notify.Sleep(c.ctx, errorBackoff)
		}
	}
	c.usable.Store(nil)
	c.prefetches.running.Wait()
	c.dropCommands(math.MaxUint64)
	c.changed.Broadcast()
	c.cloneIfRemoved()
	if c.keepsFiles.Load() {
		if err := c.flushKeptStore(); err != nil {
			c.logger.Error("flushing the removed store failed", "error", err)
		}
	}
	// The lock waits for a deletion that collectSuperseded has started.
	c.supersededMutex.Lock()
	defer c.supersededMutex.Unlock()
	c.closeStore()
}

// step opens the store, repairs it, applies one batch of commands or waits for one.
func (c *StoreReplica) step() error {
	if c.isDiscarded.Load() {
		c.waitForWake()
		return nil
	}
	store := c.getOpenStore()
	if store == nil && !c.isDamaged.Load() {
		if isHandled, err := c.stepSplitOffStore(); isHandled || err != nil {
			return err
		}
		return c.openWithRetries()
	}
	if store != nil && c.isFoundDamaged(store) {
		c.isDamaged.Store(true)
	} else if store != nil {
		c.checkRecords(store)
	}
	if c.mayHaveClone.Load() && (c.isDamaged.Load() || c.isHistoryChecked.Load()) {
		return c.useClone()
	}
	if c.isDamaged.Load() {
		err := c.runRepair()
		if c.getOpenStore() == nil {
			// No peer could replace the store, so the next step tries to open it again.
			c.isHistoryChecked.Store(false)
			c.isDamaged.Store(false)
		}
		return err
	}
	if !c.isHistoryChecked.Load() {
		c.checkHistory(store)
		return nil
	}
	if err := c.compareUnknownHistory(store); err != nil {
		return err
	}
	var next storemachine.Step
	c.withMachine(func(machine *storemachine.Machine) { next = machine.GetNextStep(store.GetState()) })
	switch next.Action {
	case storemachine.MarkDivergent:
		return c.beginDivergenceRepair(store)
	case storemachine.Repair:
		return c.runRepair()
	}
	if isDisputed := c.isDisputed.Load(); isDisputed != store.GetState().IsDisputed {
		if err := updateDurably(store, func(state *clusterpb.StoreState) { state.IsDisputed = isDisputed }); err != nil {
			return err
		}
	}
	if c.usable.Load() == nil {
		c.usable.Store(&usablePeriod{store: store})
		c.isRepairing.Store(false)
		c.changed.Broadcast()
	}
	if c.runPendingTask(store) {
		return nil
	}
	if next.Action != storemachine.Wait {
		return c.executeStep(store, next)
	}
	c.isWaitingForFile.Store(false)
	c.isFailing.Store(false)
	c.waitForWake()
	return nil
}

func (c *StoreReplica) waitForWake() {
	select {
	case <-c.wake:
	case <-c.ctx.Done():
	}
}

func (c *StoreReplica) openWithRetries() error {
	for attemptCount := 1; ; attemptCount++ {
		err := c.openStore()
		if !errors.Is(err, ErrDamaged) || attemptCount == maxOpenAttempts || notify.Sleep(c.ctx, errorBackoff) != nil {
			return err
		}
	}
}

func (c *StoreReplica) openStore() error {
	if err := c.replica.openSlots.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.replica.openSlots.Release(1)
	if err := c.findSuperseded(); err != nil {
		return err
	}
	store, err := c.replica.getStorage().OpenStore(c.id)
	if err == nil {
		// The log replay decides the limit; until then nothing that a move needs may be trimmed.
		store.SetRetainChanges(true)
		c.store.Store(&store)
	}
	return err
}

func (c *StoreReplica) closeStore() {
	c.endPreparation()
	c.closeSnapshots()
	if store := c.store.Swap(nil); store != nil {
		if err := (*store).Close(); err != nil {
			c.logger.Error("closing the store failed", "error", err)
		}
	}
}
