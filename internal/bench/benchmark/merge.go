package benchmark

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

// Interval is the seconds [Start, End).
type Interval struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// ParseInterval reads START-END.
func ParseInterval(text string) (Interval, error) {
	startText, endText, _ := strings.Cut(text, "-")
	start, startError := strconv.ParseInt(startText, 10, 64)
	end, endError := strconv.ParseInt(endText, 10, 64)
	if startError != nil || endError != nil || start >= end {
		return Interval{}, fmt.Errorf("interval %q is not START-END in whole seconds, with START below END", text)
	}
	return Interval{start, end}, nil
}

func (i Interval) String() string { return fmt.Sprintf("%d-%d", i.Start, i.End) }

// MergeOptions are the settings of MergeTraffic.
type MergeOptions struct {
	// ClockSkew bounds the difference between the shards' clocks.
	ClockSkew time.Duration
	// Each of Intervals after the first is compared with the first. They are in Unix seconds, or in
	// seconds from the start of the measurement.
	Intervals []Interval
}

// IntervalComparison compares one interval's p99s with those of the baseline interval.
type IntervalComparison struct {
	Interval Interval           `json:"interval"`
	Highest  StreamComparison   `json:"highest_ratio"`
	Streams  []StreamComparison `json:"streams"`
}

// StreamComparison describes the reads or the writes of one group, or of all.
type StreamComparison struct {
	Name          string `json:"name"`
	BaselineP99Ms Number `json:"baseline_p99_ms"`
	P99Ms         Number `json:"p99_ms"`
	Ratio         Number `json:"ratio"`
	FailureCount  uint64 `json:"failure_count"`
}

// MergeTraffic combines the reports of all shards of one run, and checks their joint history. If a
// check fails, it returns the report with the error.
func MergeTraffic(reports []*TrafficReport, options MergeOptions) (*TrafficReport, error) {
	if len(reports) == 0 {
		return nil, errors.New("there is no report to merge")
	}
	config := reports[0].Config
	merged := &TrafficReport{Version: reportVersion, Config: config, Streams: map[string]*workload.StreamResult{}}
	var histories []*history.History
	for i, report := range reports {
		if report.Version != reportVersion || report.History == nil ||
			slices.Contains(slices.Collect(maps.Values(report.Streams)), nil) {
			return nil, fmt.Errorf("input %d is not a traffic report of version %d", i+1, reportVersion)
		}
		if actual, expected := report.Config.describeRun(), config.describeRun(); actual != expected {
			return nil, fmt.Errorf("input %d has %s; input 1 has %s", i+1, actual, expected)
		}
		merged.ShardIndexes = append(merged.ShardIndexes, report.ShardIndexes...)
		merged.CheckFailure = strings.TrimSpace(merged.CheckFailure + "\n" + report.CheckFailure)
		histories = append(histories, report.History)
		for name, stream := range report.Streams {
			if merged.Streams[name] == nil {
				merged.Streams[name] = &workload.StreamResult{}
			}
			merged.Streams[name].Merge(stream)
		}
	}
	slices.Sort(merged.ShardIndexes)
	if len(merged.ShardIndexes) != config.ShardCount ||
		len(slices.Compact(slices.Clone(merged.ShardIndexes))) != config.ShardCount {
		return nil, fmt.Errorf("the inputs hold shards %v; expected each of %d shards once",
			merged.ShardIndexes, config.ShardCount)
	}
	var err error
	if merged.History, err = history.Merge(histories...); err != nil {
		return nil, err
	}
	if err := merged.compareIntervals(options.Intervals); err != nil {
		return nil, err
	}
	return merged, merged.finish(options.ClockSkew)
}

// describeRun returns the settings that all shards of a run share.
func (c *TrafficConfig) describeRun() string {
	return fmt.Sprintf("seed %d, start %d, duration %v, %d groups and %d shards",
		c.Seed, c.StartSecond, c.Duration, len(c.GroupIDs), c.ShardCount)
}

// resolveInterval returns interval in Unix seconds.
func (c *TrafficConfig) resolveInterval(interval Interval) (Interval, error) {
	resolved := interval
	if interval.End <= c.StartSecond {
		resolved = Interval{c.StartSecond + interval.Start, c.StartSecond + interval.End}
	}
	if resolved.Start < c.StartSecond || resolved.End > c.getEndSecond() {
		return resolved, fmt.Errorf("interval %v is not within the measurement of %v from Unix second %d",
			interval, c.Duration, c.StartSecond)
	}
	return resolved, nil
}

func (r *TrafficReport) compareIntervals(intervals []Interval) error {
	if len(intervals) == 1 {
		return fmt.Errorf("interval %v is the baseline; a comparison needs a second interval", intervals[0])
	}
	var baseline Interval
	for index, interval := range intervals {
		resolved, err := r.Config.resolveInterval(interval)
		if err != nil {
			return err
		}
		if index == 0 {
			baseline = resolved
			continue
		}
		comparison := IntervalComparison{Interval: interval}
		for name, timeline := range r.iterateTimelines() {
			requests := timeline.SumRange(resolved.Start, resolved.End)
			stream := StreamComparison{
				Name: name, P99Ms: Number(requests.GetQuantile(0.99)), FailureCount: requests.FailureCount,
				BaselineP99Ms: Number(timeline.SumRange(baseline.Start, baseline.End).GetQuantile(0.99)),
			}
			stream.Ratio = stream.P99Ms / stream.BaselineP99Ms
			if math.IsInf(float64(stream.BaselineP99Ms), 1) {
				stream.Ratio = stream.BaselineP99Ms // A failing baseline must not yield a low ratio.
			}
			if comparison.Streams = append(comparison.Streams, stream); stream.Ratio > comparison.Highest.Ratio {
				comparison.Highest = stream
			}
		}
		r.Comparisons = append(r.Comparisons, comparison)
	}
	return nil
}
