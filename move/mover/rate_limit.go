package mover

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	rateLimitReason = "max-rate"
	// A move that reaches limitedRateShare of its max-rate is reported as limited by it.
	limitedRateShare = 0.8
	// A limited move has minLimitedChunks in flight, and as many more as it sends in a second. Others would
	// only occupy their exporter's memory.
	minLimitedChunks = 2
	// inlineBurstSeconds lets a small inline batch be proposed in the step that has received it.
	inlineBurstSeconds = 0.05
)

// rateLimit holds a move to the operator's max-rate. The receivers pace staged files. Inline files bypass them,
// so the mover holds each one until it is within the rate, and starts no further one meanwhile.
type rateLimit struct {
	// inlineDebtBytes is the size of the inline files that were exported ahead of the rate, as of repaidAt.
	inlineDebtBytes float64
	repaidAt        time.Time
}

// stepRateLimit divides the rate between inline and staged files: each gets half while both need it.
func (w *window) stepRateLimit() {
	limit, maxRate := &w.copy.rateLimit, w.move.Spec.Options.GetMaxRate()
	inlineRate := float64(maxRate)
	if slices.ContainsFunc(w.session.Items, func(item *transfer.Item) bool { return len(w.session.ListDownloaders(item)) > 0 }) {
		inlineRate /= 2
	}
	limit.inlineDebtBytes = max(limit.inlineDebtBytes-inlineRate*w.calls.Now.Sub(limit.repaidAt).Seconds(), 0)
	if limit.repaidAt = w.calls.Now; maxRate == 0 {
		limit.inlineDebtBytes = 0
	}
	if w.session.MaxBytesPerSecond = maxRate; w.hasInlineDebt() {
		w.session.MaxBytesPerSecond = (maxRate + 1) / 2
	}
}

func (w *window) hasInlineDebt() bool { return w.copy.rateLimit.inlineDebtBytes > 0 }

// isAheadOfRateLimit reports whether the proposal of a change batch must wait. None waits during a freeze.
func (w *window) isAheadOfRateLimit(batch *transfer.Item) bool {
	return w.cutover.attempt == nil && len(batch.Transfer.ListStagedFiles()) == 0 &&
		w.copy.rateLimit.inlineDebtBytes > inlineBurstSeconds*float64(w.move.Spec.Options.GetMaxRate())
}

func (m *Mover) isRateLimitBelowWriteRate() bool {
	maxRate := m.move.Spec.Options.GetMaxRate()
	return maxRate > 0 && maxRate < m.sources.GetNewestReport().GetWrittenBytesPerSecond()
}

func (w *window) chargeRateLimit(item *transfer.Item) {
	if w.move.Spec.Options.GetMaxRate() > 0 && len(item.Transfer.ListStagedFiles()) == 0 {
		w.copy.rateLimit.inlineDebtBytes += float64(item.GetLogicalBytes())
	}
}

// startChunks starts as many chunks as the window and the operator's rate limit allow. storedBytes is the size of
// the partition, or 0 if the size of chunks is fixed.
func (w *window) startChunks(storedBytes uint64) {
	maxChunkCount, maxChunkBytes := uint64(math.MaxUint64), w.config.MaxChunkBytes
	if maxRate := w.move.Spec.Options.GetMaxRate(); maxRate > 0 {
		if w.config.LogChunkCount > 0 && w.hasInlineDebt() {
			return
		}
		maxChunkCount = minLimitedChunks + maxRate/cmp.Or(w.config.MaxChunkBytes, transfer.ChunkBytes)
	} else {
		maxChunkBytes = selectMaxChunkBytes(storedBytes, w.session.GetExportedChunkBytes(), maxChunkBytes)
	}
	maxUncommittedCount := cmp.Or(w.config.LogChunkCount, w.session.SelectUncommittedChunkCount())
	for uint64(w.session.CountChunks()) < maxChunkCount && w.countUncommittedChunks() < maxUncommittedCount &&
		w.session.StartChunk(keyrange.NewFull(), maxChunkBytes) != nil {
	}
}

// describeRateLimit returns "" unless the operator's limit is what sets the move's rate.
func (m *Mover) describeRateLimit() string {
	maxRate, writeRate := m.move.Spec.Options.GetMaxRate(), m.sources.GetNewestReport().GetWrittenBytesPerSecond()
	switch {
	case maxRate == 0:
		return ""
	case m.isRateLimitBelowWriteRate() && m.meter.hasRecentWrites(): // writeRate is an average that outlasts a burst.
		return fmt.Sprintf("%s, which is below the partition's write rate of %s", rateLimitReason, textformat.FormatByteRate(float64(writeRate)))
	case m.hasInlineDebt() || m.meter.getRates().copied+float64(writeRate) >= limitedRateShare*float64(maxRate):
		return rateLimitReason
	}
	return ""
}
