package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/internal/keyrange"
	"github.com/porchester-graph/bulkmover/internal/transfer"
)

const (
	// A rate-limited move sends this many chunks per second, or fewer if they reach the size limit.
	rateLimitedChunksPerSecond = 4
	minChunkBytes              = 16 << 10
	rateLimitReason            = "max-rate"
)

// startChunks starts as many chunks as the window and the operator's rate limit allow.
func (m *Mover) startChunks() {
	maxRate, maxBytes := m.move.Spec.Options.GetMaxRate(), m.config.MaxChunkBytes
	if maxRate == 0 {
		for m.session.StartChunk(keyrange.NewFull(), maxBytes) != nil {
		}
		return
	}
	if rateBytes := max(maxRate/rateLimitedChunksPerSecond, minChunkBytes); maxBytes == 0 || rateBytes < maxBytes {
		maxBytes = rateBytes
	}
	// A chunk's logical size is known only after its export, so each export in progress counts as
	// one file of the largest size.
	nextStartAt := m.copy.rateLimitedUntil
	chunkDuration := getDuration(min(maxBytes, transfer.ChunkBytes), maxRate)
	for _, item := range m.session.Items {
		if item.IsChunk() && item.Phase == transfer.Exporting {
			nextStartAt = getLaterTime(nextStartAt, item.StartedAt).Add(chunkDuration)
		}
	}
	// A move that starts each chunk on time is limited by its rate in the step that starts one too.
	if m.calls.Now.Before(nextStartAt.Add(chunkDuration)) {
		m.waitReason = rateLimitReason
	}
	if !m.calls.Now.Before(nextStartAt) {
		m.session.StartChunk(keyrange.NewFull(), maxBytes)
	}
}

func (m *Mover) chargeRateLimit(item *transfer.Item) {
	if maxRate := m.move.Spec.Options.GetMaxRate(); maxRate > 0 && item.IsChunk() {
		// The limit may be exceeded by one step's worth, so that step delays do not lower the rate.
		from := getLaterTime(m.copy.rateLimitedUntil, item.StartedAt.Add(-transfer.StepInterval))
		m.copy.rateLimitedUntil = from.Add(getDuration(item.Transfer.Chunks[0].Summary.GetLogicalBytes(), maxRate))
	}
}

func getDuration(byteCount, bytesPerSecond uint64) time.Duration {
	return time.Duration(float64(byteCount) / float64(bytesPerSecond) * float64(time.Second))
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
