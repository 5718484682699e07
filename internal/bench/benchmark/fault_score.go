package benchmark

import (
	"math"
	"time"
)

const (
	// A group has recovered once the p99 of recoveredSeconds consecutive seconds is within maxP99Ratio.
	recoveredSeconds = 3
	// faultEndSeconds is the last part of a fault, by which the group should have a good leader.
	faultEndSeconds = 5
	// rateRecoverySeconds is the time after a fault's start that a move has to regain its rate.
	rateRecoverySeconds = 5
)

// computeFaultFigures derives what the fault cost the clients of its group, and the first move.
func (r *RunResult) computeFaultFigures() {
	fault := r.Kill
	if fault == nil {
		return
	}
	getTime := func(seconds float64) time.Time {
		return time.Unix(r.MoveStartSecond, 0).Add(time.Duration(seconds * float64(time.Second)))
	}
	startedAt, endedAt := getTime(fault.KilledAtSeconds), getTime(fault.RestartedAtSeconds)
	fault.WriteGapMs = Number(math.NaN())
	if probe := r.Streams[formatGroupStream(fault.Group)+"/probe"]; probe != nil {
		fault.WriteGapMs = Number(1000 * probe.GetLongestGap(startedAt, endedAt).Seconds())
	}
	for _, stream := range r.Streams {
		// A request is counted in the second of its scheduled send, which can precede the fault.
		fault.FailureCount += stream.Latencies.SumRange(startedAt.Unix()-1, endedAt.Unix()+1).FailureCount
	}
	for _, latency := range r.Latencies {
		if latency.Group == fault.Group {
			fault.RecoverySeconds = max(fault.RecoverySeconds, latency.computeRecoverySeconds(startedAt, endedAt))
			endP99 := latency.computeP99(max(endedAt.Unix()-faultEndSeconds, startedAt.Unix()), endedAt.Unix())
			fault.EndRatio = max(fault.EndRatio, endP99/latency.BaselineP99Ms)
		}
	}
	move := r.Moves[0]
	fault.RateBefore = move.computeCopyRate(fault.KilledAtSeconds-rateRecoverySeconds, fault.KilledAtSeconds)
	fault.RateDuring = move.computeCopyRate(fault.KilledAtSeconds+rateRecoverySeconds, fault.RestartedAtSeconds)
}

// computeRecoverySeconds returns the time from startedAt to the first whole second from which the latency has
// recovered. It is infinite if that is not before endedAt.
func (l *LatencyResult) computeRecoverySeconds(startedAt, endedAt time.Time) Number {
	goodCount := int64(0)
	for second := startedAt.Unix(); second < endedAt.Unix(); second++ {
		if goodCount++; l.computeP99(second, second+1) > maxP99Ratio*l.BaselineP99Ms {
			goodCount = 0
		}
		if goodCount == recoveredSeconds {
			return Number(max(0, time.Unix(second+1-recoveredSeconds, 0).Sub(startedAt).Seconds()))
		}
	}
	return Number(math.Inf(1))
}

// computeCopyRate returns the MB/s between the first and the last sample of the copy within [start, end], in
// seconds from the command. It has no value if there are fewer than two.
func (m *MoveResult) computeCopyRate(start, end float64) Number {
	var samples []MoveSample
	for _, sample := range m.Samples {
		if sample.Seconds >= start && sample.Seconds <= end && sample.State == "copying" {
			samples = append(samples, sample)
		}
	}
	if len(samples) < 2 {
		return Number(math.NaN())
	}
	first, last := samples[0], samples[len(samples)-1]
	return Number((float64(last.CopiedBytes) - float64(first.CopiedBytes)) / 1e6 / (last.Seconds - first.Seconds))
}
