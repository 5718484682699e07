package storecopy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	errorBackoff        = 250 * time.Millisecond
	minFreeBytesForOpen = 1 << 20
)

// StoreReplica is this node's replica of one store. Comments call it a copy, to tell it from the Raft replica.
type StoreReplica struct {
	set    *Set
	id     uint64
	logger *slog.Logger

	// ctx ends when the store is removed or the set is closed; stopped is closed once run returns.
	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}
	wake    chan struct{}
	// changed announces each change of usable, of the store's state and of the lagging flags.
	changed notify.Signal

	// store is nil until it is opened, and if it cannot be. Only run's goroutine and the repair that
	// it waits for replace or mutate it.
	store     atomic.Pointer[partition.Store]
	isDamaged atomic.Bool
	// usable is non-nil while the store is exact at its applied index and follows the log. A repair sets it to nil,
	// and then to a new pointer. So if a read finds the same pointer before and after, no repair overlapped it.
	usable                        atomic.Pointer[usablePeriod]
	isRepairing, isWaitingForFile atomic.Bool
	// isFailing is true from a failed step, as on a full disk, until the copy advances or is idle.
	isFailing atomic.Bool
	// isDisputed mirrors the machine's IsDisputed.
	isDisputed atomic.Bool
	// pendingTask is nil unless runTask is waiting for run's goroutine.
	pendingTask atomic.Pointer[task]

	mutex sync.Mutex
	// machine decides every step. Only withMachine uses it.
	machine *storemachine.Machine
	// snapshots holds the views that VerifyPartition commands took, by index.
	snapshots map[uint64]*partition.View
}

type usablePeriod struct{ store *partition.Store }

// GetStore returns the store if it is usable, and otherwise nil. It can be behind the catalog.
func (c *StoreReplica) GetStore() *partition.Store {
	if c == nil {
		return nil
	}
	if period := c.usable.Load(); period != nil {
		return period.store
	}
	return nil
}

// IsLagging reports whether the copy is under repair, waiting for a file, failing or disputed.
func (c *StoreReplica) IsLagging() bool {
	return c.isRepairing.Load() || c.isWaitingForFile.Load() || c.isFailing.Load() || c.isDisputed.Load()
}

// FillReport sets the fields of report that describe the copy.
func (c *StoreReplica) FillReport(report *clusterpb.StoreReport) {
	report.WaitingForFile = c.isWaitingForFile.Load()
	store := c.store.Load()
	if store == nil {
		return
	}
	state := store.GetState()
	report.CopiedBytes, report.StoredBytes = state.Summary.GetLogicalBytes(), store.GetStoredBytes()
	report.HasFullCoverage, report.IsDisputed = keyrange.IsFull(state.Coverage), c.isDisputed.Load()
	if report.HasDamagedTable = store.GetDamagedTableCount() > 0; report.HasDamagedTable {
		// A copy that the damage stops waits for the file that replaces the table.
		report.WaitingForFile = report.WaitingForFile || c.isFailing.Load()
	} else {
		report.ReadBackIndex = store.GetScrubProgress().Completed.StartIndex
	}
	if c.GetStore() == store && state.Repair == nil && state.AppliedIndex > 0 {
		report.State, report.WrittenBytesPerSecond = state, store.GetWriteRate()
	}
}

func (c *StoreReplica) hasApplied(index uint64) bool {
	store := c.GetStore()
	return store != nil && store.GetState().AppliedIndex >= index
}

// WaitForChange returns when the copy has applied index, is removed, or ctx ends.
func (c *StoreReplica) WaitForChange(ctx context.Context, index uint64) error {
	return c.changed.WaitUntil(ctx, func() bool { return c.hasApplied(index) || c.ctx.Err() != nil })
}

// waitForIndex returns the usable period in which the copy has applied index. It refuses once the
// copy is lagging or removed.
func (c *StoreReplica) waitForIndex(ctx context.Context, index uint64) (*usablePeriod, error) {
	if err := c.changed.WaitUntil(ctx, func() bool {
		return c.hasApplied(index) || c.IsLagging() || c.ctx.Err() != nil
	}); err != nil {
		return nil, err
	}
	if period := c.usable.Load(); period != nil && period.store.GetState().AppliedIndex >= index {
		return period, nil
	}
	return nil, c.newUnavailableError()
}

func (c *StoreReplica) newUnavailableError() error {
	return bulkmoverpb.NewUnavailable("this replica's copy of store %d is lagging or removed", c.id)
}

// Read calls read with the store once it has applied index. The caller must discard what it read
// unless Read returns nil.
func (c *StoreReplica) Read(ctx context.Context, index uint64, read func(*partition.Store) error) error {
	if c.isDisputed.Load() {
		return bulkmoverpb.NewUnavailable("this replica's copy of store %d differs from another replica's", c.id)
	}
	return c.useStore(ctx, index, read)
}

// useStore is Read without the refusal of a disputed copy. It is for exports and flushes, which answer no client.
func (c *StoreReplica) useStore(ctx context.Context, index uint64, read func(*partition.Store) error) error {
	period, err := c.waitForIndex(ctx, index)
	if err != nil {
		return err
	}
	err = read(period.store)
	if errors.Is(err, partition.ErrDamaged) || errors.Is(err, partition.ErrRangeDamaged) {
		notify.Wake(c.wake)
		return c.newUnavailableError()
	}
	if c.usable.Load() != period {
		return c.newUnavailableError()
	}
	return err
}

// OpenView returns a snapshot for an export, at or past index.
func (c *StoreReplica) OpenView(ctx context.Context, index uint64) (*partition.View, error) {
	var view *partition.View
	err := c.useStore(ctx, index, func(store *partition.Store) (err error) {
		view, err = store.NewExportView()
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
	err := c.useStore(ctx, lastIndex, func(store *partition.Store) error {
		if store.GetDurableIndex() >= lastIndex {
			return nil
		}
		return store.Flush()
	})
	if err != nil {
		if bulkmoverpb.GetRefusal(err) != nil {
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
		case errors.Is(err, partition.ErrDamaged):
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
	c.dropCommands(math.MaxUint64)
	c.changed.Broadcast()
	c.closeStore()
}

// step opens the store, repairs it, applies one batch of commands or waits for one.
func (c *StoreReplica) step() error {
	store := c.store.Load()
	if store == nil && !c.isDamaged.Load() {
		return c.openStore()
	}
	if store != nil && store.IsDamaged() {
		c.isDamaged.Store(true)
	}
	if c.isDamaged.Load() {
		return c.runRepair()
	}
	var next storemachine.Step
	c.withMachine(func(machine *storemachine.Machine) { next = machine.GetNextStep(store.GetState()) })
	switch next.Action {
	case storemachine.MarkDivergent:
		return c.beginDivergenceRepair(store)
	case storemachine.Repair:
		return c.runRepair()
	}
	if c.usable.Load() == nil {
		c.usable.Store(&usablePeriod{store})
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
	select {
	case <-c.wake:
	case <-c.ctx.Done():
	}
	return nil
}

func (c *StoreReplica) openStore() error {
	if err := c.set.openSlots.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.set.openSlots.Release(1)
	// Open writes a manifest, and would wait for the space without a way to cancel it.
	if usage, err := c.set.config.FS.GetDiskUsage(c.set.config.Directory); err == nil &&
		usage.AvailBytes < minFreeBytesForOpen {
		return fmt.Errorf("the disk has %d bytes free; opening a store needs %d", usage.AvailBytes, minFreeBytesForOpen)
	}
	store, err := c.set.config.Engine.Open(c.set.getDirectory(c.id))
	if err == nil {
		// The log replay decides the limit; until then nothing that a move needs may be trimmed.
		store.SetRetainChanges(true)
		c.store.Store(store)
	}
	return err
}

func (c *StoreReplica) closeStore() {
	c.closeSnapshots()
	if store := c.store.Swap(nil); store != nil {
		if err := store.Close(); err != nil {
			c.logger.Error("closing the store failed", "error", err)
		}
	}
}

// FillChangeIndexReport sets the fields of report that describe the change index, if the copy is usable.
func (c *StoreReplica) FillChangeIndexReport(request *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	store := c.store.Load()
	if store == nil || report.State == nil {
		return
	}
	report.ChangeIndexLimitBytes = store.GetRetainedChangeIndexLimit()
	if request.ChangesAfter != 0 {
		// A store that cannot be read lists no changes. It has recorded the damage itself, and is repaired.
		report.ChangeBacklog, _ = store.MeasureChangeBacklog(request.ChangesAfter, request.EstimateWrittenBytes)
	}
}
