package mover

import (
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// Without a backlog, change batches are rare while chunks remain, so that hot keys coalesce and
	// the incoming store flushes few small tables. Each move's interval is longer by up to copyChangesSpread.
	copyChangesInterval, copyChangesSpread = 2 * time.Second, 500 * time.Millisecond
	holdChangesInterval                    = 200 * time.Millisecond
	// overlapChangesInterval is the least time between the starts of batches that overlap.
	overlapChangesInterval = 40 * time.Millisecond
	// A key can cost both sides a block's read, whatever its size. A batch of small records therefore counts as full at
	// maxCopyChangeKeys, but not before minKeyFillDuration.
	maxCopyChangeKeys, minKeyFillDuration = 8192, 250 * time.Millisecond
)

// stepCopy keeps the window full, and starts the cutover once the destination has caught up.
func (m *Mover) stepCopy() {
	if !m.stepWindow() {
		return
	}
	state := m.destination.state
	hasChunksLeft := !keyrange.IsFull(state.Coverage)
	if !hasChunksLeft && m.isComparable() && !state.Summary.HasSameContent(state.Move.ExporterSummary) {
		m.recoverFromMismatch(state.Move.ExporterSummary, state.Summary)
		return
	}
	m.refreshChangeEstimate()
	if m.move.Spec.Options.GetPaused() {
		m.stepPaused()
		return
	}
	if m.copy.isPaused = false; m.recoverLostChanges() || m.replaceKeptCopyIfAhead() {
		return
	}
	if m.waitReason = m.findCopyWaitReason(); m.waitReason != "" {
		return
	}
	if !hasChunksLeft {
		lag := getIncrease(state.Move.GetChangesThrough(), m.sources.GetNewestReport().GetState().GetAppliedIndex())
		m.copy.stragglers.recordLag(m.calls.Now, m.session.HasChangeBacklog(), lag)
		m.copy.catchUp.recordState(m.calls.Now, m.session.HasChangeBacklog(), m.sources.GetNewestReport().GetWrittenBytesPerSecond())
		m.stepCatchUp()
		return
	}
	m.startChanges(m.selectCopyChangesInterval())
	m.fillWindow(m.sources.GetNewestReport().GetStoredBytes(), m.getCopiedAndTotalBytes)
}

// selectCopyChangesInterval returns the time between change batches while chunks remain. What is written in that time is
// left for the catch-up, so it is at most the time in which the writes fill a batch.
func (m *Mover) selectCopyChangesInterval() time.Duration {
	if m.session.HasStartedEveryRange() && m.session.GetExportedChunkBytes() > transfer.MaxUncommittedChunks*transfer.ChunkBytes {
		return overlapChangesInterval
	}
	source := m.sources.GetNewestReport()
	fillDuration := estimateFillDuration(source.GetWrittenBytesPerSecond(), source.GetState().GetSummary())
	// Moves that start together would otherwise apply their batches together. Multiples of the golden ratio spread out
	// consecutive IDs.
	_, position := math.Modf(float64(m.move.Spec.Id) * math.Phi)
	maxInterval := copyChangesInterval + time.Duration(position*float64(copyChangesSpread))
	return min(max(fillDuration, overlapChangesInterval), maxInterval)
}

// estimateFillDuration returns the time in which writes of the mean record size of summary fill a change batch.
func estimateFillDuration(writtenBytesPerSecond uint64, summary *clusterpb.Summary) time.Duration {
	getDuration := func(byteCount uint64) time.Duration {
		return time.Duration(min(byteCount, transfer.MaxChangeFileBytes) * uint64(time.Second) / max(writtenBytesPerSecond, 1))
	}
	recordBytes := summary.EstimateLogicalBytes() / max(summary.EstimateKeyCount(), 1)
	return min(getDuration(transfer.MaxChangeFileBytes), max(getDuration(maxCopyChangeKeys*recordBytes), minKeyFillDuration))
}

// stepWindow advances the items in flight. It returns false until the checkpoint is known.
func (m *Mover) stepWindow() bool {
	m.detectLostFile()
	if !m.endFinishedItems() {
		return false
	}
	var writtenBytesPerSecond uint64
	hasChunksLeft := !keyrange.IsFull(m.destination.state.Coverage)
	if !hasChunksLeft || m.isBacklogOverThreshold() {
		writtenBytesPerSecond = m.sources.GetNewestReport().GetWrittenBytesPerSecond()
	}
	m.stepSession(m.listExporters(hasChunksLeft), m.config.Address, writtenBytesPerSecond)
	return true
}

// startChanges starts a batch at once if there is a backlog, and otherwise interval after the previous
// one. Inline batches do not overlap: they have no staging to hide, and the final batch would queue
// behind their proposals.
func (m *Mover) startChanges(interval time.Duration) {
	if m.hasInlineDebt() {
		return
	}
	if batches := m.session.ListChanges(); !m.session.HasChangeBacklog() {
		if len(batches) > 0 {
			interval = max(interval, overlapChangesInterval)
		}
		isStaged := func(item *transfer.Item) bool { return len(item.Transfer.ListStagedFiles()) > 0 }
		if m.calls.Now.Sub(m.copy.lastChangesAt) < interval ||
			len(batches) > 0 && !slices.ContainsFunc(batches, isStaged) {
			return
		}
	}
	var minIndex uint64
	if !m.session.HasChangeBacklog() && keyrange.IsFull(m.destination.state.Coverage) {
		// An exporter that applies late then has a slow batch, instead of delaying only the final one.
		minIndex = m.sources.GetNewestReport().GetState().GetAppliedIndex()
	}
	if m.session.StartChanges(minIndex, clusterpb.Priority_PRIORITY_MOVE_CHANGES) != nil {
		m.copy.lastChangesAt = m.calls.Now
	}
}
