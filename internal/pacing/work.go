package pacing

import "github.com/porchester-graph/bulkmover/api/clusterpb"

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
	// GetMinBytesPerSecond returns a rate that holds through probes and high latency; see journal/catch-up.md.
	GetMinBytesPerSecond() uint64
}

func (b *Budget) getMinRate(work Work) float64 {
	if b.config.FixedBytesPerSecond > 0 {
		return 0
	}
	return float64(min(work.GetMinBytesPerSecond(), maxCatchUpBytesPerSecond))
}

// GetWriteRate returns the bytes per second at which the file of work can be expected to be staged.
func (b *Budget) GetWriteRate(work Work) float64 {
	if work.GetPriority() == clusterpb.Priority_PRIORITY_CUTOVER {
		return cutoverBytesPerSecond
	}
	// A bucket's rate is low during a probe, which a file outlasts.
	return max(b.GetRate(), b.getMinRate(work))
}

// NewWritePacer returns the pacer for staging one file.
func (b *Budget) NewWritePacer(work Work) Pacer {
	return b.resources.writes.newPacer(work, b.getMinRate(work))
}

// NewSendPacer returns the pacer for sending one file.
func (b *Budget) NewSendPacer(work Work) Pacer {
	return b.resources.sends.newPacer(work, catchUpSendFactor*b.getMinRate(work))
}

// NewReadPacer returns the pacer for one export or scan.
func (b *Budget) NewReadPacer(work Work) Pacer {
	return b.resources.reads.newPacer(work, catchUpReadFactor*b.getMinRate(work))
}
