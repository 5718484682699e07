// Package histogram counts latencies in buckets of bounded relative error.
package histogram

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// significantBits bounds the relative error of a bucket to 2^-(significantBits-1).
const significantBits = 8

// Histogram counts latencies. The zero value is empty. It is not safe for concurrent use.
type Histogram struct {
	// Counts maps the highest latency of a bucket, in microseconds, to its number of requests.
	Counts map[uint32]uint64 `json:"counts_by_microseconds,omitempty"`
	// FailureCount is the number of failed requests, which are infinitely slow.
	FailureCount uint64 `json:"failure_count,omitempty"`
}

// Record adds a successful request.
func (h *Histogram) Record(latency time.Duration) {
	microseconds := uint32(min(max(latency.Microseconds(), 1), math.MaxUint32))
	h.addCount(microseconds|(1<<max(bits.Len32(microseconds)-significantBits, 0)-1), 1)
}

func (h *Histogram) addCount(bucket uint32, count uint64) {
	if h.Counts == nil {
		h.Counts = map[uint32]uint64{}
	}
	h.Counts[bucket] += count
}

// Merge adds the requests of other, which may be nil.
func (h *Histogram) Merge(other *Histogram) {
	if other == nil {
		return
	}
	for bucket, count := range other.Counts {
		h.addCount(bucket, count)
	}
	h.FailureCount += other.FailureCount
}

// GetCount returns the number of requests, including the failed ones.
func (h *Histogram) GetCount() uint64 {
	total := h.FailureCount
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// GetQuantile returns the nearest-rank quantile in milliseconds: +Inf if that request failed, and
// NaN if the histogram is empty.
func (h *Histogram) GetQuantile(quantile float64) float64 {
	total := h.GetCount()
	if total == 0 {
		return math.NaN()
	}
	rank := uint64(math.Ceil(quantile * float64(total)))
	var seen uint64
	for _, bucket := range slices.Sorted(maps.Keys(h.Counts)) {
		seen += h.Counts[bucket]
		if seen >= rank {
			return float64(bucket) / 1000
		}
	}
	return math.Inf(1)
}

// CountAbove returns the number of requests that failed, or whose bucket ends above milliseconds.
func (h *Histogram) CountAbove(milliseconds float64) uint64 {
	total := h.FailureCount
	for bucket, count := range h.Counts {
		if float64(bucket)/1000 > milliseconds {
			total += count
		}
	}
	return total
}
