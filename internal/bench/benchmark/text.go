package benchmark

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

// String formats the number with two decimals, or as "-" if it has no value.
func (n Number) String() string {
	if math.IsNaN(float64(n)) {
		return "-"
	}
	return fmt.Sprintf("%.2f", float64(n))
}

// textBuilder aligns tab-separated columns in consecutive lines.
type textBuilder struct {
	text   strings.Builder
	writer tabwriter.Writer
}

func newTextBuilder() *textBuilder {
	b := &textBuilder{}
	b.writer.Init(&b.text, 0, 0, 2, ' ', 0)
	return b
}

func (b *textBuilder) addLine(format string, arguments ...any) {
	_, _ = fmt.Fprintf(&b.writer, format+"\n", arguments...)
}

func (b *textBuilder) finish() string {
	_ = b.writer.Flush()
	return b.text.String()
}

func (b *textBuilder) addStreamErrors(streams map[string]*workload.StreamResult) {
	for _, name := range slices.Sorted(maps.Keys(streams)) {
		if streams[name].FirstError != "" {
			b.addLine("first failed request of %s: %s", name, streams[name].FirstError)
		}
	}
}

// FormatText returns the report as tables.
func (r *Report) FormatText() string {
	b := newTextBuilder()
	b.addLine("profile %s, shape %s, seed %d", r.Config.Profile, r.Config.Shape, r.Config.Seed)
	b.addMachine(r.Machine)
	if r.Roofline != nil {
		b.addLine("roofline: %.0f stored MB/s (%s)", r.Roofline.StoredRate, r.Roofline.Method)
	}
	for _, variant := range r.Config.Variants {
		if variant.Binary != "" {
			b.addLine("variant %s ran %q on its own data, under that binary's emulation of the profile",
				variant.Name, variant.Binary)
		}
	}
	b.addLine("loading took %.0f s", r.LoadSeconds)
	for _, run := range r.Runs {
		b.addLine("\n%s: %.1f MB/s, score %.1f", run.formatName(), run.Rate, run.Score)
		for _, reason := range run.ZeroScoreReasons {
			b.addLine("score is 0 because %s", reason)
		}
		b.addLine("the moves ran in Unix seconds %v", Interval{run.MoveStartSecond, run.MoveEndSecond})
		b.addLine("clean-up took %v s; steal time was %v%% in the baseline and %v%% in the moves",
			run.CleanupSeconds, run.BaselineStealPercent, run.MoveStealPercent)
		for _, stalls := range run.Stalls {
			b.addLine("node %d was stalled for %v%% of the baseline and %v%% of the moves",
				stalls.NodeID, stalls.BaselinePercent, stalls.MovePercent)
		}
		b.addLine("the run took %.0f s: %.0f s of preparation, %d s of moves and %.0f s of checks; the rest is traffic",
			run.TotalSeconds, run.PreparationSeconds, run.MoveEndSecond-run.MoveStartSecond, run.CheckSeconds)
		b.addLine("in the moves the generator used %v cores, and its machine was %v%% busy",
			run.GeneratorCores, run.MachineBusyPercent)
		if r.Config.SourceLoad > 0 {
			b.addLine("the moving partitions of a source got %.0f requests/s, %v times what it can serve",
				run.MovingRates.Reads+run.MovingRates.Writes, r.Config.SourceLoad)
		}
		if r.Config.SourceCPU > 0 {
			b.addLine("the moving partitions of a source got %.0f requests/s, at which its leader uses %.0f%% of its cores",
				run.MovingRates.Reads+run.MovingRates.Writes, 100*r.Config.SourceCPU)
		}
		b.addMoves(run)
		b.addLatencies(run)
		b.addPairedRatios(run)
		b.addWindows(run)
		b.addGoodput(run, r.Config.SourceLoad)
		b.addNodes(run)
	}
	b.addSummaries(r)
	return b.finish()
}

func (b *textBuilder) addMoves(run *RunResult) {
	b.addLine("\nmove\tgroups\tlogical MB\tstored MB\tseconds\tMB/s\troofline MB/s\tkeys/s\tcutover ms\twrite gap " +
		"ms\tmostly limited by")
	for _, move := range run.Moves {
		b.addLine("%d\t%d to %d\t%.0f\t%.0f\t%.2f\t%.1f\t%.0f\t%.0f\t%.1f\t%.1f\t%s",
			move.ID, move.SourceGroup, move.DestinationGroup,
			float64(move.LogicalBytes)/1e6, float64(move.StoredBytes)/1e6, move.Seconds, move.Rate, move.RooflineRate,
			move.KeysPerSecond, move.CutoverMs, move.WriteGapMs, move.describeMainLimit())
	}
	for _, move := range run.Moves {
		b.addLine("move %d: %s", move.ID, move.describeTimeline())
	}
	if kill := run.Kill; kill != nil {
		b.addLine("node %d had the fault %s from %.1f s to %.1f s, and was current at %.1f s",
			kill.NodeID, kill.Kind, kill.KilledAtSeconds, kill.RestartedAtSeconds, kill.CurrentAtSeconds)
		b.addLine(
			"fault: write gap %v ms, %d failed requests, recovery %v s, end ratio %v, %v MB/s before and %v during",
			kill.WriteGapMs, kill.FailureCount, kill.RecoverySeconds, kill.EndRatio, kill.RateBefore, kill.RateDuring)
	}
}

// describeMainLimit returns the most frequent limited_by and its share of the samples.
func (m *MoveResult) describeMainLimit() string {
	counts := map[string]int{}
	var mostFrequent string
	for _, sample := range m.Samples {
		if counts[sample.LimitedBy]++; counts[sample.LimitedBy] > counts[mostFrequent] {
			mostFrequent = sample.LimitedBy
		}
	}
	return fmt.Sprintf("%s (%d%%)", cmp.Or(mostFrequent, "nothing"), 100*counts[mostFrequent]/max(len(m.Samples), 1))
}

func (b *textBuilder) addLatencies(run *RunResult) {
	if len(run.Latencies) == 0 {
		return
	}
	b.addLine("\np99\tbaseline ms\tmove ms\tmove ratio\t5 s window ratio\tafter ratio\tjump ratio\trepair " +
		"ratio\tnoise ratio\tfailed")
	for _, l := range run.Latencies {
		b.addLine("group %d %s %ss\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%d of %d",
			l.Group, l.Role, l.Operation, l.BaselineP99Ms, l.MoveP99Ms,
			l.MoveRatio, l.WindowRatio, l.AfterRatio, l.JumpRatio, l.RepairRatio, l.NoiseRatio,
			l.MoveFailureCount, l.MoveRequestCount)
	}
	b.addLine("generator send delay p99 %v ms; history outcomes %v", run.SendDelayP99Ms, run.HistoryOutcomes)
	b.addStreamErrors(run.Streams)
}

func (b *textBuilder) addWindows(run *RunResult) {
	if len(run.Latencies) == 0 {
		return
	}
	b.addLine("\np99\tworst 1 s ratio\tat second\tworst minute after ratio")
	for _, l := range run.Latencies {
		b.addLine("group %d %s %ss\t%v\t%d\t%v",
			l.Group, l.Role, l.Operation, l.WorstSecondRatio, l.WorstSecond, l.WorstMinuteRatio)
	}
	b.addLine("\np99 at the destination\t10 s after cutover ms\tworst 1 s ms\tsteady ms\tcutover ratio")
	for _, move := range run.Moves {
		for _, l := range move.CutoverLatencies {
			b.addLine("move %d, %s %ss\t%v\t%v\t%v\t%v", move.ID, l.Partitions, l.Operation,
				l.P99Ms, l.WorstSecondP99Ms, l.SteadyP99Ms, l.Ratio)
		}
	}
}

// addGoodput adds its table only under a sourceLoad, or if the failures of some stream have made a p99 infinite.
func (b *textBuilder) addGoodput(run *RunResult, sourceLoad float64) {
	isOverloaded := func(l LatencyResult) bool { return math.IsInf(float64(l.BaselineP99Ms+l.MoveP99Ms), 1) }
	if sourceLoad == 0 && !slices.ContainsFunc(run.Latencies, isOverloaded) {
		return
	}
	b.addLine("\nsuccessful requests\tbaseline per s\tmove per s\tratio\tbaseline p99 ms\tmove p99 ms\tratio")
	for _, l := range run.Latencies {
		g := l.Goodput
		b.addLine("group %d %s %ss\t%.0f\t%.0f\t%v\t%v\t%v\t%v", l.Group, l.Role, l.Operation,
			g.BaselineRate, g.MoveRate, g.RateRatio, g.BaselineP99Ms, g.MoveP99Ms, g.P99Ratio)
	}
}

func (b *textBuilder) addNodes(run *RunResult) {
	b.addLine("\nnode\tgroup\tmove MB in\trepair MB in\tlog growth kB\tnetwork MB in/out\tcache MiB (added)\thit " +
		"rate\telections\tpeak disk/logical\tread MB\twritten/stored (added)\tCPU s/GB (added)\tpeak RSS MiB (added)")
	for _, node := range run.Nodes {
		process := "-\t-\t-\t-"
		if p := node.Process; p != nil {
			process = fmt.Sprintf("%.0f\t%v (%v)\t%v (%v)\t%d (%d)",
				float64(p.DiskReadBytes)/1e6, p.WrittenPerStoredByte, p.AddedWrittenPerStoredByte,
				p.CPUSecondsPerGB, p.AddedCPUSecondsPerGB, p.PeakRSSBytes>>20, p.AddedRSSBytes>>20)
		}
		b.addLine("%d\t%d\t%.0f\t%.0f\t%.0f\t%d/%d\t%d (%d)\t%v\t%d\t%v\t%s",
			node.ID, node.Group, float64(node.ReceivedMoveBytes)/1e6, float64(node.ReceivedRepairBytes)/1e6,
			float64(node.LogGrowthBytes)/1e3, node.NetworkReceivedBytes/1e6, node.NetworkSentBytes/1e6,
			node.PeakCacheBytes>>20, node.AddedCacheBytes>>20, node.CacheHitRate, node.ElectionCount,
			node.PeakDiskRatio, process)
	}
}

// FormatText returns the report as a table.
func (r *TrafficReport) FormatText() string {
	b := newTextBuilder()
	b.addLine("seed %d, %d of %d shards, %v from Unix second %d",
		r.Config.Seed, len(r.ShardIndexes), r.Config.ShardCount, r.Config.Duration, r.Config.StartSecond)
	b.addLine("\nstream\tsuccessful/s\tfailed\tp50 ms\tp99 ms\tp99.9 ms")
	for _, s := range r.Summaries {
		b.addLine("%s\t%.0f\t%d\t%v\t%v\t%v", s.Name, s.SuccessRate, s.FailureCount, s.P50Ms, s.P99Ms, s.P999Ms)
	}
	for _, comparison := range r.Comparisons {
		b.addLine("\nseconds %v\tbaseline p99 ms\tp99 ms\tratio\tfailed", comparison.Interval)
		for _, s := range comparison.Streams {
			b.addLine("%s\t%v\t%v\t%v\t%d", s.Name, s.BaselineP99Ms, s.P99Ms, s.Ratio, s.FailureCount)
		}
		b.addLine("highest ratio in seconds %v: %v (%s)",
			comparison.Interval, comparison.Highest.Ratio, comparison.Highest.Name)
	}
	b.addLine("\ngenerator send delay p99 %v ms; history outcomes %v", r.SendDelayP99Ms, r.History.CountOutcomes())
	b.addStreamErrors(r.Streams)
	switch {
	case r.CheckFailure != "":
		b.addLine("a check failed")
	case len(r.ShardIndexes) < r.Config.ShardCount:
		b.addLine("every answer matches the model; the history is checked when all shards are merged")
	default:
		b.addLine("every answer matches the model, and the history is linearizable")
	}
	return b.finish()
}
