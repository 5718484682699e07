package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// moveOptionFlags are the flags of every command that starts moves.
type moveOptionFlags struct {
	isDetached bool
	maxRate    uint64
	cutover    string
	keepSource time.Duration
}

func (f *moveOptionFlags) addFlags(cmd *cobra.Command) *cobra.Command {
	addDetachFlag(cmd, &f.isDetached)
	flags := cmd.Flags()
	flags.Var(newSizeValue(&f.maxRate), "max-rate", "limit each move to `RATE`, such as 80MB/s; 0 is no limit")
	flags.StringVar(&f.cutover, "cutover", cutoverAutomatic,
		"`MODE` auto, or manual to stay caught up until 'move cutover'")
	flags.Var((*longDurationValue)(&f.keepSource), "keep-source",
		"keep the source's copy this long after the cutover, such as 7d, for 'move reverse'")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("cutover",
		cobra.FixedCompletions([]string{cutoverAutomatic, cutoverManual}, cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

func (f *moveOptionFlags) getOptions() (*bulkmoverpb.MoveOptions, error) {
	if f.cutover != cutoverAutomatic && f.cutover != cutoverManual {
		return nil, newUsageError("--cutover is %q; it must be %s or %s", f.cutover, cutoverAutomatic, cutoverManual)
	}
	if f.keepSource < 0 {
		return nil, newUsageError("--keep-source is %v; it must not be negative", f.keepSource)
	}
	return &bulkmoverpb.MoveOptions{
		MaxRate: f.maxRate, HoldCutover: f.cutover == cutoverManual, KeepSourceMs: uint64(f.keepSource.Milliseconds()),
	}, nil
}

// moveStartFlags are the flags that "move start" and "move reverse" share.
type moveStartFlags struct {
	moveOptionFlags
	isDryRun  bool
	requestID string
}

func (f *moveStartFlags) addFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&f.isDryRun, "dry-run", false,
		"check the move and estimate its space and time, but change nothing")
	cmd.Flags().StringVar(&f.requestID, "request-id", "", "a repeated command with this `ID` returns the same move")
	return f.moveOptionFlags.addFlags(cmd)
}

func addDetachFlag(cmd *cobra.Command, isDetached *bool) *cobra.Command {
	cmd.Flags().BoolVar(isDetached, "detach", false, "return at once instead of waiting for the move")
	return cmd
}

func newMoveStartCommand() *cobra.Command {
	var flags moveStartFlags
	var destination uint64
	var encoding argumentEncoding
	var rangeKey string
	var cmd *cobra.Command
	cmd = newClientCommand(&cobra.Command{
		Use:   "start PARTITION --to G",
		Short: "Move a partition to another group",
		Long: `Move a partition to another group, and show the progress until the move ends, or until it is ready
with --cutover manual. Ctrl-C only detaches. The exit code is 1 if the move aborts.
Without --range, a split partition gets one move for each range that is in another group.`,
		Example: `  bulkmover move start users --to 2
  bulkmover move start users --to 2 --dry-run
  bulkmover move start users --to 2 --range alice
  bulkmover move start users --to 2 --max-rate 80MB/s --cutover manual --keep-source 24h --detach`,
		Args: requireArguments("PARTITION"),
	}, func(in *invocation) error {
		request := &bulkmoverpb.StartMoveRequest{Partition: in.arguments[0], DestinationGroup: destination}
		if cmd.Flags().Changed("range") {
			key, err := encoding.decodeRangeKey("--range", rangeKey)
			if err != nil {
				return err
			}
			request.RangeKey = append([]byte{}, key...)
		}
		return flags.startMove(in, request)
	})
	cmd.Flags().StringVar(&rangeKey, "range", "", "move only the range that holds `KEY`")
	encoding.addFlag(cmd)
	cmd.Flags().Uint64Var(&destination, "to", 0, "the ID of the destination group `G`")
	requireFlags(cmd, "to")
	return flags.addFlags(cmd)
}

func newMoveReverseCommand() *cobra.Command {
	var flags moveStartFlags
	return flags.addFlags(newMoveIDCommand(&cobra.Command{
		Use:   "reverse ID",
		Short: "Return a moved partition to its source, sending only the changes",
		Long: "Start a move back to the source of a completed move that was started with --keep-source.\nOnly the " +
			"changes since its cutover are sent, unless they have overflowed the change index; --dry-run tells.",
		Example: "  bulkmover move reverse 7",
	}, func(in *invocation, id uint64) error {
		if id == 0 {
			return newUsageError("move ID is 0; move IDs are positive")
		}
		return flags.startMove(in, &bulkmoverpb.StartMoveRequest{ReversesMoveId: id})
	}))
}

func (f *moveStartFlags) startMove(in *invocation, request *bulkmoverpb.StartMoveRequest) (err error) {
	request.DryRun, request.RequestId = f.isDryRun, f.requestID
	if request.Options, err = f.getOptions(); err != nil {
		return err
	}
	// The ranges that an earlier command has moved can have been merged since.
	history, err := in.fetchMoveHistory(request)
	if err != nil {
		return err
	} else if len(history.own) > 0 {
		return f.moveAllRanges(in, request, history)
	}
	start := in.client.Admin().StartMove
	if request.RangeKey != nil {
		start = in.client.Admin().StartRangeMove
	}
	move, err := start(in.ctx, request)
	if bulkmoverpb.GetRefusal(err).GetRangeBounds() != nil {
		return f.moveAllRanges(in, request, history)
	} else if err != nil {
		return in.explainUnsupported(clusterpb.ClusterVersion5, "move start --range", err)
	}
	if move.Id == 0 {
		return in.printDryRun(move)
	}
	if !f.isDetached && !f.isDryRun {
		fmt.Fprintln(in.stderr, describeMoveStart(move))
	}
	// A dry run returns a move only if its --request-id has already started one.
	return in.followMove(move, f.isDetached || f.isDryRun)
}

func describeMoveStart(move *bulkmoverpb.Move) string {
	subject := fmt.Sprintf("partition %q", messagepb.ResolvePartitionName(move.Partition, move.Bounds))
	if move.Bounds != nil {
		subject = fmt.Sprintf("range %s of %s", move.Bounds.Format(), subject)
	}
	return fmt.Sprintf("Move %d: %s from group %d to group %d. Ctrl-C only detaches.",
		move.Id, subject, move.SourceGroup, move.DestinationGroup)
}

type dryRunView struct {
	moveView
	estimate moveEstimate

	DryRun                 bool     `json:"dry_run"`
	EstimatedTransferBytes uint64   `json:"estimated_transfer_bytes"`
	IsFullCopy             bool     `json:"full_copy"`
	EstimatedRate          float64  `json:"estimated_rate"`
	EstimatedDurationMs    uint64   `json:"estimated_duration_ms"` // 0 if the move would not end
	ConcurrentMoveIDs      []uint64 `json:"concurrent_move_ids"`
	WouldQueue             bool     `json:"would_queue"`

	ProjectedDestinationCores float64 `json:"projected_destination_cores"`
	DestinationCoreCount      uint32  `json:"destination_core_count"`
	WouldOverloadDestination  bool    `json:"would_overload_destination"`
}

func (in *invocation) printDryRun(move *bulkmoverpb.Move) error {
	views, err := in.buildDryRunViews(move)
	if err != nil {
		return err
	}
	return in.printResult(views[0], views[0].addRows)
}

func (in *invocation) buildDryRunViews(moves ...*bulkmoverpb.Move) ([]dryRunView, error) {
	history, err := in.client.Admin().ListMoves(in.ctx, &bulkmoverpb.ListMovesRequest{})
	if err != nil {
		return nil, err
	}
	return mapSlice(moves, func(move *bulkmoverpb.Move) dryRunView { return newDryRunView(move, estimateMove(move, history.Moves)) }), nil
}

func newDryRunView(move *bulkmoverpb.Move, estimate moveEstimate) dryRunView {
	return dryRunView{
		moveView: newMoveView(move), estimate: estimate, DryRun: true, EstimatedTransferBytes: move.EstimatedTransferBytes,
		IsFullCopy:    move.IsFullCopy,
		EstimatedRate: estimate.rate, EstimatedDurationMs: estimate.getDurationMs(move.EstimatedTransferBytes),
		ConcurrentMoveIDs: append([]uint64{}, move.ConcurrentMoveIds...), WouldQueue: move.WouldQueue,
		ProjectedDestinationCores: move.ProjectedDestinationCores, DestinationCoreCount: move.DestinationCoreCount,
		WouldOverloadDestination: bulkmoverpb.ExceedsCPUCapacity(move.ProjectedDestinationCores,
			move.DestinationCoreCount),
	}
}

func (v dryRunView) addRows(table *textTable) {
	if v.WouldOverloadDestination {
		table.addLine(
			"Dry run: the move can start, but group %d may lack the CPU capacity for the partition's traffic. "+
				"Nothing was changed.", v.DestinationGroup)
	} else {
		table.addLine("Dry run: the move passes every check. Nothing was changed.")
	}
	table.addRow("Partition:", v.label)
	table.addRow("Groups:", fmt.Sprintf("%d -> %d", v.SourceGroup, v.DestinationGroup))
	table.addRow("Size:", formatByteCount(v.TotalBytes))
	if v.ReversesMoveID != 0 {
		table.addRow("To send:", v.describeTransfer())
	}
	table.addRow("Disk space:", fmt.Sprintf("%s required on each destination replica, %s available",
		formatByteCount(v.RequiredDiskBytes), formatByteCount(v.AvailableDiskBytes)))
	table.addRow("CPU:", fmt.Sprintf("the destination's leader would use about %.1f of its %d cores",
		v.ProjectedDestinationCores, v.DestinationCoreCount))
	table.addRow("Conflicts:", v.describeConflicts())
	table.addRow("Estimated time:", v.estimate.formatDuration(v.EstimatedTransferBytes))
}

func (v dryRunView) describeTransfer() string {
	size := formatByteCount(v.EstimatedTransferBytes)
	if v.IsFullCopy {
		return size + ", the whole partition: the kept copy is gone, or the change index no longer lists its changes"
	}
	return "about " + size + " of changes, or less if they overwrite each other"
}

func (v dryRunView) describeConflicts() string {
	var conflicts []string
	if len(v.ConcurrentMoveIDs) > 0 {
		conflicts = append(conflicts,
			fmt.Sprintf("it would share a group's bandwidth with moves %v", v.ConcurrentMoveIDs))
	}
	if v.WouldQueue {
		conflicts = append(conflicts, "it would be queued until a running move ends")
	}
	return cmp.Or(strings.Join(conflicts, "; "), "none")
}
