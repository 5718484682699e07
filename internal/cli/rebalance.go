package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// planFlags are the flags of the commands that choose moves.
type planFlags struct {
	metric           rebalance.Metric
	window           time.Duration
	excludedGroupIDs []uint
}

func (f *planFlags) addFlags(cmd *cobra.Command) *cobra.Command {
	addMetricFlag(cmd, &f.metric)
	cmd.Flags().DurationVar(&f.window, "window", 10*time.Second, "how long to measure the load")
	cmd.Flags().UintSliceVar(&f.excludedGroupIDs, "exclude", nil, "move nothing into the groups `G,...`")
	return cmd
}

func (f *planFlags) measureCluster(in *invocation) (*rebalance.Cluster, error) {
	window := f.window
	if window < 0 {
		return nil, newUsageError("--window is %v; it must not be negative", window)
	}
	if f.metric == rebalance.Size {
		window = 0
	} else if window >= bulkmoverpb.LoadInterval {
		fmt.Fprintf(in.stderr, "Measuring the load for %v\n", window)
	}
	cluster, err := rebalance.Measure(in.ctx, in.client.Admin(), f.metric, window)
	if err != nil {
		return nil, fmt.Errorf("measure the load: %w", err)
	}
	for _, id := range f.excludedGroupIDs {
		if err := cluster.ExcludeGroup(uint64(id)); err != nil {
			return nil, fmt.Errorf("--exclude: %w", err)
		}
	}
	return cluster, nil
}

func newRebalanceCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rebalance", Short: "Even out the load of the groups"}
	cmd.AddCommand(newRebalancePlanCommand(), newRebalanceApplyCommand())
	return cmd
}

func newRebalancePlanCommand() *cobra.Command {
	var flags planFlags
	var maxMoveCount uint32
	var outputPath string
	cmd := newClientCommand(&cobra.Command{
		Use:   "plan",
		Short: "Propose moves and show the projected load; change nothing",
		Long: `Measure each partition's load, and propose moves that unload the most loaded groups.
A move that would only relocate a hot spot is never proposed.`,
		Example: "  bulkmover rebalance plan --output plan.json\n  bulkmover rebalance plan --by size --exclude 3",
		Args:    requireArguments(),
	}, func(in *invocation) error {
		cluster, err := flags.measureCluster(in)
		if err != nil {
			return err
		}
		plan := cluster.PlanBalance(int(maxMoveCount))
		if outputPath != "" {
			if err := writePlanFile(outputPath, plan); err != nil {
				return fmt.Errorf("--output: %w", err)
			}
		}
		if err := in.printPlan(plan); err != nil {
			return err
		}
		if outputPath == "" && !in.json && len(plan.Moves) > 0 {
			fmt.Fprintln(in.stderr,
				"\nSave a plan with --output FILE, and run it with 'bulkmover rebalance apply FILE'.")
		}
		return nil
	})
	cmd.Flags().Uint32Var(&maxMoveCount, "max-moves", 16, "propose at most `N` moves")
	cmd.Flags().StringVar(&outputPath, "output", "", "save the plan to `FILE`, for 'rebalance apply'")
	return flags.addFlags(cmd)
}

func writePlanFile(path string, plan *rebalance.Plan) error {
	encoded, err := json.MarshalIndent(plan, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o666)
}

func newRebalanceApplyCommand() *cobra.Command {
	var flags moveOptionFlags
	return flags.addFlags(newClientCommand(&cobra.Command{
		Use:   "apply FILE",
		Short: "Run the moves of a plan",
		Long: `Check every move of the plan in FILE, or on standard input if FILE is -, then start them and wait.
Ctrl-C only detaches. Applying a plan again starts no move twice. The exit code is 1 if a move aborts.`,
		Example: `  bulkmover rebalance apply plan.json --max-rate 80MB/s
  bulkmover rebalance plan --json | bulkmover rebalance apply -`,
		Args: requireArguments("FILE"),
	}, func(in *invocation) error {
		options, err := flags.getOptions()
		if err != nil {
			return err
		}
		plan, err := readInput(in, in.arguments[0], rebalance.ReadPlan)
		if err != nil {
			return fmt.Errorf("read the plan %q: %w", in.arguments[0], err)
		}
		return in.applyPlan(plan, nil, options, flags.isDetached)
	}))
}

func (in *invocation) printPlan(plan *rebalance.Plan) error {
	return in.printResult(plan, func(table *textTable) {
		if len(plan.Moves) == 0 {
			table.addLine("No move is proposed.")
		} else {
			table.addRow("PARTITION", "FROM", "TO", "LOAD", "SIZE")
		}
		for _, move := range plan.Moves {
			label := move.Partition
			if move.Range != "" {
				label = messagepb.GetPartitionName(label) + " " + move.Range
			}
			table.addRow(label, move.SourceGroup, move.DestinationGroup, plan.Metric.FormatValue(move.Load),
				formatByteCount(move.LogicalBytes))
		}
		table.addRow()
		table.addRow("GROUP", "LOAD", "PROJECTED LOAD", "SIZE", "PROJECTED SIZE")
		for _, group := range plan.Groups {
			table.addRow(group.ID, plan.Metric.FormatValue(group.Before.Load),
				plan.Metric.FormatValue(group.After.Load),
				formatByteCount(group.Before.LogicalBytes), formatByteCount(group.After.LogicalBytes))
		}
		if len(plan.Notes) > 0 {
			table.addRow()
		}
		for _, note := range plan.Notes {
			table.addLine("%s", note)
		}
	})
}

// applyPlan starts the moves of plan, follows them as "move start" does, and prints them.
func (in *invocation) applyPlan(plan *rebalance.Plan, planAgain planner, options *bulkmoverpb.MoveOptions, isDetached bool) error {
	moves, err := in.startPlan(plan, planAgain, options)
	if err != nil {
		return err
	}
	var failures []error
	for index := range moves {
		if !isDetached && in.ctx.Err() == nil {
			fmt.Fprintf(in.stderr, "[%d/%d] %s\n", index+1, len(moves), describeMoveStart(moves[index]))
			// A move that is held for a manual cutover keeps its slot, so a queued move could wait for it forever.
			moves[index], err = in.watchMove(moves[index], func(move *bulkmoverpb.Move) bool {
				return isMoveHeld(move) ||
					options.HoldCutover && move.Progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_QUEUED
			})
			if err != nil && in.ctx.Err() == nil {
				return err
			}
		}
		failures = append(failures, getAbortError(moves[index]))
	}
	if in.ctx.Err() != nil {
		fmt.Fprintln(in.stderr, "bulkmover: detached; the moves continue, and 'bulkmover move list' shows them")
	}
	return errors.Join(append(failures, in.printMoves(moves))...)
}

// planner returns a plan for the cluster's present ranges.
type planner func() (*rebalance.Plan, error)

// maxPlanCount bounds the plans of one command whose ranges keep changing.
const maxPlanCount = 10

// startPlan returns the started moves. If a merge or a split has outdated plan, it continues with one of planAgain, unless that is nil.
func (in *invocation) startPlan(plan *rebalance.Plan, planAgain planner, options *bulkmoverpb.MoveOptions) (moves []*bulkmoverpb.Move, err error) {
	isListed := map[uint64]bool{}
	for planCount := 1; ; planCount++ {
		started, err := plan.Start(in.ctx, in.client.Admin(), options)
		for _, move := range started {
			if !isListed[move.Id] {
				moves, isListed[move.Id] = append(moves, move), true
			}
		}
		failure, isStartError := errors.AsType[*rebalance.StartError](err)
		if isStartError && planAgain != nil && planCount < maxPlanCount && failure.IsRangeChanged(in.ctx, in.client.Admin()) {
			fmt.Fprintln(in.stderr, "A merge or a split has changed a range; planning again.")
			if plan, err = planAgain(); err == nil {
				continue
			}
		}
		if err != nil && len(moves) > len(started) {
			err = fmt.Errorf("an earlier plan has started %d moves, which continue; for the rest: %w", len(moves)-len(started), err)
		}
		return moves, err
	}
}
