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
	// A call is slow above slowFactor times its baseline's p99. The promise is a factor of 2.
	slowFactor = 1.6
)

// baseline is what is normal for one kind of call of one partition.
type baseline struct {
	// p99s are in seconds, and unitRates in units per second.
	p99s, unitRates movingMedian
	// These count the current period.
	latencies   histogram.Histogram
	periodUnits float64
}

// baselinePeriod is a partition's current period.
type baselinePeriod struct {
	// durations has the time at each nodeLoad.
	durations [nodeLoadCount]time.Duration
	// overloadDuration is the time in which the partition itself had a limit or a severe backlog.
	duration, overloadDuration time.Duration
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

// updateBaselines adds elapsed to the current period, and ends that after periodDuration. A period counts only if no
// overload has distorted most of it. A partition without a baseline also accepts the latency beside a limited one.
func (s *share) updateBaselines(elapsed time.Duration, load nodeLoad) {
	period := &s.period
	period.duration += elapsed
	period.durations[load] += elapsed
	if s.limit > 0 || s.backlog >= severeBacklog {
		period.overloadDuration += elapsed
	}
	if period.duration < periodDuration {
		return
	}
	isNormal := period.overloadDuration < period.duration/2
	// A period is long if the whole node was idle.
	repeatCount := min(int(period.duration/periodDuration), periodCount)
	for kind := range s.kinds {
		b := &s.kinds[kind].baseline
		for index := 0; isNormal && index < repeatCount; index++ {
			b.unitRates.addValue(b.periodUnits / period.duration.Seconds())
		}
		b.periodUnits = 0
		distortedDuration := period.durations[loadSaturated]
		if b.p99s.count > 0 {
			distortedDuration += period.durations[loadLimited]
		}
		if !isNormal || distortedDuration >= period.duration/2 {
			b.latencies = histogram.Histogram{}
		} else if b.latencies.GetCount() >= minPeriodSamples {
			b.p99s.addValue(b.latencies.GetQuantile(0.99) / 1000)
			b.latencies = histogram.Histogram{}
		}
	}
	*period = baselinePeriod{}
}
