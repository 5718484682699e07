package pacing

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/histogram"
)

const (
	// A probe holds the group's bulk work until it has been quiet for probeDuration.
	probeDuration = time.Second
	probeTimeout  = 3 * time.Second
	// Probes are minProbeSpacing apart if the traffic has changed, and cutProbeSpacing if the rate has
	// fallen far, since the cause may not be bulk work. After maxProbeSpacing one follows a slow drift.
	minProbeSpacing = 2 * time.Second
	cutProbeSpacing = 5 * time.Second
	maxProbeSpacing = time.Minute
	// A catch-up's minimum rate can keep every probe from becoming quiet. If the baseline is obsolete or older
	// than maxBaselineAge, the end of such a probe counts as quiet, so that all other bulk work still has a limit.
	maxBaselineAge = 2 * time.Minute
	// After a probe, the baseline is as long as baselineProbeCount probes, or one if it differs by baselineChangeFactor.
	baselineChangeFactor = 1.6
	baselineProbeCount   = 3
	baselineRiseFactor   = 1.2
)

// sensor measures the latency of the requests that a node serves, and decides when to probe. It reads
// no clock: each step is one controlInterval.
type sensor struct {
	monitors [signalCount]monitor
	// busyDuration is the time with bulk work since the baseline was last measured.
	busyDuration, quietDuration time.Duration
	// baselineAge is the time since the group was last quiet for long enough to measure it.
	baselineAge time.Duration
	// probe is nil unless one is in progress.
	probe *probe
}

type probe struct {
	duration                            time.Duration
	hasTrafficRisen, acceptsBusySamples bool
	// These describe each baseline before the probe.
	isObsolete       [signalCount]bool
	baselineMs       [signalCount]float64
	quietSampleCount [signalCount]int
}

func (s *sensor) isProbing() bool { return s.probe != nil }

// reading is the result of one interval.
type reading struct {
	// excess is that of signal, which has recently been the highest against its target.
	excess float64
	signal Signal
	// hasProbeEnded is true in a probe's last interval, and hasNewBaseline if that probe has shown that
	// the earlier excess was not due to bulk work.
	hasProbeEnded, hasNewBaseline bool
	// hasTrafficRisen is true in the last interval of a probe that a rise of the request rate started.
	hasTrafficRisen bool
}

// step takes one interval. isQuiet is true if the group did no bulk work in it, and isRateCut if the
// rate has fallen far since the last probe.
func (s *sensor) step(intervals [signalCount]*histogram.Histogram, isQuiet, isRateCut bool) (result reading) {
	if s.baselineAge += controlInterval; s.probe != nil && s.probe.acceptsBusySamples && s.probe.duration >= probeTimeout-probeDuration {
		isQuiet = true
	}
	for signal, interval := range intervals {
		monitor := &s.monitors[signal]
		if monitor.addInterval(interval, isQuiet); monitor.meanExcess >= s.monitors[result.signal].meanExcess {
			result.excess, result.signal = monitor.excess, Signal(signal)
		}
	}
	if s.quietDuration += controlInterval; !isQuiet {
		s.busyDuration, s.quietDuration = s.busyDuration+controlInterval, 0
	} else if s.quietDuration >= probeDuration/2 {
		// A probe by the other group of a move serves this one too.
		s.busyDuration, s.baselineAge = 0, 0
	}
	if s.probe == nil {
		s.startProbeIfDue(isRateCut)
	} else if s.probe.duration += controlInterval; s.quietDuration >= probeDuration || s.probe.duration >= probeTimeout {
		result.hasTrafficRisen = s.probe.hasTrafficRisen
		result.hasProbeEnded, result.hasNewBaseline = true, s.endProbe()
	}
	return result
}

func (s *sensor) startProbeIfDue(isRateCut bool) {
	next, isDue := &probe{}, isRateCut && s.busyDuration > cutProbeSpacing
	for signal := range s.monitors {
		monitor := &s.monitors[signal]
		next.isObsolete[signal] = monitor.isBaselineObsolete()
		next.baselineMs[signal], next.quietSampleCount[signal] = monitor.baselineMs, monitor.quietSampleCount
		next.hasTrafficRisen = next.hasTrafficRisen || next.isObsolete[signal] && monitor.requestRate >= trafficChangeFactor*monitor.baselineRate
		isDue = isDue || next.isObsolete[signal] && s.busyDuration > minProbeSpacing || monitor.hasTraffic() && s.busyDuration > maxProbeSpacing
	}
	if isDue {
		next.acceptsBusySamples = s.baselineAge > maxBaselineAge || slices.Contains(next.isObsolete[:], true)
		s.probe = next
	}
}

// endProbe lets the probe's samples replace a baseline that is obsolete or far from them. Otherwise they join it.
func (s *sensor) endProbe() (hasNewBaseline bool) {
	for signal := range s.monitors {
		monitor, previousMs := &s.monitors[signal], s.probe.baselineMs[signal]
		keptCount := monitor.quietSampleCount - s.probe.quietSampleCount[signal]
		if keptCount == 0 {
			continue
		}
		if !s.probe.isObsolete[signal] && isWithinFactor(computeTypical(monitor.getLatest(keptCount)), previousMs, baselineChangeFactor) {
			keptCount *= baselineProbeCount
		}
		monitor.keepLatest(keptCount)
		hasNewBaseline = hasNewBaseline || s.probe.isObsolete[signal] || monitor.baselineMs > baselineRiseFactor*previousMs
	}
	s.probe, s.busyDuration = nil, 0
	return hasNewBaseline
}
