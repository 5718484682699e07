package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/internal/testing/faulttest"
)

// maxConcurrentFaults is the number of nodes, each of which takes one fault at a time.
const maxConcurrentFaults = 12

func newFaultTestCommand() *cobra.Command {
	var config faulttest.Config
	cmd := &cobra.Command{
		Use:   "fault-test [flags] [-- NODE_FLAGS...]",
		Short: "Move, split and merge partitions under load and random faults in a temporary cluster, and check every answer",
		Long: `Start 12 nodes on free loopback ports, and split, merge and move partitions between three groups while clients read
and write them. Meanwhile nodes are killed, paused, cut off and replaced, and their disks are slowed, filled,
wiped, rolled back and corrupted. Nodes and whole groups also start as after a reboot, on earlier copies
of their directories, and without their volumes. The control group is lost and rebuilt. The run ends once
the moves have completed and every kind of fault has fired, or at the first violation.

After a failure the directory keeps events.log, history.json, and each node's log, goroutines and data.`,
		Example: `  bulkmover fault-test --moves 200 --seed 7
  bulkmover fault-test --concurrent-faults 9 -- --election-timeout 150ms --fixed-bulk-rate 200MB/s`,
		Args: acceptNodeArguments,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			switch {
			case config.MoveCount < 1:
				return newUsageError("--moves is %d; it must be at least 1", config.MoveCount)
			case config.RangeOperationCount < 0:
				return newUsageError("--range-operations is %d; it must not be negative", config.RangeOperationCount)
			case config.ConcurrentFaults < 1 || config.ConcurrentFaults > maxConcurrentFaults:
				return newUsageError("--concurrent-faults is %d; it must be 1 to %d",
					config.ConcurrentFaults, maxConcurrentFaults)
			}
			config.NodeArguments = arguments
			return runFaultTest(cmd, config)
		},
	}
	cmd.Flags().Uint64Var(&config.Seed, "seed", 0, "the seed of the load and the faults (default: random)")
	cmd.Flags().IntVar(&config.MoveCount, "moves", 50, "the number of moves that must complete")
	cmd.Flags().IntVar(&config.RangeOperationCount, "range-operations", 0,
		"instead, split, move and merge one partition of 150 MB this often under kills, pauses and power losses, and check its disk use")
	cmd.Flags().IntVar(&config.ConcurrentFaults, "concurrent-faults", 5, "the most faults at a time")
	cmd.Flags().StringVar(&config.Directory, "dir", "",
		"an empty directory, which is kept (default: a temporary one, kept only after a failure)")
	addJSONFlag(cmd)
	return cmd
}

func runFaultTest(cmd *cobra.Command, config faulttest.Config) (err error) {
	config.Seed, config.Events = cmp.Or(config.Seed, drawBenchSeed()), cmd.ErrOrStderr()
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	if config.Directory == "" {
		if config.Directory, err = os.MkdirTemp("", "bulkmover-fault-test-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || cmd.Context().Err() != nil {
				err = errors.Join(err, os.RemoveAll(config.Directory))
			}
		}()
	}
	report, err := faulttest.Run(cmd.Context(), config)
	if err != nil {
		return explainInterruption(cmd, fmt.Errorf("seed %d, directory %s: %w", config.Seed, config.Directory, err))
	}
	return newInvocation(cmd, nil).printResult(report, func(table *textTable) {
		for _, section := range slices.Sorted(maps.Keys(report.Counts)) {
			for _, name := range slices.Sorted(maps.Keys(report.Counts[section])) {
				table.addRow(section, name, report.Counts[section][name])
			}
		}
		table.addLine("No violation in %.0f s with seed %d.", report.Seconds, report.Seed)
	})
}
