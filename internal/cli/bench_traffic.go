package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/internal/base/strictjson"
	"github.com/porchester-graph/bulkmover/internal/bench/benchmark"
)

func newBenchTrafficCommand() *cobra.Command {
	config := benchmark.TrafficConfig{Size: 100e6}
	var outputPath string
	cmd := &cobra.Command{
		Use:     "traffic [flags] [-- NODE_FLAGS...]",
		Aliases: []string{"store"},
		Short:   "Measure reads and writes at a fixed rate, from one machine or several",
		Long: `Load partitions, send open-loop reads and writes, and check every answer.

To send from several machines, give every process the same flags, with --seed, --shard-count and
--start-at, and its own --shard-index and --output. Sizes and rates are totals over the shards. Each
shard writes its own keys, and keeps the partitions. 'bench merge' combines the reports.`,
		Example: `  bulkmover bench traffic --reads 100000 --writes 20000
  bulkmover bench traffic --endpoints db1.example.com:7001 --groups 80 --partitions-per-group 1 --skew 0.5 \
    --reads 400000 --writes 60000 --duration 5m --seed 7 --start-at 1800000000 \
    --shard-count 16 --shard-index 0 --output shard-0.json`,
	}
	cluster := addBenchClusterFlags(cmd, &config.ClusterConfig, 1)
	flags := cmd.Flags()
	flags.StringVar(&outputPath, "output", "", "write the report, with its histograms and history, to `FILE`")
	flags.StringVar((*string)(&config.Shape), "shape", "small",
		"the records: small (200 B), blobs, edges, graph, mixed, large (16 KiB) or huge (128 KiB)")
	flags.Var(newSizeValue(&config.Size), "size", "the logical size of each partition")
	flags.IntVar(&config.PartitionsPerGroup, "partitions-per-group", 2, "the number of partitions in each group")
	flags.Float64Var(&config.Rates.Reads, "reads", 100_000, "the total reads/s")
	flags.Float64Var(&config.Rates.Writes, "writes", 20_000, "the total writes/s")
	flags.Float64Var(&config.Skew, "skew", 0, "make the Nth partition's share of the traffic proportional to N^-`S`")
	flags.IntVar(&config.ConnectionCount, "connections", 4, "the number of connections to each node")
	flags.DurationVar(&config.Warmup, "warmup", 5*time.Second, "the traffic before the measurement")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "the length of the measurement")
	flags.IntVar(&config.ShardCount, "shard-count", 1, "the number of processes that send the traffic")
	flags.IntVar(&config.ShardIndex, "shard-index", 0, "the index of this process, from 0")
	flags.Int64Var(&config.StartSecond, "start-at", 0,
		"start the measurement at this Unix `SECOND` (default: after the load and the warm-up)")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if err := cluster.completeConfig(cmd, arguments); err != nil {
			return err
		}
		if err := config.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		if config.ShardCount > 1 && (!flags.Changed("seed") || outputPath == "") {
			return newUsageError("--shard-count is %d; several shards need --seed and --output", config.ShardCount)
		}
		if err := os.MkdirAll(filepath.Dir(outputPath), 0o777); err != nil {
			return err
		}
		report, err := benchmark.RunTraffic(cmd.Context(), config)
		if report != nil {
			err = errors.Join(err, printBenchReport(cmd, report, cluster.json))
			if outputPath != "" {
				err = errors.Join(err, writeBenchReport(outputPath, report))
			}
		}
		return explainInterruption(cmd, err)
	}
	return cmd
}

func newBenchMergeCommand() *cobra.Command {
	var options benchmark.MergeOptions
	var intervalTexts []string
	var isJSON bool
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine and check the reports of 'bench traffic' shards",
		Long: `Combine the reports of all shards of one 'bench traffic' run, and check that their joint history is
linearizable. Each --interval after the first is compared with the first, for every group.

An interval's bounds are seconds from the start of the measurement, or Unix seconds.`,
		Example: "  bulkmover bench merge shard-*.json --interval 0-60 --interval 60-180",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			for _, text := range intervalTexts {
				interval, err := benchmark.ParseInterval(text)
				if err != nil {
					return newUsageError("%w", err)
				}
				options.Intervals = append(options.Intervals, interval)
			}
			reports := make([]*benchmark.TrafficReport, len(paths))
			for index, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				reports[index] = &benchmark.TrafficReport{}
				if err := strictjson.Unmarshal(content, reports[index]); err != nil {
					return fmt.Errorf("decode %s: %w", path, err)
				}
			}
			merged, err := benchmark.MergeTraffic(reports, options)
			if merged == nil {
				return err
			}
			return errors.Join(err, printBenchReport(cmd, merged, isJSON))
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&intervalTexts, "interval", nil,
		"report the p99 of the seconds `START-END`; the first interval is the baseline")
	flags.DurationVar(&options.ClockSkew, "clock-skew", 5*time.Millisecond,
		"the largest difference between the machines' clocks")
	flags.BoolVar(&isJSON, "json", false, "print the merged report as JSON")
	return cmd
}
