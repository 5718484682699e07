package pacing

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/histogram"
)

const (
	// A request is slow if it takes over slowFactor times the baseline's p99, and over minSlowLatency
	// more. While at most 1% are slow, p99 is within that factor; allowedSlowFraction leaves a margin.
	slowFactor          = 1.5
	minSlowLatency      = 200 * time.Microsecond
	allowedSlowFraction = 0.009

	// The baseline is the latest maxBaselineIntervals intervals without bulk work.
	maxBaselineIntervals = int(15 * time.Second / controlInterval)
	// With fewer requests than this, in the baseline or per second, a p99 has no meaning.
	minBaselineRequests  = 50
	minRequestsPerSecond = 25
	// The baseline is obsolete once the request rate differs from its rate by this factor.
	trafficChangeFactor = 2.5
	trafficTimeConstant = time.Second
	signalTimeConstant  = 3 * time.Second
)

// monitor compares the latency of one kind of request with its latency without bulk work.
type monitor struct {
	// baseline is oldest first.
	baseline []*histogram.Histogram
	// slowMs and baselineRate summarize baseline, unless isSummaryStale. slowMs is 0 if it is too small.
	slowMs, baselineRate float64
	isSummaryStale       bool
	// requestRate is a moving average, per second.
	requestRate float64
	// pressure is a moving average of the slow requests, in allowances.
	pressure float64
}

// addBaseline records an interval without bulk work.
func (m *monitor) addBaseline(interval *histogram.Histogram) {
	if len(m.baseline) >= maxBaselineIntervals {
		m.baseline = slices.Delete(m.baseline, 0, 1)
	}
	m.baseline, m.isSummaryStale = append(m.baseline, interval), true
}

func (m *monitor) observeTraffic(interval *histogram.Histogram) {
	rate := float64(interval.GetCount()) / controlInterval.Seconds()
	m.requestRate += (rate - m.requestRate) * controlInterval.Seconds() / trafficTimeConstant.Seconds()
}

func (m *monitor) summarizeBaseline() {
	if !m.isSummaryStale {
		return
	}
	var sum histogram.Histogram
	for _, interval := range m.baseline {
		sum.Merge(interval)
	}
	m.slowMs, m.baselineRate, m.isSummaryStale = 0, 0, false
	if count := sum.GetCount(); count >= minBaselineRequests {
		p99 := sum.GetQuantile(0.99)
		m.slowMs = max(p99*slowFactor, p99+minSlowLatency.Seconds()*1000)
		m.baselineRate = float64(count) / (float64(len(m.baseline)) * controlInterval.Seconds())
	}
}

// isBaselineObsolete reports whether there is traffic that the baseline does not describe.
func (m *monitor) isBaselineObsolete() bool {
	m.summarizeBaseline()
	isTrafficSimilar := m.requestRate < m.baselineRate*trafficChangeFactor && m.baselineRate < m.requestRate*trafficChangeFactor
	return m.requestRate >= minRequestsPerSecond && !isTrafficSimilar
}

// measurePressure returns the slow requests of interval, in seconds of the allowance for them.
func (m *monitor) measurePressure(interval *histogram.Histogram) (seconds float64) {
	if m.summarizeBaseline(); m.slowMs > 0 {
		requestRate := max(m.requestRate, float64(interval.GetCount())/controlInterval.Seconds()/2, minRequestsPerSecond)
		seconds = float64(interval.CountAbove(m.slowMs)) / (allowedSlowFraction * requestRate)
	}
	m.pressure += (seconds - m.pressure*controlInterval.Seconds()) / signalTimeConstant.Seconds()
	return seconds
}

// keepLatest drops all but the last intervalCount intervals of the baseline.
func (m *monitor) keepLatest(intervalCount int) {
	m.baseline, m.isSummaryStale = m.baseline[max(0, len(m.baseline)-intervalCount):], true
}
