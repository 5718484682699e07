package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	truncationInterval = 100 * time.Millisecond
	// A truncation point is captured after half of the log retention, or after captureInterval if there was a write.
	// The interval is long because each point flushes every written store, and flushes cause compactions.
	captureInterval = 2 * time.Minute
	// Past the retention the interval is shorter: a peer whose truncation point is slightly later than this
	// replica's cannot truncate until this one has flushed through it.
	overRetentionCaptureInterval = time.Second
	maxTruncationPoints          = 8
)

// truncationPoint is an index at which the log can be truncated, once the stores are durable through it.
type truncationPoint struct {
	index                         uint64
	snapshot                      *raftpb.Snapshot
	lastIndexes, ownedLastIndexes map[uint64]uint64
	appliedBytes                  uint64
	capturedAt                    time.Time
}

func (r *Replica) captureTruncationPoint() (point truncationPoint, err error) {
	r.appliedMutex.RLock()
	defer r.appliedMutex.RUnlock()
	point = truncationPoint{index: r.appliedIndex, appliedBytes: r.appliedBytes, capturedAt: time.Now()}
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		point.lastIndexes, point.ownedLastIndexes = current.GetLastIndexes(), current.GetOwnedLastIndexes()
		point.snapshot, err = newSnapshot(current, r.appliedIndex, r.appliedTerm)
	})
	return point, err
}

// truncator flushes the stores at intervals, and truncates the log behind them.
type truncator struct {
	replica *Replica
	// points holds those not truncated to yet, oldest first; latest is the last one captured.
	points []truncationPoint
	latest truncationPoint
	// flushDone is closed when the latest flush has ended, and nil once flushStores has seen that.
	flushDone chan struct{}
	// blockingSince holds the stores that no majority holds, and since when.
	blockingSince map[uint64]time.Time
	// heldIndex is an index through which a majority has, at some time, held every store.
	heldIndex uint64
}

func (t *truncator) run(ctx context.Context) error {
	t.latest.capturedAt = time.Now()
	return notify.RunPeriodically(ctx, truncationInterval, func() error {
		if err := t.step(ctx); err != nil && ctx.Err() == nil {
			// Sync returns an error only if the log has failed permanently.
			if err := t.replica.log.Sync(); err != nil {
				return fmt.Errorf("write the Raft log: %w", err)
			}
			t.replica.logger.Error("truncating the Raft log failed", "error", err)
			return notify.Sleep(ctx, time.Second)
		}
		return nil
	})
}

func (t *truncator) step(ctx context.Context) error {
	r := t.replica
	own := r.GetStatus()
	t.advanceHeldIndex(own.Members, r.newStatusGetter(own))
	r.peerLogBytes.Store(min(r.peerLogBytes.Load(), getPeerLogBytes(own, r.newStatusGetter(own), own.TruncatedIndex)))
	if unflushed := r.unflushed.Load(); unflushed != nil && unflushed.index <= own.DurableIndex {
		r.unflushed.Store(nil)
	}
	if err := t.captureIfDue(); err != nil {
		return err
	}
	t.enforceLogCap(ctx, time.Now())
	firstIndex, err := r.log.FirstIndex()
	t.points = slices.DeleteFunc(t.points, func(old truncationPoint) bool { return old.index < firstIndex })
	if err != nil || len(t.points) == 0 {
		return err
	}
	// A flush can be slow, so the part of the log that needs none is truncated before it.
	if err := t.truncateLog(); err != nil {
		return err
	}
	if r.GetStatus().DurableIndex >= t.latest.index {
		return nil
	}
	t.flushStores(ctx)
	return t.truncateLog()
}

// truncateLog truncates to each truncation point in turn, as far as the group's state allows.
func (t *truncator) truncateLog() error {
	r := t.replica
	for ; len(t.points) > 0; t.points = slices.Delete(t.points, 0, 1) {
		own, oldest := r.GetStatus(), t.points[0]
		getStatus := r.newStatusGetter(own)
		if !IsTruncationSafe(own, t.exemptIdleStores(own.Members, getStatus, oldest), oldest.index,
			r.log.GetSizeBytes(), r.config.LogRetentionBytes) {
			break
		}
		r.peerLogBytes.Store(getPeerLogBytes(own, getStatus, oldest.index))
		if err := r.log.Truncate(oldest.snapshot); err != nil {
			return err
		}
		r.truncatedIndex.Store(oldest.index)
		r.moves.SkipTruncatedCommands(oldest.lastIndexes)
	}
	return nil
}

// selectPersistent returns the stores that have been in every call's blockingIDs for abandonDelay.
func (t *truncator) selectPersistent(blockingIDs []uint64, now time.Time) (ids []uint64) {
	previous := t.blockingSince
	t.blockingSince = map[uint64]time.Time{}
	for _, id := range blockingIDs {
		t.blockingSince[id] = cmp.Or(previous[id], now)
		if now.Sub(t.blockingSince[id]) >= abandonDelay {
			ids = append(ids, id)
		}
	}
	return ids
}

func (t *truncator) captureIfDue() error {
	r := t.replica
	r.appliedMutex.RLock()
	newBytes := r.appliedBytes - t.latest.appliedBytes
	r.appliedMutex.RUnlock()
	interval := captureInterval
	// The leader refuses writes at its own cap, and may need this replica's flush to truncate.
	peerLogBytes := max(r.peerLogBytes.Load(), r.peers.getLogBytes(r.GetLeadership().NodeID))
	// A follower that has just caught up can have one point for its whole log, after this replica's latest flush.
	isPeerOverCap := slices.ContainsFunc(r.peers.getMembers(), func(member *clusterpb.Member) bool {
		return r.peers.getLogBytes(member.NodeId) >= LogCapFactor*r.config.LogRetentionBytes
	})
	if r.log.GetSizeBytes() > r.config.LogRetentionBytes || peerLogBytes > LogCapFactor/2*r.config.LogRetentionBytes || isPeerOverCap {
		interval = overRetentionCaptureInterval
	}
	if newBytes == 0 || newBytes < r.config.LogRetentionBytes/2 && time.Since(t.latest.capturedAt) < interval {
		return nil
	}
	captured, err := r.captureTruncationPoint()
	if err == nil {
		t.latest = captured
		t.points = append(t.points[:min(len(t.points), maxTruncationPoints-1)], captured)
	}
	return err
}
