package move

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// A copy that awaits a rescan may have lost records, so it withholds its answers, even if no peer can give any. It still
// applies the log, exports and counts as durable.
//
// If a block is damaged in every copy, no rescan can match the digest. The rescan then yields the summary of the
// unreadable records instead. Writes to other keys do not change that summary, so the replicas can compare it.

const confirmationCallTimeout = time.Second

// incompleteRescan is the result of a rescan that damage kept from reading every record.
type incompleteRescan struct {
	pendingRescanCount uint64
	unreadableRecords  *clusterpb.Summary
	// isConfirmed is true if a majority lacks exactly these records, and no peer that answered lacks fewer.
	isConfirmed bool
	// repeatAt is when a rescan that is not confirmed is repeated.
	repeatAt time.Time
}

// describesState reports whether no restore lies between r, which may be nil, and state.
func (r *incompleteRescan) describesState(state *clusterpb.StoreState) bool {
	return r != nil && r.pendingRescanCount == state.PendingRescanCount
}

// isAwaitingRescan reports whether the store has had a restore that is not verified. p may be nil.
func (p *usablePeriod) isAwaitingRescan() bool {
	if p == nil {
		return false
	}
	state, rescan := p.store.GetState(), p.incompleteRescan.Load()
	return state.PendingRescanCount > 0 && keyrange.IsFull(state.Coverage) && (!rescan.describesState(state) || !rescan.isConfirmed)
}

// isAwaitingVerification reports whether the copy must answer no client, although it follows the log.
func (c *StoreReplica) isAwaitingVerification() bool {
	return c.replica.isOwnershipDisputed.Load() || c.usable.Load().isAwaitingRescan()
}

// recordIncompleteRescan publishes the result of a rescan that has read only the scanned records of state.
func (p *usablePeriod) recordIncompleteRescan(state *clusterpb.StoreState, scanned *clusterpb.Summary, duration time.Duration) {
	records, previous := &clusterpb.Summary{}, p.incompleteRescan.Load()
	records.Add(state.Summary)
	records.Subtract(scanned)
	p.incompleteRescan.Store(&incompleteRescan{
		pendingRescanCount: state.PendingRescanCount, unreadableRecords: records, repeatAt: time.Now().Add(duration),
		// Further damage makes no answer wrong, so only a restore ends a confirmation.
		isConfirmed: previous.describesState(state) && previous.isConfirmed,
	})
}

// confirmRescan tries to confirm the incomplete rescan of period. It returns false if the copy needs a new rescan.
func (c *StoreReplica) confirmRescan(ctx context.Context, period *usablePeriod) (isSufficient bool) {
	rescan := period.incompleteRescan.Load()
	if !rescan.describesState(period.store.GetState()) || !period.isAwaitingRescan() {
		return false
	}
	confirmed := *rescan
	if confirmed.isConfirmed = c.compareUnreadableRecords(ctx, rescan.unreadableRecords); !confirmed.isConfirmed {
		return time.Now().Before(rescan.repeatAt)
	}
	period.incompleteRescan.Store(&confirmed)
	c.logger.Warn("a majority cannot read the same records; the copy serves its others",
		"key_count", rescan.unreadableRecords.KeyCount)
	return true
}

// compareUnreadableRecords returns incompleteRescan.isConfirmed. It asks each damaged peer that differs for a rescan.
func (c *StoreReplica) compareUnreadableRecords(ctx context.Context, records *clusterpb.Summary) bool {
	request, peers := &clusterpb.WatchStoreRequest{StoreId: c.id}, c.replica.GetPeers().ListAddresses()
	var differingPeers []clusterpb.PeerAddress
	matchCount, hasLargerPeer := 1, false
	for position, report := range callPeers[*clusterpb.StoreReport](ctx, c.replica, peers, request, confirmationCallTimeout) {
		switch other := report.GetUnreadableRecords(); {
		case report.GetState() == nil || report.IsDisputed:
		case isVerifiedCopy(report):
			hasLargerPeer = true
		case other.HasSameRecords(records):
			matchCount++
		case report.HasDamagedTable:
			differingPeers = append(differingPeers, peers[position])
			hasLargerPeer = hasLargerPeer || other != nil && other.KeyCount < records.KeyCount
		}
	}
	if !hasLargerPeer && 2*matchCount > catalog.CountVoters(c.replica.GetMembers()) {
		return true
	}
	callPeers[*clusterpb.StoreReport](ctx, c.replica, differingPeers,
		&clusterpb.WatchStoreRequest{StoreId: c.id, RequestsRescan: true}, confirmationCallTimeout)
	return false
}
