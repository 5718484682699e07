package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/notify"
)

const (
	diskInterval = 250 * time.Millisecond
	// Bulk work leaves a margin free for the foreground: 1/marginDivisor of the disk, within limits.
	marginDivisor  = 100
	minMarginBytes = 512 << 20
	maxMarginBytes = 16 << 30
	// Writes are refused below this, which leaves room to flush the stores and to cancel a move.
	minFreeBytesForWrites = 128 << 20
)

type diskSpace struct {
	freeBytes, marginBytes uint64
	// availableBytes is freeBytes less the margin and the unused reservations of incoming moves.
	availableBytes uint64
}

func (r *Replica) measureDisk() error {
	usage, err := r.config.FS.GetDiskUsage(r.config.Directory)
	if err != nil {
		return fmt.Errorf("measure the free space of %s: %w", r.config.Directory, err)
	}
	space := &diskSpace{freeBytes: usage.AvailBytes, marginBytes: min(max(usage.TotalBytes/marginDivisor, minMarginBytes), maxMarginBytes)}
	var incoming []*clusterpb.PartitionRecord
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		for _, name := range current.ListPartitions(catalog.Incoming) {
			incoming = append(incoming, current.GetPartition(name))
		}
	})
	committedBytes := space.marginBytes
	for _, record := range incoming {
		report := &clusterpb.StoreReport{}
		if local := r.copies.Get(record.StoreId); local != nil {
			local.FillReport(report)
		}
		committedBytes += record.Incoming.ReservedBytes - min(record.Incoming.ReservedBytes, report.StoredBytes)
	}
	space.availableBytes = space.freeBytes - min(space.freeBytes, committedBytes)
	r.disk.Store(space)
	r.config.Engine.SetAvailableDiskBytes(space.availableBytes)
	return nil
}

// FillDiskReport sets the fields of report that describe the disk.
func (r *Replica) FillDiskReport(report *clusterpb.StoreReport) {
	space := r.disk.Load()
	report.AvailableDiskBytes, report.DiskLow = space.availableBytes, space.freeBytes < space.marginBytes
}

// CheckSpaceForStaging refuses unless the disk has its margin free now. A repair restores redundancy,
// so it needs only the smallest margin.
func (r *Replica) CheckSpaceForStaging(priority clusterpb.Priority) error {
	if err := r.measureDisk(); err != nil {
		return err
	}
	space := *r.disk.Load()
	if priority == clusterpb.Priority_PRIORITY_REPAIR {
		space.marginBytes = minMarginBytes
	}
	if space.freeBytes < space.marginBytes {
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"node %d has %d bytes of free disk space; transfers need more than %d", r.config.NodeID, space.freeBytes, space.marginBytes)
	}
	return nil
}

func (r *Replica) checkSpaceForWrites() error {
	if freeBytes := r.disk.Load().freeBytes; freeBytes < minFreeBytesForWrites {
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"node %d has %d bytes of free disk space; writes need %d", r.config.NodeID, freeBytes, minFreeBytesForWrites)
	}
	return nil
}

// runDiskMeasurement is separate from runDiskMaintenance, which waits for flushes and paced deletions.
func (r *Replica) runDiskMeasurement(ctx context.Context) error {
	return notify.RunPeriodically(ctx, diskInterval, func() error {
		if err := r.measureDisk(); err != nil {
			r.logger.Error("measuring the disk failed", "error", err)
		}
		return nil
	})
}

// runDiskMaintenance removes the files that the catalog does not account for.
func (r *Replica) runDiskMaintenance(ctx context.Context) error {
	return notify.RunPeriodically(ctx, diskInterval, func() error {
		isCatalogCurrent := r.IsCatalogCurrent()
		err := r.copies.Maintain(ctx, isCatalogCurrent)
		if err == nil && isCatalogCurrent {
			err = r.removeOrphans(ctx)
		}
		if err != nil && ctx.Err() == nil {
			r.logger.Error("disk maintenance failed", "error", err)
		}
		return nil
	})
}

// removeOrphans deletes stores that an interrupted removal left. It needs a current catalog: one
// that is replaying the log may not list an existing store yet.
func (r *Replica) removeOrphans(ctx context.Context) error {
	ids, err := r.copies.ListOrphans()
	if err != nil || len(ids) == 0 {
		return err
	}
	return r.runInLoop(ctx, func(l *loop) {
		for _, id := range ids {
			if l.catalog.GetStore(id) == nil {
				l.copies.Remove(id)
			}
		}
	})
}
