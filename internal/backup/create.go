package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const (
	// DefaultKeepChanges lets a daily backup be incremental, also after one has failed.
	DefaultKeepChanges = 50 * time.Hour
	// A checkpoint follows minCheckpointInterval after the previous one, or so late that checkpoints are at most
	// 1/checkpointCostDivisor of the time.
	minCheckpointInterval, checkpointCostDivisor = time.Second, 20
	finalCheckpointTimeout                       = 5 * time.Second
	retryBackoff                                 = 200 * time.Millisecond
	// maxLostChangesCount ends the backup of a partition whose writes outrun it.
	maxLostChangesCount = 3
)

// CreateOptions tunes a backup.
type CreateOptions struct {
	// IsFull makes the backup use no file of a finished one.
	IsFull bool
	// KeepChanges is how long the cluster lists the written keys for the next backup.
	KeepChanges time.Duration
	// MaxBytesPerSecond limits the keys and values that are copied; 0 is no limit.
	MaxBytesPerSecond uint64
	// MaxChunkBytes lowers the size limit of a chunk's file; 0 leaves it.
	MaxChunkBytes uint64
	// OnProgress, unless it is nil, is called often, by one goroutine.
	OnProgress func(Progress)
	// OnNotice, unless it is nil, gets a sentence for each range that is copied in full although it had a backup, and for
	// each failure that does not affect the result.
	OnNotice func(string)
}

// CreateResult describes a finished backup.
type CreateResult struct {
	Manifest     *repository.Manifest
	WrittenBytes uint64
	// IsIncremental is true if the backup has files of a finished one.
	IsIncremental bool
}

// creation is one run of Cluster.Create.
type creation struct {
	*Cluster
	options   CreateOptions
	partition string
	run       *repository.Run
	// creationID and totalBytes are from the partition's description. atomicPrefix is the latest that a group has reported.
	creationID, totalBytes uint64
	atomicPrefix           *bulkmoverpb.AtomicPrefix
	receivedBytes          atomic.Uint64
	// finished has the keys of the elements of ranges that this run has brought up to date.
	finished keyrange.Set

	// mutex guards ranges and its elements. Only the goroutine of Create changes them.
	mutex sync.Mutex
	// ranges is disjoint. It starts with those of earlier runs.
	ranges []*clusterpb.BackupRange
	// chunkBytes is the logical size of the chunks in ranges.
	chunkBytes uint64
}

// Create writes a backup that has each range of partition at one version, with every write that was acknowledged before
// the call. It copies only what target lacks, and refuses no write.
func (c *Cluster) Create(ctx context.Context, partition string, target location.Location, options CreateOptions) (*CreateResult, error) {
	running := &creation{Cluster: c, options: options, partition: partition, run: repository.NewRun(target, partition, c.GetID())}
	if _, err := running.listRanges(ctx); err != nil {
		return nil, err
	}
	base, err := running.run.Begin(ctx, options.IsFull, running.reportNotice)
	if err != nil {
		return nil, err
	}
	running.setRanges(base.Ranges)
	if err := running.copyWithCheckpoints(ctx); errors.Is(err, errOutrun) {
		return nil, fmt.Errorf("the backup of partition %q cannot end: %w", partition, err)
	} else if err != nil {
		return nil, &InterruptedError{err}
	}
	manifest, err := running.run.Finish(ctx, running.atomicPrefix, running.ranges)
	if err != nil {
		return nil, &InterruptedError{err}
	}
	if _, err := c.admin.RecordBackup(ctx, &bulkmoverpb.RecordBackupRequest{
		Name: partition, CreationId: running.creationID, StartedUnixMs: manifest.StartedUnixMs,
	}); err != nil {
		running.reportNotice(fmt.Sprintf("the backup of partition %q is complete, but its time was not recorded: %v", partition, err))
	}
	return &CreateResult{
		Manifest: manifest, WrittenBytes: running.run.GetWrittenBytes(), IsIncremental: slices.ContainsFunc(manifest.Ranges, base.IsSharedWith),
	}, nil
}

func (c *creation) reportNotice(text string) {
	if c.options.OnNotice != nil {
		c.options.OnNotice(text)
	}
}

func (c *creation) reportProgress(arrivedBytes uint64, limitedBy string) {
	if c.options.OnProgress != nil {
		c.options.OnProgress(Progress{min(c.chunkBytes+arrivedBytes, c.totalBytes), c.totalBytes, limitedBy})
	}
}

func (c *creation) setRanges(ranges []*clusterpb.BackupRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ranges, c.chunkBytes = ranges, 0
	for _, backedUp := range ranges {
		c.chunkBytes += sumChunks(backedUp).LogicalBytes
	}
}

func sumChunks(backedUp *clusterpb.BackupRange) *clusterpb.Summary {
	total := &clusterpb.Summary{}
	for _, file := range backedUp.Files {
		total.Add(file.Summary)
	}
	return total
}

func (c *creation) saveCheckpoint(ctx context.Context) error {
	c.mutex.Lock()
	ranges := make([]*clusterpb.BackupRange, len(c.ranges))
	for index, backedUp := range c.ranges {
		// A file's entry never changes, and Files only grows.
		ranges[index] = &clusterpb.BackupRange{
			Bounds: backedUp.Bounds, Summary: backedUp.Summary, Files: backedUp.Files, Source: backedUp.Source,
			Checkpoint: backedUp.Checkpoint, Position: backedUp.Position,
		}
	}
	c.mutex.Unlock()
	return c.run.SaveCheckpoint(ctx, ranges)
}

// copyWithCheckpoints runs copyRanges, and saves its progress meanwhile and after a failure.
func (c *creation) copyWithCheckpoints(ctx context.Context) error {
	copyContext, cancel := context.WithCancelCause(ctx)
	var checkpoints sync.WaitGroup
	checkpoints.Go(func() {
		for interval := minCheckpointInterval; notify.Sleep(copyContext, interval) == nil; {
			startedAt := time.Now()
			if err := c.saveCheckpoint(copyContext); err != nil {
				cancel(err)
			}
			interval = min(max(checkpointCostDivisor*time.Since(startedAt), minCheckpointInterval), repository.MaxCheckpointInterval)
		}
	})
	err := c.copyRanges(copyContext)
	if err != nil && copyContext.Err() != nil {
		err = context.Cause(copyContext)
	}
	cancel(nil)
	if checkpoints.Wait(); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalCheckpointTimeout)
		defer cancel()
		_ = c.saveCheckpoint(ctx) // An earlier one is valid too.
	}
	return err
}

// listRanges fails with a final refusal if the partition is not the one that the backup began with.
func (c *creation) listRanges(ctx context.Context) ([]*bulkmoverpb.Partition, error) {
	described, err := c.admin.GetPartition(ctx, &bulkmoverpb.PartitionRequest{Name: c.partition})
	if err != nil {
		return nil, err
	}
	if whole := messagepb.ResolvePartitionName(c.partition, described.Bounds); whole != c.partition {
		return nil, bulkmoverpb.NewInvalid("%q is one range of partition %q; a backup needs the partition's name", c.partition, whole)
	}
	if c.creationID != 0 && described.CreationId != c.creationID {
		return nil, bulkmoverpb.NewInvalid(
			"partition %q was dropped and created again during its backup, or the control group was rebuilt", c.partition)
	}
	if c.creationID, c.totalBytes = described.CreationId, described.LogicalBytes; len(described.Ranges) == 0 {
		return []*bulkmoverpb.Partition{described}, nil
	}
	return described.Ranges, nil
}

func convertBounds(bounds *bulkmoverpb.RangeBounds) *clusterpb.KeyRange {
	return &clusterpb.KeyRange{Start: bounds.GetStartKey(), End: bounds.GetEndKey()}
}

// copyRanges returns nil once every key is in a finished range. The directory's list only says where to look: each range
// counts with the bounds that its group has reported.
func (c *creation) copyRanges(ctx context.Context) error {
	lostChangesCount := 0
	for failingSince := (time.Time{}); ; {
		listed, err := c.listRanges(ctx)
		if err == nil && keyrange.IsFull(c.finished) {
			return nil
		}
		finishedBefore := slices.Clone(c.finished)
		for _, described := range listed {
			if err == nil && !keyrange.Contains(c.finished, convertBounds(described.Bounds)) {
				receivedBytes := c.receivedBytes.Load()
				if err = c.copyRange(ctx, described); err != nil && c.receivedBytes.Load() > receivedBytes {
					failingSince = time.Time{}
				}
			}
		}
		if len(keyrange.Subtract(c.finished, finishedBefore...)) > 0 {
			if failingSince = (time.Time{}); err == nil {
				continue
			}
		} else if err == nil {
			gap := keyrange.Subtract(keyrange.Set{{}}, c.finished...)[0]
			err = fmt.Errorf("the control group lists no range of partition %q that serves the keys from %.64q", c.partition, gap.Start)
		}
		if errors.Is(err, errChangesLost) {
			if lostChangesCount++; lostChangesCount > maxLostChangesCount+len(listed) {
				return fmt.Errorf("the writes to partition %q are faster than its backup: %w", c.partition, err)
			}
			continue
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		refusal := bulkmoverpb.GetRefusal(err)
		if refusal != nil && !refusal.IsRetryable() || errors.As(err, &rejectedError{}) || time.Since(failingSince) > stallTimeout ||
			notify.Sleep(ctx, retryBackoff) != nil {
			return err
		}
		_ = c.refreshStatus(ctx) // The group can have other members now.
	}
}

// copyRange finishes one range. An error that is no final refusal and no rejectedError can pass.
func (c *creation) copyRange(ctx context.Context, described *bulkmoverpb.Partition) error {
	copying := c.newRangeBackup(described)
	var earlier *clusterpb.BackupRange
	for _, backedUp := range c.ranges {
		if keyrange.ContainsKey(keyrange.Set{backedUp.Bounds}, described.Bounds.GetStartKey()) {
			earlier = backedUp
		}
	}
	held, err := copying.holdChanges(ctx, earlier.GetPosition())
	if err != nil {
		return err
	}
	bounds := convertBounds(held.Bounds)
	reason := findFullCopyReason(earlier, held)
	if reason == "" && earlier != nil {
		c.reportProgress(0, "checking the files of earlier backups")
		if err := c.run.CheckRange(ctx, earlier); repository.IsUnusable(err) {
			reason = fmt.Sprintf("its earlier files cannot be reused (%v)", err)
		} else if err != nil {
			return rejectedError{err}
		}
	}
	if reason == "" && earlier != nil {
		copying.backedUp = earlier
	} else {
		copying.backedUp = &clusterpb.BackupRange{Bounds: bounds, Source: held.Source, Checkpoint: &clusterpb.Checkpoint{ChangesThrough: held.LastIndex}}
		c.reportFullCopy(described, reason)
	}
	c.replaceRanges(bounds, copying.backedUp)
	c.setSummary(copying.backedUp, nil)
	summary, err := copying.copyFiles(ctx, held.LastIndex)
	switch {
	case errors.Is(err, errChangesLost):
		c.reportFullCopy(described, err.Error())
		c.replaceRanges(bounds)
		return err
	case errors.Is(err, errOutrun):
		c.replaceRanges(bounds) // Repeated runs would otherwise add to these changes without a limit.
		return rejectedError{err}
	case errors.Is(err, errOwnerChanged):
		return err
	case err != nil:
		return rejectedError{err}
	}
	if err := copying.confirmSource(ctx); err != nil {
		return err
	}
	if _, changeBytes := repository.SumFileBytes(copying.backedUp); changeBytes == 0 && !sumChunks(copying.backedUp).HasSameRecords(summary) {
		c.replaceRanges(bounds)
		return rejectedError{fmt.Errorf("the exported records of partition %q differ from its digest; run 'bulkmover partition verify'", c.partition)}
	}
	summary = proto.CloneOf(summary)
	summary.Results = nil
	c.setSummary(copying.backedUp, summary)
	c.finished, c.atomicPrefix = keyrange.Add(c.finished, bounds), held.AtomicPrefix
	return nil
}

func (c *creation) setSummary(backedUp *clusterpb.BackupRange, summary *clusterpb.Summary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	backedUp.Summary = summary
}

// replaceRanges removes every element of ranges that has a key in bounds, and then adds the replacements.
func (c *creation) replaceRanges(bounds *clusterpb.KeyRange, replacements ...*clusterpb.BackupRange) {
	kept := slices.Clone(replacements)
	for _, backedUp := range c.ranges {
		if keyrange.Overlaps(keyrange.Set{bounds}, backedUp.Bounds) {
			c.finished = keyrange.Subtract(c.finished, backedUp.Bounds)
		} else {
			kept = append(kept, backedUp)
		}
	}
	c.setRanges(kept)
}

// findFullCopyReason says why the files of earlier, which can be nil, cannot be continued; "" if there is no such reason.
func findFullCopyReason(earlier *clusterpb.BackupRange, held *clusterpb.HoldChangesResponse) string {
	if earlier == nil {
		return ""
	}
	chunkBytes, changeBytes := repository.SumFileBytes(earlier)
	switch source, bounds := earlier.Source, convertBounds(held.Bounds); {
	case !keyrange.Contains(keyrange.Set{bounds}, earlier.Bounds) || !keyrange.Contains(keyrange.Set{earlier.Bounds}, bounds):
		return "its bounds have changed, so its changes are no longer listed"
	case source.GetGroup() != held.Source.Group || source.GetStoreId() != held.Source.StoreId || source.GetEpoch() != held.Source.Epoch:
		return "it has moved or been created again, so its changes are no longer listed"
	case !proto.Equal(source, held.Source) || held.IsPositionForeign || earlier.Checkpoint == nil:
		return "its group was rebuilt or restored from old disks, so its changes are no longer listed"
	case earlier.Summary != nil && changeBytes > chunkBytes:
		return "its stored changes have become larger than a full copy"
	}
	return ""
}

func (c *creation) reportFullCopy(described *bulkmoverpb.Partition, reason string) {
	switch {
	case reason == "":
	case described.Bounds.IsFull():
		c.reportNotice(fmt.Sprintf("copying partition %q in full: %s", c.partition, reason))
	default:
		c.reportNotice(fmt.Sprintf("copying the range of partition %q from key %.64q in full: %s", c.partition, described.Bounds.StartKey, reason))
	}
}
