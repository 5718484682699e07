package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/keyrange"
)

// A move never ends while pacing holds it below the partition's write rate, although the destination takes those
// writes unpaced after the cutover. After catchUpGracePeriod, a catch-up therefore advances through the source's
// log at least minCatchUpFactor times as fast as that log grows. See journal/catch-up.md.
const (
	catchUpGracePeriod = 2 * time.Second
	minCatchUpFactor   = 1.5
)

// catchUpOrigin is the end of the grace period, with the source's applied index and the checkpoint at that time.
type catchUpOrigin struct {
	at                          time.Time
	sourceIndex, changesThrough uint64
}

// selectPriority returns PRIORITY_CATCH_UP if the catch-up is below its minimum rate. The first call on a zero
// origin starts the grace period.
func (o *catchUpOrigin) selectPriority(now time.Time, sourceIndex, changesThrough uint64) clusterpb.Priority {
	if o.at.IsZero() {
		o.at = now.Add(catchUpGracePeriod)
	}
	if sourceIndex = max(sourceIndex, o.sourceIndex); now.Before(o.at) {
		o.sourceIndex, o.changesThrough = sourceIndex, changesThrough
	}
	if changesThrough < o.changesThrough+uint64(minCatchUpFactor*float64(sourceIndex-o.sourceIndex)) {
		return clusterpb.Priority_PRIORITY_CATCH_UP
	}
	return clusterpb.Priority_PRIORITY_MOVE_CHANGES
}

func (m *Mover) selectChangesPriority() clusterpb.Priority {
	state := m.destination.state
	if !keyrange.IsFull(state.Coverage) || m.waitReason != "" {
		m.cutover.catchUpOrigin = catchUpOrigin{}
	}
	return m.cutover.catchUpOrigin.selectPriority(m.calls.Now, m.getSourceReport().GetState().GetAppliedIndex(), state.Move.GetChangesThrough())
}
