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
	minProbeSpacing    = 3 * time.Second
	excessProbeSpacing = 15 * time.Second
	maxProbeSpacing    = time.Minute
	probeExcessSeconds = 20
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
	wasObsolete        [signalCount]bool
}

func (s *sensor) isProbing() bool { return s.probe != nil }

// step adds an interval to the baselines if the group did no bulk work in it. Otherwise it returns the
// interval's pressure on the signal that has had the most recently.
func (s *sensor) step(intervals [signalCount]*histogram.Histogram, isQuiet bool) (pressureSeconds float64, worst Signal) {
	for signal, interval := range intervals {
		monitor := &s.monitors[signal]
		monitor.observeTraffic(interval)
		if isQuiet {
			monitor.addBaseline(interval)
		} else if seconds := monitor.measurePressure(interval); monitor.pressure >= s.monitors[worst].pressure {
			pressureSeconds, worst = seconds, Signal(signal)
		}
	}
	s.excessSeconds = max(0, s.excessSeconds+min(pressureSeconds, maxCut/gain)-controlInterval.Seconds())
	if s.probe != nil {
		s.advanceProbe(isQuiet)
	} else if !isQuiet {
		s.busyDuration += controlInterval
		s.startProbeIfDue()
	}
	return pressureSeconds, worst
}

func (s *sensor) startProbeIfDue() {
	next, isDue := &probe{}, s.excessSeconds > probeExcessSeconds && s.busyDuration > excessProbeSpacing
	for signal := range s.monitors {
		monitor := &s.monitors[signal]
		next.wasObsolete[signal] = monitor.isBaselineObsolete()
		isDue = isDue || next.wasObsolete[signal] && s.busyDuration > minProbeSpacing ||
			monitor.requestRate >= minRequestsPerSecond && s.busyDuration > maxProbeSpacing
	}
	if isDue {
		s.probe = next
	}
}

func (s *sensor) advanceProbe(isQuiet bool) {
	if s.probe.duration += controlInterval; isQuiet {
		s.probe.quietIntervalCount++
	}
	if s.probe.quietIntervalCount < probeIntervals && s.probe.duration < probeTimeout {
		return
	}
	for signal := range s.monitors {
		s.monitors[signal].endProbe(s.probe.quietIntervalCount, s.probe.wasObsolete[signal])
	}
	s.probe, s.excessSeconds, s.busyDuration = nil, 0, 0
}
