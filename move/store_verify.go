package move

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// snapshotLifetime is how long a snapshot waits for its VerifyStore call.
	snapshotLifetime    = 30 * time.Second
	maxWaitingSnapshots = 16
	// verifyIndexTimeout bounds the wait for the command, which a replica that receives no entries never applies.
	verifyIndexTimeout = 15 * time.Second
	// maxConcurrentVerifications bounds memory: each scan holds blocks outside the cache, which can be as large as a value.
	maxConcurrentVerifications = 4
)

// takeSnapshot keeps a view for the VerifyPartition command at index, which store has not applied yet.
func (c *StoreReplica) takeSnapshot(store Store, index uint64) error {
	view, err := store.OpenView()
	if err != nil {
		return err
	}
	c.mutex.Lock()
	if c.snapshots == nil {
		c.snapshots = map[uint64]View{}
	}
	if c.snapshots[index] == nil {
		c.snapshots[index] = view
	} else {
		view.Close()
	}
	// A restart replays earlier commands, whose callers are gone, so the oldest snapshot is the one to give up.
	if len(c.snapshots) > maxWaitingSnapshots {
		oldestIndex := slices.Min(slices.Collect(maps.Keys(c.snapshots)))
		c.snapshots[oldestIndex].Close()
		delete(c.snapshots, oldestIndex)
	}
	c.mutex.Unlock()
	time.AfterFunc(snapshotLifetime, func() {
		if expired := c.removeSnapshot(index); expired != nil {
			expired.Close()
		}
	})
	return nil
}

func (c *StoreReplica) removeSnapshot(index uint64) View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := c.snapshots[index]
	delete(c.snapshots, index)
	return view
}

func (c *StoreReplica) closeSnapshots() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, view := range c.snapshots {
		view.Close()
	}
	clear(c.snapshots)
}

// verifySnapshot rescans the snapshot that the VerifyPartition command at index took.
func (c *StoreReplica) verifySnapshot(ctx context.Context, index uint64) (*clusterpb.VerifyStoreResponse, error) {
	waitContext, cancel := context.WithTimeout(ctx, verifyIndexTimeout)
	defer cancel()
	period, err := c.waitForIndex(waitContext, index)
	if err != nil && waitContext.Err() != nil {
		return nil, messagepb.NewUnavailable("this replica has not applied index %d within %s", index, verifyIndexTimeout)
	}
	if err != nil {
		return nil, err
	}
	view := c.removeSnapshot(index)
	if view == nil {
		return nil, messagepb.NewUnavailable("this replica holds no snapshot of store %d at index %d", c.id, index)
	}
	defer view.Close()
	ctx, cancelScan := context.WithCancel(ctx)
	defer cancelScan()
	defer context.AfterFunc(c.ctx, cancelScan)()
	if err := c.replica.verificationSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.replica.verificationSlots.Release(1)
	scanned, err := c.scanView(ctx, period, view, c.newScanPacer())
	if summary := view.GetState().Summary; err == nil && (summary.IsProvisional() || scanned.HasSameRecords(summary)) {
		err = c.checkFiles(ctx, view)
	}
	if err != nil {
		return nil, err
	}
	return &clusterpb.VerifyStoreResponse{Maintained: view.GetState().Summary, Scanned: scanned}, nil
}

// FileChecker is a View that can also check its store's files. A verification uses it, because ComputeSummary may read
// cached copies of blocks that are damaged on the disk.
type FileChecker interface {
	// CheckFiles reads the files from the disk, charges their bytes to pacer, and fails if one is damaged. Only GetState
	// and Close follow it, so it should release the snapshot first.
	CheckFiles(ctx context.Context, pacer pacing.Pacer) error
}

func (c *StoreReplica) checkFiles(ctx context.Context, view View) error {
	checker, canCheck := view.(FileChecker)
	if !canCheck {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	return checker.CheckFiles(ctx, c.newScanPacer())
}
