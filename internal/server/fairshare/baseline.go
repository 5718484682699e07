package fairshare

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// A median is that of the latest periodCount periods, so one stall or the onset of an overload does not change it.
	periodDuration, periodCount = time.Second, 5
	// A period's latencies count once there are minPeriodSamples.
	minPeriodSamples = 20
	// A call is slow above slowFactor times its baseline's p99. The promise is a factor of 2, in the client.
	slowFactor = 1.45
	// Load within the lowest window raises the p10 and the p99 by less than these factors. A slower disk or peer, or a
	// machine that stalls, raises them further.
	maxLoadedP10Factor, maxLoadedP99Factor = 1.5, 2.5
	// A higher latency has another cause if it outlasts otherCausePeriodCount periods of the lowest credit and window.
	otherCausePeriodCount = 3
	// The delay with that cause is measured again once it has grown by delayToleranceFactor. It also expires after
	// maxDelayPeriodCount periods beside a lent window, which would hide its end.
	delayToleranceFactor, maxDelayPeriodCount = 1.25, 60
)

// slowdown compares recent latencies with their baseline.
type slowdown uint32

const (
	slowdownNone slowdown = iota
	// slowdownTail is a slow p99.
	slowdownTail
	// slowdownGeneral is also a slow p10. The cause is a queue that never empties, or a slower disk or peer.
	slowdownGeneral
)

// baseline is the normal latency of one kind of call of one partition, in seconds.
//
// Invariant: it does not rise because of another partition's load, however slowly that grows. It follows the latency only
// while that load is no higher than before. Otherwise it rises only by a delay that remains when the load is reduced.
type baseline struct {
	// unloaded has only the periods that count as normal, and recent has all.
	unloaded, recent latencyMedians
	// otherCauseDelay widens no window by itself, so it is always measured beside the same one.
	otherCauseDelay  float64
	delayPeriodCount int
	// slowPeriodCount counts the consecutive periods with a further delay despite the lowest credit and window.
	slowPeriodCount int
	// These count the current period. Of its calls, loadedCount ran beside a raised load, and lentCount beside a lent window,
	// and limitedCount beside the lowest one.
	latencies                            histogram.Histogram
	loadedCount, lentCount, limitedCount int
}

type latencyMedians struct{ p10, p99 movingMedian }

func (m *latencyMedians) addPeriod(p10, p99 float64) {
	m.p10.addValue(p10)
	m.p99.addValue(p99)
}

type movingMedian struct {
	values [periodCount]float64
	count  int
	median float64
}

func (m *movingMedian) addValue(value float64) {
	m.values[m.count%periodCount] = value
	m.count++
	sorted := m.values
	used := sorted[:min(m.count, periodCount)]
	slices.Sort(used)
	m.median = used[(len(used)-1)/2]
}

// getP99 returns 0 until a period has been measured.
func (b *baseline) getP99() float64 { return b.unloaded.p99.median + b.otherCauseDelay }

func (b *baseline) recordLatency(latency time.Duration) (isSlow bool) {
	b.latencies.Record(latency)
	return b.getP99() > 0 && latency.Seconds() > slowFactor*b.getP99()
}

// computeDelay returns the latency that load within the lowest window does not explain. A quantile of 0 is ignored.
func (b *baseline) computeDelay(p10, p99 float64) float64 {
	return max(p10-maxLoadedP10Factor*b.unloaded.p10.median, p99-maxLoadedP99Factor*b.unloaded.p99.median, 0)
}

func (b *baseline) hasFurtherDelay(p10, p99 float64) bool {
	return b.computeDelay(p10, p99) > delayToleranceFactor*b.otherCauseDelay
}

func (b *baseline) getSlowdown() slowdown {
	switch {
	case b.recent.p99.median <= slowFactor*max(b.getP99(), minBaselineSeconds):
		return slowdownNone
	case b.hasFurtherDelay(b.recent.p10.median, 0):
		return slowdownGeneral
	}
	return slowdownTail
}

// endInterval attributes the sampleCount calls of an interval. isLoaded is true beside a raised load.
func (b *baseline) endInterval(sampleCount int, isLoaded bool, load nodeLoad) {
	if load == loadSaturated && b.getP99() == 0 {
		b.discardPeriod()
		return
	}
	if isLoaded || load != loadNormal {
		b.loadedCount += sampleCount
	}
	switch load {
	case loadLent:
		b.lentCount += sampleCount
	case loadLimited:
		b.limitedCount += sampleCount
	}
}

func (b *baseline) discardPeriod() {
	clear(b.latencies.Counts)
	b.loadedCount, b.lentCount, b.limitedCount = 0, 0, 0
}

// endPeriod adds the current period to the medians, unless it has too few calls yet.
func (b *baseline) endPeriod() {
	sampleCount := int(b.latencies.GetCount())
	if sampleCount < minPeriodSamples {
		return
	}
	p10, p99 := b.latencies.GetQuantile(0.1)/1000, b.latencies.GetQuantile(0.99)/1000
	isLent := 2*b.lentCount > sampleCount
	// A slow p99 lowers the credit too little to tell its cause, so it counts only beside the lowest window.
	limitedP99 := p99
	if 2*b.limitedCount <= sampleCount {
		limitedP99 = 0
	}
	isReduced := b.getSlowdown() == slowdownGeneral && !isLent || b.getSlowdown() == slowdownTail && limitedP99 > 0
	if b.slowPeriodCount++; !isReduced || !b.hasFurtherDelay(p10, limitedP99) {
		b.slowPeriodCount = 0
	}
	b.recent.addPeriod(p10, p99)
	// The first baseline can be too high, because of cold caches.
	if 2*b.loadedCount <= sampleCount || b.getP99() == 0 || slowFactor*b.recent.p99.median < b.unloaded.p99.median {
		b.unloaded.addPeriod(p10, p99)
	}
	if isLent {
		b.delayPeriodCount++
	}
	if b.slowPeriodCount >= otherCausePeriodCount {
		b.otherCauseDelay, b.slowPeriodCount, b.delayPeriodCount = b.computeDelay(p10, limitedP99), 0, 0
	} else if b.delayPeriodCount >= maxDelayPeriodCount {
		b.otherCauseDelay = 0
	}
	b.otherCauseDelay = min(b.otherCauseDelay, b.computeDelay(b.recent.p10.median, b.recent.p99.median))
	b.discardPeriod()
}
