package pacing

import (
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const (
	// clientDelayMs is the least that counts for the part of a client's latency that the node cannot see and bulk work does not change.
	clientDelayMs = 1
	// The typical window is at typicalRank from the fastest. A queue delays every window, and noise only delays some.
	typicalRank = 0.35
)

// quantiles has the latencies of successful requests in milliseconds, with clientDelayMs added.
type quantiles struct{ p50, p90, p99 float64 }

func measureQuantiles(requests *histogram.Histogram) quantiles {
	return quantiles{getSuccessQuantile(requests, 0.5), getSuccessQuantile(requests, 0.9), getSuccessQuantile(requests, 0.99)}
}

// getSuccessQuantile returns milliseconds, with clientDelayMs added. It ignores failed requests.
func getSuccessQuantile(requests *histogram.Histogram, quantile float64) float64 {
	successes := histogram.Histogram{Counts: requests.Counts}
	if latency := successes.GetQuantile(quantile); !math.IsNaN(latency) {
		return latency + clientDelayMs
	}
	return clientDelayMs
}

// selectTypical returns the value at typicalRank for each quantile. It requires a window.
func selectTypical(windows []quantiles) quantiles {
	var p50s, p90s, p99s []float64
	for _, window := range windows {
		p50s, p90s, p99s = append(p50s, window.p50), append(p90s, window.p90), append(p99s, window.p99)
	}
	selectValue := func(values []float64) float64 {
		slices.Sort(values)
		return values[int(typicalRank*float64(len(values)))]
	}
	return quantiles{selectValue(p50s), selectValue(p90s), selectValue(p99s)}
}

// estimateTailShift returns the milliseconds by which a p99 rises if a window's quantiles rise from reference to q. A
// queue raises the p99 about twice as much as the median, and 1.4 times as much as the p90. Those two vary less by chance.
func (q quantiles) estimateTailShift(reference quantiles) float64 {
	return max(2*(q.p50-reference.p50), 1.4*(q.p90-reference.p90), q.p99-reference.p99, 0)
}

// getLatest returns up to count elements from the end of values.
func getLatest[T any](values []T, count int) []T { return values[max(len(values)-count, 0):] }
