package partition

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// Leveled compactions cannot keep up with heavy overwrites. They spend the disk on merging L0 into the next level,
// and no overwritten value leaves the bottom level. Such a store sweeps instead: it divides its keys into ranges, and
// compacts one range after another, from all levels into the bottom one. A round rewrites the store once, however
// much has been overwritten, so a larger backlog makes it more efficient. See journal/sweeps.md.
const (
	// sweepRangeCount also bounds the space of one compaction's output, to about that fraction of the store.
	sweepRangeCount = 8
	// A sweep starts once L0 has minSweepSublevels and minSweepL0Share of the live bytes. With a smaller share, the
	// flushes of one round would make L0 too deep.
	minSweepSublevels = 8
	minSweepL0Share   = 1.0 / 16
	// It also needs obsolete records of this share of the live bytes. The share is higher during a transfer, which
	// is what bounds the space of deferred compactions.
	sweepObsoleteShare, deferredSweepObsoleteShare = 1.0 / 8, 3.0 / 8
	// On an exhausted disk, a sweep starts at this share, whatever L0 holds. It is below the tenth that a move reserves.
	lowDiskObsoleteShare = 1.0 / 12
	lowDiskCheckInterval = time.Second
	// transferIdleTime is the time after a store's latest export or applied transfer in which that transfer lasts.
	transferIdleTime = 5 * time.Second
	// Below this share, leveled compactions keep up again.
	endSweepObsoleteShare = 1.0 / 16
	// defaultMinSweepObsoleteBytes is the size of the base level, below which a store has no level to skip.
	defaultMinSweepObsoleteBytes = baseLevelBytes
	// A store that receives change batches defers its leveled compactions, so it sweeps from this size on.
	minReceiverObsoleteBytes = 64 << 20
	// A sweep has the urgency minSweepUrgency, and maxUrgency once the obsolete share reaches unpacedObsoleteShare.
	minSweepUrgency      = 3
	unpacedObsoleteShare = 3.0 / 4
	// sweepRetryDelay keeps a compaction that fails, as on a damaged table, from suspending all the others.
	sweepRetryDelay = time.Minute
)

// sweepState is the sweep of one store.
type sweepState struct {
	// ctx is cancelled when the store closes.
	ctx    context.Context
	cancel context.CancelFunc
	// isRunning is set while a goroutine considers or performs a sweep.
	isRunning atomic.Bool
	// boundaries is nil unless the store sweeps. It holds the stored keys that end all ranges but the last, in order.
	boundaries atomic.Pointer[[][]byte]
	// urgency is nil unless the store sweeps.
	urgency atomic.Pointer[float64]
	// changesReceivedAt is when the store last applied a change batch while it had every key range, or nil.
	changesReceivedAt atomic.Pointer[time.Time]
}

// getTableEnd is a pebble.SpanPolicyFunc. During a sweep it also ends each new table at a boundary, so that
// the compaction of one range has no input from another.
func (w *sweepState) getTableEnd(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	policy, endKey, err = splitTablesAtData(startKey)
	if boundaries := w.boundaries.Load(); endKey == nil && boundaries != nil {
		isAfterStart := func(boundary []byte) bool { return bytes.Compare(boundary, startKey) > 0 }
		if index := slices.IndexFunc(*boundaries, isAfterStart); index >= 0 {
			endKey = (*boundaries)[index]
		}
	}
	return policy, endKey, err
}

// spaceUsage compares a store's tables with its content. liveBytes ignores compression, so obsoleteBytes is a lower bound.
type spaceUsage struct {
	tableBytes, liveBytes, obsoleteBytes float64
	// upperLevelBytes is the size of the tables above the bottom level, which is what a round can merge.
	upperLevelBytes float64
	levelZero       pebble.LevelMetrics
}

func (u spaceUsage) getObsoleteShare() float64 { return u.obsoleteBytes / max(u.liveBytes, 1) }

func (s *Store) measureSpace() spaceUsage {
	metrics, state := s.database.Metrics(), s.GetState()
	recordBytes := state.Summary.EstimateLogicalBytes() + state.Summary.EstimateKeyCount()*storemachine.RecordOverheadBytes
	usage := spaceUsage{
		tableBytes: float64(metrics.Table.Local.LiveSize),
		liveBytes:  float64(recordBytes + state.ChangeIndexAddedBytes - state.ChangeIndexTrimmedBytes),
		levelZero:  metrics.Levels[0],
	}
	usage.obsoleteBytes = max(usage.tableBytes-usage.liveBytes, 0)
	for _, level := range metrics.Levels[:bottomLevel] {
		usage.upperLevelBytes += float64(level.TablesSize)
	}
	return usage
}

// hasMergeableTables reports whether another round of a sweep can free much. Write results and the overhead of tables
// count as obsolete too, and no round removes them.
func (s *Store) hasMergeableTables(usage spaceUsage) bool {
	return usage.upperLevelBytes >
		endSweepObsoleteShare*max(usage.liveBytes, float64(s.engine.deferralPolicy.minSweepObsoleteBytes))
}

// needsLowDiskSweeps reports whether the disk is exhausted, but still has space for the output of a compaction.
func (e *Engine) needsLowDiskSweeps() bool {
	return e.deferralPolicy.isDiskExhausted.Load() && e.spareDiskBytes.Load() > 0
}

// runLowDiskSweeps starts the sweeps that no flush would, as in a store whose move has paused for disk space.
func (e *Engine) runLowDiskSweeps(ctx context.Context) {
	for notify.Sleep(ctx, lowDiskCheckInterval) == nil {
		if !e.needsLowDiskSweeps() {
			continue
		}
		for _, store := range e.listStores() {
			store.startSweepIfNeeded()
		}
	}
}

func (s *Store) needsSweep(usage spaceUsage) bool {
	if s.engine.needsLowDiskSweeps() && usage.getObsoleteShare() >= lowDiskObsoleteShare && s.hasMergeableTables(usage) {
		return true
	}
	minShare, minBytes := sweepObsoleteShare, s.engine.deferralPolicy.minSweepObsoleteBytes
	if receivedAt := s.sweep.changesReceivedAt.Load(); receivedAt != nil && time.Since(*receivedAt) < transferIdleTime {
		minBytes = min(minBytes, minReceiverObsoleteBytes)
	}
	if s.deferral.isRenewedWithin(transferIdleTime, time.Now()) {
		minShare = deferredSweepObsoleteShare
	}
	return usage.levelZero.Sublevels >= minSweepSublevels &&
		float64(usage.levelZero.TablesSize) >= minSweepL0Share*usage.liveBytes &&
		usage.obsoleteBytes >= max(minShare*usage.liveBytes, float64(minBytes))
}

// startSweepIfNeeded follows each flush, and returns at once.
func (s *Store) startSweepIfNeeded() {
	if !s.sweep.isRunning.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.sweep.isRunning.Store(false)
		if err := s.sweepIfNeeded(); err != nil && s.sweep.ctx.Err() == nil && !errors.Is(err, ErrClosed) {
			s.logger.Warn("sweep failed; leveled compactions continue", "error", s.classifyError(err))
			select {
			case <-time.After(sweepRetryDelay):
			case <-s.sweep.ctx.Done():
			}
		}
	}()
}

func (s *Store) sweepIfNeeded() error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	usage := s.measureSpace()
	if !s.needsSweep(usage) {
		return nil
	}
	boundaries, err := s.selectSweepBoundaries(usage)
	if err != nil {
		return err
	}
	s.logger.Info("sweep started", "table_bytes", uint64(usage.tableBytes), "live_bytes", uint64(usage.liveBytes))
	defer s.logger.Info("sweep ended")
	s.sweep.boundaries.Store(&boundaries)
	defer s.sweep.boundaries.Store(nil)
	defer s.sweep.urgency.Store(nil)
	updateOptions(s.database, func(options *pebble.Options) {
		options.DisableAutomaticCompactions = true
		// Each flush of a round adds a sublevel. The size stays, because lowering it can stall writes.
		options.MemTableSize = s.engine.getMemtableBytes(maxSweepMemtableBytes)
	})
	defer s.resumeLeveledCompactions()

	limits := slices.Concat([][]byte{{0}}, boundaries, [][]byte{dataUpperBound})
	for {
		for index := range len(limits) - 1 {
			if isNeeded, err := s.sweepRange(limits[index], limits[index+1]); err != nil || !isNeeded {
				return err
			}
		}
		if !s.hasMergeableTables(s.measureSpace()) {
			return nil
		}
		// A round has emptied the middle levels, and has consumed each table that spans a boundary. From now on, L0
		// is compacted directly into the bottom level.
		updateOptions(s.database, func(options *pebble.Options) { options.LBaseMaxBytes = unlimitedLevelBytes })
	}
}

// selectSweepBoundaries divides the store's tables into about sweepRangeCount ranges of equal size, or into more
// if the disk has no space for the output of such a range.
func (s *Store) selectSweepBoundaries(usage spaceUsage) (boundaries [][]byte, _ error) {
	maxRangeBytes := max(s.engine.spareDiskBytes.Load(), reservedFreeBytes) / 4
	rangeCount := max(sweepRangeCount, uint64(usage.tableBytes)/maxRangeBytes)
	ranges, err := s.SplitRange(keyrange.NewFull()[0], uint64(usage.tableBytes)/rangeCount, int(rangeCount))
	if err != nil {
		return nil, err
	}
	for _, keyRange := range ranges[1:] {
		// Compact includes its end key. The successor of a table's first key is unlikely to start another table.
		boundaries = append(boundaries, append(encodeDataKey(keyRange.Start), 0))
	}
	return boundaries, nil
}

// sweepRange compacts the stored keys from start to end, unless it returns false because the sweep must end.
func (s *Store) sweepRange(start, end []byte) (isNeeded bool, _ error) {
	// Compact ignores its context if the range has nothing to compact.
	if err := s.sweep.ctx.Err(); err != nil {
		return false, err
	}
	usage := s.measureSpace()
	if usage.getObsoleteShare() < endSweepObsoleteShare {
		return false, nil
	}
	urgency := minSweepUrgency + (maxUrgency-minSweepUrgency)*min(usage.getObsoleteShare()/unpacedObsoleteShare, 1)
	s.sweep.urgency.Store(&urgency)
	if err := s.database.Compact(s.sweep.ctx, start, end, false); err != nil {
		return false, err
	}
	// New keys can make one range most of the store. The next sweep has new boundaries.
	rangeBytes, err := s.database.EstimateDiskUsage(start, end)
	maxRangeBytes := max(3*usage.tableBytes/sweepRangeCount, float64(s.engine.deferralPolicy.minSweepObsoleteBytes))
	return float64(rangeBytes) <= maxRangeBytes, err
}

func (s *Store) resumeLeveledCompactions() {
	updateOptions(s.database, func(options *pebble.Options) {
		options.DisableAutomaticCompactions, options.LBaseMaxBytes = false, baseLevelBytes
	})
	if s.sweep.ctx.Err() == nil {
		// Pebble looks for a compaction only after a flush or another compaction, and no write may follow.
		_, _ = s.database.AsyncFlush()
	}
}
