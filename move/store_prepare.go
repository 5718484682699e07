package move

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// The work of a split or a merge that grows with the store is done before the command, while the range serves. It is local
// and volatile: a replica that lacks it does that work when it applies the command.

const (
	// preparationLease is how long a preparation outlasts the latest request for it.
	preparationLease    = 10 * time.Second
	preparationInterval = 50 * time.Millisecond
)

var errPreparationEnded = errors.New("the preparation is no longer requested, or its store is no longer usable")

// PreparingStore is a Store that can prepare a split or a merge.
type PreparingStore interface {
	// NewPreparation returns a preparation that has done nothing yet, or nil if the store has none of that kind.
	NewPreparation(kind clusterpb.Preparation) Preparation
}

// Preparation runs concurrently with the mutations of its store, and one goroutine at a time uses it.
type Preparation interface {
	// Advance brings the preparation up to the store's present state. A later call continues one that ctx has ended.
	Advance(ctx context.Context, readPacer, writePacer pacing.Pacer) error
	// Close deletes what no command has used.
	Close()
}

// runningPreparation is a Preparation that a goroutine advances.
type runningPreparation struct {
	kind   clusterpb.Preparation
	period *usablePeriod
	cancel context.CancelFunc
	// stopped receives the preparation if takePreparation has ended it, and otherwise nil.
	stopped     chan Preparation
	requestedAt atomic.Pointer[time.Time]
	status      atomic.Pointer[clusterpb.PreparationStatus]
}

// requestPreparation starts or renews a preparation, and returns its status. It returns nil while the copy cannot start it.
func (c *StoreReplica) requestPreparation(kind clusterpb.Preparation) *clusterpb.PreparationStatus {
	now, period := time.Now(), c.usable.Load()
	if running := c.preparation.Load(); running != nil {
		if running.kind != kind {
			running.requestedAt.Store(&time.Time{})
			return nil
		}
		running.requestedAt.Store(&now)
		status := running.status.Load()
		if status.Failure != "" {
			running.requestedAt.Store(&time.Time{}) // The next request starts another attempt.
		}
		return status
	}
	if period == nil || c.isUnreliable() || kind == clusterpb.Preparation_PREPARATION_MERGE && period.store.GetState().Summary.IsProvisional() {
		return nil
	}
	ctx, cancel := context.WithCancel(c.ctx)
	running := &runningPreparation{kind: kind, period: period, cancel: cancel, stopped: make(chan Preparation, 1)}
	running.requestedAt.Store(&now)
	running.status.Store(&clusterpb.PreparationStatus{})
	if !c.preparation.CompareAndSwap(nil, running) {
		cancel()
		return nil
	}
	// Close waits for this goroutine through endPreparation.
	go c.runPreparation(ctx, running)
	return running.status.Load()
}

func newPreparation(store Store, kind clusterpb.Preparation) Preparation {
	if preparing, canPrepare := store.(PreparingStore); canPrepare {
		return preparing.NewPreparation(kind)
	}
	return nil
}

func (c *StoreReplica) runPreparation(ctx context.Context, running *runningPreparation) {
	defer running.cancel()
	isRequested := func() bool {
		return c.usable.Load() == running.period && time.Since(*running.requestedAt.Load()) < preparationLease
	}
	prepared := newPreparation(running.period.store, running.kind)
	for running.status.Load().Failure == "" && isRequested() {
		var err error
		if prepared != nil {
			err = c.advancePreparation(ctx, prepared, 0, isRequested)
		}
		if c.recordPreparationError(running.period, err); err == nil {
			running.status.Store(&clusterpb.PreparationStatus{IsReady: true})
		} else if ctx.Err() == nil && isRequested() {
			c.logger.Warn("preparing a split or a merge failed", "preparation", running.kind.String(), "error", err)
			running.status.Store(&clusterpb.PreparationStatus{Failure: err.Error()})
		}
		if notify.Sleep(ctx, preparationInterval) != nil {
			break
		}
	}
	if isTaken := c.preparation.Load() != running; prepared != nil && (!isTaken || running.status.Load().Failure != "") {
		prepared.Close()
		prepared = nil
	}
	// A failure stays until a request has seen it.
	for isRequested() && notify.Sleep(ctx, preparationInterval) == nil {
		continue
	}
	c.preparation.CompareAndSwap(running, nil)
	running.stopped <- prepared
}

// advancePreparation runs prepared while isRequested holds, at minBytesPerSecond or more.
func (c *StoreReplica) advancePreparation(ctx context.Context, prepared Preparation, minBytesPerSecond uint64, isRequested func() bool) error {
	config, work := &c.replica.config, &clusterpb.ExportRequest{StoreId: c.id, MinBytesPerSecond: minBytesPerSecond}
	checkRequested := func() error {
		if !isRequested() {
			return errPreparationEnded
		}
		return nil
	}
	checkSpace := func() error {
		return errors.Join(checkRequested(), config.Storage.CheckSpaceForStaging(clusterpb.Priority_PRIORITY_MOVE))
	}
	if minBytesPerSecond != 0 {
		checkSpace = checkRequested // A committed command may use the disk's margin.
	}
	return prepared.Advance(ctx,
		checkedPacer{config.Budget.NewReadPacer(work), checkRequested}, checkedPacer{config.Budget.NewWritePacer(work), checkSpace})
}

// checkedPacer ends its job once check fails.
type checkedPacer struct {
	pacing.Pacer
	check func() error
}

func (p checkedPacer) Wait(ctx context.Context, byteCount int) error {
	if err := p.check(); err != nil {
		return err
	}
	return p.Pacer.Wait(ctx, byteCount)
}

// takePreparation stops the copy's preparation. It returns it if it has kind, is intact and belongs to period, and the
// caller must then close it. Otherwise it returns nil.
func (c *StoreReplica) takePreparation(kind clusterpb.Preparation, period *usablePeriod) Preparation {
	running := c.preparation.Swap(nil)
	if running == nil {
		return nil
	}
	running.cancel()
	prepared := <-running.stopped
	if prepared != nil && (running.kind != kind || running.period != period) {
		prepared.Close()
		return nil
	}
	return prepared
}

// endPreparation stops and closes the copy's preparation, if it has one.
func (c *StoreReplica) endPreparation() {
	c.takePreparation(clusterpb.Preparation_PREPARATION_NONE, nil)
}
