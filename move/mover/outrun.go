package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// A backlog is judged in periods that last outrunTimeout, and until the changes sent equal the partition's size.
	// Waiting for fewer writes has then cost as much as a new move will.
	outrunTimeout = time.Minute
	// Each period must lower the lag to maxLagShare. At its minimum rate, a catch-up gains a third of what it sends.
	maxLagShare = 0.75
	// After this long without a backlog, the next one starts a new period.
	backlogLifetime = outrunTimeout / 2
	// Each written byte is sent at most once, so a backlog shrinks while the writes are slower than the sending, whatever
	// its lag in log entries does. This share leaves a margin for the errors of both rates.
	minOutrunWriteShare = 0.95
	// A mover observes the write rate for this long before it aborts, because a burst follows each election.
	minWriteRateSeconds = 10
)

// catchUpProgress describes the present period.
type catchUpProgress struct {
	sentBytes                        uint64
	startedAt, observedAt, backlogAt time.Time
	// Lags are in entries of the source's log. lagSeconds is their integral, and previousLag is 0 in the first period.
	peakLag, lagSeconds, previousLag float64
	// writtenBytes is the integral of the partition's write rate over the writeSeconds that this mover has observed.
	writtenBytes, writeSeconds float64
}

// recordWriteRate precedes recordLag. It returns the mean bytes per second in the period.
func (p *catchUpProgress) recordWriteRate(now time.Time, bytesPerSecond float64) float64 {
	seconds := max(now.Sub(p.observedAt), time.Nanosecond).Seconds()
	p.writtenBytes, p.writeSeconds = p.writtenBytes+bytesPerSecond*seconds, p.writeSeconds+seconds
	return p.writtenBytes / p.writeSeconds
}

// recordLag returns true at the end of a period without gain. The first period compares its last lag with its peak,
// so that a burst can end. Later ones compare their means, because the lag of a level backlog varies widely.
func (p *catchUpProgress) recordLag(now time.Time, hasBacklog bool, lag float64, partitionBytes uint64) bool {
	// A pause, or a wait for the destination, interrupts the observations, and adds to the lag at any speed.
	if now.Sub(p.observedAt).Abs() > stallTimeout || now.Sub(p.backlogAt) > backlogLifetime {
		*p = catchUpProgress{startedAt: now, observedAt: now}
	}
	p.lagSeconds += lag * now.Sub(p.observedAt).Seconds()
	p.observedAt, p.peakLag = now, max(p.peakLag, lag)
	if !hasBacklog {
		return false
	}
	if p.backlogAt = now; now.Sub(p.startedAt) <= outrunTimeout || p.sentBytes <= partitionBytes {
		return false
	}
	periodLag := p.lagSeconds / now.Sub(p.startedAt).Seconds()
	hasGained := periodLag <= maxLagShare*p.previousLag
	if p.previousLag == 0 {
		hasGained, periodLag = lag <= maxLagShare*p.peakLag, max(periodLag, lag)
	}
	if hasGained {
		*p = catchUpProgress{startedAt: now, observedAt: now, backlogAt: now, previousLag: periodLag}
	}
	return !hasGained
}

// abortIfBacklogPersists follows each step of a catch-up that is lag entries behind. It leaves a move alone that waits because
// of the operator's own setting.
func (m *Mover) abortIfBacklogPersists(hasBacklog bool, lag uint64) {
	progress, source := &m.copy.catchUp, m.sources.GetNewestReport()
	if m.sources.CatchUp == nil {
		m.resumeCatchUp()
	}
	defer m.publishCatchUp()
	writtenBytesPerSecond := progress.recordWriteRate(m.calls.Now, float64(source.GetWrittenBytesPerSecond()))
	switch {
	case source == nil:
	case m.move.Spec.Options.GetHoldCutover() || m.isRateLimitBelowWriteRate():
		*progress = catchUpProgress{}
	case progress.recordLag(m.calls.Now, hasBacklog, float64(lag), source.State.Summary.GetLogicalBytes()):
		elapsed := m.calls.Now.Sub(progress.startedAt)
		sentBytesPerSecond := float64(progress.sentBytes+m.sumChangeBytesInFlight()) / elapsed.Seconds()
		if progress.writeSeconds < minWriteRateSeconds || writtenBytesPerSecond < minOutrunWriteShare*sentBytesPerSecond {
			return
		}
		m.abortMove("the move cannot catch up: for %s it has sent changes at %s, and the partition is written at %s; "+
			"start it when there are fewer writes, or with a manual cutover, which waits", elapsed.Round(time.Second),
			textformat.FormatByteRate(sentBytesPerSecond),
			textformat.FormatByteRate(writtenBytesPerSecond))
	}
}

// sumChangeBytesInFlight returns the logical bytes of the exported batches that sentBytes lacks. One batch can take
// much of a period, and an estimate of the sending rate that is too high only delays an abort.
func (m *Mover) sumChangeBytesInFlight() (logicalBytes uint64) {
	for _, batch := range m.session.ListChanges() {
		if batch.Phase != transfer.Exporting {
			logicalBytes += batch.GetLogicalBytes()
		}
	}
	return logicalBytes
}

// publishCatchUp leaves the period with the source's replicas. Writes that outrun a move often overload its source
// too, which then changes its leader several times in one period.
func (m *Mover) publishCatchUp() {
	p := m.copy.catchUp
	m.sources.CatchUp = &clusterpb.CatchUpPeriod{
		MoveId: m.move.Spec.Id, SentBytes: p.sentBytes, StartedUnixMs: p.startedAt.UnixMilli(),
		ObservedUnixMs: p.observedAt.UnixMilli(), BacklogUnixMs: p.backlogAt.UnixMilli(),
		PeakLag: p.peakLag, LagSeconds: p.lagSeconds, PreviousLag: p.previousLag,
	}
}

// resumeCatchUp continues the period of the previous mover. recordLag discards it if it is old, or the clocks differ.
func (m *Mover) resumeCatchUp() {
	if p := m.sources.GetNewestReport().GetCatchUp(); p != nil && p.MoveId == m.move.Spec.Id {
		m.copy.catchUp = catchUpProgress{
			sentBytes: p.SentBytes, startedAt: time.UnixMilli(p.StartedUnixMs),
			observedAt: time.UnixMilli(p.ObservedUnixMs), backlogAt: time.UnixMilli(p.BacklogUnixMs),
			peakLag: p.PeakLag, lagSeconds: p.LagSeconds, previousLag: p.PreviousLag,
		}
	}
}
