package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/internal/bench/balance"
	"github.com/porchester-graph/bulkmover/internal/server/balancer"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

func newBenchBalanceCommand() *cobra.Command {
	config := balance.Config{GroupBytes: 200e6}
	cmd := &cobra.Command{
		Use:   "balance [flags] [-- NODE_FLAGS...]",
		Short: "Measure the balancer on a local cluster",
		Long: `Start a local cluster with even load, enable the balancer, run one scenario without another command, and check every answer.

  hot      Group 1 gets four times the mean load.
  grow     A quarter as many groups join, and the control leader is killed after the first move has started.
  jump     A hot spot moves to another partition twice in each window.
  hot-key  One key gets three times a group's load.
  append   Writes of rising keys get that load.`,
		Example: "  bulkmover bench balance --scenario hot\n  bulkmover bench balance --scenario grow --groups 20",
		Args:    acceptNodeArguments,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Scenario, "scenario", balance.Hot, "hot, grow, jump, hot-key or append")
	flags.IntVar(&config.GroupCount, "groups", 8, "the initial number of data groups")
	flags.IntVar(&config.PartitionCount, "partitions", 12, "the partitions of each group")
	flags.Var(newSizeValue(&config.GroupBytes), "size", "the logical size of each group")
	flags.Float64Var(&config.GroupRate, "rate", 500, "the requests/s of each group, of which a tenth are writes")
	flags.BoolVar(&config.PermitsSplits, "splits", false, "give every partition an atomic prefix; in the scenario hot, only one then gets hot")
	flags.DurationVar(&config.Window, "window", 30*time.Second, "the balancer's window")
	flags.Uint32Var(&config.MaxMoveCount, "max-moves", balancer.DefaultMaxMoveCount, "the balancer's limit on open moves")
	flags.DurationVar(&config.Baseline, "baseline", 20*time.Second, "the measured traffic before the scenario")
	flags.DurationVar(&config.Duration, "duration", 5*time.Minute, "the length of the scenario; hot and grow end once the cluster is balanced")
	flags.StringVar(&config.Cluster.Profile, "profile", "native", "the limits of the nodes: "+faultinject.ProfileNames)
	flags.StringVar(&config.Cluster.Directory, "dir", "", "create the cluster's directory in `DIR` (default: the temporary directory)")
	flags.Uint64Var(&config.Seed, "seed", 0, "the seed of the data and the traffic (default: random)")
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, arguments []string) (err error) {
		if err := config.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		if !flags.Changed("seed") {
			config.Seed = drawBenchSeed()
		}
		if config.Cluster.Binary, err = os.Executable(); err != nil {
			return err
		}
		in, startTime := newInvocation(cmd, arguments), time.Now()
		config.Cluster.NodeArguments = arguments
		config.OnStep = func(line string) { fmt.Fprintf(in.stderr, "[%6.1fs] %s\n", time.Since(startTime).Seconds(), line) }
		report, err := balance.Run(in.ctx, config)
		if report == nil {
			return explainInterruption(cmd, err)
		}
		return errors.Join(explainInterruption(cmd, err), printBenchReport(cmd, report, in.json))
	}
	return cmd
}
