package pacing

import (
	"math"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// A window is at least latenciesPerWindow times the median latency, so that queues drain within a pause, and
	// has minWindowRequests. It is 1 to maxWindowTicks long.
	latenciesPerWindow = 4
	minWindowRequests  = 8
	maxWindowTicks     = 16
	// historyTicks holds the longest comparison.
	historyTicks = 256
	// A pause is compared with this many windows before it, and one after it.
	windowsBeforePause = 6
	// Once 1% of the requests fail, the p99 counts as failedLatencyMs for each percent. Two overloaded windows
	// then still differ.
	failedLatencyMs = 10_000
	// clientDelayMs stands for the part of a client's latency that the node cannot see and bulk work does not change.
	clientDelayMs = 1
)

// tickLatencies holds the requests that began in one tick.
type tickLatencies struct {
	tick     int64
	bySignal [signalCount]histogram.Histogram
}

// latencyHistory holds the requests of the latest historyTicks.
type latencyHistory [historyTicks]tickLatencies

func (h *latencyHistory) recordRequest(tick int64, signal Signal, latency time.Duration, isFailed bool) {
	slot := &h[tick%historyTicks]
	if slot.tick < tick {
		*slot = tickLatencies{tick: tick}
	}
	switch {
	case slot.tick != tick:
	case isFailed:
		slot.bySignal[signal].FailureCount++
	default:
		slot.bySignal[signal].Record(latency)
	}
}

// sumTicks returns the requests that began in [start, end).
func (h *latencyHistory) sumTicks(signal Signal, start, end int64) *histogram.Histogram {
	sum := &histogram.Histogram{}
	for tick := start; tick < end; tick++ {
		if slot := &h[tick%historyTicks]; slot.tick == tick {
			sum.Merge(&slot.bySignal[signal])
		}
	}
	return sum
}

// getLogLatency returns the natural logarithm of the p99 of the second half of a window, or NaN if that is empty.
// The first half of a long pause still has the queues that bulk work has caused.
func (h *latencyHistory) getLogLatency(signal Signal, start, windowTicks int64) float64 {
	requests := h.sumTicks(signal, start+windowTicks/2, start+windowTicks)
	p99 := requests.GetQuantile(0.99)
	if math.IsInf(p99, 1) {
		p99 = failedLatencyMs * 100 * float64(requests.FailureCount) / float64(requests.GetCount())
	}
	return math.Log(p99 + clientDelayMs)
}

// computeLogLatencyRatio returns the natural logarithm of the typical p99 around a pause over the p99 within it, or NaN if
// either has no request. All windows are equally long and close in time, so neither drift nor the
// number of requests biases the result.
func (h *latencyHistory) computeLogLatencyRatio(signal Signal, measured pause) float64 {
	var sum, count float64
	for index := int64(-windowsBeforePause); index <= 1; index++ {
		logLatency := h.getLogLatency(signal, measured.startTick+index*measured.tickCount, measured.tickCount)
		if index != 0 && !math.IsNaN(logLatency) {
			sum, count = sum+logLatency, count+1
		}
	}
	return sum/count - h.getLogLatency(signal, measured.startTick, measured.tickCount)
}

// selectWindowTicks returns the length of a pause that can measure the traffic of the seconds before tick, or 0 if
// there is too little traffic to protect.
func (h *latencyHistory) selectWindowTicks(tick int64) (windowTicks int64) {
	const observedTicks = 2 * maxWindowTicks
	for signal := range signalCount {
		requests := h.sumTicks(signal, tick-observedTicks, tick)
		ticksForRequests := minWindowRequests * observedTicks / float64(requests.GetCount())
		if ticksForRequests > maxWindowTicks {
			continue
		}
		requests.FailureCount = 0 // A refusal leaves no queue to drain.
		ticksForLatency := latenciesPerWindow * requests.GetQuantile(0.5) / float64(tickDuration.Milliseconds())
		windowTicks = max(windowTicks, 1)
		for windowTicks < maxWindowTicks && (float64(windowTicks) < ticksForRequests || float64(windowTicks) < ticksForLatency) {
			windowTicks *= 2
		}
	}
	return windowTicks
}
