package pacing

import (
	"math"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

// addHostNoise delays up to a quarter of the requests by 6 to 40 ms, in a share of the ticks that drifts up to
// maxShare. getBulkDelayMs returns the delay that bulk work adds.
func (m *guardModel) addHostNoise(maxShare float64, getBulkDelayMs func(rate float64) float64) {
	phase, stalledCount, stallMs := 2*math.Pi*m.random.Float64(), 0, 0.0
	m.getDelayMs = func(rate float64, index int) float64 {
		if index == 0 {
			stalledCount, stallMs = 0, 6*math.Pow(40.0/6, m.random.Float64())
			if m.random.Float64() < maxShare*(0.65+0.35*math.Sin(phase+float64(m.tick)/40)) {
				stalledCount = int(5 * math.Pow(25, m.random.Float64()))
			}
		}
		if index < stalledCount {
			return stallMs*m.random.Float64() + getBulkDelayMs(rate)
		}
		return getBulkDelayMs(rate)
	}
}

func TestFrequentShortStallsOfAHostCostAtMostATenthOfTheRate(t *testing.T) {
	t.Parallel()
	for _, maxShare := range []float64{0.2, 0.5, 0.8} {
		for _, isInBaseline := range []bool{true, false} {
			const seedCount = 8
			meanRate, lowestRate := 0.0, math.Inf(1)
			for seed := range uint64(seedCount) {
				m := newGuardModel(seed)
				if !isInBaseline {
					m.runTicks(120, false, 0)
				}
				if m.addHostNoise(maxShare, func(float64) float64 { return 0 }); isInBaseline {
					m.runTicks(120, false, 0)
				}
				rate := m.runTicks(600, true, 0)
				meanRate, lowestRate = meanRate+rate/seedCount, min(lowestRate, rate)
			}
			t.Logf("stalls in up to %.1f of the ticks, in the baseline %v: %.0f MB/s, at least %.0f",
				maxShare, isInBaseline, meanRate/megabyte, lowestRate/megabyte)
			if meanRate < 225*megabyte {
				t.Error("expected a mean of at least 225 MB/s")
			}
		}
	}
}

// The delay is that of a queue whose capacity is just above the device's limit.
func TestRateYieldsToDelaysOnANoisyHost(t *testing.T) {
	t.Parallel()
	const capacity = 260 * megabyte
	for seed := range uint64(8) {
		m := newGuardModel(seed)
		m.addHostNoise(0.5, func(rate float64) float64 { return m.random.ExpFloat64() * rate / (capacity - rate) })
		m.runTicks(600, false, 0)
		baseline := m.latencies.GetQuantile(0.99)
		m.latencies = histogram.Histogram{}
		rate := m.runTicks(600, true, 0)
		ratio := m.latencies.GetQuantile(0.99) / baseline
		if t.Logf("seed %d: p99 ratio %.2f at %.0f MB/s", seed, ratio, rate/megabyte); ratio > 2 || rate < 120*megabyte {
			t.Error("expected a ratio of at most 2 at 120 MB/s or more")
		}
	}
}
