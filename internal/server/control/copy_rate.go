package control

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// minMeasuredBytes is several windows of chunks. The first window arrives in a burst, so a shorter measurement would
// overstate the rate.
const minMeasuredBytes = 1 << 30

// copyRateMeter measures a move only while it copies without a rate limit, so that a pause or a
// manual cutover does not lower the estimate for later moves.
type copyRateMeter struct {
	byteCount uint64
	duration  time.Duration
	// previousTime is zero unless the move was copying without a limit at the previous report.
	previousTime  time.Time
	previousBytes uint64
}

func (m *copyRateMeter) observe(now time.Time, options *bulkmoverpb.MoveOptions, progress *bulkmoverpb.MoveProgress) {
	if !m.previousTime.IsZero() && progress.CopiedBytes >= m.previousBytes {
		m.byteCount += progress.CopiedBytes - m.previousBytes
		m.duration += now.Sub(m.previousTime)
	}
	m.previousTime, m.previousBytes = time.Time{}, progress.CopiedBytes
	// A new mover reports 0 bytes until it has read its checkpoint, and a reverse move starts at 100%.
	if progress.State == bulkmoverpb.MoveState_MOVE_STATE_COPYING && options.MaxRate == 0 && progress.CopiedBytes > 0 {
		m.previousTime = now
	}
}

// getRate returns logical bytes per second, or 0 if too little was measured.
func (m *copyRateMeter) getRate() float64 {
	if m.byteCount < minMeasuredBytes {
		return 0
	}
	return float64(m.byteCount) / m.duration.Seconds()
}
