package benchmark

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

const (
	// A partition is relieved from the first of reliefWindowSeconds in each of which minReliefShare of its requests succeed.
	reliefWindowSeconds = 5
	minReliefShare      = 0.99
)

// ReliefReport is the result of RunRelief. Its periods are the overload before the command, the time until the move is
// acknowledged, and the time after that.
type ReliefReport struct {
	Config      Config  `json:"config"`
	OfferedRate float64 `json:"offered_requests_per_second"`
	// SplitSeconds ends when the split is acknowledged, and MoveSeconds begins there.
	SplitSeconds float64 `json:"split_seconds"`
	MoveSeconds  float64 `json:"move_seconds"`
	MovedBytes   uint64  `json:"moved_bytes"`
	// ReliefSeconds is from the command to the relief; null if there was none.
	ReliefSeconds Number  `json:"relief_seconds"`
	WriteGapMs    float64 `json:"write_gap_ms"`
	// ServedShares has the share of the hot partition's requests that succeeded in each period.
	ServedShares [3]Number        `json:"served_shares"`
	Neighbors    []NeighborRatios `json:"neighbors"`
	// ServedSharesBySecond starts at the command.
	ServedSharesBySecond []Number `json:"served_shares_by_second"`
	// SendDelayP99Ms is the generator's own share of the latencies.
	SendDelayP99Ms Number `json:"send_delay_p99_ms"`
	CheckFailure   string `json:"check_failure,omitempty"`
}

// NeighborRatios compares the p99 of a group's other partitions in each period with that before the overload.
type NeighborRatios struct {
	Stream        string    `json:"stream"`
	BaselineP99Ms Number    `json:"baseline_p99_ms"`
	Ratios        [3]Number `json:"p99_ratios"`
	// P99MsBySecond starts at the command.
	P99MsBySecond []Number `json:"p99_ms_by_second"`
}

// RunRelief offers one graph partition config.SourceLoad times what its group can serve. It then splits the partition by
// load, moves the upper part to the other group, and measures the time until every request is served. If a check fails, it
// returns the report with the error.
func RunRelief(ctx context.Context, config Config) (report *ReliefReport, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	b, err := openBenchmark(ctx, config, Variant{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.close()) }()
	r := &run{benchmark: b, runPlan: runPlan{isLastOnData: true}, result: &RunResult{}}
	if err := r.prepareCluster(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(r.planMoves(ctx), r.declareVertexPrefix(ctx)); err != nil {
		return nil, err
	}
	factor, err := r.selectMovingFactor(ctx)
	if err != nil {
		return nil, err
	}
	rates := r.MovingRates.scale(factor)
	report = &ReliefReport{Config: config, OfferedRate: rates.Reads + rates.Writes}
	traffic := newGenerator(ctx, r.environment, ^r.Seed, minBallastBytes)
	periodStarts, err := r.measureRelief(ctx, traffic, rates, report)
	if err = errors.Join(err, traffic.stop()); err != nil {
		return nil, errors.Join(err, takeViolations(r.listPartitions()))
	}
	report.summarizeStreams(traffic.results, periodStarts)
	// A partition reports the group of its lowest range, which has stayed.
	r.result.Moves[0].DestinationGroup = r.result.Moves[0].SourceGroup
	if err = r.checkAnswers(ctx, traffic); err != nil {
		report.CheckFailure = err.Error()
	}
	return report, err
}

func (r *run) declareVertexPrefix(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	hot := r.moving[0]
	hot.KeepsBatchesInVertex = true
	_, err := r.client.Admin().SetAtomicPrefix(ctx, &bulkmoverpb.SetAtomicPrefixRequest{
		Name: hot.Partition, AtomicPrefix: &bulkmoverpb.AtomicPrefix{Length: workload.VertexPrefixBytes},
	})
	return err
}

// measureRelief returns the Unix seconds at which the baseline and the three periods start, and the last one ends.
func (r *run) measureRelief(
	ctx context.Context, traffic *generator, rates Rates, report *ReliefReport,
) (periodStarts [5]int64, _ error) {
	hotStore, hotError := traffic.newClient()
	historyStore, historyError := traffic.newClient(client.WithoutRetries())
	baselineStart := getNextSecond().Add(r.Warmup)
	// This starts the neighbors, and the probe of the hot partition.
	if err := errors.Join(hotError, historyError, r.startTraffic(traffic, Rates{}, r.Warmup)); err != nil {
		return periodStarts, err
	}
	overloadStart := baselineStart.Add(r.Baseline)
	if err := sleepUntil(ctx, overloadStart); err != nil {
		return periodStarts, err
	}
	r.printf("Offering %.0f requests/s", report.OfferedRate)
	hot, commandStart := r.moving[0], overloadStart.Add(r.Baseline)
	traffic.addReadsAndWrites(formatMovingStream(0), workload.Stream{Store: hotStore, Model: hot.Model, MaxInFlight: multiplex.MaxSentCalls}, rates)
	traffic.addHistory(historyStore, hot.Partition, overloadStart)
	if err := sleepUntil(ctx, commandStart); err != nil {
		return periodStarts, err
	}
	if err := r.splitAndMove(ctx, report); err != nil {
		return periodStarts, err
	}
	afterStart := getNextSecond()
	end := afterStart.Add(r.After)
	r.printf("Sending traffic for another %v", r.After)
	return [5]int64{baselineStart.Unix(), overloadStart.Unix(), commandStart.Unix(), afterStart.Unix(), end.Unix()}, sleepUntil(ctx, end)
}

// splitAndMove does what 'partition split --by load --to G' does.
func (r *run) splitAndMove(ctx context.Context, report *ReliefReport) error {
	result, admin, startedAt := r.result.Moves[0], r.client.Admin(), time.Now()
	adminContext, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	plan, err := admin.PlanSplit(adminContext, &bulkmoverpb.PlanSplitRequest{Name: result.Partition, Metric: bulkmoverpb.PlanSplitRequest_METRIC_LOAD})
	if err == nil {
		_, err = admin.SplitPartition(adminContext, &bulkmoverpb.SplitPartitionRequest{Name: result.Partition, Key: plan.Key})
	}
	if err != nil {
		return fmt.Errorf("split partition %q: %w", result.Partition, err)
	}
	splitAt := time.Now()
	move, err := admin.StartRangeMove(adminContext,
		&bulkmoverpb.StartMoveRequest{Partition: result.Partition, RangeKey: plan.Key, DestinationGroup: result.DestinationGroup})
	if err != nil {
		return fmt.Errorf("start the move of the upper part: %w", err)
	}
	r.printf("Move %d: the upper part, with %.0f%% of the requests, to group %d", move.Id, 100*plan.UpperShare, result.DestinationGroup)
	result.ID = move.Id
	moveContext, cancelMove := context.WithTimeout(ctx, r.MoveTimeout)
	defer cancelMove()
	if err := r.waitUntilAcknowledged(moveContext, result, splitAt, func(progress *bulkmoverpb.MoveProgress) {
		report.MovedBytes = progress.GetTotalBytes()
	}); err != nil {
		r.cancelMove(move.Id)
		return fmt.Errorf("move %d: %w", move.Id, err)
	}
	report.SplitSeconds, report.MoveSeconds = splitAt.Sub(startedAt).Seconds(), time.Since(splitAt).Seconds()
	return nil
}

func (r *ReliefReport) summarizeStreams(streams map[string]*workload.StreamResult, periodStarts [5]int64) {
	hot := workload.Timeline{}
	for _, operation := range []string{operationRead, operationWrite} {
		hot.Merge(streams[formatMovingStream(0)+"/"+operation].Latencies)
		for _, group := range r.Config.GroupIDs {
			name := formatGroupStream(group) + "/" + operation
			if streams[name] == nil {
				continue
			}
			getP99 := func(period int) Number {
				return Number(streams[name].Latencies.SumRange(periodStarts[period], periodStarts[period+1]).GetQuantile(0.99))
			}
			baseline := getP99(0)
			row := NeighborRatios{Stream: name, BaselineP99Ms: baseline, Ratios: [3]Number{getP99(1) / baseline, getP99(2) / baseline, getP99(3) / baseline}}
			for second := periodStarts[2]; second < periodStarts[4]; second++ {
				row.P99MsBySecond = append(row.P99MsBySecond, Number(streams[name].Latencies.SumRange(second, second+1).GetQuantile(0.99)))
			}
			r.Neighbors = append(r.Neighbors, row)
		}
	}
	for period := range r.ServedShares {
		r.ServedShares[period] = computeServedShare(hot, periodStarts[period+1], periodStarts[period+2])
	}
	commandStart, end := periodStarts[2], periodStarts[4]
	for second := commandStart; second < end; second++ {
		r.ServedSharesBySecond = append(r.ServedSharesBySecond, computeServedShare(hot, second, second+1))
	}
	r.ReliefSeconds, r.SendDelayP99Ms = findRelief(hot, commandStart, end), computeSendDelayP99(streams)
	r.WriteGapMs = 1000 * streams[formatMovingStream(0)+"/probe"].GetLongestGap(time.Unix(commandStart, 0), time.Unix(end, 0)).Seconds()
}

func computeServedShare(timeline workload.Timeline, start, end int64) Number {
	total := timeline.SumRange(start, end)
	return 1 - Number(total.FailureCount)/Number(total.GetCount())
}

// findRelief returns the seconds from start to the relief, or NaN if the seconds [start, end) have none.
func findRelief(timeline workload.Timeline, start, end int64) Number {
	servedCount := int64(0)
	for second := start; second < end; second++ {
		if servedCount++; !(computeServedShare(timeline, second, second+1) >= minReliefShare) {
			servedCount = 0
		}
		if servedCount == reliefWindowSeconds {
			return Number(second + 1 - reliefWindowSeconds - start)
		}
	}
	return Number(math.NaN())
}

// FormatText returns the report for a terminal.
func (r *ReliefReport) FormatText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "offered %.0f requests/s, %.2f times the capacity; generator send delay p99 %v ms\n\n", r.OfferedRate, r.Config.SourceLoad, r.SendDelayP99Ms)
	fmt.Fprintln(table, "\tbaseline p99 ms\toverload\tsplit and move\tafter")
	fmt.Fprintf(table, "hot partition, served share\t\t%.3f\t%.3f\t%.3f\n", r.ServedShares[0], r.ServedShares[1], r.ServedShares[2])
	for _, row := range r.Neighbors {
		fmt.Fprintf(table, "%s, p99 ratio\t%v\t%.2f\t%.2f\t%.2f\n", row.Stream, row.BaselineP99Ms, row.Ratios[0], row.Ratios[1], row.Ratios[2])
	}
	fmt.Fprintf(table, "\nsample and split %.2f s; move of %.0f MB %.1f s; longest write gap %.0f ms\n",
		r.SplitSeconds, float64(r.MovedBytes)/1e6, r.MoveSeconds, r.WriteGapMs)
	switch {
	case r.CheckFailure != "":
		fmt.Fprintf(table, "a check failed: %s\n", r.CheckFailure)
	case r.ServedShares[0] >= minReliefShare:
		fmt.Fprintln(table, "the partition was not overloaded before the command; raise --load")
	case math.IsNaN(float64(r.ReliefSeconds)):
		fmt.Fprintln(table, "the partition was not relieved")
	default:
		fmt.Fprintf(table, "time to relief: %.0f s\n", r.ReliefSeconds)
	}
	_ = table.Flush() // A strings.Builder returns no error.
	return text.String()
}
