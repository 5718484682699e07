package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// maxConcurrentUpdates is the default limit on the running moves of a cluster.
const maxConcurrentUpdates = 128

func newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "move", Short: "Move partitions between groups, and control the moves"}
	cmd.AddCommand(
		newMoveStartCommand(), newMoveReverseCommand(), newMoveWaitCommand(), newMoveCancelCommand(),
		newMoveCutoverCommand(),
		newMovePauseCommand("pause", "Pause a move; it keeps its progress", true),
		newMovePauseCommand("resume", "Resume a paused move", false),
		newMoveIDCommand(&cobra.Command{
			Use:     "status ID",
			Short:   "Show a move's progress, lag, replicas and what limits its rate",
			Example: "  bulkmover move status 7",
		}, func(in *invocation, id uint64) error {
			return in.printMove(in.client.Admin().GetMove(in.ctx, &bulkmoverpb.MoveRequest{Id: id}))
		}),
		newClientCommand(&cobra.Command{
			Use:     "list",
			Short:   "List the running and ended moves",
			Example: "  bulkmover move list",
			Args:    requireArguments(),
		}, runMoveList),
		newMoveIDCommand(&cobra.Command{
			Use:     "set-rate ID RATE",
			Short:   "Change a move's rate limit; 0 removes it",
			Example: "  bulkmover move set-rate 7 40MB/s",
			Args:    requireArguments("ID", "RATE"),
		}, runMoveSetRate),
		newMoveIDCommand(&cobra.Command{
			Use:     "finalize ID",
			Short:   "Delete the source copy that a completed move has kept",
			Long:    "Delete the source copy that --keep-source has kept. The move can no longer be reversed.",
			Example: "  bulkmover move finalize 7",
		}, runMoveFinalize),
	)
	return cmd
}

// newMoveIDCommand is newIDCommand for a move. By default the ID is the only argument.
func newMoveIDCommand(cmd *cobra.Command, run func(in *invocation, id uint64) error) *cobra.Command {
	if cmd.Args == nil {
		cmd.Args = requireArguments("ID")
	}
	return newIDCommand("move", cmd, run)
}

func runMoveList(in *invocation) error {
	response, err := in.client.Admin().ListMoves(in.ctx, &bulkmoverpb.ListMovesRequest{})
	if err != nil {
		return err
	}
	return in.printMoves(response.Moves)
}

func (in *invocation) printMoves(moves []*bulkmoverpb.Move) error {
	views := mapSlice(moves, newMoveView)
	return in.printResult(views, func(table *textTable) { writeMoveTable(table, views) })
}

func runMoveSetRate(in *invocation, id uint64) error {
	rate, err := parseSize(in.arguments[1])
	if err != nil {
		return newUsageError("RATE %w", err)
	}
	return in.printMove(in.client.Admin().UpdateMove(in.ctx, &bulkmoverpb.UpdateMoveRequest{Id: id, MaxRate: &rate}))
}

func runMoveFinalize(in *invocation, id uint64) error {
	move, err := in.client.Admin().GetMove(in.ctx, &bulkmoverpb.MoveRequest{Id: id})
	if err != nil {
		return err
	}
	if view := newMoveView(move); view.state != bulkmoverpb.MoveState_MOVE_STATE_COMPLETED {
		return fmt.Errorf("move %d is %s; only a completed move can be finalized", id, view.State)
	}
	return in.printMove(in.client.Admin().UpdateMove(in.ctx,
		&bulkmoverpb.UpdateMoveRequest{Id: id, KeepSourceMs: new(uint64(0))}))
}

func newMoveCutoverCommand() *cobra.Command {
	var isDetached bool
	return addDetachFlag(newMoveIDCommand(&cobra.Command{
		Use:     "cutover ID",
		Short:   "Let a move that was started with --cutover manual complete",
		Long:    "Cut a ready move over. A move that is paused or not ready is refused, and still holds its cutover.",
		Example: "  bulkmover move wait 7 --ready && bulkmover move cutover 7",
	}, func(in *invocation, id uint64) error {
		request := &bulkmoverpb.UpdateMoveRequest{Id: id, HoldCutover: new(false), RequireReady: true}
		move, err := in.client.Admin().UpdateMove(in.ctx, request)
		if err != nil {
			return err
		}
		return in.followMove(move, isDetached)
	}), &isDetached)
}

func newMoveCancelCommand() *cobra.Command {
	return newMoveIDCommand(&cobra.Command{
		Use:   "cancel ID",
		Short: "Abort a move; the partition stays at its source",
		Long: `Abort a move and wait until it has ended. The exit code is 1 if its cutover had already committed.
If the source group is unavailable, the destination stops the move and keeps its copy until that group returns.`,
		Example: "  bulkmover move cancel 7",
	}, func(in *invocation, id uint64) error {
		return in.printMove(in.client.Admin().CancelMove(in.ctx, &bulkmoverpb.MoveRequest{Id: id}))
	})
}

func newMovePauseCommand(name, summary string, paused bool) *cobra.Command {
	var isAll bool
	cmd := newClientCommand(&cobra.Command{
		Use:     name + " (ID | --all)",
		Short:   summary,
		Example: fmt.Sprintf("  bulkmover move %s 7\n  bulkmover move %[1]s --all", name),
		Args: func(cmd *cobra.Command, arguments []string) error {
			if isAll {
				return requireArguments()(cmd, arguments)
			}
			return requireArguments("ID")(cmd, arguments)
		},
	}, func(in *invocation) error {
		if isAll {
			return in.setAllPaused(paused)
		}
		id, err := parseID("move", in.arguments[0])
		if err != nil {
			return err
		}
		return in.printMove(in.client.Admin().UpdateMove(in.ctx,
			&bulkmoverpb.UpdateMoveRequest{Id: id, Paused: &paused}))
	})
	cmd.Flags().BoolVar(&isAll, "all", false, name+" every move that has not ended")
	return cmd
}

// setAllPaused updates every move that has not ended. The updates are concurrent, so that an
// unavailable source group delays no other move.
func (in *invocation) setAllPaused(paused bool) error {
	admin := in.client.Admin()
	response, err := admin.ListMoves(in.ctx, &bulkmoverpb.ListMovesRequest{})
	if err != nil {
		return err
	}
	moves := slices.DeleteFunc(response.Moves, client.HasEnded)
	failures := make([]error, len(moves))
	var updates errgroup.Group
	updates.SetLimit(maxConcurrentUpdates)
	for index, listed := range moves {
		updates.Go(func() error {
			move, err := admin.UpdateMove(in.ctx, &bulkmoverpb.UpdateMoveRequest{Id: listed.Id, Paused: &paused})
			if err != nil {
				move, _ = admin.GetMove(in.ctx, &bulkmoverpb.MoveRequest{Id: listed.Id})
				if !client.HasEnded(move) {
					failures[index] = fmt.Errorf("move %d: %w", listed.Id, err)
				}
			}
			moves[index] = cmp.Or(move, listed)
			return nil
		})
	}
	return errors.Join(append(failures, updates.Wait(), in.printMoves(moves))...)
}
