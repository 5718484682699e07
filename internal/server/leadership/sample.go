// Package leadership decides which replica leads a group: one that serves about as well as the group's best.
//
// Each replica measures how much its machine would delay a request, in the same way whether it leads or
// follows. A History summarizes those samples as a report, which the replicas exchange. Compare judges two
// reports, and a Judge applies it over time. Neither does I/O or reads a clock. See journal/leadership.md.
package leadership

import (
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// SampleInterval is the time between two samples at the default election timeout.
	SampleInterval = 100 * time.Millisecond
	// ShortWindow and LongWindow are numbers of samples.
	ShortWindow = 10
	LongWindow  = 80
	// Steal time comes in bursts of a second or two, after which a handover would have only its cost. So the least
	// delay of the short window, which causes a handover at once, counts it divided by stealBurstDivisor.
	stealBurstDivisor = 3
)

// Cause is one part of a replica's delay.
type Cause int

// The causes that are measured, followed by the faults.
const (
	StealTime Cause = iota
	Scheduling
	LogSync
	DiskRead
	Network
	Commit
	Apply
	LateFlush
	DamagedTable
	LaggingPartition
	FullDisk
	causeCount
)

var causeNames = [causeCount]string{
	"steal_time", "scheduling", "log_sync", "disk_read", "network", "commit", "apply",
	"late_flush", "damaged_table", "lagging_partition", "full_disk",
}

// String returns the name that status and metrics show.
func (c Cause) String() string { return causeNames[c] }

// faultDelays is the delay that each fault counts as. The first two affect few requests, so a replica that has
// one is still better than a leader that hangs.
var faultDelays = [causeCount]time.Duration{
	LateFlush: time.Second, DamagedTable: time.Second, LaggingPartition: time.Minute, FullDisk: time.Minute,
}

// Sample is a replica's delay during one interval, by cause.
type Sample [causeCount]time.Duration

// SetFault records whether the replica has the fault cause.
func (s *Sample) SetFault(cause Cause, isPresent bool) {
	if isPresent {
		s[cause] = faultDelays[cause]
	}
}

// sumCauses returns the sum of the causes from first up to, but without, end.
func (s *Sample) sumCauses(first, end Cause) (total time.Duration) {
	for _, delay := range s[first:end] {
		total += delay
	}
	return total
}

// History holds a replica's latest LongWindow samples. The zero value has samples without delay.
type History struct {
	// samples is ordered from the oldest to the latest.
	samples [LongWindow]Sample
}

// Add records the latest sample.
func (h *History) Add(sample Sample) {
	copy(h.samples[:], h.samples[1:])
	h.samples[LongWindow-1] = sample
}

// summarize returns the statistics of the sum of the causes from first up to, but without, end, plus faultDelay.
func (h *History) summarize(first, end Cause, faultDelay time.Duration) *clusterpb.DelayReport {
	var delays [LongWindow]int64
	for index := range h.samples {
		delays[index] = int64(h.samples[index].sumCauses(first, end) + faultDelay)
	}
	report := &clusterpb.DelayReport{LeastNs: math.MaxInt64}
	for index := LongWindow - ShortWindow; index < LongWindow; index++ {
		report.MeanNs += delays[index] / ShortWindow
		stealTime := int64(h.samples[index].sumCauses(first, max(first, StealTime+1)))
		report.LeastNs = min(report.LeastNs, delays[index]-stealTime+stealTime/stealBurstDivisor)
	}
	slices.Sort(delays[:])
	report.SustainedNs, report.MedianNs = delays[LongWindow*3/8], delays[LongWindow/2]
	return report
}

// NewReport summarizes the samples. A fault is certain, so it counts in full for as long as it is present.
func (h *History) NewReport() *clusterpb.DelayReport {
	latest := &h.samples[LongWindow-1]
	report := h.summarize(StealTime, LateFlush, latest.sumCauses(LateFlush, causeCount))
	report.LoadDependentNs = int64(GetExpectedDelay(h.summarize(Scheduling, LateFlush, 0)))
	for cause := range causeCount {
		delay := latest[cause]
		if cause < LateFlush {
			delay = GetExpectedDelay(h.summarize(cause, cause+1, 0))
		}
		report.CauseNs = append(report.CauseNs, int64(delay))
	}
	report.Cause = FindCauseOfDifference(report, nil)
	return report
}

// FindCauseOfDifference returns the name of the cause in which judged exceeds other the most, or "" if it does in none.
func FindCauseOfDifference(judged, other *clusterpb.DelayReport) (name string) {
	var judgedNs, otherNs [causeCount]int64
	copy(judgedNs[:], judged.GetCauseNs())
	copy(otherNs[:], other.GetCauseNs())
	var largestNs int64
	for cause := range causeCount {
		if differenceNs := judgedNs[cause] - otherNs[cause]; differenceNs > largestNs {
			largestNs, name = differenceNs, cause.String()
		}
	}
	return name
}
