package mover

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// lostFileTimeout is how long every replica may be blocked before the move starts again or aborts.
	lostFileTimeout = time.Minute
	// A copy that has not been reported for maxBlockedReportGap may have advanced meanwhile.
	maxBlockedReportGap = 10 * time.Second
)

// isBlocked reports whether a usable copy can neither apply its next command nor restore its damage.
func isBlocked(report *clusterpb.StoreReport) bool {
	// A table that stays damaged stops a change batch, or the rescan that the cutover waits for.
	if report.HasDamagedTable {
		return !report.IsRestoring || report.IsDisputed // A disputed copy attempts no restore.
	}
	return report.WaitingForFile
}

// BlockedTimer measures for how long one copy has been blocked. Its replica keeps it, because each leader of the source has
// a new mover. It is safe for concurrent use.
type BlockedTimer struct {
	mutex sync.Mutex
	// blockedSince is zero unless the copy was blocked in the report of reportedAt.
	blockedSince, reportedAt time.Time
}

// FillReport sets BlockedMs in a report that is otherwise complete.
func (t *BlockedTimer) FillReport(now time.Time, report *clusterpb.StoreReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case report.State == nil || !isBlocked(report):
		t.blockedSince = time.Time{}
	case t.blockedSince.IsZero() || now.Sub(t.reportedAt) > maxBlockedReportGap:
		t.blockedSince = now
	default:
		report.BlockedMs = uint64(max(now.Sub(t.blockedSince), 0).Milliseconds())
	}
	t.reportedAt = now
}

// isEveryReplicaBlocked reports whether no replica has been able to advance for lostFileTimeout.
func (w *window) isEveryReplicaBlocked() bool {
	// A replica that is down is not waited for: one that was wiped cannot rejoin while the others lag.
	canProgress := func(replica *transfer.WatchedReplica) bool {
		return replica.GetState() != nil && !isBlocked(replica.Report)
	}
	switch {
	case slices.ContainsFunc(w.destination.watcher.Replicas, canProgress),
		!w.destination.hasMajority(func(replica *transfer.WatchedReplica) bool { return replica.IsLive }):
		w.copy.allBlockedSince = time.Time{}
		return false
	case w.copy.allBlockedSince.IsZero():
		w.copy.allBlockedSince = w.calls.Now
	}
	return w.calls.Now.Sub(w.copy.allBlockedSince) > lostFileTimeout ||
		w.destination.getLeastBlockedMs() > uint64(lostFileTimeout.Milliseconds())
}

// getLeastBlockedMs returns 0 if a replica is down, which may have been able to advance until a moment ago.
func (d *destination) getLeastBlockedMs() uint64 {
	blockedMs := uint64(math.MaxUint64)
	for _, replica := range d.watcher.Replicas {
		if !replica.IsLive {
			return 0
		}
		blockedMs = min(blockedMs, replica.Report.BlockedMs)
	}
	return blockedMs
}
