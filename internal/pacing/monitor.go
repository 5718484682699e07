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

	// A request is slow if it takes slowFactor times the p99 of all requests of the baseline. The target for
	// a sample's p99 is maxTargetFactor times the typical one of the baseline while no request is slow, and
	// falls to minTargetFactor as maxSlowShare of them are. It is at least minTargetMarginMs above the baseline.
	slowFactor                       = 1.6
	minTargetFactor, maxTargetFactor = 1.25, 1.65
	maxSlowShare                     = 0.02
	// One sample counts with at most maxSampleSlowShare.
	maxSampleSlowShare    = 0.15
	slowShareTimeConstant = 4 * time.Second
	maxTailFactor         = 2
	minTargetMarginMs     = 0.2
	// An excess is the natural logarithm of a p99 over its reference. It counts only within these bounds,
	// so that a rare stall moves neither the baseline nor the rate far.
	minExcess, maxExcess = -0.5, 0.8

	// The baseline is the latest maxBaselineSamples samples without bulk work.
	maxBaselineSamples = 50
	tailSamples        = 25
	// The baseline is obsolete once the request rate differs from its rate by this factor.
	trafficChangeFactor = 2.5
	// It is also obsolete once meanRise is below minRise: bulk work does not make requests faster.
	minRise             = -0.12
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
	// quietRequests holds the latest quietSampleCount % tailSamples quiet samples. tailFactor is the p99 of
	// its previous content over baselineMs, or 0.
	quietRequests histogram.Histogram
	tailFactor    float64
	// quietSampleCount counts every sample ever added to baseline.
	quietSampleCount int

	// excess compares the latest sample, which ended sampleAge ago, with the target. It is not bounded.
	excess    float64
	sampleAge time.Duration
	// These are moving averages.
	meanExcess, slowShare, requestRate float64
	// meanRise is the moving average of the excess over baselineMs, since the last quiet sample.
	meanRise float64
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
		m.addPendingSample()
		m.pending, m.pendingDuration = histogram.Histogram{}, 0
	}
	// No sample ends while quiet and busy intervals alternate.
	if m.sampleAge += controlInterval; m.sampleAge > 2*maxSampleDuration {
		m.excess = minExcess
	}
	updateAverage(&m.meanExcess, boundExcess(m.excess), signalTimeConstant)
}

func (m *monitor) addPendingSample() {
	requestCount := float64(m.pending.GetCount())
	p99Ms, requestRate := m.pending.GetQuantile(0.99), requestCount/m.pendingDuration.Seconds()
	m.excess, m.sampleAge = minExcess, 0
	switch {
	case requestRate < minRequestsPerSecond:
	case m.isPendingQuiet:
		m.baseline, m.baselineRate = append(m.baseline, p99Ms), requestRate
		m.quietSampleCount, m.meanRise = m.quietSampleCount+1, 0
		m.keepLatest(maxBaselineSamples)
		if m.quietRequests.Merge(&m.pending); m.quietSampleCount%tailSamples == 0 {
			m.tailFactor, m.quietRequests = min(m.quietRequests.GetQuantile(0.99)/m.baselineMs, maxTailFactor), histogram.Histogram{}
		}
	case m.baselineMs > 0:
		slowShare := float64(m.pending.CountAbove(slowFactor*max(m.tailFactor, 1)*m.baselineMs)) / requestCount
		m.slowShare += (min(slowShare, maxSampleSlowShare) - m.slowShare) * m.pendingDuration.Seconds() / slowShareTimeConstant.Seconds()
		m.meanRise += (boundExcess(math.Log(p99Ms/m.baselineMs)) - m.meanRise) * m.pendingDuration.Seconds() / signalTimeConstant.Seconds()
		targetFactor := maxTargetFactor - (maxTargetFactor-minTargetFactor)*min(m.slowShare/maxSlowShare, 1)
		m.excess = math.Log(p99Ms / max(m.baselineMs*targetFactor, m.baselineMs+minTargetMarginMs))
	}
}

func (m *monitor) hasTraffic() bool { return m.requestRate >= minRequestsPerSecond }

// isBaselineObsolete reports whether there is traffic that the baseline does not describe.
func (m *monitor) isBaselineObsolete() bool {
	return m.hasTraffic() && (m.baselineMs == 0 || m.meanRise < minRise || !isWithinFactor(m.requestRate, m.baselineRate, trafficChangeFactor))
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
