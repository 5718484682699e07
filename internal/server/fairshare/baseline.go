package fairshare

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// A baseline is the median of the latest periodCount periods, so one stall or the onset of an overload does not change it.
	periodDuration, periodCount = time.Second, 5
	// A period's latencies count once there are minPeriodSamples.
	minPeriodSamples = 20
	// A call is slow above slowFactor times its baseline's p99. The promise is a factor of 2, in the client.
	slowFactor = 1.45
)

// baseline is what is normal for one kind of call of one partition.
type baseline struct {
	// p99s are in seconds, and unitRates in units per second.
	p99s, unitRates movingMedian
	// These count the current period.
	latencies   histogram.Histogram
	periodUnits float64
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

func (b *baseline) recordLatency(latency time.Duration) (isSlow bool) {
	b.latencies.Record(latency)
	return b.p99s.count > 0 && latency.Seconds() > slowFactor*b.p99s.median
}

// updateBaselines adds elapsed to the current period, and ends that after periodDuration. Latencies count only while no
// overload distorts them. A partition without a baseline also accepts those beside a limited one.
func (s *share) updateBaselines(elapsed time.Duration, load nodeLoad) {
	for kind := range s.kinds {
		if b := &s.kinds[kind].baseline; s.isHeavy || load == loadSaturated || load == loadLimited && b.p99s.count > 0 {
			clear(b.latencies.Counts)
		}
	}
	if s.periodElapsed += elapsed; s.isHeavy {
		s.periodHeavy += elapsed
	}
	if s.periodElapsed < periodDuration {
		return
	}
	// A period is long if the whole node was idle.
	repeatCount := min(int(s.periodElapsed/periodDuration), periodCount)
	hasNeighbor := s.scheduler.hasLightNeighbor(s)
	if hasNeighbor && s.periodHeavy >= s.periodElapsed/2 {
		repeatCount = 0
	}
	for kind := range s.kinds {
		b := &s.kinds[kind].baseline
		if !hasNeighbor {
			b.periodUnits = 0 // Normal usage is what the neighbors' baselines include.
		}
		for range repeatCount {
			b.unitRates.addValue(b.periodUnits / s.periodElapsed.Seconds())
		}
		b.periodUnits = 0
		if b.latencies.GetCount() >= minPeriodSamples {
			b.p99s.addValue(b.latencies.GetQuantile(0.99) / 1000)
			b.latencies = histogram.Histogram{}
		}
	}
	s.periodElapsed, s.periodHeavy = 0, 0
}
