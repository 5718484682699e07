package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

const (
	// A backlog is judged in periods that last outrunTimeout, and until the changes sent equal the partition's size. The
	// move aborts unless a period ends with its lag 1/minGainDivisor below its peak. Waiting for fewer writes has then
	// cost as much as a new move will.
	outrunTimeout  = time.Minute
	minGainDivisor = 8
)

// catchUpProgress describes the present period.
type catchUpProgress struct {
	// peakLag is in entries of the source's log.
	peakLag, sentBytes    uint64
	startedAt, observedAt time.Time
}

// abortIfOutrun follows each step of a catch-up that is lag entries behind. It leaves a move alone that waits because
// of the operator's own setting.
func (m *Mover) abortIfOutrun(lag uint64) {
	progress, now, source := &m.copy.catchUp, m.calls.Now, m.sources.GetNewestReport()
	// A pause, or a wait for the destination, adds to the lag at any speed.
	wasInterrupted := now.Sub(progress.observedAt) > stallTimeout
	if wasInterrupted || !m.session.HasChangeBacklog() ||
		m.move.Spec.Options.GetHoldCutover() || m.isRateLimitBelowWriteRate() {
		*progress = catchUpProgress{startedAt: now}
	}
	progress.observedAt, progress.peakLag = now, max(progress.peakLag, lag)
	switch elapsed := now.Sub(progress.startedAt); {
	case elapsed <= outrunTimeout || progress.sentBytes <= source.GetState().GetSummary().GetLogicalBytes():
	case lag <= progress.peakLag-progress.peakLag/minGainDivisor:
		*progress = catchUpProgress{}
	default:
		m.abortMove("the move cannot catch up: for %s it has sent changes at %s, and the partition is written at %s; "+
			"start it when there are fewer writes, or with a manual cutover, which waits", elapsed.Round(time.Second),
			textformat.FormatByteRate(float64(progress.sentBytes)/elapsed.Seconds()),
			textformat.FormatByteRate(float64(source.GetWrittenBytesPerSecond())))
	}
}
