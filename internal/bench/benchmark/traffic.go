package benchmark

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

// TrafficConfig describes traffic without a move. Sizes and rates are totals over all shards.
type TrafficConfig struct {
	ClusterConfig
	Shape workload.Shape `json:"shape"`
	// Size is the logical size of the data that is loaded into each partition.
	Size               uint64 `json:"size_bytes"`
	PartitionsPerGroup int    `json:"partitions_per_group"`
	// Rates are divided among the partitions: the share of the Nth is proportional to N^-Skew.
	Rates Rates   `json:"rates"`
	Skew  float64 `json:"skew"`
	// ConnectionCount is the number of connections to each node.
	ConnectionCount int           `json:"connection_count"`
	Warmup          time.Duration `json:"warmup_ns"`
	Duration        time.Duration `json:"duration_ns"`
	// Shards share a seed and partitions. Each loads, reads and writes its own keys, and all record a
	// history of the same contended keys. They keep their partitions.
	ShardIndex int `json:"-"`
	ShardCount int `json:"shard_count"`
	// StartSecond, unless it is 0, is the Unix second at which the measurement starts.
	StartSecond int64 `json:"start_unix_second"`
}

// TrafficReport is the result of one shard, or of several merged ones.
type TrafficReport struct {
	Version      int              `json:"version"`
	Config       TrafficConfig    `json:"config"`
	ShardIndexes []int            `json:"shard_indexes"`
	CheckFailure string           `json:"check_failure,omitempty"`
	Summaries    []TrafficSummary `json:"summaries"`
	// SendDelayP99Ms is the generator's own share of the latencies.
	SendDelayP99Ms Number `json:"send_delay_p99_ms"`
	// Comparisons are set by a merge with intervals.
	Comparisons []IntervalComparison `json:"comparisons,omitempty"`
	// Streams include the warm-up.
	Streams map[string]*workload.StreamResult `json:"streams"`
	History *history.History                  `json:"history"`
}

// TrafficSummary describes the reads or the writes of one group or partition, or of all.
type TrafficSummary struct {
	Name         string  `json:"name"`
	SuccessRate  float64 `json:"successes_per_second"`
	FailureCount uint64  `json:"failure_count"`
	P50Ms        Number  `json:"p50_ms"`
	P99Ms        Number  `json:"p99_ms"`
	P999Ms       Number  `json:"p999_ms"`
}

// Validate returns an error that names each invalid setting.
func (c *TrafficConfig) Validate() error {
	errs := []error{
		c.validate(1), c.Shape.Validate(), c.Rates.validate(), validateSkew(c.Skew),
		validateSeconds("warm-up", c.Warmup, 0), validateSeconds("duration", c.Duration, time.Second),
	}
	if c.Size == 0 || c.PartitionsPerGroup < 1 || c.ConnectionCount < 1 {
		errs = append(errs, fmt.Errorf("size %d, partitions per group %d and connection count %d must all be positive",
			c.Size, c.PartitionsPerGroup, c.ConnectionCount))
	}
	if c.ShardIndex < 0 || c.ShardIndex >= c.ShardCount {
		errs = append(errs, fmt.Errorf("shard index is %d; it must be at least 0 and below the shard count, %d",
			c.ShardIndex, c.ShardCount))
	}
	if c.ShardCount > 1 && (c.isLocal() || c.StartSecond == 0) {
		errs = append(errs,
			fmt.Errorf("shard count is %d; several shards need endpoints and a start time", c.ShardCount))
	}
	return errors.Join(errs...)
}

func (c *TrafficConfig) getEndSecond() int64 { return c.StartSecond + int64(c.Duration/time.Second) }

func (c *TrafficConfig) getShardSeed() uint64 {
	return workload.DeriveSeed(c.Seed, uint64(c.ShardIndex))
}

// definePartitions returns the partitions in descending order of their traffic.
func (c *TrafficConfig) definePartitions() ([]partition, error) {
	var partitions []partition
	var errs []error
	for i := range c.PartitionsPerGroup {
		for _, group := range c.GroupIDs {
			name := fmt.Sprintf("traffic-%d-group-%d-%d", c.Seed, group, i+1)
			seed := workload.DeriveSeed(c.getShardSeed(), uint64(len(partitions)))
			p, err := newPartition(name, group, c.Shape, seed, c.Size/uint64(c.ShardCount))
			partitions, errs = append(partitions, p), append(errs, err)
		}
	}
	return partitions, errors.Join(errs...)
}

// RunTraffic loads the data, runs one shard's traffic and checks its answers. If a check fails, it
// returns the report with the error.
func RunTraffic(ctx context.Context, config TrafficConfig) (report *TrafficReport, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	partitions, err := config.definePartitions()
	if err != nil {
		return nil, err
	}
	config.KeepData = config.KeepData || config.ShardCount > 1
	e, err := openEnvironment(ctx, config.ClusterConfig, profileNative)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, e.close()) }()
	if err := e.loadPartitions(ctx, partitions); err != nil {
		return nil, err
	}
	if config.Profile != profileNative && config.isLocal() {
		if err := e.waitUntilSettled(ctx); err != nil {
			return nil, err
		}
		if err := e.applyProfile(ctx); err != nil {
			return nil, err
		}
	}
	if report, err = measureTraffic(ctx, e, config, partitions); err != nil {
		return nil, err
	}
	if err := e.verifyPartitions(ctx, partitions, config.ShardCount == 1); err != nil {
		report.CheckFailure = err.Error()
	}
	return report, report.finish(0)
}

func measureTraffic(
	ctx context.Context, e *environment, config TrafficConfig, partitions []partition,
) (*TrafficReport, error) {
	traffic := newGenerator(ctx, e, ^config.getShardSeed(), minBallastBytes)
	defer func() { _ = traffic.stop() }()
	start := getNextSecond().Add(config.Warmup)
	if config.StartSecond != 0 {
		if start.Unix() > config.StartSecond {
			return nil, fmt.Errorf("the load and warm-up end at Unix second %d, after the start at %d",
				start.Unix(), config.StartSecond)
		}
		start = time.Unix(config.StartSecond, 0)
		if err := sleepUntil(ctx, start.Add(-config.Warmup-time.Second)); err != nil {
			return nil, err
		}
	}
	e.printf("Running traffic for %v, after a warm-up of %v", config.Duration, config.Warmup)
	err := startSkewedTraffic(traffic, config, partitions, start)
	if err == nil {
		err = sleepUntil(ctx, start.Add(config.Duration))
	}
	if err := errors.Join(err, traffic.stop()); err != nil {
		return nil, err
	}
	config.StartSecond = start.Unix()
	return &TrafficReport{
		Version: reportVersion, Config: config, ShardIndexes: []int{config.ShardIndex}, Streams: traffic.results,
		History: &traffic.history,
	}, nil
}

func startSkewedTraffic(traffic *generator, config TrafficConfig, partitions []partition, start time.Time) error {
	store, storeError := traffic.newClient(client.WithConnections(config.ConnectionCount))
	historyStore, historyError := traffic.newClient(client.WithoutRetries(), client.WithConnections(1))
	if err := errors.Join(storeError, historyError); err != nil {
		return err
	}
	getRateFactor := newWarmupRamp(config.Warmup)
	for index, share := range computeShares(len(partitions), config.Skew) {
		p := partitions[index]
		template := workload.Stream{Store: store, Model: p.Model, GetRateFactor: getRateFactor}
		traffic.addReadsAndWrites(formatGroupStream(p.initialGroup), template,
			config.Rates.scale(share/float64(config.ShardCount)))
	}
	traffic.addHistory(historyStore, partitions[0].Partition, start)
	return nil
}

// iterateTimelines yields the totals all/read and all/write, and then the streams in order of group.
func (r *TrafficReport) iterateTimelines() iter.Seq2[string, workload.Timeline] {
	names := []string{"all/" + operationRead, "all/" + operationWrite}
	timelines := map[string]workload.Timeline{names[0]: {}, names[1]: {}}
	for _, group := range r.Config.GroupIDs {
		for _, operation := range []string{operationRead, operationWrite} {
			name := formatGroupStream(group) + "/" + operation
			if stream := r.Streams[name]; stream != nil {
				timelines["all/"+operation].Merge(stream.Latencies)
				if len(r.Config.GroupIDs) > 1 {
					names, timelines[name] = append(names, name), stream.Latencies
				}
			}
		}
	}
	return func(yield func(string, workload.Timeline) bool) {
		for _, name := range names {
			if !yield(name, timelines[name]) {
				return
			}
		}
	}
}

// finish computes the summaries, checks the history if it is complete, and returns any check failure.
func (r *TrafficReport) finish(clockSkew time.Duration) error {
	for name, timeline := range r.iterateTimelines() {
		total := timeline.SumRange(r.Config.StartSecond, r.Config.getEndSecond())
		r.Summaries = append(r.Summaries, TrafficSummary{
			Name: name, SuccessRate: float64(total.GetCount()-total.FailureCount) / r.Config.Duration.Seconds(),
			FailureCount: total.FailureCount,
			P50Ms:        Number(total.GetQuantile(0.5)), P99Ms: Number(total.GetQuantile(0.99)),
			P999Ms: Number(total.GetQuantile(0.999)),
		})
	}
	r.SendDelayP99Ms = computeSendDelayP99(r.Streams)
	if len(r.ShardIndexes) == r.Config.ShardCount {
		if err := r.History.Check(historyCheckTimeout, clockSkew); err != nil {
			if r.Config.ShardCount > 1 && errors.Is(err, history.ErrNotLinearizable) {
				err = fmt.Errorf("%w; the check assumes that the shards' clocks differed by at most %v (--clock-skew)",
					err, clockSkew)
			}
			r.CheckFailure = strings.TrimSpace(r.CheckFailure + "\n" + err.Error())
		}
	}
	if r.CheckFailure != "" {
		return errors.New(r.CheckFailure)
	}
	return nil
}
