package cli

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/internal/bench/benchmark"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

func newBenchReliefCommand() *cobra.Command {
	config := benchmark.Config{
		Shape: workload.ShapeGraph, Size: 5e9, OtherSize: 100e6, MoveCount: 1, RunCount: 1, MoveTimeout: 30 * time.Minute,
		Warmup: 5 * time.Second, MovingRates: benchmark.Rates{Reads: 5000, Writes: 750},
	}
	var nodeBinary string
	cmd := &cobra.Command{
		Use:   "relief [flags] [-- NODE_FLAGS...]",
		Short: "Measure how soon a split and a move relieve an overloaded partition",
		Long: `Measure what one group can serve of a graph partition, and offer it a multiple of that. Then split the partition
by load, and move the upper part to a second group. Report the time from that command until 99% of the
requests succeed for 5 s, and the p99 ratios of both groups' other partitions. Every answer is checked.`,
		Example: `  bulkmover bench relief --profile reference
  bulkmover bench relief --profile reference --size 500MB --load 1.3`,
	}
	cluster := addBenchClusterFlags(cmd, &config.ClusterConfig, 2)
	flags := cmd.Flags()
	flags.Float64Var(&config.SourceLoad, "load", 1.5, "the offered load, as a multiple of the capacity")
	flags.Float64Var(&config.SourceCapacity, "capacity", 0, "take this many requests/s as the capacity (default: measured)")
	flags.Var(newSizeValue(&config.Size), "size", "the logical size of the overloaded partition")
	flags.Var(newSizeValue(&config.OtherSize), "other-size", "the logical size of each group's other partitions")
	flags.Float64Var(&config.OtherRates.Reads, "reads", 5000, "the reads/s of each group's other partitions")
	flags.Float64Var(&config.OtherRates.Writes, "writes", 750, "the writes/s of each group's other partitions")
	flags.DurationVar(&config.Baseline, "baseline", 15*time.Second, "the traffic before the overload, and the overload before the split")
	flags.DurationVar(&config.After, "after", time.Minute, "the traffic after the move")
	flags.StringVar(&nodeBinary, "node-binary", "", "run a local cluster's nodes from `FILE`")
	_ = flags.MarkHidden("keep-data") // It exists.
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if err := cluster.completeConfig(cmd, arguments); err != nil {
			return err
		}
		if config.SourceLoad == 0 || config.KeepData {
			return newUsageError("--load must be positive, and --keep-data is not supported, because a split cannot be undone")
		}
		config.NeighborCommand = listNeighborCommand(config.Binary)
		config.Binary = cmp.Or(nodeBinary, config.Binary)
		if err := config.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		report, err := benchmark.RunRelief(cmd.Context(), config)
		if report == nil {
			return explainInterruption(cmd, err)
		}
		return errors.Join(explainInterruption(cmd, err), printBenchReport(cmd, report, cluster.json))
	}
	return cmd
}
