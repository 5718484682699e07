package benchmark

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	// A run that exceeds either limit scores 0.
	maxWriteGapMs = 2000
	maxP99Ratio   = 2
	// A run also scores 0 if an overloaded source keeps less than this share of its successful requests per second.
	minGoodputRatio = 0.5

	windowSeconds = 5

	roleSource      = "source"
	roleDestination = "destination"
)

// addRun adds a run or, if it has phases, the repetition of the last one.
func (r *Report) addRun(result *RunResult) {
	if len(result.Phases) > 0 {
		r.Runs[len(r.Runs)-1].addPairedRun(&r.Config, result)
	} else {
		r.Runs = append(r.Runs, result)
	}
	r.MedianScore, r.MedianRate = r.computeMedians(result.Variant)
}

// computeMedians requires a run of variant.
func (r *Report) computeMedians(variant string) (score, rate float64) {
	var scores, rates []float64
	for _, run := range r.Runs {
		if run.Variant == variant {
			scores, rates = append(scores, run.Score), append(rates, run.Rate)
		}
	}
	return computeMedian(scores), computeMedian(rates)
}

func computeMedian(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// listMovesOfGroup returns the indexes of the moves that leave and that enter group.
func (r *RunResult) listMovesOfGroup(group uint64) (outgoing, incoming []int) {
	for moveIndex, move := range r.Moves {
		if move.SourceGroup == group {
			outgoing = append(outgoing, moveIndex)
		}
		if move.DestinationGroup == group {
			incoming = append(incoming, moveIndex)
		}
	}
	return outgoing, incoming
}

// computeScore derives the latencies, the rate and the score from the moves and the streams.
func (r *RunResult) computeScore(config *Config, roofline *Roofline) {
	r.computeLatencies(config)
	r.computeCutoverLatencies()
	r.computeFaultFigures()
	r.SendDelayP99Ms = computeSendDelayP99(r.Streams)
	for _, stalls := range r.Stalls {
		stalls.BaselinePercent = stalls.computePercent(r.MoveStartSecond-int64(config.Baseline/time.Second),
			r.MoveStartSecond)
		stalls.MovePercent = stalls.computePercent(r.MoveStartSecond, r.MoveEndSecond)
	}
	r.Rate = math.Inf(1)
	for _, move := range r.Moves {
		r.Rate = min(r.Rate, move.Rate)
		if roofline != nil && move.StoredBytes > 0 {
			_, incoming := r.listMovesOfGroup(move.DestinationGroup)
			sharingCount := len(incoming)
			if roofline.IsShared {
				sharingCount = len(r.Moves)
			}
			move.RooflineRate = roofline.StoredRate * float64(move.LogicalBytes) / float64(move.StoredBytes) /
				float64(sharingCount)
		}
	}
	r.applyScoreRules(config)
}

// applyScoreRules sets Score and ZeroScoreReasons.
func (r *RunResult) applyScoreRules(config *Config) {
	r.Score, r.ZeroScoreReasons = 0, []string{}
	if r.CheckFailure != "" || r.PairedRun != nil && r.PairedRun.CheckFailure != "" {
		r.ZeroScoreReasons = append(r.ZeroScoreReasons, "a check failed")
	}
	for _, move := range r.Moves {
		if move.WriteGapMs > maxWriteGapMs {
			r.ZeroScoreReasons = append(r.ZeroScoreReasons,
				fmt.Sprintf("the write gap of move %d is %.0f ms", move.ID, move.WriteGapMs))
		}
	}
	for index := range r.Latencies {
		latency := &r.Latencies[index]
		latency.IsDecidedByPairedRatio = r.PairedRun != nil && latency.Paired != nil &&
			!math.IsNaN(float64(latency.Paired.Ratio)) && r.isNoisy(latency)
		if reason := latency.findZeroScoreReason(config); reason != "" {
			r.ZeroScoreReasons = append(r.ZeroScoreReasons, reason)
		}
	}
	if len(r.ZeroScoreReasons) == 0 {
		r.Score = r.Rate
	}
}

// findZeroScoreReason returns the limit that these requests exceeded, or "". A source that config overloads sheds
// requests without a move too. Its p99 is then infinite, so its successful requests are compared instead.
func (l *LatencyResult) findZeroScoreReason(config *Config) string {
	name := fmt.Sprintf("%s %ss in group %d", l.Role, l.Operation, l.Group)
	hasBaselineFailures := math.IsInf(float64(l.BaselineP99Ms), 1)
	isOverloaded := hasBaselineFailures && l.Role == roleSource && (config.SourceLoad > 0 || config.SourceCPU > 0)
	switch {
	case isOverloaded && l.Goodput.BaselineRate == 0:
		return "all " + name + " failed during the baseline"
	case isOverloaded && l.Goodput.RateRatio < minGoodputRatio:
		return fmt.Sprintf("the goodput ratio of %s is %.2f", name, l.Goodput.RateRatio)
	case isOverloaded && l.Goodput.P99Ratio > maxP99Ratio:
		return fmt.Sprintf("the p99 ratio of successful %s is %.2f", name, l.Goodput.P99Ratio)
	case isOverloaded:
		return ""
	case hasBaselineFailures && !l.IsDecidedByPairedRatio || math.IsInf(float64(l.MoveP99Ms), 1):
		return "over 1% of " + name + " failed during the baseline or the move"
	case l.IsDecidedByPairedRatio && l.Paired.Ratio > maxP99Ratio:
		return fmt.Sprintf("the paired ratio of %s is %.2f", name, l.Paired.Ratio)
	case !l.IsDecidedByPairedRatio && l.MoveRatio > maxP99Ratio:
		return fmt.Sprintf("the p99 ratio of %s is %.2f", name, l.MoveRatio)
	}
	return ""
}

// CountRequests returns the number of requests of all streams, and how many of them failed.
func (r *RunResult) CountRequests() (requestCount, failureCount uint64) {
	for _, stream := range r.Streams {
		for _, histogram := range stream.Latencies {
			requestCount += histogram.GetCount()
			failureCount += histogram.FailureCount
		}
	}
	return requestCount, failureCount
}

func computeSendDelayP99(streams map[string]*workload.StreamResult) Number {
	var delays workload.Histogram
	for _, stream := range streams {
		delays.Merge(&stream.SendDelays)
	}
	return Number(delays.GetQuantile(0.99))
}

func (r *RunResult) computeLatencies(config *Config) {
	addRole := func(group uint64, role string, movingIndexes []int) {
		names := []string{formatGroupStream(group)}
		for _, moveIndex := range movingIndexes {
			names = append(names, formatMovingStream(moveIndex))
		}
		for _, operation := range []string{operationRead, operationWrite} {
			latency := LatencyResult{Group: group, Role: role, Operation: operation, timeline: workload.Timeline{}}
			var active, suspended workload.Histogram
			for _, name := range names {
				if stream := r.Streams[name+"/"+operation]; stream != nil {
					latency.timeline.Merge(stream.Latencies)
					active.Merge(stream.Phases[phaseActive])
					suspended.Merge(stream.Phases[phaseSuspended])
				}
			}
			if len(latency.timeline) > 0 {
				latency.computeRatios(config, r.MoveStartSecond, r.MoveEndSecond)
				latency.RepairRatio = latency.computeP99(r.getRepairSeconds()) / latency.BaselineP99Ms
				if len(r.Phases) > 0 {
					latency.Paired = comparePhases(&active, &suspended)
				}
				latency.computeWorstWindows(r)
				latency.computeGoodput(config, r)
				r.Latencies = append(r.Latencies, latency)
			}
		}
	}
	for _, group := range config.GroupIDs {
		outgoing, incoming := r.listMovesOfGroup(group)
		if len(outgoing) > 0 {
			addRole(group, roleSource, outgoing)
		}
		if len(incoming) > 0 {
			addRole(group, roleDestination, nil)
		}
	}
}

// getRepairSeconds returns the Unix seconds [start, end) of a killed node's repair; empty without a kill.
func (r *RunResult) getRepairSeconds() (start, end int64) {
	if r.Kill == nil {
		return 0, 0
	}
	return r.MoveStartSecond + int64(r.Kill.RestartedAtSeconds), r.MoveStartSecond + int64(r.Kill.CurrentAtSeconds) + 1
}

func (l *LatencyResult) computeP99(start, end int64) Number {
	return Number(l.timeline.SumRange(start, end).GetQuantile(0.99))
}

func (l *LatencyResult) computeRatios(config *Config, start, end int64) {
	baseline := int64(config.Baseline / time.Second)
	l.FirstBaselineP99Ms = l.computeP99(start-2*baseline, start-baseline)
	l.BaselineP99Ms = l.computeP99(start-baseline, start)
	l.MoveP99Ms = l.computeP99(start, end)
	l.AfterP99Ms = l.computeP99(end, end+int64(config.After/time.Second))
	// The last window ends with the move, and overlaps its predecessor rather than being short.
	var windows []Number
	for windowStart := start; windowStart < end; windowStart += windowSeconds {
		windowEnd := min(windowStart+windowSeconds, end)
		windows = append(windows, l.computeP99(max(windowEnd-windowSeconds, start), windowEnd))
	}
	slices.Sort(windows)
	l.WindowP99Ms = windows[(len(windows)*95+99)/100-1]

	l.NoiseRatio = l.BaselineP99Ms / l.FirstBaselineP99Ms
	l.MoveRatio = l.MoveP99Ms / l.BaselineP99Ms
	l.WindowRatio = l.WindowP99Ms / l.BaselineP99Ms
	l.AfterRatio = l.AfterP99Ms / l.BaselineP99Ms
	l.JumpRatio = Number(math.NaN())
	if config.hasJump() {
		jumpStart := start + int64(config.JumpStart/time.Second)
		jumpEnd := min(jumpStart+int64(config.JumpDuration/time.Second), end)
		l.JumpRatio = l.computeP99(jumpStart, jumpEnd) / l.computeP99(jumpStart-baseline, jumpEnd-baseline)
	}
	during := l.timeline.SumRange(start, end)
	l.MoveRequestCount, l.MoveFailureCount = during.GetCount(), during.FailureCount
}
