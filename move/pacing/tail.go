package pacing

import (
	"math"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// A request is slow if it fails, or takes over slowRatio times the p99 without bulk work. The p99 stays within
	// that ratio while at most 1% are slow, and the limit aims at targetSlowShare.
	slowRatio, targetSlowShare = 1.6, 0.006
	// The limit changes every adjustmentTicks. A tick counts once its requests have had completionTicks to end.
	adjustmentTicks, completionTicks = 5, 2
	// The load of an adjustment is its share of slow requests over targetSlowShare. It counts with at most maxLoad,
	// because one long stall may have another cause, and has loadWeight in the mean load.
	maxLoad, loadWeight = 12, 0.05
	// The logarithm of the limit changes by loadGain for each unit by which the load differs from 1. While the mean load
	// is below growthLoad, it also rises by up to growthGain.
	loadGain, growthGain, growthLoad = 0.025, 0.12, 0.5
	// Under traffic, bulk work starts at initialTailBytesPerSecond, and stays within tailHeadroom of its peak usage.
	initialTailBytesPerSecond, tailHeadroom = 24 << 20, 1.5
	// Rare stalls with a new cause take many pauses to enter the baseline. Until then they lower the limit, but not
	// below minTailBytesPerSecond.
	minTailBytesPerSecond = 16 << 20
	// A generation of the baseline ends with generationTickCount ticks, or at an age of generationLifetimeTicks.
	generationTickCount, generationLifetimeTicks = 80, 1800
	// A baseline with fewer ticks or requests has no usable p99.
	minBaselineTickCount, minBaselineRequestCount = 10, 200
)

// baseline holds the requests of the latest ticks without bulk work: those before it began, and its pauses.
type baseline struct {
	current, previous baselineGeneration
}

type baselineGeneration struct {
	requests             histogram.Histogram
	startTick, tickCount int64
}

func (b *baseline) addTick(tick int64, requests *histogram.Histogram) {
	if b.current.tickCount >= generationTickCount || tick-b.current.startTick >= generationLifetimeTicks {
		b.current, b.previous = baselineGeneration{startTick: tick}, b.current
	}
	b.current.requests.Merge(requests)
	b.current.tickCount++
}

// getSlowLatencyMs returns the latency above which a request is slow, or +Inf if the baseline has no finite p99.
func (b *baseline) getSlowLatencyMs() float64 {
	var requests histogram.Histogram
	requests.Merge(&b.previous.requests)
	requests.Merge(&b.current.requests)
	if b.previous.tickCount+b.current.tickCount < minBaselineTickCount || requests.GetCount() < minBaselineRequestCount {
		return math.Inf(1)
	}
	return slowRatio*(requests.GetQuantile(0.99)+clientDelayMs) - clientDelayMs
}

// tailLimit is an integral controller for the share of slow requests of one signal. One stall of 20 ms in each second
// sets the p99 of a whole move, but is absent from the typical window that harmLimit compares. It reads no clock.
type tailLimit struct {
	baseline baseline
	// bytesPerSecond is +Inf while the baseline has no finite p99.
	bytesPerSecond, meanLoad float64
	// requests began during bulk work, since the latest adjustment.
	requests histogram.Histogram
}

// addTick takes the requests that began in tick, and the group's peak usage in bytes per second.
func (l *tailLimit) addTick(tick int64, requests *histogram.Histogram, hadBulkWork bool, peakUsage float64) {
	if hadBulkWork {
		l.requests.Merge(requests)
	} else {
		l.baseline.addTick(tick, requests)
	}
	if tick%adjustmentTicks == 0 {
		l.adjustLimit(peakUsage)
		l.requests = histogram.Histogram{}
	}
}

func (l *tailLimit) adjustLimit(peakUsage float64) {
	slowLatencyMs := l.baseline.getSlowLatencyMs()
	if math.IsInf(slowLatencyMs, 1) {
		l.bytesPerSecond, l.meanLoad = math.Inf(1), 0
		return
	}
	slowShare := float64(l.requests.CountAbove(slowLatencyMs)) / float64(max(l.requests.GetCount(), 1))
	load := min(slowShare/targetSlowShare, maxLoad)
	l.meanLoad += loadWeight * (load - l.meanLoad)
	change := loadGain*(1-load) + growthGain*max(1-l.meanLoad/growthLoad, 0)
	ceiling := max(tailHeadroom*peakUsage, initialTailBytesPerSecond)
	l.bytesPerSecond = min(max(min(l.bytesPerSecond, ceiling)*math.Exp(change), minTailBytesPerSecond), ceiling)
}

// isExceeded reports whether too many requests have been slow for several seconds.
func (l *tailLimit) isExceeded() bool { return l.meanLoad > 1 }
