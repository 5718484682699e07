package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/history"
	"github.com/porchester-graph/bulkmover/internal/workload"
)

// TrafficConfig describes traffic without a move. Sizes and rates are totals over all shards.
type TrafficConfig struct {
	ClusterConfig
	Seed  uint64         `json:"seed"`
	Shape workload.Shape `json:"shape"`
	// Size is the logical size of the data that is loaded into each partition.
	Size uint64 `json:"size_bytes"`
	// Partitions names existing partitions, which keep the data afterwards. If it is empty, each group
	// gets PartitionsPerGroup new ones.
	Partitions         []string `json:"partitions,omitempty"`
	PartitionsPerGroup int      `json:"partitions_per_group"`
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
	StartSecond int64     `json:"start_unix_second"`
	Progress    io.Writer `json:"-"`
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
	// Streams hold only the measured seconds.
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
		c.validate(1), c.Shape.Validate(), c.Rates.validate(),
		validateSeconds("warm-up", c.Warmup, 0), validateSeconds("duration", c.Duration, time.Second),
	}
	if c.Size == 0 || c.PartitionsPerGroup < 1 || c.ConnectionCount < 1 {
		errs = append(errs, fmt.Errorf("size %d, partitions per group %d and connection count %d must all be positive", c.Size, c.PartitionsPerGroup, c.ConnectionCount))
	}
	if !(c.Skew >= 0 && c.Skew <= 10) {
		errs = append(errs, fmt.Errorf("skew is %v; it must be 0 to 10", c.Skew))
	}
	if c.ShardIndex < 0 || c.ShardIndex >= c.ShardCount {
		errs = append(errs, fmt.Errorf("shard index is %d; it must be at least 0 and below the shard count, %d", c.ShardIndex, c.ShardCount))
	}
	if c.isLocal() && (c.ShardCount > 1 || len(c.Partitions) > 0) {
		errs = append(errs, errors.New("shards and existing partitions need endpoints"))
	}
	return errors.Join(errs...)
}

func (c *TrafficConfig) getShardSeed() uint64 {
	return workload.DeriveSeed(c.Seed, uint64(c.ShardIndex))
}

// definePartitions returns the partitions in descending order of their traffic.
func (c *TrafficConfig) definePartitions() ([]partition, error) {
	var partitions []partition
	var errs []error
	define := func(name string, group uint64) {
		seed := workload.DeriveSeed(c.getShardSeed(), uint64(len(partitions)))
		p, err := newPartition(name, group, c.Shape, seed, c.Size/uint64(c.ShardCount))
		partitions, errs = append(partitions, p), append(errs, err)
	}
	for _, name := range c.Partitions {
		define(name, 0)
	}
	for i := 0; i < c.PartitionsPerGroup && len(c.Partitions) == 0; i++ {
		for _, group := range c.GroupIDs {
			define(fmt.Sprintf("traffic-%d-group-%d-%d", c.Seed, group, i+1), group)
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
	e, err := openEnvironment(ctx, config.ClusterConfig, profileNative, config.Progress)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, e.close()) }()
	if err := e.loadPartitions(ctx, partitions); err != nil {
		return nil, err
	}
	if config.Profile != profileNative {
		if err := e.applyProfile(ctx); err != nil {
			return nil, err
		}
	}
	if report, err = measureTraffic(ctx, e, config, partitions); err != nil {
		return nil, err
	}
	if err := e.verifyPartitions(ctx, partitions, config.ShardCount == 1 && len(config.Partitions) == 0); err != nil {
		report.CheckFailure = err.Error()
	}
	return report, report.finish(0)
}

func measureTraffic(ctx context.Context, e *environment, config TrafficConfig, partitions []partition) (*TrafficReport, error) {
	start := getNextSecond().Add(config.Warmup)
	if config.StartSecond != 0 {
		if start.Unix() > config.StartSecond {
			return nil, fmt.Errorf("the load and warm-up end at Unix second %d, after the start at %d", start.Unix(), config.StartSecond)
		}
		start = time.Unix(config.StartSecond, 0)
		if err := sleepUntil(ctx, start.Add(-config.Warmup-time.Second)); err != nil {
			return nil, err
		}
	}
	e.printf("running traffic for %v, after a warm-up of %v", config.Duration, config.Warmup)
	traffic := newGenerator(ctx, e, ^config.getShardSeed())
	err := startSkewedTraffic(traffic, config, partitions)
	if err == nil {
		err = sleepUntil(ctx, start.Add(config.Duration))
	}
	if err := errors.Join(err, traffic.stop()); err != nil {
		return nil, err
	}
	for _, stream := range traffic.results {
		maps.DeleteFunc(stream.Latencies, func(second int64, _ *workload.Histogram) bool {
			return second < start.Unix() || second >= start.Add(config.Duration).Unix()
		})
	}
	return &TrafficReport{
		Version: reportVersion, Config: config, ShardIndexes: []int{config.ShardIndex}, Streams: traffic.results, History: &traffic.history,
	}, nil
}

func startSkewedTraffic(traffic *generator, config TrafficConfig, partitions []partition) error {
	store, err := traffic.newClient(client.WithConnections(config.ConnectionCount))
	if err != nil {
		return err
	}
	getWeight := func(index int) float64 { return math.Pow(float64(index+1), -config.Skew) }
	var totalWeight float64
	for index := range partitions {
		totalWeight += getWeight(index)
	}
	for index, p := range partitions {
		name := formatGroupStream(p.initialGroup)
		if p.initialGroup == 0 {
			name = "partition-" + p.Partition
		}
		share := getWeight(index) / totalWeight / float64(config.ShardCount)
		traffic.addReadsAndWrites(name, workload.Stream{Store: store, Model: p.Model}, config.Rates.scale(share))
	}
	return traffic.addHistory(partitions[0].Partition, fmt.Sprintf("%d/", config.Seed))
}

// MergeTraffic combines the reports of all shards of one run, and checks their joint history.
// clockSkew bounds the difference between their clocks. If a check fails, it returns the report with
// the error.
func MergeTraffic(reports []*TrafficReport, clockSkew time.Duration) (*TrafficReport, error) {
	if len(reports) == 0 {
		return nil, errors.New("there is no report to merge")
	}
	config := reports[0].Config
	merged := &TrafficReport{Version: reportVersion, Config: config, Streams: map[string]*workload.StreamResult{}}
	var histories []*history.History
	for i, report := range reports {
		if report.Version != reportVersion || report.History == nil || slices.Contains(slices.Collect(maps.Values(report.Streams)), nil) {
			return nil, fmt.Errorf("input %d is not a traffic report of version %d", i+1, reportVersion)
		}
		if c := report.Config; c.Seed != config.Seed || c.Duration != config.Duration || c.ShardCount != config.ShardCount {
			return nil, fmt.Errorf("input %d has seed %d, duration %v and shard count %d; input 1 has %d, %v and %d",
				i+1, c.Seed, c.Duration, c.ShardCount, config.Seed, config.Duration, config.ShardCount)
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
	if len(merged.ShardIndexes) != config.ShardCount || len(slices.Compact(slices.Clone(merged.ShardIndexes))) != config.ShardCount {
		return nil, fmt.Errorf("the inputs hold shards %v; expected each of %d shards once", merged.ShardIndexes, config.ShardCount)
	}
	var err error
	if merged.History, err = history.Merge(histories...); err != nil {
		return nil, err
	}
	return merged, merged.finish(clockSkew)
}

// finish computes the summaries, checks the history if it is complete, and returns any check failure.
func (r *TrafficReport) finish(clockSkew time.Duration) error {
	totals := map[string]*workload.Histogram{}
	for name, stream := range r.Streams {
		for _, totalName := range []string{name, "all/" + name[strings.LastIndex(name, "/")+1:]} {
			if totals[totalName] == nil {
				totals[totalName] = &workload.Histogram{}
			}
			for _, histogram := range stream.Latencies {
				totals[totalName].Merge(histogram)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		total := totals[name]
		r.Summaries = append(r.Summaries, TrafficSummary{
			Name: name, SuccessRate: float64(total.GetCount()-total.FailureCount) / r.Config.Duration.Seconds(), FailureCount: total.FailureCount,
			P50Ms: Number(total.GetQuantile(0.5)), P99Ms: Number(total.GetQuantile(0.99)), P999Ms: Number(total.GetQuantile(0.999)),
		})
	}
	r.SendDelayP99Ms = computeSendDelayP99(r.Streams)
	if len(r.ShardIndexes) == r.Config.ShardCount {
		if err := r.History.Check(historyCheckTimeout, clockSkew); err != nil {
			r.CheckFailure = strings.TrimSpace(r.CheckFailure + "\n" + err.Error())
		}
	}
	if r.CheckFailure != "" {
		return errors.New(r.CheckFailure)
	}
	return nil
}
