package move

import (
	"context"
	"fmt"
	"sync"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// The two interfaces below are optional. They serve a host that restores damaged key ranges itself, and verifies what it
// receives against its digest.

// DamageOmitter is a View that can read what damage has left.
type DamageOmitter interface {
	// OmitDamage makes ExportChunk take unreadable blocks as empty, and ignore that the store is under repair.
	OmitDamage()
	// ComputeReadableSummary is ComputeSummary for the records that a read can return despite the damage.
	ComputeReadableSummary(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error)
}

// SupersededReader is a SupersedingStorage that can read a superseded store.
type SupersededReader interface {
	// OpenSupersededView returns a view that omits damage. Its state has only full coverage and an empty summary.
	OpenSupersededView(id uint64) (View, error)
}

// exportUnverified serves a request with OmitsDamage or FromSuperseded. Its errors say nothing about the current store.
func (c *StoreReplica) exportUnverified(
	ctx context.Context, request *clusterpb.ExportRequest, pacer pacing.Pacer,
) (*clusterpb.ExportResponse, error) {
	openView := c.openOmittingView
	if request.FromSuperseded {
		openView = c.openSupersededView
	}
	return c.replica.config.Bulk.Export(ctx, request, func() (View, error) { return openView(ctx) }, pacer)
}

func (c *StoreReplica) openOmittingView(context.Context) (View, error) {
	view, err := c.openUncheckedView()
	if err != nil {
		return nil, err
	}
	omitter, canOmit := view.(DamageOmitter)
	if !canOmit {
		view.Close()
		return nil, fmt.Errorf("the views of store %d cannot omit damage", c.id)
	}
	omitter.OmitDamage()
	return view, nil
}

// openUncheckedView returns a view of the store, which need not be usable.
func (c *StoreReplica) openUncheckedView() (View, error) {
	if store := c.getOpenStore(); store != nil {
		return store.OpenView()
	}
	return nil, c.newUnavailableError()
}

// lockedView holds mutex until it is closed.
type lockedView struct {
	View
	mutex *sync.Mutex
}

func (v lockedView) Close() {
	v.View.Close()
	v.mutex.Unlock()
}

func (c *StoreReplica) openSupersededView(ctx context.Context) (View, error) {
	reader, canRead := c.replica.getStorage().(SupersededReader)
	if !canRead || !c.hasSuperseded.Load() {
		return nil, messagepb.NewUnavailable("this replica has no superseded copy of store %d", c.id)
	}
	// A deletion can hold the mutex for longer than the caller waits.
	for !c.supersededMutex.TryLock() {
		if err := notify.Sleep(ctx, queuePollInterval); err != nil {
			return nil, err
		}
	}
	view, err := View(nil), c.ctx.Err()
	if err == nil {
		view, err = reader.OpenSupersededView(c.id)
	}
	if err != nil {
		c.supersededMutex.Unlock()
		return nil, err
	}
	return lockedView{view, &c.supersededMutex}, nil
}
