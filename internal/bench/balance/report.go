package balance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/cputime"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	// A group is relieved once its mean load over reliefSampleCount samples is at most maxReliefRatio times the groups' mean,
	// provided that its final load is too.
	maxReliefRatio, reliefSampleCount = 1.15, 4
)

// Report is the result of a run. Its times are from the start of the scenario.
type Report struct {
	Config Config `json:"config"`
	// BaselineCores is the CPU use of the nodes and of the load generator before the scenario.
	BaselineCores float64 `json:"baseline_cores"`
	// EndSeconds is when the cluster was balanced, or else the run's duration.
	EndSeconds float64 `json:"end_seconds"`
	// ReliefSeconds is when group 1 was relieved, and AllowedSeconds is the window, plus 60 s, plus 1.3 times the time to
	// move NecessaryBytes at CopyRate. Both are only for the scenario hot; ReliefSeconds is 0 without a relief.
	ReliefSeconds  float64 `json:"relief_seconds,omitempty"`
	AllowedSeconds float64 `json:"allowed_seconds,omitempty"`

	MoveCount  int `json:"move_count"`
	AbortCount int `json:"abort_count"`
	SplitCount int `json:"split_count"`
	// NecessaryBytes would even out the load exactly. CopyRate is MovedBytes over the time in which any move ran.
	TotalBytes     uint64  `json:"total_bytes"`
	MovedBytes     uint64  `json:"moved_bytes"`
	NecessaryBytes uint64  `json:"necessary_bytes"`
	CopyRate       float64 `json:"copy_rate"`

	// LoadRatios and SizeRatios are those of each group to the mean, at the end.
	LoadRatios []float64 `json:"load_ratios"`
	SizeRatios []float64 `json:"size_ratios"`
	// OfferedLoadRatios follow from the streams' mean rates and the final placement, so they lack the random error of
	// LoadRatios. They are only for the scenarios hot and grow.
	OfferedLoadRatios []float64 `json:"offered_load_ratios,omitempty"`
	// ReadP99Ratios and WriteP99Ratios compare each group's p99 until EndSeconds with its baseline, or with that of the
	// cluster if the group is new. A split partition counts for the group that it had before.
	ReadP99Ratios  []float64 `json:"read_p99_ratios"`
	WriteP99Ratios []float64 `json:"write_p99_ratios"`
	// BaselineP99Ms has the cluster's p99 of reads and of writes.
	BaselineP99Ms [2]float64 `json:"baseline_p99_ms"`
	FailureCount  uint64     `json:"failure_count"`

	// Moves has a line for each move, with its start and the balancer's reason.
	Moves []string `json:"moves"`
	// IsBalanced and Notes are from the balancer's last status.
	IsBalanced bool     `json:"is_balanced"`
	Notes      []string `json:"notes"`
}

func divideByMean(values []float64) []float64 {
	ratios, sum := make([]float64, len(values)), 0.0
	for _, value := range values {
		sum += value
	}
	for index, value := range values {
		ratios[index] = value * float64(len(values)) / max(sum, 1)
	}
	return ratios
}

// computeLoadRatios requires samples with equally many groups.
func computeLoadRatios(samples []sample) []float64 {
	sums := make([]float64, len(samples[0].rates))
	for _, each := range samples {
		for index, rate := range each.rates {
			sums[index] += rate
		}
	}
	return divideByMean(sums)
}

func (r *run) fillReport(ctx context.Context, measured periods) error {
	if len(r.samples) == 0 {
		return errors.New("no status had a leader for every group")
	}
	report, last := r.report, r.samples[len(r.samples)-1]
	moves, err := r.client.Admin().ListMoves(ctx, &bulkmoverpb.ListMovesRequest{})
	if err != nil {
		return err
	}
	listed, err := r.client.Admin().ListPartitions(ctx, &bulkmoverpb.ListPartitionsRequest{})
	if err != nil {
		return err
	}
	report.SplitCount = len(messagepb.FlattenRanges(listed.Partitions...)) - len(listed.Partitions)
	report.EndSeconds, report.TotalBytes = measured.end.Sub(measured.changeStart).Seconds(), r.GroupBytes*uint64(r.GroupCount)
	finalIndex := slices.IndexFunc(r.samples, func(each sample) bool { return last.time.Sub(each.time) < finalDuration })
	report.LoadRatios, report.SizeRatios = computeLoadRatios(r.samples[finalIndex:]), divideByMean(last.sizes)
	if r.Scenario == Hot || r.Scenario == Grow {
		report.OfferedLoadRatios = divideByMean(r.sumOfferedRates(listed.Partitions, len(last.sizes)))
	}
	report.summarizeMoves(moves.Moves, last.time)
	for _, move := range moves.Moves {
		report.Moves = append(report.Moves, fmt.Sprintf("%.1f s: %s (%s) from group %d to %d, because %s",
			time.UnixMilli(move.CreatedUnixMs).Sub(measured.changeStart).Seconds(), messagepb.FormatRangeLabel(move.Partition, move.Bounds),
			humanize.Bytes(move.Progress.TotalBytes), move.SourceGroup, move.DestinationGroup, move.BalancerReason))
	}
	if r.Scenario == Hot {
		report.AllowedSeconds = r.Window.Seconds() + 60 + 1.3*float64(report.NecessaryBytes)/max(report.CopyRate, 1)
		for end := reliefSampleCount; end <= len(r.samples) && report.ReliefSeconds == 0 && report.LoadRatios[0] <= maxReliefRatio; end++ {
			if elapsed := r.samples[end-1].time.Sub(measured.changeStart); elapsed > r.Window &&
				computeLoadRatios(r.samples[end-reliefSampleCount : end])[0] <= maxReliefRatio {
				report.ReliefSeconds = elapsed.Seconds()
			}
		}
	}
	report.ReadP99Ratios, report.WriteP99Ratios = r.compareLatencies(0, moves.Moves, measured), r.compareLatencies(1, moves.Moves, measured)
	return nil
}

// sumOfferedRates returns the mean request rate that the streams send to each group. Their keys are uniform, so a range
// gets the share that it has of its partition's keys.
func (r *run) sumOfferedRates(listed []*bulkmoverpb.Partition, groupCount int) []float64 {
	rates := make([]float64, groupCount)
	for _, whole := range listed {
		sent := r.partitions[slices.IndexFunc(r.partitions, func(each *partition) bool { return each.Partition == whole.Name })]
		for _, part := range messagepb.FlattenRanges(whole) {
			if part.Group != 0 { // An unavailable range can lack its group.
				rates[part.Group-1] += sent.rate * sent.getFactor(time.Time{}) * float64(part.KeyCount) / float64(max(whole.KeyCount, 1))
			}
		}
	}
	return rates
}

func (r *Report) summarizeMoves(moves []*bulkmoverpb.Move, now time.Time) {
	var busyMs, busyUntilMs int64
	for _, move := range moves {
		r.MoveCount, r.MovedBytes = r.MoveCount+1, r.MovedBytes+move.Progress.TotalBytes
		if move.Progress.AbortReason != "" {
			r.AbortCount++
		}
		endedMs := cmp.Or(move.EndedUnixMs, now.UnixMilli())
		busyMs, busyUntilMs = busyMs+max(0, endedMs-max(move.CreatedUnixMs, busyUntilMs)), max(busyUntilMs, endedMs)
	}
	r.CopyRate = 1000 * float64(r.MovedBytes) / float64(max(busyMs, 1))
}

// compareLatencies returns the p99 ratio of each group for the partitions' results at streamIndex.
func (r *run) compareLatencies(streamIndex int, moves []*bulkmoverpb.Move, measured periods) []float64 {
	groupCount := len(r.report.SizeRatios)
	baselines, later, clusterBaseline := make([]workload.Histogram, groupCount), make([]workload.Histogram, groupCount), &workload.Histogram{}
	for _, each := range r.partitions {
		latencies, group, startSecond := each.results[streamIndex].Latencies, each.initialGroup, measured.changeStart.Unix()+1
		baseline := latencies.SumRange(measured.baselineStart.Unix(), measured.changeStart.Unix())
		baselines[group-1].Merge(baseline)
		clusterBaseline.Merge(baseline)
		for _, move := range moves {
			if endSecond := min(move.EndedUnixMs/1000+1, measured.end.Unix()); move.Partition == each.Partition && move.Bounds == nil &&
				move.Progress.State == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED {
				later[group-1].Merge(latencies.SumRange(startSecond, endSecond))
				group, startSecond = move.DestinationGroup, max(startSecond, endSecond)
			}
		}
		later[group-1].Merge(latencies.SumRange(startSecond, measured.end.Unix()))
		r.report.FailureCount += latencies.SumRange(measured.baselineStart.Unix(), measured.end.Unix()).FailureCount
	}
	r.report.BaselineP99Ms[streamIndex] = clusterBaseline.GetQuantile(0.99)
	ratios := make([]float64, groupCount)
	for index := range ratios {
		baselineMs := r.report.BaselineP99Ms[streamIndex]
		if baselines[index].GetCount() > 0 {
			baselineMs = baselines[index].GetQuantile(0.99)
		}
		if later[index].GetCount() > 0 {
			// Over 1% of failures give an infinite p99, which JSON lacks.
			ratios[index] = min(later[index].GetQuantile(0.99), float64(workload.RequestTimeout.Milliseconds())) / baselineMs
		}
	}
	return ratios
}

// sumCPUSeconds returns the CPU time of this process and of the nodes.
func (r *run) sumCPUSeconds(ctx context.Context) (float64, error) {
	status, err := r.client.Admin().GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	seconds := cputime.GetProcessTime().Seconds()
	for _, group := range status.GetGroups() {
		for _, node := range group.Nodes {
			seconds += node.Usage.GetCpuSeconds()
		}
	}
	return seconds, err
}

// FormatText returns the report for people to read.
func (r *Report) FormatText() string {
	var text strings.Builder
	addLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	formatSpan := func(ratios []float64) string {
		sorted := slices.Sorted(slices.Values(ratios))
		return fmt.Sprintf("%.2f to %.2f, median %.2f", sorted[0], sorted[len(sorted)-1], sorted[len(sorted)/2])
	}
	for _, move := range r.Moves {
		addLine("%s", move)
	}
	addLine("Scenario %s, seed %d; the baseline used %.1f cores", r.Config.Scenario, r.Config.Seed, r.BaselineCores)
	addLine("Balanced:    %t after %.0f s", r.IsBalanced, r.EndSeconds)
	if r.AllowedSeconds != 0 && r.ReliefSeconds == 0 {
		addLine("Relieved:    never")
	} else if r.AllowedSeconds != 0 {
		addLine("Relieved:    after %.0f s, of %.0f s allowed", r.ReliefSeconds, r.AllowedSeconds)
	}
	addLine("Actions:     %d moves, of which %d aborted, and %d splits", r.MoveCount, r.AbortCount, r.SplitCount)
	addLine("Moved:       %s at %s/s, %.1f%% of the data", humanize.Bytes(r.MovedBytes), humanize.Bytes(uint64(r.CopyRate)),
		100*float64(r.MovedBytes)/float64(r.TotalBytes))
	if r.NecessaryBytes != 0 {
		addLine("Necessary:   %s; %.2f times that has moved", humanize.Bytes(r.NecessaryBytes), float64(r.MovedBytes)/float64(r.NecessaryBytes))
	}
	addLine("Load / mean: %s", formatSpan(r.LoadRatios))
	if r.OfferedLoadRatios != nil {
		addLine("Offered:     %s; that is the load without the random error of %v of arrivals", formatSpan(r.OfferedLoadRatios), finalDuration)
	}
	addLine("Size / mean: %s", formatSpan(r.SizeRatios))
	addLine("Read p99:    %s, times a baseline of %.1f ms", formatSpan(r.ReadP99Ratios), r.BaselineP99Ms[0])
	addLine("Write p99:   %s, times a baseline of %.1f ms", formatSpan(r.WriteP99Ratios), r.BaselineP99Ms[1])
	addLine("Failures:    %d requests", r.FailureCount)
	for _, note := range r.Notes {
		addLine("Note: %s", note)
	}
	return text.String()
}
