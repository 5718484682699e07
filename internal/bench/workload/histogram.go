package workload

import "github.com/porchester-graph/bulkmover/internal/base/histogram"

// Histogram counts the latencies of a stream.
type Histogram = histogram.Histogram

// Timeline maps a Unix second to the requests that were scheduled in it.
type Timeline map[int64]*Histogram

func (t Timeline) getOrCreate(second int64) *Histogram {
	if t[second] == nil {
		t[second] = &Histogram{}
	}
	return t[second]
}

// Merge adds the requests of other.
func (t Timeline) Merge(other Timeline) {
	for second, counts := range other {
		t.getOrCreate(second).Merge(counts)
	}
}

// SumRange returns the requests of the seconds in [start, end).
func (t Timeline) SumRange(start, end int64) *Histogram {
	sum := &Histogram{}
	for second := start; second < end; second++ {
		sum.Merge(t[second])
	}
	return sum
}
