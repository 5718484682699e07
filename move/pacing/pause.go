package pacing

import (
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// tickDuration is the unit of the group's clock. The guard's limit changes, and pauses begin and end, between ticks.
	tickDuration = 100 * time.Millisecond
	// A request counts for a pause only if it began after settleTime, when the blocks in flight at the start of
	// the pause have arrived, and resumeTime before the end.
	settleTime, resumeTime = 15 * time.Millisecond, 8 * time.Millisecond
)

// groupClock is the leader's clock, as this node estimates it. It reads the wall clock once, so that groups with
// synchronized clocks pause together, and is monotonic from then on. No answer depends on it: an error only makes the
// members pause at different times.
type groupClock struct {
	origin time.Time
	// originNanoseconds is the group's time at origin.
	originNanoseconds time.Duration
}

func newGroupClock(now time.Time) groupClock { return groupClock{now, time.Duration(now.UnixNano())} }

func (c *groupClock) getTime(now time.Time) time.Duration {
	return c.originNanoseconds + now.Sub(c.origin)
}

// observeLeader takes the leader's time from a report. A delay only lowers a sample, so the highest recent one counts.
func (c *groupClock) observeLeader(leaderTime time.Duration, now time.Time) {
	const maxDrift, maxDelay = 200 * time.Microsecond, 50 * time.Millisecond
	correction := leaderTime - c.getTime(now)
	if correction > -maxDelay {
		correction = max(correction, -maxDrift)
	}
	c.originNanoseconds += correction
}

// getTick returns the number of the tick at now, and the time since it began.
func (c *groupClock) getTick(now time.Time) (tick int64, elapsed time.Duration) {
	return int64(c.getTime(now) / tickDuration), c.getTime(now) % tickDuration
}

// pause is a window in which no member of the group does bulk work. The zero value is no pause.
type pause struct{ startTick, tickCount int64 }

func (p pause) getEndTick() int64 { return p.startTick + p.tickCount }

func (p pause) containsTick(tick int64) bool { return p.startTick <= tick && tick < p.getEndTick() }

// isSettledAt reports whether the queues of bulk work are empty at groupTime. A long pause needs its first half for that.
func (p pause) isSettledAt(groupTime time.Duration) bool {
	return groupTime >= time.Duration(p.startTick+p.tickCount/2)*tickDuration+settleTime &&
		groupTime < time.Duration(p.getEndTick())*tickDuration-resumeTime
}

// isPauseWindow reports whether the window with index is the one pause of its period. That depends on nothing but the
// time, so a move loses one pause, not one for each of its groups. The position varies, so that it meets no periodic load.
func isPauseWindow(index, windowsPerPeriod int64) bool {
	const positionCount = 7
	position := xxh3.HashSeed(nil, uint64(index/windowsPerPeriod*windowsPerPeriod)) % positionCount
	return index%windowsPerPeriod == int64(position)
}
