package pacing

import (
	"runtime/metrics"
	"time"
)

const (
	// The yields of one scan last at most maxYieldShare of the time, after the first yieldBurstDuration. The rest is the
	// share of a core that a scan gets whatever the load.
	maxYieldShare, yieldBurstDuration = 0.5, 10 * time.Millisecond
	// YieldInterval is the work between two calls of YieldToRequests.
	YieldInterval = 150 * time.Microsecond
	// minYieldInterval is the least work between two yields of a scan. A fast scan would otherwise spend a tenth of its
	// time on them.
	minYieldInterval = YieldInterval / 2
)

// YieldToRequests gives the caller the lowest priority, which Go lacks: it returns once every goroutine that is ready, or
// whose input has arrived, has had a processor. runtime.Gosched does not suffice, because the scheduler polls the network
// only when no goroutine is ready, or after 10 ms. See journal/hot-sources.md.
func YieldToRequests() {
	if hasIdleProcessor() {
		YieldProcessor()
	} else {
		waitForNetworkPoll()
	}
}

// hasIdleProcessor reports whether one of the runtime's processors is free to poll the network.
func hasIdleProcessor() bool {
	samples := [...]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/not-in-go:goroutines"},
		{Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples[:])
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() < samples[2].Value.Uint64()
}

// Yielder yields for one scan, and bounds the time that this takes. On a saturated core, each yield lasts as long as all
// other work, and the scan would get almost no CPU time. The zero value is ready for use. It is not safe for concurrent use.
type Yielder struct {
	// withinShareAt is when the yields so far amount to maxYieldShare of the time.
	withinShareAt time.Time
	// nextPollAt is when YieldToRequests is due.
	nextPollAt time.Time
	// yieldedAt is the end of the latest yield.
	yieldedAt time.Time
}

// YieldWithinShare calls YieldToRequests if that is due, or else YieldProcessor, unless the earlier calls have taken
// too long, or the latest has only just ended.
func (y *Yielder) YieldWithinShare() {
	if time.Since(y.yieldedAt) < minYieldInterval {
		return
	}
	y.runWithinShare(func() {
		if time.Now().Before(y.nextPollAt) {
			YieldProcessor()
			return
		}
		YieldToRequests()
		y.nextPollAt = time.Now().Add(YieldInterval)
	})
}

func (y *Yielder) runWithinShare(yield func()) {
	startedAt := time.Now()
	if y.withinShareAt.Sub(startedAt) > time.Duration(float64(yieldBurstDuration)/maxYieldShare) {
		return
	}
	yield()
	if y.withinShareAt.Before(startedAt) {
		y.withinShareAt = startedAt
	}
	y.yieldedAt = time.Now()
	y.withinShareAt = y.withinShareAt.Add(time.Duration(float64(y.yieldedAt.Sub(startedAt)) / maxYieldShare))
}
