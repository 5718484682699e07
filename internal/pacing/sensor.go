package pacing

import (
	"time"

	"github.com/porchester-graph/bulkmover/internal/histogram"
)

const (
	// A probe holds the group's bulk work until probeIntervals of baseline are measured.
	probeIntervals = 12
	probeTimeout   = 3 * time.Second
	// Probes are minProbeSpacing apart if the traffic has changed, and otherwise more: they follow
	// when the excess pressure reaches probeExcessSeconds, since its cause may not be bulk work, and
	// after maxProbeSpacing, so that the baseline follows a slow drift.
	minProbeSpacing    = 2 * time.Second
	excessProbeSpacing = 15 * time.Second
	maxProbeSpacing    = time.Minute
	probeExcessSeconds = 20
	baselineRiseFactor = 1.2
)

// sensor measures the pressure on the requests that a node serves, and decides when to probe. It reads
// no clock: each step is one controlInterval.
type sensor struct {
	monitors [signalCount]monitor
	// excessSeconds is the pressure beyond the allowance, and busyDuration the time with bulk work,
	// since the last probe.
	excessSeconds float64
	busyDuration  time.Duration
	// probe is nil unless one is in progress.
	probe *probe
}

type probe struct {
	duration           time.Duration
	quietIntervalCount int
	// isObsolete and slowMs describe each baseline before the probe.
	isObsolete [signalCount]bool
	slowMs     [signalCount]float64
}

func (s *sensor) isProbing() bool { return s.probe != nil }

// reading is the result of one interval.
type reading struct {
	// pressureSeconds is the slow requests of signal, in seconds of the allowance for them.
	pressureSeconds float64
	signal          Signal
	// hasNewBaseline is true if a probe has shown that the earlier pressure was not due to bulk work.
	hasNewBaseline bool
}

// step adds an interval to the baselines if the group did no bulk work in it. Otherwise it returns the
// interval's pressure on the signal that has had the most recently.
func (s *sensor) step(intervals [signalCount]*histogram.Histogram, isQuiet bool) (result reading) {
	for signal, interval := range intervals {
		monitor := &s.monitors[signal]
		monitor.observeTraffic(interval)
		if isQuiet {
			monitor.addBaseline(interval)
		} else if seconds := monitor.measurePressure(interval); monitor.pressure >= s.monitors[result.signal].pressure {
			result.pressureSeconds, result.signal = seconds, Signal(signal)
		}
	}
	s.excessSeconds = max(0, s.excessSeconds+min(result.pressureSeconds, maxIntervalPressure)-controlInterval.Seconds())
	if s.probe != nil {
		result.hasNewBaseline = s.advanceProbe(isQuiet)
	} else if !isQuiet {
		s.busyDuration += controlInterval
		s.startProbeIfDue()
	}
	return result
}

func (s *sensor) startProbeIfDue() {
	next, isDue := &probe{}, s.excessSeconds > probeExcessSeconds && s.busyDuration > excessProbeSpacing
	for signal := range s.monitors {
		monitor := &s.monitors[signal]
		next.isObsolete[signal] = monitor.isBaselineObsolete()
		next.slowMs[signal] = monitor.slowMs
		isDue = isDue || next.isObsolete[signal] && s.busyDuration > minProbeSpacing ||
			monitor.requestRate >= minRequestsPerSecond && s.busyDuration > maxProbeSpacing
	}
	if isDue {
		s.probe = next
	}
}

// advanceProbe ends a complete probe. Its intervals replace only an obsolete baseline, and otherwise
// join it: stalls come in bursts, so the p99 of a short sample is far off in either direction.
func (s *sensor) advanceProbe(isQuiet bool) (hasNewBaseline bool) {
	if s.probe.duration += controlInterval; isQuiet {
		s.probe.quietIntervalCount++
	}
	if s.probe.quietIntervalCount < probeIntervals && s.probe.duration < probeTimeout {
		return false
	}
	for signal := range s.monitors {
		monitor := &s.monitors[signal]
		if s.probe.isObsolete[signal] {
			monitor.keepLatest(s.probe.quietIntervalCount)
		}
		monitor.summarizeBaseline()
		hasNewBaseline = hasNewBaseline || s.probe.isObsolete[signal] || monitor.slowMs > baselineRiseFactor*s.probe.slowMs[signal]
	}
	s.probe, s.excessSeconds, s.busyDuration = nil, 0, 0
	return hasNewBaseline
}
