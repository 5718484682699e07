package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// assumedMoveRate estimates a move's duration in a cluster with no comparable completed move.
	assumedMoveRate = 80_000_000
	// minComparableMoveBytes excludes moves whose duration is mostly fixed costs.
	minComparableMoveBytes = 256 << 20
)

// moveStartFlags are the flags that "move start" and "move reverse" share.
type moveStartFlags struct {
	isDetached bool
	isDryRun   bool
	maxRate    uint64
	cutover    string
	keepSource time.Duration
	requestID  string
}

func (f *moveStartFlags) addFlags(cmd *cobra.Command) *cobra.Command {
	addDetachFlag(cmd, &f.isDetached)
	flags := cmd.Flags()
	flags.BoolVar(&f.isDryRun, "dry-run", false, "check the move and estimate its space and time, but change nothing")
	flags.Var(newSizeValue(&f.maxRate), "max-rate", "limit the move to `RATE`, such as 80MB/s; 0 is no limit")
	flags.StringVar(&f.cutover, "cutover", cutoverAutomatic, "`MODE` auto, or manual to stay caught up until 'move cutover'")
	flags.DurationVar(&f.keepSource, "keep-source", 0, "keep the source's copy this long after the cutover, for 'move reverse'")
	flags.StringVar(&f.requestID, "request-id", "", "a repeated command with this `ID` returns the same move")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("cutover",
		cobra.FixedCompletions([]string{cutoverAutomatic, cutoverManual}, cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

func addDetachFlag(cmd *cobra.Command, isDetached *bool) *cobra.Command {
	cmd.Flags().BoolVar(isDetached, "detach", false, "return at once instead of waiting for the move")
	return cmd
}

func newMoveStartCommand() *cobra.Command {
	var flags moveStartFlags
	var destination uint64
	cmd := newClientCommand(&cobra.Command{
		Use:   "start PARTITION --to G",
		Short: "Move a partition to another group",
		Long: `Move a partition to another group, and show the progress until the move ends, or until it is ready
with --cutover manual. Ctrl-C only detaches. The exit code is 1 if the move aborts.`,
		Example: `  bulkmover move start users --to 2
  bulkmover move start users --to 2 --dry-run
  bulkmover move start users --to 2 --max-rate 80MB/s --cutover manual --keep-source 24h --detach`,
		Args: requireArguments("PARTITION"),
	}, func(in *invocation) error {
		return flags.startMove(in, &bulkmoverpb.StartMoveRequest{Partition: in.arguments[0], DestinationGroup: destination})
	})
	cmd.Flags().Uint64Var(&destination, "to", 0, "the ID of the destination group `G`")
	requireFlags(cmd, "to")
	return flags.addFlags(cmd)
}

func newMoveReverseCommand() *cobra.Command {
	var flags moveStartFlags
	return flags.addFlags(newMoveIDCommand(&cobra.Command{
		Use:     "reverse ID",
		Short:   "Return a moved partition to its source, sending only the changes",
		Long:    "Start a move back to the source of a completed move that was started with --keep-source.\nOnly the changes since its cutover are sent.",
		Example: "  bulkmover move reverse 7",
	}, func(in *invocation, id uint64) error {
		if id == 0 {
			return newUsageError("move ID is 0; move IDs are positive")
		}
		return flags.startMove(in, &bulkmoverpb.StartMoveRequest{ReversesMoveId: id})
	}))
}

func (f *moveStartFlags) startMove(in *invocation, request *bulkmoverpb.StartMoveRequest) error {
	if f.cutover != cutoverAutomatic && f.cutover != cutoverManual {
		return newUsageError("--cutover is %q; it must be %s or %s", f.cutover, cutoverAutomatic, cutoverManual)
	}
	if f.keepSource < 0 {
		return newUsageError("--keep-source is %v; it must not be negative", f.keepSource)
	}
	request.DryRun, request.RequestId = f.isDryRun, f.requestID
	request.Options = &bulkmoverpb.MoveOptions{
		MaxRate: f.maxRate, HoldCutover: f.cutover == cutoverManual, KeepSourceMs: uint64(f.keepSource.Milliseconds()),
	}
	move, err := in.client.Admin().StartMove(in.ctx, request)
	if err != nil {
		return err
	}
	if f.isDryRun {
		return in.printDryRun(move, f.maxRate)
	}
	if !f.isDetached {
		fmt.Fprintf(in.stderr, "Move %d: partition %q from group %d to group %d. Ctrl-C only detaches.\n",
			move.Id, move.Partition, move.SourceGroup, move.DestinationGroup)
	}
	return in.followMove(move, f.isDetached)
}

type dryRunView struct {
	moveView
	DryRun              bool    `json:"dry_run"`
	EstimatedRate       float64 `json:"estimated_rate"`
	EstimatedDurationMs uint64  `json:"estimated_duration_ms"`
}

func (in *invocation) printDryRun(move *bulkmoverpb.Move, maxRate uint64) error {
	history, err := in.client.Admin().ListMoves(in.ctx, &bulkmoverpb.ListMovesRequest{})
	if err != nil {
		return err
	}
	rate, basis := estimateMoveRate(mapSlice(history.Moves, newMoveView), maxRate)
	view := dryRunView{moveView: newMoveView(move), DryRun: true, EstimatedRate: rate}
	view.EstimatedDurationMs = uint64(float64(view.TotalBytes) / rate * 1000)
	estimate := fmt.Sprintf("%s at %s (%s)", formatMilliseconds(view.EstimatedDurationMs), formatByteRate(rate), basis)
	if view.ReversesMoveID != 0 {
		estimate = "at most " + estimate
	}
	return in.printResult(view, func(table *textTable) {
		table.addLine("Dry run: the move passes every check. Nothing was changed.")
		table.addRow("Partition:", view.Partition)
		table.addRow("Groups:", fmt.Sprintf("%d -> %d", view.SourceGroup, view.DestinationGroup))
		table.addRow("Size:", formatByteCount(view.TotalBytes))
		table.addRow("Disk space:", fmt.Sprintf("%s required on each destination replica, %s available",
			formatByteCount(view.RequiredDiskBytes), formatByteCount(view.AvailableDiskBytes)))
		table.addRow("Estimated time:", estimate)
	})
}

// estimateMoveRate returns the rate of the latest comparable move in history, capped at maxRate,
// and a description of where the rate comes from.
func estimateMoveRate(history []moveView, maxRate uint64) (rate float64, basis string) {
	rate, basis = assumedMoveRate, "assumed"
	for _, move := range slices.Backward(history) {
		isFullSpeedCopy := move.MaxRate == 0 && move.ReversesMoveID == 0 && move.state == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED
		if isFullSpeedCopy && move.TotalBytes >= minComparableMoveBytes && move.getDuration() > 0 {
			rate, basis = float64(move.TotalBytes)/move.getDuration().Seconds(), fmt.Sprintf("the average of move %d", move.ID)
			break
		}
	}
	if maxRate > 0 && float64(maxRate) < rate {
		return float64(maxRate), "--max-rate"
	}
	return rate, basis
}
