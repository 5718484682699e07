package pacing

import (
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/histogram"
)

const (
	// A sample ends at sampleRequests, or after maxSampleDuration. With fewer than minRequestsPerSecond,
	// a p99 has no meaning.
	sampleRequests       = 100
	minSampleDuration    = 200 * time.Millisecond
	maxSampleDuration    = time.Second
	minRequestsPerSecond = 25

	// The target for a sample's p99 is targetFactor times the baseline, and at least minTargetMarginMs more.
	targetFactor      = 1.55
	minTargetMarginMs = 0.2
	// An excess is the natural logarithm of a p99 over its reference. It counts only within these bounds,
	// so that a rare stall moves neither the baseline nor the rate far.
	minExcess, maxExcess = -0.5, 0.8

	// The baseline is the latest maxBaselineSamples samples without bulk work.
	maxBaselineSamples = 50
	// The baseline is obsolete once the request rate differs from its rate by this factor.
	trafficChangeFactor = 2.5
	trafficTimeConstant = time.Second
	signalTimeConstant  = 2 * time.Second
)

// monitor compares the latency of one kind of request with its latency without bulk work. It works on
// the p99s of short samples: their typical value is steady, whereas the p99 of a long period depends
// on whether it contains a stall.
type monitor struct {
	// pending holds the requests of the incomplete sample. Its intervals were all quiet, or none was.
	pending         histogram.Histogram
	pendingDuration time.Duration
	isPendingQuiet  bool

	// baseline holds p99s in milliseconds, oldest first. baselineMs is their typical value, or 0 if
	// there are none, and baselineRate the requests per second of the latest.
	baseline                 []float64
	baselineMs, baselineRate float64
	// quietSampleCount counts every sample ever added to baseline.
	quietSampleCount int

	// excess compares the latest sample with the target, and is not bounded.
	excess float64
	// meanExcess and requestRate are moving averages.
	meanExcess, requestRate float64
}

func boundExcess(excess float64) float64 { return min(max(excess, minExcess), maxExcess) }

// updateAverage advances a moving average by one controlInterval.
func updateAverage(average *float64, value float64, timeConstant time.Duration) {
	*average += (value - *average) * controlInterval.Seconds() / timeConstant.Seconds()
}

// computeTypical returns the geometric mean of latencies, each bounded relative to their median, or 0
// if there are none.
func computeTypical(latencies []float64) float64 {
	if len(latencies) == 0 {
		return 0
	}
	median, sum := slices.Sorted(slices.Values(latencies))[(len(latencies)-1)/2], 0.0
	for _, latency := range latencies {
		sum += boundExcess(math.Log(latency / median))
	}
	return median * math.Exp(sum/float64(len(latencies)))
}

// addInterval takes the requests of one controlInterval. isQuiet is true if the group did no bulk work.
func (m *monitor) addInterval(interval *histogram.Histogram, isQuiet bool) {
	updateAverage(&m.requestRate, float64(interval.GetCount())/controlInterval.Seconds(), trafficTimeConstant)
	if isQuiet != m.isPendingQuiet {
		m.pending, m.pendingDuration, m.isPendingQuiet = histogram.Histogram{}, 0, isQuiet
	}
	m.pending.Merge(interval)
	m.pendingDuration += controlInterval
	if m.pendingDuration >= maxSampleDuration || m.pendingDuration >= minSampleDuration && m.pending.GetCount() >= sampleRequests {
		m.addSample(m.pending.GetQuantile(0.99), float64(m.pending.GetCount())/m.pendingDuration.Seconds())
		m.pending, m.pendingDuration = histogram.Histogram{}, 0
	}
	updateAverage(&m.meanExcess, boundExcess(m.excess), signalTimeConstant)
}

func (m *monitor) addSample(p99Ms, requestRate float64) {
	m.excess = minExcess
	switch {
	case requestRate < minRequestsPerSecond:
	case m.isPendingQuiet:
		m.baseline, m.baselineRate = append(m.baseline, p99Ms), requestRate
		m.quietSampleCount++
		m.keepLatest(maxBaselineSamples)
	case m.baselineMs > 0:
		m.excess = math.Log(p99Ms / max(m.baselineMs*targetFactor, m.baselineMs+minTargetMarginMs))
	}
}

func (m *monitor) hasTraffic() bool { return m.requestRate >= minRequestsPerSecond }

// isBaselineObsolete reports whether there is traffic that the baseline does not describe.
func (m *monitor) isBaselineObsolete() bool {
	return m.hasTraffic() && (m.baselineMs == 0 || !isWithinFactor(m.requestRate, m.baselineRate, trafficChangeFactor))
}

func isWithinFactor(first, second, factor float64) bool {
	return first < second*factor && second < first*factor
}

func (m *monitor) getLatest(sampleCount int) []float64 {
	return m.baseline[max(0, len(m.baseline)-sampleCount):]
}

// keepLatest drops all but the last sampleCount samples of the baseline.
func (m *monitor) keepLatest(sampleCount int) {
	m.baseline = m.getLatest(sampleCount)
	m.baselineMs = computeTypical(m.baseline)
}
