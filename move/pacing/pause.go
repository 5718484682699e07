package pacing

import (
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// tickDuration is the unit of the group's clock. Rates change, and pauses begin and end, between ticks.
	tickDuration = 100 * time.Millisecond
	// A request counts for its tick only if it began after settleTime, when the blocks in flight at the start of
	// a pause have arrived, and resumeTime before the end.
	settleTime, resumeTime = 15 * time.Millisecond, 8 * time.Millisecond
	// A period of windowsPerPeriod windows has at most one pause.
	windowsPerPeriod = 10
)

// groupClock is the leader's wall clock, as this node estimates it. No answer depends on it: an error only
// makes the members pause at different times.
type groupClock struct{ offset time.Duration }

// observeLeader takes the leader's time from a report. A delay only lowers a sample, so the highest recent one counts.
func (c *groupClock) observeLeader(leaderTime, now time.Time) {
	const maxDrift, maxDelay = 200 * time.Microsecond, 50 * time.Millisecond
	sample := leaderTime.Sub(now.Round(0))
	if c.offset = max(c.offset-maxDrift, sample); c.offset-sample > maxDelay {
		c.offset = sample
	}
}

// getTick returns the number of the tick at now, and the time since it began.
func (c *groupClock) getTick(now time.Time) (tick int64, elapsed time.Duration) {
	sinceEpoch := time.Duration(now.UnixNano()) + c.offset
	return int64(sinceEpoch / tickDuration), sinceEpoch % tickDuration
}

// pause is a window in which no member of the group does bulk work. The zero value is no pause.
type pause struct{ startTick, tickCount int64 }

func (p pause) getEndTick() int64 { return p.startTick + p.tickCount }

func (p pause) containsTick(tick int64) bool { return p.startTick <= tick && tick < p.getEndTick() }

// isSettledAt reports whether tick is in the second half of the pause, when the queues of bulk work have drained.
func (p pause) isSettledAt(tick int64) bool {
	return p.containsTick(tick) && tick >= p.startTick+p.tickCount/2
}

// findNextPause returns the first pause that begins at or after earliestTick, if only every periodCount-th
// period has one. It depends on nothing but the time, so groups with synchronized clocks pause together, and a move
// loses one pause, not one for each of its groups. Its position varies, so that it meets no periodic load.
func findNextPause(earliestTick, windowTicks, periodCount int64) pause {
	periodTicks := windowsPerPeriod * windowTicks
	for period := earliestTick / periodTicks; ; period++ {
		const positionCount = 3
		position := int64(xxh3.HashSeed(nil, uint64(period)) % positionCount)
		if startTick := period*periodTicks + position*windowTicks; period%periodCount == 0 && startTick >= earliestTick {
			return pause{startTick, windowTicks}
		}
	}
}
