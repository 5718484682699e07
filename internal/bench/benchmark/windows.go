package benchmark

import (
	"math"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	cutoverWindowSeconds = 10
	steadyWindowSeconds  = 20
	// Windows of a minute start this far apart.
	minuteStepSeconds = 5
)

// findWorstWindow returns the start and the p99 of the worst window within the seconds [start, end). The last
// window ends at end, and a shorter period is one window. The p99 is NaN if the period has no request.
func findWorstWindow(timeline workload.Timeline, start, end, length, step int64) (worstStart int64, worstP99 Number) {
	worstStart, worstP99 = start, Number(math.NaN())
	for windowEnd := end; ; windowEnd -= step {
		windowStart := max(windowEnd-length, start)
		p99 := Number(timeline.SumRange(windowStart, min(windowStart+length, end)).GetQuantile(0.99))
		if p99 >= worstP99 || math.IsNaN(float64(worstP99)) {
			worstStart, worstP99 = windowStart, p99
		}
		if windowStart == start {
			return worstStart, worstP99
		}
	}
}

func (l *LatencyResult) computeWorstWindows(run *RunResult) {
	second, secondP99 := findWorstWindow(l.timeline, run.MoveStartSecond, run.EndSecond, 1, 1)
	l.WorstSecond, l.WorstSecondRatio = second-run.MoveStartSecond, secondP99/l.BaselineP99Ms
	_, minuteP99 := findWorstWindow(l.timeline, run.MoveEndSecond, run.EndSecond, 60, minuteStepSeconds)
	l.WorstMinuteRatio = minuteP99 / l.BaselineP99Ms
}

func (l *LatencyResult) computeGoodput(config *Config, run *RunResult) {
	summarizeSuccesses := func(start, end int64) (rate, p99Ms Number) {
		successes := l.timeline.SumRange(start, end)
		successes.FailureCount = 0
		return Number(successes.GetCount()) / Number(end-start), Number(successes.GetQuantile(0.99))
	}
	g := &l.Goodput
	baselineStart := run.MoveStartSecond - int64(config.Baseline/time.Second)
	g.BaselineRate, g.BaselineP99Ms = summarizeSuccesses(baselineStart, run.MoveStartSecond)
	g.MoveRate, g.MoveP99Ms = summarizeSuccesses(run.MoveStartSecond, run.MoveEndSecond)
	g.RateRatio, g.P99Ratio = g.MoveRate/g.BaselineRate, g.MoveP99Ms/g.BaselineP99Ms
}

// computeCutoverLatencies compares with a later period, because the baseline lacks the moved partition's traffic.
func (r *RunResult) computeCutoverLatencies() {
	for moveIndex, move := range r.Moves {
		start := r.MoveStartSecond + int64(move.AcknowledgedSeconds)
		end := min(start+cutoverWindowSeconds, r.EndSecond)
		steadyStart := max(r.EndSecond-steadyWindowSeconds, end, r.MoveEndSecond)
		addLatencies := func(partitions, streamName string) {
			for _, operation := range []string{operationRead, operationWrite} {
				stream := r.Streams[streamName+"/"+operation]
				if stream == nil {
					continue
				}
				latency := CutoverLatency{
					Partitions: partitions, Operation: operation,
					P99Ms:       Number(stream.Latencies.SumRange(start, end).GetQuantile(0.99)),
					SteadyP99Ms: Number(stream.Latencies.SumRange(steadyStart, r.EndSecond).GetQuantile(0.99)),
				}
				_, latency.WorstSecondP99Ms = findWorstWindow(stream.Latencies, start, end, 1, 1)
				latency.Ratio = latency.P99Ms / latency.SteadyP99Ms
				move.CutoverLatencies = append(move.CutoverLatencies, latency)
			}
		}
		addLatencies("other", formatGroupStream(move.DestinationGroup))
		addLatencies("moved", formatMovingStream(moveIndex))
	}
}
