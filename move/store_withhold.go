package move

import (
	"context"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// A copy that awaits a rescan may have lost records, so it withholds its answers while a peer can give verified ones.
// It still applies the log, exports and counts as durable. Without such a peer it serves: a rescan can take hours, and
// cannot end while any block is damaged.

const (
	substituteCheckInterval = 500 * time.Millisecond
	substituteCallTimeout   = time.Second
)

func (c *StoreReplica) isAwaitingRescan() bool {
	state := c.getState()
	return state.GetPendingRescanCount() > 0 && keyrange.IsFull(state.Coverage)
}

// isWithholding reports whether the copy must answer no client, although it follows the log.
func (c *StoreReplica) isWithholding() bool {
	return c.replica.isOwnershipDisputed.Load() || c.isAwaitingRescan() && !c.lacksSubstitute.Load()
}

// runSubstituteChecks maintains lacksSubstitute of every copy.
func (r *Replica) runSubstituteChecks(ctx context.Context) {
	// A substitute has applied what this replica had at the previous check.
	var previousCatalogIndex uint64
	var previousIndexes map[uint64]uint64
	for notify.Sleep(ctx, substituteCheckInterval) == nil {
		minCatalogIndex, minIndexes := previousCatalogIndex, previousIndexes
		r.InspectCatalog(func(_ *catalog.Catalog, index uint64) { previousCatalogIndex = index })
		previousIndexes = map[uint64]uint64{}
		var checks sync.WaitGroup
		for _, existing := range r.ListCopies() {
			if !existing.isAwaitingRescan() {
				existing.lacksSubstitute.Store(false)
				continue
			}
			previousIndexes[existing.id] = existing.getState().GetAppliedIndex()
			checks.Go(func() { existing.checkSubstitutes(ctx, minCatalogIndex, minIndexes[existing.id]) })
		}
		checks.Wait()
	}
}

func (c *StoreReplica) checkSubstitutes(ctx context.Context, minCatalogIndex, minIndex uint64) {
	request, peers, hasSubstitute := &clusterpb.WatchStoreRequest{StoreId: c.id}, c.replica.GetPeers().ListAddresses(), false
	for position, report := range callPeers[*clusterpb.StoreReport](ctx, c.replica, peers, request, substituteCallTimeout) {
		// A learner neither leads nor gets a redirected request.
		isVoter := catalog.FindMember(report.GetMembers(), peers[position].GetNodeID()).GetVoter()
		hasSubstitute = hasSubstitute || isVoter && isVerifiedCopy(report) && !report.IsLagging && report.LeaderNodeId != 0 &&
			report.CatalogIndex >= minCatalogIndex && report.State.AppliedIndex >= minIndex
	}
	if ctx.Err() == nil && !c.lacksSubstitute.Swap(!hasSubstitute) && !hasSubstitute {
		c.logger.Warn("no peer has a verified and current copy; this one serves before its rescan has ended")
	}
}
