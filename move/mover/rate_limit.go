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
func (m *Mover) stepRateLimit() {
	limit, maxRate := &m.copy.rateLimit, m.move.Spec.Options.GetMaxRate()
	inlineRate := float64(maxRate)
	if slices.ContainsFunc(m.session.Items, func(item *transfer.Item) bool { return len(m.session.ListDownloaders(item)) > 0 }) {
		inlineRate /= 2
	}
	limit.inlineDebtBytes = max(limit.inlineDebtBytes-inlineRate*m.calls.Now.Sub(limit.repaidAt).Seconds(), 0)
	if limit.repaidAt = m.calls.Now; maxRate == 0 {
		limit.inlineDebtBytes = 0
	}
	if m.session.MaxBytesPerSecond = maxRate; m.hasInlineDebt() {
		m.session.MaxBytesPerSecond = (maxRate + 1) / 2
	}
}

func (m *Mover) hasInlineDebt() bool { return m.copy.rateLimit.inlineDebtBytes > 0 }

// isAheadOfRateLimit reports whether the proposal of a change batch must wait. None waits during a freeze.
func (m *Mover) isAheadOfRateLimit(batch *transfer.Item) bool {
	return m.cutover.attempt == nil && len(batch.Transfer.ListStagedFiles()) == 0 &&
		m.copy.rateLimit.inlineDebtBytes > inlineBurstSeconds*float64(m.move.Spec.Options.GetMaxRate())
}

func (m *Mover) isRateLimitBelowWriteRate() bool {
	maxRate := m.move.Spec.Options.GetMaxRate()
	return maxRate > 0 && maxRate < m.sources.GetNewestReport().GetWrittenBytesPerSecond()
}

func (m *Mover) chargeRateLimit(item *transfer.Item) {
	if m.move.Spec.Options.GetMaxRate() > 0 && len(item.Transfer.ListStagedFiles()) == 0 {
		m.copy.rateLimit.inlineDebtBytes += float64(item.GetLogicalBytes())
	}
}

// startChunks starts as many chunks as the window and the operator's rate limit allow.
func (m *Mover) startChunks() {
	maxChunkCount := uint64(math.MaxUint64)
	if maxRate := m.move.Spec.Options.GetMaxRate(); maxRate > 0 {
		if m.config.LogChunkCount > 0 && m.hasInlineDebt() {
			return
		}
		maxChunkCount = minLimitedChunks + maxRate/cmp.Or(m.config.MaxChunkBytes, transfer.ChunkBytes)
	}
	for uint64(m.session.CountChunks()) < maxChunkCount && m.countUncommittedChunks() < cmp.Or(m.config.LogChunkCount, maxUncommittedChunks) &&
		m.session.StartChunk(keyrange.NewFull(), m.config.MaxChunkBytes) != nil {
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
