package pacing

import (
	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// A pause's request is slow if it fails, or takes over slowRatio times the baseline's p99. At most maxSlowShare of a
	// window's requests count against the target, so that one stall weighs little.
	slowRatio, maxSlowShare = 1.7, 0.2
	// A baseline has at most maxBaselineWindows. Beyond minBaselineWindows, none is older than baselineLifetimeTicks.
	minBaselineWindows, maxBaselineWindows, baselineLifetimeTicks = 8, 80, 900
	// Where requests fail without bulk work too, only the failures beyond failureTolerance times their share count.
	failureTolerance = 1.5
	// The typical one of the latest driftWindowCount windows can raise the baseline.
	driftWindowCount = 3
	// A host is noisy if one of the latest recentWindowCount windows has a delay above disturbedDelay, or above
	// disturbedBodyDelay without its p99. It is also noisy if the p99 exceeds noisyTailRatio times the median.
	recentWindowCount                  = 12
	disturbedDelay, disturbedBodyDelay = 0.7, 0.2
	noisyTailRatio                     = 1.5
	// It has stalls if such a window has raised the usual p99 by disturbedDelay, or if the p99 exceeds stallingTailRatio times the median.
	stallingTailRatio = 2
)

// baseline holds the requests of one signal in the latest windows without bulk work: idle time and pauses.
type baseline struct {
	// windows is ordered by time.
	windows []baselineWindow
	// summary is nil after a change of windows.
	summary *baselineSummary
}

type baselineWindow struct {
	tick     int64
	requests histogram.Histogram
	quantiles
}

// baselineSummary has latencies in milliseconds, with clientDelayMs added.
type baselineSummary struct {
	// p99 is that of all requests, and typical has the quantiles of one window.
	p99     float64
	typical quantiles
	// isNoisy is true if slow windows occur without bulk work, so that one beside it shows no harm.
	isNoisy bool
	// isStalling is true if they are far slower than the others.
	isStalling bool
	// slowShare is the mean of measureSlowShare.
	failureShare, slowShare float64
	// stallCount of the windowCount windows have a stall, and stalledShare of all requests are stalled.
	windowCount, stallCount, stalledShare float64
}

func (b *baseline) addWindow(tick int64, requests histogram.Histogram) {
	if requests.GetCount() == 0 {
		return
	}
	b.windows, b.summary = append(b.windows, baselineWindow{tick, requests, measureQuantiles(&requests)}), nil
	for len(b.windows) > maxBaselineWindows || len(b.windows) > minBaselineWindows && tick-b.windows[0].tick > baselineLifetimeTicks {
		b.windows = b.windows[1:]
	}
}

// getSummary requires a window.
func (b *baseline) getSummary() baselineSummary {
	if b.summary == nil {
		b.summary = summarizeBaseline(b.windows)
	}
	return *b.summary
}

// summarizeBaseline lets the median of the latest window raise the result by itself, which follows a step or a drift at once.
func summarizeBaseline(windows []baselineWindow) *baselineSummary {
	var all histogram.Histogram
	var windowQuantiles []quantiles
	for index := range windows {
		all.Merge(&windows[index].requests)
		windowQuantiles = append(windowQuantiles, windows[index].quantiles)
	}
	latest, pooled := &windows[len(windows)-1], measureQuantiles(&all)
	usual, recent := selectTypical(windowQuantiles), selectTypical(getLatest(windowQuantiles, driftWindowCount))
	shift, pooledShift := max(latest.p50-usual.p50, 0), max(latest.p50-pooled.p50, 0)
	s := &baselineSummary{
		p99:     max(pooled.p99, pooled.p90+pooledShift, recent.p99),
		typical: quantiles{max(usual.p50+shift, recent.p50), max(usual.p90+shift, recent.p90), max(usual.p99+shift, recent.p99)},
		failureShare: max(float64(all.FailureCount)/float64(all.GetCount()),
			float64(latest.requests.FailureCount)/float64(latest.requests.GetCount())),
		windowCount: float64(len(windows)),
	}
	s.isNoisy = s.p99 > noisyTailRatio*(pooled.p50+pooledShift)
	s.isStalling = s.p99 > stallingTailRatio*s.typical.p50
	for _, window := range getLatest(windowQuantiles, recentWindowCount) {
		s.isStalling = s.isStalling || window.estimateTailShift(usual) > disturbedDelay*usual.p99
		body := quantiles{p50: window.p50, p90: window.p90}
		s.isNoisy = s.isNoisy || window.estimateTailShift(usual) > disturbedDelay*s.p99 || body.estimateTailShift(usual) > disturbedBodyDelay*s.p99
	}
	for index := range windows {
		if s.slowShare += s.measureSlowShare(&windows[index].requests) / s.windowCount; s.hasStall(&windows[index].requests) {
			s.stallCount++
		}
	}
	s.stalledShare = max(s.countSlow(&all, stalledRatio), 0) / float64(all.GetCount())
	return s
}

// countSlow returns how many more of requests have failed, or have taken over ratio times the p99, than the baseline
// explains. The result can be negative.
func (s baselineSummary) countSlow(requests *histogram.Histogram, ratio float64) float64 {
	return float64(requests.CountAbove(ratio*s.p99-clientDelayMs)) - failureTolerance*s.failureShare*float64(requests.GetCount())
}

func (s baselineSummary) hasStall(requests *histogram.Histogram) bool {
	return s.countSlow(requests, stalledRatio) > stalledWindowShare*float64(requests.GetCount())
}

func (s baselineSummary) measureSlowShare(requests *histogram.Histogram) float64 {
	return min(max(s.countSlow(requests, targetRatio), 0)/float64(requests.GetCount()), maxSlowShare)
}

// hasExcessFailures reports whether the failures that the baseline does not explain would set the p99 of requests.
func (s baselineSummary) hasExcessFailures(requests *histogram.Histogram) bool {
	return float64(requests.FailureCount) > (failureTolerance*s.failureShare+0.01)*float64(requests.GetCount())
}

// estimateDelay returns the share of the baseline's p99 that windows like this one add to it.
func (s baselineSummary) estimateDelay(window quantiles) float64 {
	return window.estimateTailShift(s.typical) / s.p99
}
