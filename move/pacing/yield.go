package pacing

import "time"

// The yields of one scan last at most maxYieldShare of the time, after the first yieldBurstDuration.
const maxYieldShare, yieldBurstDuration = 0.25, 10 * time.Millisecond

// Yielder calls YieldProcessor for one scan, and bounds the time that this takes. On a saturated core, each yield lasts a
// time slice of every other thread, and the scan would get almost no CPU time; see journal/split.md. The zero value is
// ready for use. It is not safe for concurrent use.
type Yielder struct {
	// withinShareAt is when the yields so far amount to maxYieldShare of the time.
	withinShareAt time.Time
}

// YieldWithinShare calls YieldProcessor, unless the earlier calls have taken too long.
func (y *Yielder) YieldWithinShare() { y.runWithinShare(YieldProcessor) }

func (y *Yielder) runWithinShare(yield func()) {
	startedAt := time.Now()
	if y.withinShareAt.Sub(startedAt) > time.Duration(float64(yieldBurstDuration)/maxYieldShare) {
		return
	}
	yield()
	if y.withinShareAt.Before(startedAt) {
		y.withinShareAt = startedAt
	}
	y.withinShareAt = y.withinShareAt.Add(time.Duration(float64(time.Since(startedAt)) / maxYieldShare))
}
