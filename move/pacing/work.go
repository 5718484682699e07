package pacing

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// maxCatchUpBytesPerSecond bounds the minimum rate of one job.
	maxCatchUpBytesPerSecond = 64 << 20
	// A catch-up's exports are serial, with a pause between them, and one exporter may send to every receiver.
	catchUpReadFactor, catchUpSendFactor = 2, 3
	// cutoverBytesPerSecond stands for the rate of unpaced work.
	cutoverBytesPerSecond = 256 << 20
)

// Work is a request for one file, export or scan. The requests for one store are one job.
type Work interface {
	GetStoreId() uint64 //nolint:revive // The name is generated.
	GetPriority() clusterpb.Priority
	// GetMinBytesPerSecond returns a rate that holds through pauses and high latency; see journal/catch-up.md.
	GetMinBytesPerSecond() uint64
}

func (b *Budget) getMinRate(work Work) float64 {
	if b.config.FixedBytesPerSecond > 0 {
		return 0
	}
	return float64(min(work.GetMinBytesPerSecond(), maxCatchUpBytesPerSecond))
}

// GetReceiveRate returns the bytes per second at which the file of work may arrive, together with the node's others.
func (b *Budget) GetReceiveRate(work Work) float64 {
	if work.GetPriority() == clusterpb.Priority_PRIORITY_CUTOVER {
		return cutoverBytesPerSecond
	}
	return max(b.receives.bucket.getRate(), b.getMinRate(work))
}

// NewReceivePacer returns the pacer for requesting the blocks of one file.
func (b *Budget) NewReceivePacer(work Work) Pacer {
	return b.receives.bucket.newPacer(work, b.getMinRate(work))
}

// NewWritePacer returns the pacer for staging one file.
func (b *Budget) NewWritePacer(work Work) Pacer {
	return b.writes.bucket.newPacer(work, b.getMinRate(work))
}

// NewSendPacer returns the pacer for sending one file.
func (b *Budget) NewSendPacer(work Work) Pacer {
	return b.sends.bucket.newPacer(work, catchUpSendFactor*b.getMinRate(work))
}

// NewReadPacer returns the pacer for one export or scan.
func (b *Budget) NewReadPacer(work Work) Pacer {
	pacer := b.reads.bucket.newPacer(work, catchUpReadFactor*b.getMinRate(work))
	// A catch-up does not wait for the slots of other work, and a fixed rate has no other limit.
	if paced, isPaced := pacer.(*stream); isPaced && paced.minBytesPerSecond == 0 && b.config.FixedBytesPerSecond == 0 {
		return &scanPacer{stream: paced, slots: b.cpuSlots}
	}
	return pacer
}

// NewComputationPacer returns the pacer for a scan of a received file in memory. The download has been charged for its
// bytes, so the scan only shares the cores for bulk work, and stops during a pause.
func (b *Budget) NewComputationPacer(work Work) Pacer {
	if b.config.FixedBytesPerSecond > 0 {
		return Unlimited{}
	}
	return &scanPacer{stream: b.computation.newStream(work.GetStoreId(), work.GetPriority()), slots: b.cpuSlots}
}

// NewCompactionPacer returns the pacer for compactions. They are no bulk work: the foreground causes
// them with or without a move, and its reads slow down if they are held back. Bulk writes therefore yield their bytes to them.
func (b *Budget) NewCompactionPacer() Pacer {
	return compactionPacer{b.compaction.newStream(0, clusterpb.Priority_PRIORITY_MOVE), b.writes.bucket}
}

type compactionPacer struct {
	*stream
	bulkWrites *bucket
}

func (p compactionPacer) Wait(ctx context.Context, byteCount int) error {
	defer p.bulkWrites.addDebt(byteCount)
	return p.stream.Wait(ctx, byteCount)
}

// NewDeletionPacer returns the pacer for the removal of files.
func (b *Budget) NewDeletionPacer() Pacer {
	return b.deletion.newStream(0, clusterpb.Priority_PRIORITY_MOVE)
}
