package replica

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	diskInterval = 250 * time.Millisecond
	// Bulk work leaves a margin free for the foreground: 1/marginDivisor of the disk, within limits.
	marginDivisor  = 100
	minMarginBytes = 512 << 20
	maxMarginBytes = 16 << 30

	minFreeBytesForWrites = bulkmoverpb.MinFreeBytesForWrites
	// A follower appends no data below this, because a failed write to its log would end the process. It exceeds
	// the largest message.
	minFreeBytesForAppends = 40 << 20
)

// minFreeBytes is the free disk space that a leader needs to accept a write, and a follower to append one.
type minFreeBytes struct{ forWrites, forAppends uint64 }

// getMinFreeBytes gives the control group far lower limits. Its records are small, and it must still record the drop
// that frees a disk which a data node has filled.
func (r *Replica) getMinFreeBytes() minFreeBytes {
	if r.config.IsControlGroup {
		return minFreeBytes{forWrites: 2 << 20, forAppends: 1 << 20}
	}
	return minFreeBytes{forWrites: minFreeBytesForWrites, forAppends: minFreeBytesForAppends}
}

type diskSpace struct {
	totalBytes, freeBytes, marginBytes uint64
	// reservedBytes is the unused part of the reservations of incoming moves.
	reservedBytes uint64
	// availableBytes is freeBytes less marginBytes and reservedBytes.
	availableBytes uint64
	fileSystemID   string
	// writeRefusal is set while this node, or a voter that a majority needs, has too little space for writes.
	writeRefusal error
	// appendedBytes is the size of the entries that the follower has accepted since this measurement.
	appendedBytes atomic.Uint64
}

func (r *Replica) measureDisk() error {
	usage, err := r.config.FS.GetDiskUsage(r.config.Directory)
	if err != nil {
		return fmt.Errorf("measure the free space of %s: %w", r.config.Directory, err)
	}
	space := &diskSpace{
		totalBytes:  usage.TotalBytes,
		freeBytes:   usage.AvailBytes,
		marginBytes: min(max(usage.TotalBytes/marginDivisor, minMarginBytes), maxMarginBytes),
	}
	space.fileSystemID = durablefs.GetFileSystemID(r.config.FS, r.config.Directory)
	var members []*clusterpb.Member
	var incoming []*clusterpb.PartitionRecord
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		members = current.GetMembers()
		for _, name := range current.ListPartitions(catalog.Incoming) {
			incoming = append(incoming, current.GetPartition(name))
		}
	})
	for _, record := range incoming {
		report := &clusterpb.StoreReport{}
		r.moves.GetCopy(record.StoreId).FillReport(nil, report)
		space.reservedBytes += record.Incoming.ReservedBytes - min(record.Incoming.ReservedBytes, report.StoredBytes)
	}
	space.availableBytes = space.freeBytes - min(space.freeBytes, space.marginBytes+space.reservedBytes)
	space.writeRefusal = r.findWriteRefusal(space.freeBytes, members)
	r.disk.Store(space)
	if space.freeBytes >= r.getMinFreeBytes().forAppends {
		r.unappendedTerm.Store(0)
	}
	r.config.Engine.SetAvailableDiskBytes(space.availableBytes)
	r.config.Engine.SetFreeDiskBytes(space.freeBytes)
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
	space := r.disk.Load()
	marginBytes := space.marginBytes
	if priority == clusterpb.Priority_PRIORITY_REPAIR {
		marginBytes = minMarginBytes
	}
	if space.freeBytes < marginBytes {
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"node %d has %d bytes of free disk space; transfers need more than %d",
			r.config.NodeID, space.freeBytes, marginBytes)
	}
	return nil
}

func (r *Replica) checkSpaceForWrites() error { return r.disk.Load().writeRefusal }

// findWriteRefusal returns a refusal if this node lacks the disk space for writes, or if no majority has it.
// A leader would otherwise fill its log with writes that cannot commit, and a drop or a cancellation that frees
// space would wait behind them.
func (r *Replica) findWriteRefusal(ownFreeBytes uint64, members []*clusterpb.Member) (refusal error) {
	hasSpace := func(nodeID, freeBytes uint64) bool {
		if freeBytes < r.getMinFreeBytes().forWrites {
			refusal = bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
				"node %d has %d bytes of free disk space; writes need %d", nodeID, freeBytes, r.getMinFreeBytes().forWrites)
		}
		return freeBytes >= r.getMinFreeBytes().forWrites
	}
	if hasSpace(r.config.NodeID, ownFreeBytes) && catalog.HasMajority(members, func(member *clusterpb.Member) bool {
		reported := r.peers.getStatus(member).GetNode()
		return member.NodeId == r.config.NodeID || reported != nil && hasSpace(member.NodeId, reported.FreeDiskBytes)
	}) {
		return nil
	}
	return refusal
}

// lacksSpaceToAppend reports whether a follower must drop message, which the leader sends again. The follower then
// lags instead of exiting. Commands without data pass: they are small, and some of them free space. A message that fits
// counts against the free space until the next measurement.
func (r *Replica) lacksSpaceToAppend(message *raftpb.Message) bool {
	if space := r.disk.Load(); space.freeBytes >= r.getMinFreeBytes().forAppends+space.appendedBytes.Load() {
		for _, entry := range message.GetEntries() {
			space.appendedBytes.Add(uint64(len(entry.Data)))
		}
		return false
	}
	return message.GetType() == raftpb.MsgSnap ||
		slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
			_, command, _, _ := decodeRaftEntry(entry)
			return command.GetWrite() != nil || command.GetIngest() != nil
		})
}

// runDiskMeasurement is separate from the removal of files, which waits for flushes and paced deletions.
func (r *Replica) runDiskMeasurement(ctx context.Context) error {
	return notify.RunPeriodically(ctx, diskInterval, func() error {
		if err := r.measureDisk(); err != nil {
			r.logger.Error("measuring the disk failed", "error", err)
		}
		return nil
	})
}
