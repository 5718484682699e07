package cli

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/internal/bench/benchmark"
)

func newBenchOverloadCommand() *cobra.Command {
	config := benchmark.OverloadConfig{Size: 50e6}
	var nodeBinary string
	cmd := &cobra.Command{
		Use:   "overload [flags] [-- NODE_FLAGS...]",
		Short: "Measure what an overloaded partition costs its neighbors",
		Long: `Measure what one partition can be served, and offer it a multiple of that from a second process, while
two partitions of the same group get ordinary traffic. Report their p99 ratio and failures, and the
overloaded partition's goodput. Every answer is checked.`,
		Example: `  bulkmover bench overload --profile reference --kind scans
  bulkmover bench overload --profile reference --kind graph --cutover
  bulkmover bench overload --kind import --node-binary ./bulkmover-old`,
	}
	cluster := addBenchClusterFlags(cmd, &config.ClusterConfig, 2)
	flags := cmd.Flags()
	flags.StringVar((*string)(&config.Kind), "kind", "gets", "the overload's requests: "+benchmark.OverloadKindNames)
	flags.Float64Var(&config.Factor, "factor", 5, "the offered load, as a multiple of the capacity")
	flags.Float64Var(&config.Capacity, "capacity", 0, "take this many requests/s as the capacity (default: measured)")
	flags.IntVar(&config.ClientCount, "clients", 4, "the clients that share the overload's requests")
	flags.BoolVar(&config.HasCutover, "cutover", false,
		"move the overloaded partition into the neighbors' group, and measure from its cutover")
	flags.Var(newSizeValue(&config.Size), "size", "the logical size of the overloaded partition, and of the neighbors")
	flags.Float64Var(&config.NeighborRates.Reads, "reads", 5000, "the neighbors' reads/s")
	flags.Float64Var(&config.NeighborRates.Writes, "writes", 750, "the neighbors' writes/s")
	flags.DurationVar(&config.Baseline, "baseline", 5*time.Second, "the neighbors' traffic before the overload")
	flags.DurationVar(&config.Duration, "duration", 8*time.Second, "the length of the measured overload")
	flags.StringVar(&nodeBinary, "node-binary", "", "run a local cluster's nodes, and an import, from `FILE`")
	_ = errors.Join(flags.MarkHidden("keep-data"), flags.MarkHidden("settle-timeout")) // They exist.
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if err := cluster.completeConfig(cmd, arguments); err != nil {
			return err
		}
		config.SenderCommand = []string{config.Binary, "bench", "send-overload"}
		config.Binary = cmp.Or(nodeBinary, config.Binary)
		if err := config.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		report, err := benchmark.RunOverload(cmd.Context(), config)
		if report == nil {
			return explainInterruption(cmd, err)
		}
		return errors.Join(explainInterruption(cmd, err), printBenchReport(cmd, report, cluster.json))
	}
	return cmd
}

func newBenchSendOverloadCommand() *cobra.Command {
	return &cobra.Command{
		Use: "send-overload", Short: "The second process of bench overload", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return benchmark.ServeOverload(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}

func listNeighborCommand(binary string) []string { return []string{binary, "bench", "send-neighbors"} }

func newBenchSendNeighborsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "send-neighbors", Short: "The second process of a benchmark with a busy source", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return benchmark.ServeNeighbors(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
