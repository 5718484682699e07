// Package scrub reads a node's stores back from the disk, and repairs the key ranges that it finds damaged.
package scrub

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// The measurements behind these values are in journal/scrub.md.
const (
	// DefaultInterval is the time from the end of one pass over a store to the start of the next.
	DefaultInterval = 7 * 24 * time.Hour
	// maxFirstScrubDelay is how long a store that has never been read in full stays open before its first pass.
	maxFirstScrubDelay = time.Hour
	// periodicScrubBytesPerSecond limits a periodic pass further than pacing does, because nothing waits for it.
	periodicScrubBytesPerSecond = 8 << 20
	// A read-back takes at most readBackShare of the rate that the disk has been seen to write, because clients read
	// from that disk too. Only the source's disk space waits for it.
	readBackShare = 0.75
	// Only bulk writes measure that rate again, so a low one may be stale. Pacing can still hold a read-back below this.
	minReadBackBytesPerSecond = 40 << 20
	scrubPollInterval         = 200 * time.Millisecond
	scrubErrorBackoff         = 5 * time.Second
	// taskStartTimeout keeps a store whose queue is stalled from delaying the scrub of the others.
	taskStartTimeout = 10 * time.Second
)

// Scrubber reads a replica's stored files back from the disk, and repairs the key ranges that are found damaged.
//
// It reads a store once after the move that brought it, which is the read-back that the source waits for before it
// deletes its copy. It reads the store back again after any damage, and otherwise at intervals.
type Scrubber struct {
	config                       *config
	interval                     time.Duration
	periodicLimit, readBackLimit *rate.Limiter
	// A pass and the range repair of the damage that it finds alternate, and each wakes the other.
	wakeScrub, wakeRangeRepairs chan struct{}
	// retryTimes postpones each store whose pass has failed, so that it delays no other. Only RunScrub uses it.
	retryTimes map[uint64]time.Time
	// obsoleteChecks is unbuffered, and takes a copy that has keys which no copy can export.
	obsoleteChecks chan storeCopy

	checkedBytes, repairedRangeCount atomic.Uint64
	// readBackPendingBytes and oldestCheckUnixMs are updated each time that the next store is selected.
	readBackPendingBytes atomic.Uint64
	oldestCheckUnixMs    atomic.Int64
}

type config struct {
	move.Config
	Copies *move.Replica
	// fetchGroupAddress returns a group's present nodes, or nil if they are unknown.
	fetchGroupAddress func(ctx context.Context, groupID uint64) *clusterpb.GroupAddress
}

// storeCopy is one copy with what its range repair needs.
type storeCopy struct {
	*move.StoreReplica
	config *config
}

func (c storeCopy) getLogger() *slog.Logger { return c.config.Logger.With("store", c.GetID()) }

// New returns a scrubber for copies, which were created with moveConfig and are in a partition.Directory. An
// interval of 0 selects DefaultInterval.
func New(
	copies *move.Replica, moveConfig move.Config, interval time.Duration,
	fetchGroupAddress func(ctx context.Context, groupID uint64) *clusterpb.GroupAddress,
) *Scrubber {
	moveConfig.CallPeer = copies.CallPeer // It rejects the answers of a peer that has another history.
	return &Scrubber{
		config: &config{moveConfig, copies, fetchGroupAddress}, interval: cmp.Or(interval, DefaultInterval),
		periodicLimit: rate.NewLimiter(periodicScrubBytesPerSecond, periodicScrubBytesPerSecond/16),
		readBackLimit: rate.NewLimiter(periodicScrubBytesPerSecond, periodicScrubBytesPerSecond/16),
		wakeScrub:     make(chan struct{}, 1), wakeRangeRepairs: make(chan struct{}, 1),
		retryTimes: map[uint64]time.Time{}, obsoleteChecks: make(chan storeCopy),
	}
}

func (s *Scrubber) listCopies() (copies []storeCopy) {
	for _, local := range s.config.Copies.ListCopies() {
		copies = append(copies, storeCopy{local, s.config})
	}
	return copies
}

// findPartition returns the catalog's record of the partition that store id holds or receives. It returns nil for
// the store that a source has kept after a move. For a store that was split off, Incoming is the move that brought its records.
func (s *Scrubber) findPartition(id uint64) (record *clusterpb.PartitionRecord) {
	var store *clusterpb.StoreRecord
	s.config.Copies.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		store = current.GetStore(id)
		record = current.GetPartition(store.GetPartition())
	})
	if record.GetStoreId() != id {
		return nil
	}
	record.Incoming = cmp.Or(record.Incoming, store.OriginMove)
	return record
}

// GetStatus returns the status of the scrub.
func (s *Scrubber) GetStatus() *bulkmoverpb.ScrubStatus {
	status := &bulkmoverpb.ScrubStatus{
		ReadBackPendingBytes: s.readBackPendingBytes.Load(), CheckedBytes: s.checkedBytes.Load(),
		OldestCheckUnixMs: s.oldestCheckUnixMs.Load(), RestoredRangeCount: s.repairedRangeCount.Load(),
	}
	for _, local := range s.listCopies() {
		if store := partition.GetUsable(local.StoreReplica); store != nil {
			status.DamagedTableCount += uint64(store.GetDamagedTableCount())
		}
	}
	return status
}

// scrubJob is a store whose pass is running or due.
type scrubJob struct {
	local storeCopy
	store *partition.Store
	// isReadBack is true for the pass that follows a move or the discovery of damage, and false for a periodic one.
	isReadBack bool
	// minIndex is the index that the pass must begin at or after: the one that activated the store's move, or 1.
	minIndex uint64
	// checkedAt is the end of the store's latest pass, or the time when it was opened.
	checkedAt time.Time
}

// RunScrub reads one table or key range at a time until ctx ends.
func (s *Scrubber) RunScrub(ctx context.Context) error {
	for ctx.Err() == nil {
		job := s.selectJob()
		if job == nil {
			_ = notify.WaitForNextPoll(ctx, s.wakeScrub, scrubPollInterval)
			continue
		}
		if err := s.advanceJob(ctx, job); errors.Is(err, partition.ErrRangeDamaged) {
			notify.Wake(s.wakeRangeRepairs)
		} else if err != nil && ctx.Err() == nil && !errors.Is(err, partition.ErrClosed) {
			job.local.getLogger().Error("the scrub failed, and will be retried", "error", err)
			s.retryTimes[job.local.GetID()] = time.Now().Add(scrubErrorBackoff)
		}
	}
	return nil
}

// selectJob returns a read-back if there is one, and otherwise the most overdue periodic pass, or nil.
func (s *Scrubber) selectJob() (selected *scrubJob) {
	var pendingBytes uint64
	var oldestCheckUnixMs int64
	maps.DeleteFunc(s.retryTimes, func(_ uint64, retryAt time.Time) bool { return time.Now().After(retryAt) })
	for _, local := range s.listCopies() {
		store, record := partition.GetUsable(local.StoreReplica), s.findPartition(local.GetID())
		if store == nil || record.GetState() == catalog.Incoming {
			continue
		}
		progress := store.GetScrubProgress()
		job, interval := &scrubJob{local: local, store: store, checkedAt: progress.CompletedAt}, s.interval
		if job.checkedAt.IsZero() {
			job.checkedAt, interval = store.GetOpenTime(), min(interval, maxFirstScrubDelay)
		}
		oldestCheckUnixMs = min(cmp.Or(oldestCheckUnixMs, job.checkedAt.UnixMilli()), job.checkedAt.UnixMilli())
		activatedIndex := record.GetIncoming().GetActivatedIndex()
		job.minIndex = max(activatedIndex, 1)
		// A disk that has damaged one table has often damaged others.
		job.isReadBack = progress.Completed.StartIndex < activatedIndex ||
			store.GetDamageTime().After(job.checkedAt)
		if job.isReadBack {
			pendingBytes += getUnreadBytes(store, job.minIndex)
		}
		isDue := job.isReadBack || progress.Running.StartIndex != 0 || time.Since(job.checkedAt) >= interval
		// A pass continues past a damaged table only once that is replaced.
		canRun := local.HasApplied(job.minIndex) && store.GetDamagedTableCount() == 0 &&
			s.retryTimes[local.GetID()].IsZero() && !store.GetState().Summary.IsProvisional()
		if isDue && canRun && (selected == nil || job.isMoreUrgent(selected)) {
			selected = job
		}
	}
	s.readBackPendingBytes.Store(pendingBytes)
	s.oldestCheckUnixMs.Store(oldestCheckUnixMs)
	return selected
}

func (j *scrubJob) isMoreUrgent(other *scrubJob) bool {
	if j.isReadBack != other.isReadBack {
		return j.isReadBack
	}
	return j.checkedAt.Before(other.checkedAt)
}

// getUnreadBytes returns what a pass that begins at or after minIndex has yet to read.
func getUnreadBytes(store *partition.Store, minIndex uint64) uint64 {
	if progress := store.GetScrubProgress(); progress.Running.StartIndex >= minIndex {
		return progress.RemainingBytes + store.GetUncheckedRecordBytes()
	}
	return store.GetStoredBytes() + store.GetState().Summary.EstimateLogicalBytes()
}

// advanceJob reads the job's store for about scrubPollInterval, or until its pass is complete.
func (s *Scrubber) advanceJob(ctx context.Context, job *scrubJob) error {
	pacer := s.newReadPacer(job.local)
	pacer.isPeriodic = !job.isReadBack
	options := &partition.RecordCheckOptions{
		StepBytes:  partition.DefaultRecordCheckStepBytes,
		IsVolatile: s.config.Copies.GetClusterVersion() < clusterpb.ClusterVersion5,
		RunMutation: func(mutate func() error) error {
			taskContext, cancel := context.WithTimeout(ctx, taskStartTimeout)
			defer cancel()
			return job.local.RunTask(taskContext, job.store, func(func()) error { return mutate() })
		},
	}
	for startedAt := time.Now(); time.Since(startedAt) < scrubPollInterval && !job.store.GetState().Summary.IsProvisional(); {
		if err := job.store.AdvanceScrub(ctx, job.minIndex, options, pacer); err != nil {
			return err
		}
		if job.store.GetScrubProgress().Running.StartIndex == 0 {
			job.local.getLogger().Info("every table was read back intact", "is_periodic", pacer.isPeriodic)
			break
		}
	}
	return nil
}

// scrubPacer charges the scrub's reads to the node's budget, and counts them.
type scrubPacer struct {
	scrubber   *Scrubber
	budget     pacing.Pacer
	isPeriodic bool
}

func (s *Scrubber) newReadPacer(local storeCopy) scrubPacer {
	return scrubPacer{scrubber: s, budget: s.config.Budget.NewReadPacer(&clusterpb.ExportRequest{StoreId: local.GetID()})}
}

func (p scrubPacer) Wait(ctx context.Context, byteCount int) error {
	limit := p.scrubber.readBackLimit
	if p.isPeriodic {
		limit = p.scrubber.periodicLimit
	} else {
		limit.SetLimit(rate.Limit(max(readBackShare*p.scrubber.config.Budget.GetDiskRate(), minReadBackBytesPerSecond)))
	}
	for remainingBytes := byteCount; remainingBytes > 0; remainingBytes -= limit.Burst() {
		if err := limit.WaitN(ctx, min(remainingBytes, limit.Burst())); err != nil {
			return err
		}
	}
	err := p.budget.Wait(ctx, byteCount)
	if err == nil {
		p.scrubber.checkedBytes.Add(uint64(byteCount))
	}
	return err
}
