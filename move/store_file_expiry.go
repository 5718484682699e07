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

const (
	// fileExpiryInterval is also the timeout of a call for a peer's applied index.
	fileExpiryInterval = time.Second
	// maxExpiryPoints covers the time after which staging deletes an applied file in any case.
	maxExpiryPoints = 20
)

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

// expiryPoint is the state of a copy at one time.
type expiryPoint struct {
	at                      time.Time
	appliedIndex, fileCount uint64
}

// expireAppliedFiles records an expiryPoint. After fileExpiryInterval, it ends the retention of the files that were applied at
// the latest point that every peer has reached. A peer that stays behind therefore retains only the files that it has yet to apply.
func (c *StoreReplica) expireAppliedFiles(ctx context.Context) {
	point, store := expiryPoint{fileCount: c.appliedFileCount.Load(), at: time.Now()}, c.getOpenStore()
	if store == nil {
		return
	}
	point.appliedIndex = store.GetState().AppliedIndex
	c.expiryPoints = append(c.expiryPoints[max(len(c.expiryPoints)+1-maxExpiryPoints, 0):], point)
	if notify.Sleep(ctx, fileExpiryInterval) != nil {
		return
	}
	reports := callPeers[*clusterpb.StoreReport](ctx, c.replica, c.replica.GetPeers().ListAddresses(),
		&clusterpb.WatchStoreRequest{StoreId: c.id}, fileExpiryInterval)
	for position, point := range slices.Backward(c.expiryPoints) {
		isBehind := func(report *clusterpb.StoreReport) bool {
			return report.GetState().GetAppliedIndex() < point.appliedIndex
		}
		if !slices.ContainsFunc(reports, isBehind) {
			c.replica.config.Staging.ExpireApplied(c.id, point.at)
			c.expiredFileCount.Store(point.fileCount)
			c.expiryPoints = c.expiryPoints[position+1:]
			return
		}
	}
}
