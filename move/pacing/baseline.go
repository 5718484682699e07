package pacing

import (
	"math"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// A request is slow if it fails, or takes over slowRatio times the baseline's p99.
	slowRatio = 1.7
	// clientDelayMs is the least that counts for the part of a client's latency that the node cannot see and bulk work does not change.
	clientDelayMs = 1
	// A baseline has at most maxBaselineWindows. Beyond minBaselineWindows, none is older than baselineLifetimeTicks.
	minBaselineWindows, maxBaselineWindows, baselineLifetimeTicks = 8, 80, 900
	// Where requests fail without bulk work too, only the failures beyond failureTolerance times their share count.
	failureTolerance = 1.5
	// recentWindowCount windows show whether slow windows have become common without bulk work.
	recentWindowCount = 12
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
}

// baselineSummary has latencies in milliseconds, with clientDelayMs added.
type baselineSummary struct {
	p50, p90, p99, failureShare float64
	// slowness is the mean of measureSlowness for the latest recentWindowCount, without the slowest.
	slowness float64
	// slowWindowCount of those windows are slow.
	slowWindowCount int
	// stallCount of the windowCount windows have a stall. debtShare of all requests exceed debtRatio, and stalledShare are stalled.
	windowCount, stallCount, debtShare, stalledShare float64
}

func (b *baseline) addWindow(tick int64, requests histogram.Histogram) {
	if requests.GetCount() == 0 {
		return
	}
	b.windows, b.summary = append(b.windows, baselineWindow{tick, requests}), nil
	for len(b.windows) > maxBaselineWindows || len(b.windows) > minBaselineWindows && tick-b.windows[0].tick > baselineLifetimeTicks {
		b.windows = b.windows[1:]
	}
}

// getSummary requires a window. The latest one can raise the result by itself, which follows a step or a drift at once.
func (b *baseline) getSummary() baselineSummary {
	if b.summary == nil {
		var all histogram.Histogram
		for index := range b.windows {
			all.Merge(&b.windows[index].requests)
		}
		latest := &b.windows[len(b.windows)-1].requests
		shift := max(getSuccessQuantile(latest, 0.5)-getSuccessQuantile(&all, 0.5), 0)
		b.summary = &baselineSummary{
			p50: getSuccessQuantile(&all, 0.5) + shift,
			p90: max(getSuccessQuantile(&all, 0.9), getSuccessQuantile(&all, 0.5)+shift),
			p99: max(getSuccessQuantile(&all, 0.99), getSuccessQuantile(&all, 0.9)+shift),
			failureShare: max(float64(all.FailureCount)/float64(all.GetCount()),
				float64(latest.FailureCount)/float64(latest.GetCount())),
		}
		var sum, highest float64
		for _, window := range b.windows[max(len(b.windows)-recentWindowCount, 0):] {
			slowness := b.summary.measureSlowness(&window.requests)
			if sum, highest = sum+slowness, max(highest, slowness); slowness >= minSlowWindowSlowness {
				b.summary.slowWindowCount++
			}
		}
		for _, window := range b.windows {
			if b.summary.windowCount++; b.summary.hasStall(&window.requests) {
				b.summary.stallCount++
			}
		}
		b.summary.debtShare = max(b.summary.countSlow(&all, debtRatio), 0) / float64(all.GetCount())
		b.summary.stalledShare = max(b.summary.countSlow(&all, stalledRatio), 0) / float64(all.GetCount())
		b.summary.slowness = (sum - highest) / recentWindowCount
	}
	return *b.summary
}

// countSlow returns how many more of requests have failed, or have taken over ratio times the p99, than the baseline
// explains. The result can be negative.
func (s baselineSummary) countSlow(requests *histogram.Histogram, ratio float64) float64 {
	return float64(requests.CountAbove(ratio*s.p99-clientDelayMs)) - failureTolerance*s.failureShare*float64(requests.GetCount())
}

func (s baselineSummary) hasStall(requests *histogram.Histogram) bool {
	return s.countSlow(requests, stalledRatio) > stalledWindowShare*float64(requests.GetCount())
}

// measureSlowness returns 0 for a window without a slow request, and 1 for one with getMaxSlowCount or more.
func (s baselineSummary) measureSlowness(requests *histogram.Histogram) float64 {
	return min(max(s.countSlow(requests, slowRatio), 0)/getMaxSlowCount(float64(requests.GetCount())), 1)
}

func getMaxSlowCount(requestCount float64) float64 {
	return max(maxWindowSlowShare*requestCount, minSlowCount)
}

// estimateHeadroom returns the factor by which the rate of bulk work can change until the p99 reaches slowRatio, if
// the delay that it adds to requests is proportional to it. The result can be +Inf.
func (s baselineSummary) estimateHeadroom(requests *histogram.Histogram) float64 {
	return (slowRatio - 1) / max(getSuccessQuantile(requests, 0.9)/s.p90-1, 0)
}

// estimateTailHeadroom is estimateHeadroom from the p99 of requests instead of their p90.
func (s baselineSummary) estimateTailHeadroom(requests *histogram.Histogram) float64 {
	return (slowRatio - 1) / max(getSuccessQuantile(requests, 0.99)/s.p99-1, 0)
}

// getSuccessQuantile returns milliseconds, with clientDelayMs added. It ignores failed requests.
func getSuccessQuantile(requests *histogram.Histogram, quantile float64) float64 {
	successes := histogram.Histogram{Counts: requests.Counts}
	if latency := successes.GetQuantile(quantile); !math.IsNaN(latency) {
		return latency + clientDelayMs
	}
	return clientDelayMs
}
