package move

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// Staging keeps an applied file for a peer that still lacks it. The file of a change batch takes disk space that no
// move has reserved, so that retention ends once every peer has applied the file too.

// fileExpiryInterval is also the timeout of a call for a peer's applied index.
const fileExpiryInterval = time.Second

func (c *StoreReplica) markFileApplied(file *clusterpb.File) {
	c.replica.config.Staging.MarkApplied(c.id, file)
	c.appliedFileCount.Add(1)
}

func (r *Replica) runFileExpiry(ctx context.Context) {
	for ctx.Err() == nil {
		var checks sync.WaitGroup
		for _, existing := range r.ListCopies() {
			if existing.appliedFileCount.Load() > existing.expiredFileCount.Load() {
				checks.Go(func() { existing.expireAppliedFiles(ctx) })
			}
		}
		_ = notify.Sleep(ctx, fileExpiryInterval)
		checks.Wait()
	}
}

// expireAppliedFiles ends the retention of the files that are applied now, if every peer has applied them
// after fileExpiryInterval.
func (c *StoreReplica) expireAppliedFiles(ctx context.Context) {
	fileCount, startedAt, store := c.appliedFileCount.Load(), time.Now(), c.getOpenStore()
	if store == nil {
		return
	}
	index := store.GetState().AppliedIndex
	if notify.Sleep(ctx, fileExpiryInterval) != nil {
		return
	}
	reports := callPeers[*clusterpb.StoreReport](ctx, c.replica, c.replica.GetPeers().ListAddresses(),
		&clusterpb.WatchStoreRequest{StoreId: c.id}, fileExpiryInterval)
	if !slices.ContainsFunc(reports, func(report *clusterpb.StoreReport) bool { return report.GetState().GetAppliedIndex() < index }) {
		c.replica.config.Staging.ExpireApplied(c.id, startedAt)
		c.expiredFileCount.Store(fileCount)
	}
}
